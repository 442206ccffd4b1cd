package history_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	historyv1 "vasterline.dev/vasterline/api/vasterline/history/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/history"
	"vasterline.dev/vasterline/internal/controller/history/historytest"
)

func addEvents(store *history.Store, kind vasterlinev1.NetworkEvent_Kind, count int) {
	for range count {
		store.AddEvent(&vasterlinev1.NetworkEvent{Time: timestamppb.Now(), Kind: kind, Message: strings.Repeat("x", 200)})
	}
}

func countEvents(store *history.Store, kind vasterlinev1.NetworkEvent_Kind) (count int) {
	for _, event := range store.AllEvents {
		if event.Kind == kind {
			count++
		}
	}
	return count
}

func readFiles(t *testing.T, directory string) (contents map[string][]byte, byteCount int) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
	require.NoError(t, err)
	contents = map[string][]byte{}
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		require.NoError(t, err)
		byteCount += len(contents[path])
	}
	return contents, byteCount
}

const failure, reroute = vasterlinev1.NetworkEvent_FAILURE, vasterlinev1.NetworkEvent_REROUTE

func TestAFloodOfReroutesStaysBoundedAndEvictsNoFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes = 1 << 20
		directory := t.TempDir()
		store, _ := historytest.OpenStore(t, directory, maxBytes)
		addEvents(store, failure, 10)
		for range 7 {
			addEvents(store, reroute, 2000)
			time.Sleep(24 * time.Hour)
		}
		_, byteCount := readFiles(t, directory)
		assert.Less(t, byteCount, maxBytes)
		assert.Equal(t, 10, countEvents(store, failure))
		assert.InDelta(t, 250, countEvents(store, reroute), 50)

		time.Sleep(25 * time.Hour)
		assert.Zero(t, countEvents(store, failure))
	})
}

func TestAPeerReplacesADamagedTail(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"truncated": func(data []byte) []byte { return data[:len(data)-2] },
		"zeroed":    func(data []byte) []byte { return append(data[:len(data)-100], make([]byte, 4096)...) },
		"changed":   func(data []byte) []byte { data[len(data)-50]++; return data },
	} {
		directory, peer := t.TempDir(), historytest.StartStore(t)
		store, stop := historytest.OpenStore(t, directory, history.DefaultMaxBytes)
		addEvents(store, failure, 3000)
		require.NoError(t, peer.PullFrom(t.Context(), store))
		stop()
		contents, _ := readFiles(t, directory)
		for path, data := range contents {
			require.NoError(t, os.WriteFile(path, damage(data), 0o600))
		}
		for _, expectedCount := range []int{2999, 3000} {
			store, stop = historytest.OpenStore(t, directory, history.DefaultMaxBytes)
			assert.Equal(t, expectedCount, countEvents(store, failure), name)
			require.NoError(t, store.PullFrom(t.Context(), peer))
			stop()
		}
	}
}

func TestWritesResumeAfterADiskError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, stop := historytest.OpenStore(t, directory, history.DefaultMaxBytes)
		synctest.Wait()
		require.NoError(t, os.Remove(filepath.Join(directory, "events")))
		addEvents(store, failure, 5)
		time.Sleep(time.Minute)
		assert.Equal(t, 5, countEvents(store, failure))
		require.NoError(t, os.Mkdir(filepath.Join(directory, "events"), 0o700))
		stop()
		store, _ = historytest.OpenStore(t, directory, history.DefaultMaxBytes)
		assert.Equal(t, 5, countEvents(store, failure))
	})
}

func TestTheLaterLeadersVersionOfAnIncidentWins(t *testing.T) {
	deposed, leader := historytest.StartStore(t), historytest.StartStore(t)
	leader.PutIncident(&historyv1.Record{Epoch: 2, Incident: &vasterlinev1.Incident{Id: 1, Cause: "current"}})
	for range 3 {
		deposed.PutIncident(&historyv1.Record{Epoch: 1, Incident: &vasterlinev1.Incident{Id: 1, Cause: "stale"}})
	}
	for store, peer := range map[*history.Store]*history.Store{deposed: leader, leader: deposed} {
		require.NoError(t, store.PullFrom(t.Context(), peer))
		var causes []string
		for _, record := range store.AllIncidents {
			causes = append(causes, record.Incident.Cause)
		}
		assert.Equal(t, []string{"current"}, causes)
	}
}
