package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/route"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	ingress, primaryTransit, backupTransit, egress wire.PoPID   = 1, 2, 3, 4
	class                                          wire.ClassID = 1
	site                                           wire.SiteID  = 7
)

var (
	primary = wire.NewSegmentList(ingress, primaryTransit, egress)
	backup  = wire.NewSegmentList(ingress, backupTransit, egress)
	direct  = wire.NewSegmentList(ingress, egress)
)

type fixture struct {
	*Tracker
	now   time.Duration
	table *route.Table
}

func newFixture() *fixture {
	f := &fixture{Tracker: NewTracker(ingress), now: time.Hour, table: &route.Table{
		Ingress: ingress,
		Entries: []route.Entry{{Egress: egress, Class: class, Routes: []route.Route{{Segments: primary}}, Backups: []wire.SegmentList{backup}}},
	}}
	for _, pop := range []wire.PoPID{primaryTransit, backupTransit, egress} {
		f.SetNeighbor(f.now, pop, Neighbor{State: Working})
	}
	return f
}

func (f *fixture) selectCopies() [2]Candidate {
	return f.Select(f.now, f.table, egress, class).Routes[0].Copies
}

func (f *fixture) answerProbe(probe wire.Probe) {
	f.HandleProbeReply(f.now, egress, wire.ProbeReply{ID: probe.ID, SendTime: probe.SendTime, Reachability: wire.Reachable})
}

// answerProbesAfter advances the clock by delay and answers every probe that is then due.
func (f *fixture) answerProbesAfter(delay time.Duration) {
	f.now += delay
	for _, request := range f.Poll(f.now, nil) {
		f.answerProbe(request.Probe)
	}
}

func TestNoticeSelectsTheBackupUntilTheHoldDownEnds(t *testing.T) {
	f := newFixture()
	choice := f.Select(f.now, f.table, egress, class)
	require.Equal(t, primary, choice.Routes[0].Copies[0].Segments)
	require.True(t, f.IsCurrent(f.now, choice, f.table))

	f.HandleHopDown(f.now, ingress, primaryTransit)
	assert.False(t, f.IsCurrent(f.now, choice, f.table))
	assert.Equal(t, backup, f.selectCopies()[0].Segments)
	f.answerProbesAfter(time.Second)
	assert.Equal(t, Recovering, choice.Routes[0].Copies[0].Target.State())
	assert.Equal(t, backup, f.selectCopies()[0].Segments)
	f.answerProbesAfter(holdDown)
	assert.Equal(t, primary, f.selectCopies()[0].Segments)
}

func TestUnansweredProbesFailARouteAndAnOldReplyDoesNotRestoreIt(t *testing.T) {
	f := newFixture()
	target := f.selectCopies()[0].Target
	f.now += sparseProbeDelay
	firstProbe, isDue := f.RecordUse(f.now, target, wire.ServiceExpedited)
	require.True(t, isDue)

	for probeCount, deadline := 1, f.now+time.Minute; probeCount <= maxUnansweredProbes && f.now < deadline; f.now += 10 * time.Millisecond {
		require.Equal(t, primary, f.selectCopies()[0].Segments, "after %d probes", probeCount)
		probeCount += len(f.Poll(f.now, nil))
	}
	assert.Equal(t, backup, f.selectCopies()[0].Segments)
	f.answerProbe(firstProbe)
	assert.Equal(t, Failed, target.State())
}

func TestTwoCopiesDoNotShareTheBackup(t *testing.T) {
	f := newFixture()
	f.table.Entries[0].Routes[0].SecondCopy = wire.NewSegmentList(ingress, primaryTransit, backupTransit, egress)
	f.SetNeighbor(f.now, primaryTransit, Neighbor{State: Failed})
	copies := f.selectCopies()
	assert.Equal(t, backup, copies[0].Segments)
	assert.Equal(t, direct, copies[1].Segments)
}

func TestClassWithoutAnEntryUsesTheNextClassOrTheDirectRoute(t *testing.T) {
	f := newFixture()
	assert.Equal(t, class, f.Select(f.now, f.table, egress, class+1, class).Class)
	assert.Equal(t, direct, f.Select(f.now, f.table, egress, class+1).Routes[0].Copies[0].Segments)
}

func TestSiteNoticeAffectsOneEgressUntilAProbeIsAnswered(t *testing.T) {
	f := newFixture()
	f.HandleSiteNotice(f.now, egress, wire.SiteNotice{Site: site, Reachability: wire.Impaired})
	assert.Equal(t, Impaired, f.GetSiteState(f.now, egress, site, 0))
	assert.Equal(t, Working, f.GetSiteState(f.now, backupTransit, site, 0))
	f.answerProbesAfter(time.Second)
	f.answerProbesAfter(holdDown)
	assert.Equal(t, Working, f.GetSiteState(f.now, egress, site, 0))
}

func TestEpochRestoresARouteThatWasNoLongerProbed(t *testing.T) {
	f := newFixture()
	f.selectCopies()
	f.HandleHopDown(f.now, primaryTransit, egress)
	for _, expected := range []wire.SegmentList{backup, primary} {
		f.now += 2 * probeRetention
		assert.Equal(t, expected, f.selectCopies()[0].Segments)
		f.table.Epoch++
	}
}

