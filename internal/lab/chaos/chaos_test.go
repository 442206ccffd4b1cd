package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/lab/plan"
	"vasterline.dev/vasterline/internal/lab/scenario"
)

func drawFile(t *testing.T, seed int64) []byte {
	drawn, err := DrawScenario(seed)
	require.NoError(t, err)
	file, err := drawn.Marshal()
	require.NoError(t, err)
	return file
}

func TestDrawnFileIsValidRepeatableAndHasEveryAction(t *testing.T) {
	for seed := range int64(30) {
		file := drawFile(t, seed)
		require.Equal(t, file, drawFile(t, seed))
		parsed, err := scenario.Parse("chaos.yaml", file)
		require.NoError(t, err)
		_, err = plan.Build(parsed, 0)
		require.NoError(t, err)
		require.Less(t, parsed.Duration, 5*time.Minute)

		actions, overlapCount := map[string]bool{}, 0
		for index, event := range parsed.Events {
			actions[event.Action] = true
			if index > 0 && event.At < parsed.Events[index-1].At+parsed.Events[index-1].For {
				overlapCount++
			}
		}
		require.Len(t, actions, 15)
		require.GreaterOrEqual(t, overlapCount, 12)
	}
}

func TestSmallScenarioIsValidAndOutlastsASessionKey(t *testing.T) {
	popCounts := map[int]bool{}
	for seed := range int64(30) {
		drawn, err := DrawSmallScenario(seed)
		require.NoError(t, err)
		file, err := drawn.Marshal()
		require.NoError(t, err)
		parsed, err := scenario.Parse("small.yaml", file)
		require.NoError(t, err)
		_, err = plan.Build(parsed, 0)
		require.NoError(t, err)
		require.Greater(t, parsed.Duration, 6*time.Minute)
		popCounts[parsed.Underlay.PoPs] = true
	}
	require.Equal(t, map[int]bool{2: true, 3: true, 4: true}, popCounts)
}
