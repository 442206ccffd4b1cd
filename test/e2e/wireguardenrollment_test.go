package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWireGuardFileRoutesNoPoPAddressIntoTheTunnel(t *testing.T) {
	c := startWireGuardCluster(t)
	c.applyManifest("sites: [{name: red-3, tenant: red, prefixes: [192.0.2.8/29], pops: [west]}]")
	router := c.startRouter("red-1")
	for address, expected := range map[string]string{"10": "wg0", "11": "wan", "12": "wan", "13": "wg0"} {
		assert.Contains(t, router.requireScript("ip route get 192.0.2.%s", address), "dev "+expected)
	}
}

func TestSecondEdgeCannotEvictWireGuardRouter(t *testing.T) {
	c := startWireGuardCluster(t)
	c.startRouter("red-1")
	output, err := c.addUnderlayHost("second").runScript(
		"%s edge join %s --virtual-address 10.1.0.254 --config %[3]s.yaml --data-directory %[3]s/data --credentials-directory %[3]s/credentials",
		binaryPath, c.requireCLI("token join site red-1/1"), filepath.Join(c.directory, "second"))
	require.Error(t, err, output)
	assert.Contains(t, output, "has a WireGuard router")
}
