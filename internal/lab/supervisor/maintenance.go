package supervisor

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/lab/evidence"
)

func (l *Lab) getSiteState() siteState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.siteState
}

// writeSites changes sites in one transaction. Without a controller majority it retries until ctx ends.
func (l *Lab) writeSites(ctx context.Context, sites []int, edit func(site int, config *siteConfig)) error {
	l.siteWriteMutex.Lock()
	defer l.siteWriteMutex.Unlock()
	before := l.getSiteState()
	after := before.withEdit(sites, edit)
	operations, enrolledSites := before.listOperations(after)
	identities, err := l.generateIdentities(ctx, enrolledSites)
	if err != nil {
		return err
	}
	interval := l.beginInterval()
	if len(operations) > 0 {
		_, err = l.api.Apply(ctx, append(operations, identities...)...)
	}
	// A write whose outcome is unknown may take effect at any time, so its interval stays open.
	if err == nil {
		interval.End = l.readTime()
	} else if client.Classify(err) != client.Unknown {
		return err
	}
	l.editTimeline(func(timeline *evidence.Timeline) {
		before.recordChanges(after, interval, timeline)
		l.siteState = after
	})
	if err != nil {
		return err
	}
	return l.startEdges(ctx, enrolledSites)
}

// drain is the state of one drain event.
type drain struct {
	lab        *Lab
	pop        *node
	hasRestart bool
	// timelineIndex locates the drain in Timeline.Drains.
	timelineIndex int
	cancelRestart context.CancelFunc
	restarting    sync.WaitGroup
}

func (d *drain) setActive(ctx context.Context, isActive bool) error {
	l := d.lab
	if d.cancelRestart != nil {
		d.cancelRestart()
		d.restarting.Wait()
	}
	l.editTimeline(func(timeline *evidence.Timeline) {
		if isActive {
			d.timelineIndex = len(timeline.Drains)
			timeline.Drains = append(timeline.Drains, evidence.Drain{PoP: d.pop.index, Interval: l.beginInterval()})
		} else {
			timeline.Drains[d.timelineIndex].End = l.readTime()
		}
	})
	_, err := l.api.Apply(ctx, vasterlinev1.NewSetDrained(d.pop.name, "", isActive))
	if err == nil && isActive && d.hasRestart {
		ctx, d.cancelRestart = context.WithCancel(ctx)
		d.restarting.Go(func() {
			if err := d.restartWhenSafe(ctx); err != nil {
				l.printEvent("pop %s was not restarted, because its drain did not complete: %v", d.pop.name, err)
			}
		})
		l.tasks.Go(d.restarting.Wait)
	}
	return err
}

func (d *drain) restartWhenSafe(ctx context.Context) error {
	l := d.lab
	err := l.waitUntil(ctx, func() (string, error) {
		status, err := l.getNetworkStatus(ctx, d.pop.name)
		if len(status.GetPops()) == 0 {
			return fmt.Sprintf("the status of pop %s: %v", d.pop.name, err), nil
		}
		pop := status.GetPops()[0]
		if pop.GetDrain().GetSafeToStop() {
			return "", nil
		}
		return fmt.Sprintf("pop %s to drain: %d routes, %d packets/s",
			d.pop.name, pop.GetDrain().GetRouteCount(), pop.GetCustomerPacketsPerSecond()), nil
	})
	if err != nil {
		return err
	}
	l.printEvent("restart pop %s, which is drained", d.pop.name)
	l.beginOutage(d.pop, "")
	defer l.endOutages(d.pop)
	d.pop.stop(syscall.SIGTERM)
	return d.pop.start(nil)
}
