package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLabRunWithMembersUplinksAndRestrictions(t *testing.T) {
	s, reportPath := newShell(t), filepath.Join(t.TempDir(), "report.json")
	output, exitCode := s.runCommand("lab", "run", "testdata/restrictions.yaml", "--report", reportPath)
	require.Contains(t, []int{0, exitInvalid}, exitCode, output)

	var report struct {
		Scale      map[string]int
		Exemptions map[string]struct{ Flows int }
	}
	text, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &report))
	assert.Subset(t, report.Scale, map[string]int{"pops": 3, "members": 4, "sites": 3, "uplinks": 6})
	assert.Equal(t, 5, report.Exemptions["forbidden_flow"].Flows, "all flows but the one from lhr to iad")
	assert.Contains(t, output, "forbidden_flow")
}
