package apiserver

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	statev1 "vasterline.dev/vasterline/api/vasterline/state/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/api/vasterline/v1/vasterlinev1connect"
)

// createEdgeReplacementToken returns a join token for a site whose edge has joined.
func (r *testReplica) createEdgeReplacementToken(t *testing.T, replacesEdge bool) *vasterlinev1.Token {
	require.Equal(t, http.StatusOK, r.applyOperations(t.Context(), r.admin,
		vasterlinev1.NewPut(&vasterlinev1.Provider{Name: "a"}), vasterlinev1.NewPut(&vasterlinev1.Tenant{Name: "acme"}),
		vasterlinev1.NewPut(&vasterlinev1.Pop{Name: "iad", Ports: []*vasterlinev1.Port{{Provider: "a", Address: "127.0.0.1:7000", CapacityMbps: 100}}}),
		vasterlinev1.NewPut(&vasterlinev1.Site{Name: "hq", Tenant: "acme", Pops: []string{"iad"}}),
		vasterlinev1.NewSetIdentity(vasterlinev1.KindPop, "iad", bytes.Repeat([]byte{1}, 32)),
		vasterlinev1.NewSetIdentity(vasterlinev1.KindSite, "hq", bytes.Repeat([]byte{2}, 32))))
	require.Equal(t, http.StatusOK, r.postJSON(t.Context(), r.admin, vasterlinev1connect.AccessServiceCreateTokensProcedure,
		fmt.Sprintf(`{"tokens": [{"role": "JOIN", "subject": {"kind": "site", "name": "hq"}, "replacesEdge": %t}]}`, replacesEdge)))
	return r.machine.State().ListTokens(&vasterlinev1.Token{Role: vasterlinev1.Token_TENANT, Tenant: "acme"})[0]
}

func TestJoinEvictsNoEdgeUnderTheFirstRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, snapshot := startTestReplica(t), &statev1.Snapshot{}
		encoded, err := r.machine.State().Marshal()
		require.NoError(t, err)
		require.NoError(t, proto.Unmarshal(encoded, snapshot))
		snapshot.Inventory = nil
		encoded, err = proto.Marshal(snapshot)
		require.NoError(t, err)
		require.NoError(t, r.machine.Restore(0, encoded))

		token := r.createEdgeReplacementToken(t, false)
		request := protojson.Format(&vasterlinev1.JoinRequest{PublicKey: bytes.Repeat([]byte{3}, 32)})
		require.Equal(t, http.StatusConflict, r.postJSON(t.Context(), token, vasterlinev1connect.JoinServiceJoinProcedure, request))
	})
}

func TestJoinThatReplacesAKeyWaitsForAReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startTestReplica(t)
		token := r.createEdgeReplacementToken(t, true)
		request := protojson.Format(&vasterlinev1.JoinRequest{PublicKey: bytes.Repeat([]byte{3}, 32)})
		require.Equal(t, http.StatusOK, r.postJSON(t.Context(), token, vasterlinev1connect.JoinServiceJoinProcedure, request))
		require.Equal(t, r.machine.Revision(), r.awaitedRevision.Load())
	})
}
