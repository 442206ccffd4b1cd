package monitor

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestPoPThatReportsOutdatedRoutesOrConfigurationIsAFault(t *testing.T) {
	for expectedCause, editReport := range map[string]func(*controlv1.Report){
		"PoP p0 lacks the current routes":        func(report *controlv1.Report) { report.Epoch = 0 },
		"PoP p0 lacks the current configuration": func(report *controlv1.Report) { report.Revision = 0 },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, isOutdated := newObservedChain(t), true
			c.EditReport = func(report *controlv1.Report) bool {
				if isOutdated && report.Pop == 1 {
					editReport(report)
				}
				return true
			}
			assert.Empty(t, c.observeHealth(1).Causes)
			health := c.observeHealth(2)
			assert.Equal(t, vasterlinev1.NetworkHealth_DEGRADED, health.State)
			assert.Equal(t, []string{expectedCause}, health.Causes)
			isOutdated = false
			assert.Equal(t, vasterlinev1.NetworkHealth_HEALTHY, c.observeHealth(1).State)
		})
	}
}
