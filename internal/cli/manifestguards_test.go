package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDeleteRefusesFileThatNamesAnotherTenant(t *testing.T) {
	s, _ := startOperatorSession(t)
	for _, text := range []string{"sites: [{name: london, tenant: globex}]", "policies: [{name: default, tenant: globex}]"} {
		assert.Contains(t, s.runWithInput(1, text, "delete", "-f", "-"), `the file names tenant "globex"`)
	}
	assert.Contains(t, s.runWithInput(0, "sites: [{name: london, tenant: acme}]", "delete", "-f", "-"), "1 deleted")
}

func TestQuotedNullIsNoNumber(t *testing.T) {
	s, _ := startOperatorSession(t)
	assert.Contains(t, s.runWithInput(1, `sites: [{name: tokyo, tenant: globex, download_mbps: "null"}]`, "apply", "-f", "-"), `found "null"`)
}
