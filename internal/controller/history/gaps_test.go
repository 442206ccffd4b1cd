package history_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/controller/history/historytest"
)

func TestAPeerReplacesDamageInsideAnOldSegment(t *testing.T) {
	const maxBytes, eventCount = 16 << 20, 1000
	for _, damage := range []struct{ segmentIndex, offset int }{{0, 10}, {0, 9000}, {1, 10}, {2, 9000}} {
		directory, peer, emptied := t.TempDir(), historytest.StartStore(t), historytest.StartStore(t)
		store, stop := historytest.OpenStore(t, directory, maxBytes)
		addEvents(store, failure, eventCount)
		require.NoError(t, peer.PullFrom(t.Context(), store))
		stop()
		contents, _ := readFiles(t, directory)
		path := slices.Sorted(maps.Keys(contents))[damage.segmentIndex]
		contents[path][damage.offset]++
		require.NoError(t, os.WriteFile(path, contents[path], 0o600))

		store, stop = historytest.OpenStore(t, directory, maxBytes)
		require.Less(t, countEvents(store, failure), eventCount)
		require.NoError(t, emptied.PullFrom(t.Context(), store))
		require.NoError(t, store.PullFrom(t.Context(), peer))
		stop()
		store, stop = historytest.OpenStore(t, directory, maxBytes)
		require.Equal(t, eventCount, countEvents(store, failure), "%+v", damage)
		require.NoError(t, emptied.PullFrom(t.Context(), store))
		require.Equal(t, eventCount, countEvents(emptied, failure), "%+v", damage)
		stop()
	}
}