func TestEachRouteToAnUndrainedPoPNeedsItsOwnProbe(t *testing.T) {
	f := newFixture()
	transitTarget := f.selectCopies()[0].Target
	f.HandleUndrain(f.now, egress)
	f.selectCopies()
	requests := f.Poll(f.now, nil)
	for _, answered := range []wire.SegmentList{direct, primary} {
		assert.Equal(t, Unconfirmed, transitTarget.State())
		for _, request := range requests {
			if request.Segments == answered {
				f.answerProbe(request.Probe)
			}
		}
		f.HandleUndrain(f.now, egress)
		assert.Equal(t, answered, f.selectCopies()[0].Segments)
	}
}

func TestOneReplyRefutesTheSuspicionOfAPoP(t *testing.T) {
	f := newFixture()
	f.selectCopies()
	f.Select(f.now, f.table, primaryTransit, class)
	f.SetNeighbor(f.now, primaryTransit, Neighbor{State: Failed})
	f.SetNeighbor(f.now, primaryTransit, Neighbor{State: Working})
	require.Equal(t, backup, f.selectCopies()[0].Segments)
	for _, request := range f.Poll(f.now, nil) {
		f.HandleProbeReply(f.now, primaryTransit, wire.ProbeReply{ID: request.Probe.ID, SendTime: request.Probe.SendTime, Reachability: wire.Reachable})
	}
	assert.Equal(t, primary, f.selectCopies()[0].Segments)
}

func TestRouteOverAFailedLinkIsProbedLess(t *testing.T) {
	countProbes := func(reachable wire.PoPSet) (probeCount int) {
		f := newFixture()
		f.selectCopies()
		f.HandleHopDown(f.now, primaryTransit, egress)
		f.SetReachable(primaryTransit, reachable)
		for end := f.now + 3*time.Second; f.now < end; f.now += retryInterval {
			probeCount += len(f.Poll(f.now, nil))
		}
		return probeCount
	}
	assert.Equal(t, 15, countProbes(wire.PoPSet{}.Add(egress)))
	assert.Equal(t, 2, countProbes(wire.PoPSet{}))
}

func TestSuspicionSparesOnlyRoutesWithCalls(t *testing.T) {
	for service, expected := range map[wire.Service]wire.SegmentList{wire.ServiceExpedited: primary, wire.ServiceBulk: backup} {
		f := newFixture()
		f.RecordUse(f.now, f.selectCopies()[0].Target, service)
		f.suspectPoP(f.now, primaryTransit)
		assert.Equal(t, expected, f.selectCopies()[0].Segments)
	}
}

func TestPollsAreSpacedByTheNumberOfPendingTargets(t *testing.T) {
	const siteCount = 1000
	f := newFixture()
	for id := range wire.SiteID(siteCount) {
		f.GetSiteState(f.now, egress, id+1, f.now)
	}
	require.NotEmpty(t, f.Poll(f.now, nil))
	f.GetSiteState(f.now, egress, siteCount+1, f.now)
	assert.Equal(t, f.now+siteCount*pollIntervalPerTarget, f.NextPollTime())
}

// Such a route fails seconds after its link, so its own hold-down would outlast the link's.
func TestRepeatedFailureOfALinkDoesNotDampItsRoutes(t *testing.T) {
	f := newFixture()
	target := f.selectCopies()[0].Target
	for range 2 {
		f.now += 2 * sparseProbeDelay
		f.RecordUse(f.now, target, wire.ServiceExpedited)
		f.SetNeighbor(f.now, primaryTransit, Neighbor{State: Failed})
		for end := f.now + 10*time.Second; f.now < end; f.now += retryInterval {
			f.selectCopies()
			f.Poll(f.now, nil)
		}
		require.Equal(t, Failed, target.State())
		f.SetNeighbor(f.now, primaryTransit, Neighbor{State: Working})
		f.answerProbesAfter(time.Second)
		f.answerProbesAfter(holdDown)
		assert.Equal(t, Working, target.State())
	}
}

func TestSilenceMovesNoRouteAndSelectsTheHedgeWithTheLeastRisk(t *testing.T) {
	f := newFixture()
	choice := f.Select(f.now, f.table, egress, class)
	assertHedge := func(expected wire.SegmentList, expectedRisk Risk) {
		t.Helper()
		hedge, risk := f.SelectHedge(f.now, choice, &choice.Routes[0], 0)
		assert.Equal(t, expected, hedge)
		assert.Equal(t, expectedRisk, risk)
		assert.Equal(t, expected != primary, choice.Routes[0].Copies[0].Target.IsSilent(f.now))
		assert.True(t, f.IsCurrent(f.now, choice, f.table))
	}
	f.HandleSilence(f.now, primaryTransit, wire.Silence{Next: egress})
	assertHedge(backup, SilentPoP)
	f.SetNeighbor(f.now, backupTransit, Neighbor{State: Working, IsSilent: true})
	assertHedge(direct, SilentPoP)
	f.now += silenceDuration
	assertHedge(primary, NoRisk)
}

func TestUnconfirmedDetourReplacesABackupOverAFailedLink(t *testing.T) {
	const detourTransit = 5
	f := newFixture()
	f.table.TransitPoPs = []wire.PoPID{detourTransit}
	f.SetNeighbor(f.now, detourTransit, Neighbor{State: Working})
	f.SetReachable(detourTransit, wire.PoPSet{}.Add(egress))
	f.SetReachable(primaryTransit, nil)
	f.SetReachable(backupTransit, nil)
	f.SetNeighbor(f.now, egress, Neighbor{State: Failed})
	assert.Equal(t, wire.NewSegmentList(ingress, detourTransit, egress), f.selectCopies()[0].Segments)
}
