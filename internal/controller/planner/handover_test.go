package planner_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/solver/solvertest"
)

func TestContinuousSiteMovesCauseFewEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newBusyModel(t)
		model.ElectLeader("")
		model.Run(10 * time.Second)
		pops := solvertest.ListPoPs(model.Topology)
		ctx, cancel := context.WithCancel(t.Context())
		var mover sync.WaitGroup
		mover.Go(func() {
			// The growing stride gives each move another pair of PoPs.
			for moveCount, popIndex := 0, 0; ctx.Err() == nil; moveCount++ {
				popIndex = (popIndex + 1 + moveCount%7) % len(pops)
				site := &vasterlinev1.Site{Id: 1, Pops: []string{pops[popIndex].Name}}
				update := &vasterlinev1.ConfigUpdate{Revision: 1, Put: []*vasterlinev1.Object{vasterlinev1.NewObject(site)}}
				startedAt := time.Now()
				model.Planner.PrepareConfig(ctx, update)
				assert.Less(t, time.Since(startedAt), 450*time.Millisecond, "the epoch must precede the revision's timeout")
				model.Planner.ApplyConfig(update)
				time.Sleep(time.Millisecond)
			}
		})
		model.EpochCount = 0
		model.Run(20 * time.Second)
		cancel()
		mover.Wait()
		assert.InDelta(t, 45, model.EpochCount, 10, "regular solves allow 40 epochs in 20 s")
	})
}
