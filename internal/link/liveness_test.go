package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	bothProviders = ProviderSet(3)
	// lastDeliveryAt is the send time of the last acknowledged datagrams of newSilentLink.
	lastDeliveryAt = time.Hour
)

// acknowledgeBoth reports the latest send time of each provider. Neither has any delay.
func (l *Link) acknowledgeBoth(now, backlog time.Duration, sendTimes ...time.Duration) {
	var acks [wire.MaxProviders]wire.Ack
	for provider, sentAt := range sendTimes {
		timestamp := wire.NewTimestamp(sentAt)
		acks[provider] = wire.Ack{Provider: wire.ProviderID(provider), SendTime: timestamp, ReceiveTime: timestamp, Backlog: backlog}
	}
	l.HandleAcks(now, 1, bothProviders, &acks)
}

// newSilentLink returns a link with three unacknowledged voice packets on provider 0.
func newSilentLink() *Link {
	created := New(&Monitor{}, 0)
	created.SetProviders(bothProviders, 0)
	created.acknowledgeBoth(lastDeliveryAt, 0, lastDeliveryAt, lastDeliveryAt)
	for index := range time.Duration(3) {
		created.RecordSend(lastDeliveryAt+(index+1)*20*time.Millisecond, 0, wire.AckFast, 200)
	}
	return created
}

func TestPathFailsOnlyWhenALaterDatagramHasOvertakenIt(t *testing.T) {
	const now = lastDeliveryAt + 70*time.Millisecond
	for name, test := range map[string]struct {
		otherSentAt, backlog time.Duration
		hasBursts, isAlive   bool
	}{
		"overtaken":       {now, 0, false, false},
		"both delayed":    {lastDeliveryAt, 0, false, true},
		"within jitter":   {now - 10*time.Millisecond, 0, false, true},
		"not read yet":    {now, 30 * time.Millisecond, false, true},
		"a burst of loss": {now, 0, true, true},
	} {
		silent := newSilentLink()
		if test.hasBursts {
			silent.detectBurst(lastDeliveryAt, silent.paths[1], lossSamples{sentCount: 100, lostCount: 2, gapCount: 1})
		}
		silent.acknowledgeBoth(now, test.backlog, lastDeliveryAt, test.otherSentAt)
		assert.Equal(t, test.isAlive, silent.paths[0].liveness.isAlive, name)
	}
}

func TestSilenceFollowsLatenessAndTheVerdictOnlyUnreadInput(t *testing.T) {
	measureTimeouts := func(lateness, backlog time.Duration) (timeouts peerTimeouts) {
		silent, now := newSilentLink(), lastDeliveryAt+60*time.Millisecond
		silent.peerLateness, silent.heartbeat = lateness, PortHeartbeat
		for ; silent.hasAlivePath() && now < lastDeliveryAt+2*time.Second; now += Tick {
			if silent.Poll(now, now-backlog, &Actions{}); timeouts.silent == 0 && silent.selection.IsUnresponsive() {
				timeouts.silent = now - lastDeliveryAt
			}
			timeouts.down = now - lastDeliveryAt
		}
		assert.False(t, silent.selection.IsUnresponsive())
		return timeouts
	}
	base := measureTimeouts(0, 0)
	assert.Equal(t, peerTimeouts{140 * time.Millisecond, maxStall}, base)
	assert.Equal(t, peerTimeouts{260 * time.Millisecond, maxStall}, measureTimeouts(110*time.Millisecond, 0))
	assert.Equal(t, maxStall+100*time.Millisecond, measureTimeouts(0, 100*time.Millisecond).down)
}

func TestEdgeAvoidsAPortWhoseOutageFellBetweenItsProbes(t *testing.T) {
	var popMonitor Monitor
	popLink, edgeLink := New(&popMonitor, 0), newSilentLink()
	popLink.SetProviders(bothProviders, 0)
	popMonitor.ports[1].releaseAt.store(lastDeliveryAt + health.HoldDown)
	for index, expected := range []health.State{health.Avoided, health.Healthy} {
		now, encoded := lastDeliveryAt+time.Duration(index)*health.HoldDown, make([]byte, wire.AckSize)
		popLink.BuildAck(now, 1).Encode(encoded)
		var acks [wire.MaxProviders]wire.Ack
		acks[1], _ = wire.ParseAck(encoded)
		edgeLink.HandleAcks(now, 0, 1<<1, &acks)
		assert.Equal(t, expected, edgeLink.rankPath(now, edgeLink.findPath(1)))
	}
}
