package spread

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"vasterline.dev/vasterline/internal/revision"
	"vasterline.dev/vasterline/internal/transfer"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// pullChunksPerSecond is 8 Mbit/s, which moves a snapshot of 9,000 sites in under a second.
	pullChunksPerSecond = 1000
	// responseTime is what a peer may take to answer, beyond the round trip.
	responseTime = 60 * time.Millisecond
	// A failed pull doubles the timeouts and the delay of the next from that peer, maxDoublings times.
	failureDelay = 100 * time.Millisecond
	maxDoublings = 3
	// refusalDelay follows a revision that the PoP cannot apply, which no other peer will change.
	refusalDelay = time.Minute
	// peerLifetime frees the state of removed peers.
	peerLifetime = time.Minute
)

var (
	errTimeout = errors.New("the peer did not answer in time")
	errRefused = errors.New("this PoP cannot apply the revision")
)

type receivedChunk struct {
	wire.ConfigChunk
	data []byte
}

// HandleChunk copies data and does not block.
func (e *Exchange[Peer]) HandleChunk(chunk wire.ConfigChunk, data []byte) {
	trySend(e.chunks, receivedChunk{chunk, bytes.Clone(data)})
}

// source is a peer to pull from.
type source[Peer comparable] struct {
	peer Peer
	peerState
	roundTrip time.Duration
}

// pullRevisions runs one pull at a time. Each probe of a peer that is ahead wakes it.
func (e *Exchange[Peer]) pullRevisions(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: time.Minute}
	var refusedUntil time.Duration
	for ctx.Err() == nil {
		from, found := e.selectSource()
		if !found || e.network.Now() < refusedUntil {
			select {
			case <-e.newClaims:
			case <-ctx.Done():
			}
			continue
		}
		err := e.pullConfig(ctx, from, e.store.GetConfig())
		if errors.Is(err, revision.ErrWrongDigest) {
			err = e.pullConfig(ctx, from, &revision.Config{})
		}
		e.recordOutcome(from.peer, err)
		if errors.Is(err, errRefused) {
			refusedUntil = e.network.Now() + refusalDelay
		}
		if err != nil && ctx.Err() == nil {
			errorLog.Do(func() { e.logger.Warn("cannot get the configuration from a peer", "version", from.status.Version, "error", err) })
		}
	}
}

// selectSource prefers peers whose pulls succeed, so a false claim delays a true one only once.
func (e *Exchange[Peer]) selectSource() (best source[Peer], found bool) {
	now, held := e.network.Now(), e.store.GetConfig()
	if held.IsEmpty() { // The PoP also lacks routes, so it needs the controller.
		return best, false
	}
	candidates := e.rankPeers(func(state *peerState) bool { return state.isAhead(now, held.Version()) && now >= state.retryAt })
	if len(candidates) == 0 {
		return best, false
	}
	return candidates[0], true
}

// rankPeers returns the matching peers, in order of failure count and then round trip.
func (e *Exchange[Peer]) rankPeers(matches func(*peerState) bool) (ranked []source[Peer]) {
	now := e.network.Now()
	e.mutex.Lock()
	maps.DeleteFunc(e.peers, func(_ Peer, state *peerState) bool { return now-state.heardAt > peerLifetime })
	for peer, state := range e.peers {
		if matches(state) {
			ranked = append(ranked, source[Peer]{peer: peer, peerState: *state})
		}
	}
	e.mutex.Unlock()
	for index := range ranked {
		ranked[index].roundTrip = e.network.GetRoundTrip(ranked[index].peer)
	}
	slices.SortFunc(ranked, func(a, b source[Peer]) int {
		return cmp.Or(cmp.Compare(a.failureCount, b.failureCount), cmp.Compare(a.roundTrip, b.roundTrip))
	})
	return ranked
}

func (e *Exchange[Peer]) recordOutcome(peer Peer, err error) {
	e.countPull(err)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if errors.Is(err, errRefused) {
		e.proof = proof{}
	}
	switch state := e.peers[peer]; {
	case state == nil:
	case err == nil:
		state.failureCount = 0
	default:
		state.retryAt = e.network.Now() + failureDelay<<min(state.failureCount, maxDoublings)
		state.failureCount++
	}
}

// pullConfig downloads, verifies and adopts the update from base to the peer's configuration.
func (e *Exchange[Peer]) pullConfig(ctx context.Context, from source[Peer], base *revision.Config) error {
	document, err := e.downloadDocument(ctx, from, base.Version())
	if document == nil {
		return err
	}
	update, err := decodeDocument(e.verifier, document)
	if err != nil {
		return err
	}
	next, err := base.ApplyUpdate(update)
	if err != nil {
		return err
	}
	if err := e.store.AdoptConfig(next); err != nil {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	e.announceVersion(next.Version())
	return nil
}

// downloadDocument returns nil and no error if the leader has meanwhile sent the claimed revision.
func (e *Exchange[Peer]) downloadDocument(ctx context.Context, from source[Peer], base wire.ConfigVersion) ([]byte, error) {
	pullID, startedAt := rand.Uint32(), e.network.Now()
	retryInterval := from.roundTrip + responseTime
	download := transfer.NewDownload(startedAt, pullChunksPerSecond, retryInterval)
	// attemptCount is how often a request may go unanswered before another peer is tried.
	attemptCount := 2 << min(from.failureCount, maxDoublings)
	var proven wire.ConfigVersion
	for now := startedAt; from.status.Version.IsAfter(e.store.GetConfig().Version()); now = e.network.Now() {
		deadline := download.GetProgressTime() + min(time.Duration(attemptCount)*retryInterval, proofLifetime)
		if now >= deadline {
			return nil, errTimeout
		}
		if request, isDue := download.TakeRequest(now); isDue {
			e.network.SendRequest(from.peer, wire.ConfigRequest{PullID: pullID, Base: base, ChunkRequest: request})
		}
		select {
		case chunk := <-e.chunks:
			if chunk.PullID != pullID || !download.AddChunk(e.network.Now(), chunk.ChunkHeader, chunk.data) {
				continue
			}
			if chunk.Index == 0 {
				header, _, err := decodeHeader(e.verifier, chunk.data)
				if err != nil {
					return nil, err
				}
				if proven = wire.NewConfigVersion(header); from.status.Version.IsAfter(proven) {
					return nil, fmt.Errorf("the peer sent %v", proven)
				}
				attemptCount *= 2
			}
			if proven != (wire.ConfigVersion{}) {
				e.recordProof(proven, startedAt)
			}
			if document, isComplete := download.JoinChunks(); isComplete {
				return document, nil
			}
		case <-e.newClaims:
			if best, found := e.selectSource(); found && best.failureCount < from.failureCount && proven == (wire.ConfigVersion{}) {
				return nil, errTimeout
			}
		case <-time.After(max(min(download.GetNextRequestTime(), deadline)-now, time.Millisecond)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, nil
}

// announceVersion saves a revision the wait for a probe at each PoP of a chain.
func (e *Exchange[Peer]) announceVersion(version wire.ConfigVersion) {
	const maxAnnouncementCount = 4
	now := e.network.Now()
	behind := e.rankPeers(func(state *peerState) bool { return now-state.heardAt < claimLifetime && version.IsAfter(state.status.Version) })
	for _, recipient := range behind[:min(len(behind), maxAnnouncementCount)] {
		e.network.SendStatus(recipient.peer)
	}
}
