// Package historytest runs history stores in tests.
package historytest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"vasterline.dev/vasterline/internal/controller/history"
)

// StartStore returns an empty store that stops with the test.
func StartStore(t testing.TB) *history.Store {
	store, _ := OpenStore(t, t.TempDir(), history.DefaultMaxBytes)
	return store
}

// OpenStore runs a store until stop is called or the test ends.
func OpenStore(t testing.TB, directory string, maxBytes int) (_ *history.Store, stop func()) {
	store := history.New(directory, maxBytes, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { store.Run(ctx) })
	t.Cleanup(running.Wait)
	return store, func() {
		cancel()
		running.Wait()
	}
}
