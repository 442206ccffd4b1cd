package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/knownbug"
	"vasterline.dev/vasterline/internal/lab/underlay"
)

func TestFirstPacketsOfATenantWithBackupSitesSurviveAMember(t *testing.T) {
	t.Parallel()
	var lostCount int
	for index := range 2 {
		runBackbone(t, backboneOptions{seed: 47, popCount: 3, memberCounts: map[string]int{"lhr": 2}}, func(b *backbone) {
			b.sites[sin].object.BackupPrefixes = b.sites[iad].object.Prefixes
			b.putObjects(v1.NewObject(b.sites[sin].object))
			time.Sleep(stableTime)
			lostCount += countLostPackets(observeFlows(b.startShortFlows(trading), time.Second, b.members[lhr][index].stop))
		})
	}
	knownbug.ExpectFailure(t, "journal/bug-two-copies-of-new-flows.md", knownbug.Nondeterministic, func(t require.TestingT) { assert.Zero(t, lostCount) })
}

// cutAccessLink drops all datagrams between one member of a PoP and the edges of the site at iad.
func (b *backbone) cutAccessLink(member underlay.Endpoint) {
	isCut := func(pop, site underlay.Endpoint) bool {
		return pop == member && site.Kind == underlay.KindSite && site.Index == iad
	}
	b.dropDatagrams(1, func(from, to underlay.Endpoint) bool { return isCut(from, to) || isCut(to, from) })
}

func TestFlowThatStartsDuringADrainAvoidsAPoPThatItsSiteDoesNotReach(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 1, popCount: 4}, func(b *backbone) {
		b.cutAccessLink(b.pops[sjc].endpoint)
		time.Sleep(4 * stableTime)
		b.setDrained(iad, true)
		time.Sleep(2 * time.Second)
		outcomes := observeFlows([]*flow{b.startFlow(singleCopy, sin, iad)}, 5*time.Second, func() {})
		b.assertMaxGap(outcomes, recoveryLimit)
		knownbug.ExpectFailure(b.t, "journal/bug-drain-to-unreachable-secondary.md", knownbug.Nondeterministic, func(t require.TestingT) {
			assert.Zero(t, countLostPackets(outcomes))
		})
	})
}

func TestDrainOfAMemberLosesNothingWhenTheSiteDoesNotReachTheOther(t *testing.T) {
	t.Parallel()
	var lostCount int
	for index := range 2 {
		runBackbone(t, backboneOptions{seed: 1, popCount: 3, memberCounts: map[string]int{"iad": 2}}, func(b *backbone) {
			b.assignSitePoPs([][]int{{iad}})
			flows := []*flow{b.startFlow(singleCopy, sin, iad)}
			b.cutAccessLink(b.members[iad][1-index].endpoint)
			time.Sleep(4 * stableTime)
			outcomes := observeFlows(flows, 5*time.Second, func() { b.setMemberDrained(b.members[iad][index], true) })
			b.assertMaxGap(outcomes, recoveryLimit)
			lostCount += countLostPackets(outcomes)
		})
	}
	knownbug.ExpectFailure(t, "journal/bug-drain-to-unreachable-secondary.md", knownbug.Nondeterministic, func(t require.TestingT) { assert.Zero(t, lostCount) })
}

func TestTwoCopiesResumeInTimeAfterATakeoverWithMembers(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 171, popCount: 3, uplinkCount: 2, memberCounts: map[string]int{"default": 2}}, func(b *backbone) {
		p := b.startTwoEdges(true)
		flows := b.startFlowsAtIAD(trading)
		time.Sleep(stableTime)
		outcomes := observeFlows(flows, 4*time.Second, func() {
			p.hosts[0].stop()
			time.Sleep(electionDelay)
			p.electHost(1)
		})
		b.assertMaxGap(outcomes, recoveryLimit)
		knownbug.ExpectFailure(b.t, "journal/bug-third-copy-at-two-edges.md", knownbug.Nondeterministic, func(t require.TestingT) {
			for _, result := range outcomes {
				assert.LessOrEqual(t, time.Duration(len(result.lostAt))*trading.interval, 500*time.Millisecond, "outage of %v", result.flow)
			}
		})
	})
}

func TestOwnerThatReturnsBeyondASplitCausesNoOutage(t *testing.T) {
	t.Parallel()
	runBackbone(t, backboneOptions{seed: 198, popCount: 4}, func(b *backbone) {
		b.assignSitePoPs([][]int{{iad}, {lhr, sjc}, {sin}})
		b.sites[sin].object.BackupPrefixes = b.sites[iad].object.Prefixes
		b.putObjects(v1.NewObject(b.sites[sin].object))
		b.network.applyFault("{action: set_paths, from: [iad, sjc], to: [lhr, sin], down: true}")
		b.sites[iad].stop()
		b.measureDeliveries(large, lhr, 2*recoveryLimit)
		b.startEdge(iad)
		arrivals := b.measureDeliveries(large, lhr, 2*recoveryLimit)
		require.NotEmpty(b.t, arrivals[iad])
		outage := 2*recoveryLimit - time.Duration(len(arrivals[iad])+len(arrivals[sin]))*large.interval
		knownbug.ExpectFailure(b.t, "journal/bug-split-hides-backup-site.md", knownbug.Nondeterministic, func(t require.TestingT) {
			assert.LessOrEqual(t, outage, 500*time.Millisecond)
		})
	})
}
