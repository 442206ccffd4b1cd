package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStatusWaitsForAReplicaThatJustStopped(t *testing.T) {
	s, cluster := startOperatorSession(t)
	cluster.AddReplica()
	restarted := cluster.AddReplica()
	s.runCommand("status", "--wait")
	restarted.Stop()
	s.runWithInput(1, "", "status", "--wait", "--timeout", "3s")
	restarted.Start()
	assert.Regexp(t, `c2 +\d+ +(voter|leader) +(true|yes)`, s.runCommand("status", "--wait"))
}
