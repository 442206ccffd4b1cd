package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestRolloutTargetIgnoresLaterRevisionsAndEpochs(t *testing.T) {
	target := rolloutTarget{revision: 20}
	for _, poll := range []struct {
		description                  string
		plannedRevision, popRevision uint64
		epoch, popEpoch              string
		isReady                      bool
	}{
		{"the revision is not planned", 19, 20, "0.1.8", "0.1.8", false},
		{"the PoP lacks the epoch", 26, 20, "0.1.9", "0.1.8", false},
		{"the PoP has no epoch", 32, 20, "0.1.10", "", false},
		{"the PoP lacks the revision", 38, 19, "0.1.11", "0.1.9", false},
		{"the PoP has the target", 44, 20, "0.1.12", "0.1.9", true},
		{"the PoP is past the target", 50, 32, "0.2.1", "0.1.10", true},
	} {
		status := &vasterlinev1.GetNetworkStatusResponse{Revision: poll.plannedRevision + 1, PlannedRevision: poll.plannedRevision, Epoch: poll.epoch}
		pop := &vasterlinev1.PopStatus{State: vasterlinev1.PopStatus_UP, Revision: poll.popRevision, Epoch: poll.popEpoch}
		assert.Equal(t, poll.isReady, target.isPoPReady(pop, status), poll.description)
	}
}
