package virtual

import (
	"flag"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/lab/chaos"
	"vasterline.dev/vasterline/internal/lab/scenario"
)

var scenarioNames = flag.String("scenarios", "", "scenario files and seeds of random scenarios for TestScenarios, separated by spaces")

func loadScenario(name string) (*scenario.Scenario, error) {
	if seed, err := strconv.ParseInt(name, 10, 64); err == nil {
		return chaos.DrawScenario(seed)
	}
	return scenario.Load(name)
}

func TestScenarios(t *testing.T) {
	for name := range strings.FieldsSeq(*scenarioNames) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			description, err := loadScenario(name)
			require.NoError(t, err)
			playScenario(t, description)
		})
	}
}
