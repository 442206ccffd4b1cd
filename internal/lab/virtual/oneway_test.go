package virtual

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/lab/scenario"
)

// iad is the other PoP of the sites at sjc and gru, and sjc that of the site at iad.
const lastPoPScenario = `
duration: 9s
underlay: {pops: 7}
sites: {count: 7, tenants: 1}
traffic:
- {name: calls, class: voice, pairs: all_pops, packets_per_second: 2}
events:
- {at: 1s, action: kill, pop: lhr}
- {at: 1s, action: kill, pop: sjc}
- {at: 1.5s, action: set_paths, down: true, `

func TestSitesUseTheirLastPoPWhenItIsCutOff(t *testing.T) {
	for _, paths := range []string{"to: iad, one_way: true", "from: iad, one_way: true", "from: iad"} {
		t.Run(paths, func(t *testing.T) {
			t.Parallel()
			description, err := scenario.Parse("last-pop", []byte(lastPoPScenario+paths+"}"))
			require.NoError(t, err)
			playScenario(t, description)
		})
	}
}
