package client

import (
	"context"
	"fmt"
	"net"
	"time"
)

// dialRaceDelay is how long a connection attempt has to itself. It exceeds the longest supported round trip.
const dialRaceDelay = 500 * time.Millisecond

// dialEndpoint connects to address. If that takes long and another endpoint accepts a connection first, it fails, and
// the next attempt uses that endpoint. Otherwise each address of a dead replica would cost a connectTimeout.
func (p *endpointPool) dialEndpoint(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	failoverCount := p.failoverCount.Load()
	race := time.AfterFunc(dialRaceDelay, func() {
		for offset := uint64(1); offset < uint64(len(p.addresses)) && !p.disableRetries; offset++ {
			go func() {
				other := p.addresses[(failoverCount+offset)%uint64(len(p.addresses))]
				if conn, err := p.dial(ctx, network, other); err == nil {
					conn.Close()
					if ctx.Err() == nil && p.failoverCount.CompareAndSwap(failoverCount, failoverCount+offset) {
						cancel(fmt.Errorf("%s answered first", other))
					}
				}
			}()
		}
	})
	defer race.Stop()
	conn, err := p.dial(ctx, network, address)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return conn, err
}
