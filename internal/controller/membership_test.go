package controller_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/controllertest"
)

func countAuditedReplicaChanges(t *testing.T, admin *client.Client, action string) (count int) {
	response, err := client.Call(t.Context(), admin.Access.ListAuditEntries, &vasterlinev1.ListAuditEntriesRequest{})
	require.NoError(t, err)
	for _, entry := range response.Entries {
		for _, change := range entry.Changes {
			if change.Kind == vasterlinev1.KindReplica && change.Action == action {
				count++
			}
		}
	}
	return count
}

func TestRefusedRemovalIsNotAudited(t *testing.T) {
	t.Parallel()
	cluster := controllertest.StartCluster(t, 3)
	options := cluster.Profile
	options.DisableRetries = true
	cluster.Replicas[2].Stop()
	_, err := client.Call(t.Context(), controllertest.NewClient(t, options).Cluster.RemoveReplica, &vasterlinev1.RemoveReplicaRequest{Name: "c1"})
	require.Equal(t, client.Refused, client.Classify(err), err)
	assert.Zero(t, countAuditedReplicaChanges(t, cluster.NewClient(), "delete"))
}

func TestConcurrentDuplicatesOfARemovalSucceed(t *testing.T) {
	t.Parallel()
	cluster := controllertest.StartCluster(t, 3)
	admin := cluster.NewClient(cluster.Replicas[:2]...)
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() {
			_, err := client.Call(t.Context(), admin.Cluster.RemoveReplica, &vasterlinev1.RemoveReplicaRequest{Name: "c2", RequestId: "removal"})
			assert.NoError(t, err)
		})
	}
	calls.Wait()
	assert.Equal(t, 1, countAuditedReplicaChanges(t, admin, "delete"))
}
