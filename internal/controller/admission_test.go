package controller_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/api/vasterline/v1/vasterlinev1connect"
	"vasterline.dev/vasterline/internal/controller/controllertest"
)

// tokenHTTPClient is a connect.HTTPClient without the Go client's retries.
type tokenHTTPClient struct {
	transport       *http.Transport
	baseURL, secret string
}

func (c tokenHTTPClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.secret)
	return c.transport.RoundTrip(request)
}

func createTenantClient(t *testing.T, cluster *controllertest.Cluster, tenant string) tokenHTTPClient {
	admin := cluster.NewClient()
	mustApply(t, admin, newTenantPut(tenant))
	created, err := client.Call(t.Context(), admin.Access.CreateTokens, &vasterlinev1.CreateTokensRequest{
		Tokens: []*vasterlinev1.Token{{Name: tenant, Role: vasterlinev1.Token_TENANT, Tenant: tenant}},
	})
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(cluster.Profile.CACertificate)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return tokenHTTPClient{transport, "https://" + cluster.Profile.Endpoints[0], created.Secrets[0]}
}

func TestTenantLimitsApplyBeforeDecoding(t *testing.T) {
	t.Parallel()
	tenant := createTenantClient(t, controllertest.StartCluster(t, 1), "acme")
	for name, option := range map[string]connect.ClientOption{
		"binary": connect.WithClientOptions(), "JSON": connect.WithProtoJSON(), "gRPC": connect.WithGRPC(), "gzip": connect.WithSendGzip(),
	} {
		applyEmptyRules := func(count int) error {
			put := vasterlinev1.NewPut(&vasterlinev1.Policy{Name: "acme", Tenant: "acme", Rules: slices.Repeat([]*vasterlinev1.Rule{{}}, count)})
			service := vasterlinev1connect.NewConfigServiceClient(tenant, tenant.baseURL, option)
			_, err := client.Call(t.Context(), service.Apply, &vasterlinev1.ApplyRequest{Operations: []*vasterlinev1.Operation{put}})
			return err
		}
		err := applyEmptyRules(530_000)
		assert.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), "%s: %v", name, err)
		require.ErrorContains(t, err, "1048576", name)
		require.ErrorContains(t, applyEmptyRules(100_000), "more than 100000 nested messages", name)
	}
}

func TestWatchersOfOneTenantDoNotExcludeOthers(t *testing.T) {
	t.Parallel()
	cluster := controllertest.StartCluster(t, 1)
	busy, other := createTenantClient(t, cluster, "busy"), createTenantClient(t, cluster, "other")
	openWatch := func(tenant tokenHTTPClient) error {
		stream, err := vasterlinev1connect.NewConfigServiceClient(tenant, tenant.baseURL).Watch(t.Context(), connect.NewRequest(&vasterlinev1.WatchRequest{}))
		require.NoError(t, err)
		stream.Receive()
		return stream.Err()
	}
	for range 511 {
		require.NoError(t, openWatch(busy))
	}
	require.Equal(t, client.Refused, client.Classify(openWatch(busy)))
	require.NoError(t, openWatch(other))
	assert.Contains(t, postRule(t, busy, "busy", `{"deny": true}`), "created_count")
}

func postRule(t *testing.T, c tokenHTTPClient, tenant, rule string) string {
	body := `{"operations": [{"put": {"policy": {"name": "` + tenant + `", "tenant": "` + tenant + `", "rules": [` + rule + `]}}}]}`
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.baseURL+vasterlinev1connect.ConfigServiceApplyProcedure, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

func TestJSONRejectsAmbiguousSelectors(t *testing.T) {
	t.Parallel()
	tenant := createTenantClient(t, controllertest.StartCluster(t, 1), "acme")
	generated := protojson.MarshalOptions{EmitDefaultValues: true}.Format(&vasterlinev1.Rule{Dscp: []string{"EF"}, Deny: true})
	for rule, expected := range map[string]string{
		`{"source_prefixes": [], "deny": true}`:                           "/operations/0/put/policy/rules/0/source_prefixes: the value is empty",
		`{"deny": true, "sourcePrefixes": null}`:                          "/rules/0/source_prefixes: the value is empty",
		`{"deny": true, "protocol": ""}`:                                  "/rules/0/protocol: the value is empty",
		`{"deny": true, "source_prefixes": [null]}`:                       "invalid_argument",
		`{"deny": true, "source_prefixes": [""]}`:                         "expected a prefix",
		`{"deny": true, "source_ports": ["10", "000-20"]}`:                `rules[0].source_ports[1]: \"000-20\" has a leading zero`,
		`{"deny": true, "dscp": ["000010"]}`:                              "has a leading zero",
		`{"deny": true, "protocol": "010"}`:                               "has a leading zero",
		`{"deny": true`:                                                   "invalid_argument",
		`{"deny": true, "source_ports": ["0-100"], "dscp": ["0", "CS0"]}`: `"revision"`,
		generated: "the value is empty",
	} {
		assert.Contains(t, postRule(t, tenant, "acme", rule), expected, rule)
	}
}
