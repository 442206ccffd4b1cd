package publisher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/revision"
	"vasterline.dev/vasterline/internal/wire"
)

var errDisconnected = errors.New("the PoP has disconnected")

// FetchNewestConfig returns the whole of the newest signed configuration that a connected PoP holds,
// or nil if none holds one. Any replica may call it. It returns an error if a PoP does not answer
// before ctx ends, or does not deliver the revision whose signature it has shown.
func (p *Publisher) FetchNewestConfig(ctx context.Context) (*vasterlinev1.ConfigUpdate, error) {
	p.fetchMutex.Lock()
	defer p.fetchMutex.Unlock()
	p.mutex.Lock()
	sessions := slices.Collect(maps.Values(p.sessions))
	p.mutex.Unlock()
	// Version 0.1.0 reports no features, holds no signed revision and does not answer the query.
	sessions = slices.DeleteFunc(sessions, func(s *session) bool { return len(s.software.Load().GetFeatures()) == 0 })

	var group errgroup.Group
	headers := make([]*controlv1.SignedConfig, len(sessions))
	for index, s := range sessions {
		group.Go(func() (err error) {
			headers[index], err = s.requestConfig(ctx, &controlv1.ConfigQuery{})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var holder *session
	var newest wire.ConfigVersion
	for index, header := range headers {
		if version := wire.NewConfigVersion(header); version.IsAfter(newest) && revision.VerifySignature(p.options.Authority.Verifier(), header) == nil {
			holder, newest = sessions[index], version
		}
	}
	if holder == nil {
		return nil, nil
	}
	return holder.fetchSnapshot(ctx, newest)
}

func (s *session) fetchSnapshot(ctx context.Context, minVersion wire.ConfigVersion) (*vasterlinev1.ConfigUpdate, error) {
	snapshot, err := s.requestConfig(ctx, &controlv1.ConfigQuery{WithObjects: true})
	if err != nil {
		return nil, err
	}
	if version := wire.NewConfigVersion(snapshot); minVersion.IsAfter(version) {
		return nil, fmt.Errorf("PoP %d sent %v, expected at least %v", s.pop, version, minVersion)
	}
	config, err := new(revision.Config).ApplyUpdate(snapshot)
	if err := errors.Join(err, revision.VerifySignature(s.options.Authority.Verifier(), snapshot)); err != nil {
		return nil, fmt.Errorf("configuration of PoP %d: %w", s.pop, err)
	}
	// The digest covers the result of the snapshot, not each object in it.
	return revision.DecodeUpdate(config.BuildUpdate(wire.ConfigVersion{}))
}

// requestConfig closes the session if ctx ends first, so that no answer is taken for that of a later query.
func (s *session) requestConfig(ctx context.Context, query *controlv1.ConfigQuery) (*controlv1.SignedConfig, error) {
	s.expectsSnapshot.Store(query.WithObjects)
	defer s.expectsSnapshot.Store(false)
	for commands := s.commands; ; commands = nil {
		select {
		case commands <- &controlv1.ControllerMessage{ConfigQuery: query}:
		case config := <-s.heldConfigs:
			return config, nil
		case <-s.closed:
			return nil, fmt.Errorf("ask PoP %d for its configuration: %w", s.pop, errDisconnected)
		case <-ctx.Done():
			s.cancel(ctx.Err())
			return nil, fmt.Errorf("ask PoP %d for its configuration: %w", s.pop, ctx.Err())
		}
	}
}

func (s *session) handleHeldConfig(config *controlv1.SignedConfig) {
	select {
	case s.heldConfigs <- config:
	default:
	}
}
