package wireguard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"

	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/health"
	"vasterline.dev/vasterline/internal/session"
)

const (
	// KeepaliveInterval is the router's PersistentKeepalive.
	KeepaliveInterval = 2 * time.Second
	// maxSilence allows for a router that only receives: that suspends its persistent keepalive, and
	// it answers every device.KeepaliveTimeout instead.
	maxSilence = KeepaliveInterval + device.KeepaliveTimeout + time.Second
	// idleTimeout outlasts every session key.
	idleTimeout = device.RejectAfterTime

	livenessInterval  = 500 * time.Millisecond
	portCheckInterval = 100 * time.Millisecond
	tunnelQueueSize   = 1024
)

// Site is the PoP's state for one router. Its methods are called from any goroutine.
type Site interface {
	// HandlePacket takes ownership of an authentic IP packet from the router. It does not block.
	HandlePacket(packet []byte)
	// HandleConnectedRouter reports that the tunnel has begun to work. It precedes HandlePacket, and does not block.
	HandleConnectedRouter()
	// HandleIdleRouter reports that the tunnel should be closed.
	HandleIdleRouter()
}

// Tunnel is the PoP's end of one router's tunnel. It is safe for concurrent use.
type Tunnel struct {
	// PublicKey is the router's.
	PublicKey session.PublicKey

	server *Server
	site   Site
	device *device.Device
	cancel context.CancelFunc
	// datagrams come from the router, and packets go to it.
	datagrams chan datagram
	packets   chan []byte
	quality   atomic.Uint32 // health.State
	// localIndex is the port that the router used, as of the last datagram sent to it.
	localIndex atomic.Int32

	indexMutex sync.Mutex
	indexes    []uint32 // oldest first
}

// OpenTunnel starts a device that accepts publicKey only. It lets every source address through,
// because the PoP checks those against the site's tenant.
func (s *Server) OpenTunnel(publicKey session.PublicKey, site Site) (*Tunnel, error) {
	t := &Tunnel{
		PublicKey: publicKey, server: s, site: site,
		datagrams: make(chan datagram, tunnelQueueSize), packets: make(chan []byte, tunnelQueueSize),
	}
	t.device = device.NewDevice(packetDevice{t, make(chan tun.Event)}, &sharedBind{tunnel: t}, device.NewLogger(device.LogLevelSilent, ""))
	settings := fmt.Sprintf("private_key=%x\npublic_key=%x\nallowed_ip=0.0.0.0/0\nallowed_ip=::/0\n", s.privateKey.Bytes(), publicKey[:])
	if err := errors.Join(t.device.IpcSet(settings), t.device.Up()); err != nil {
		t.device.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.cancel = cancel
	go t.monitorRouter(ctx)
	return t, nil
}

// Close ends the tunnel without waiting for its goroutines.
func (t *Tunnel) Close() { t.cancel() }

// SendPacket queues a copy of an IP packet of up to MTU bytes. It does not block.
func (t *Tunnel) SendPacket(packet []byte) drop.Reason {
	return enqueueValue(t.packets, bytes.Clone(packet), drop.SendFailed)
}

// GetState grades the tunnel by the age of the router's last authentic datagram.
func (t *Tunnel) GetState() health.State { return health.State(t.quality.Load()) }

// markHealthy reports first, so that a concurrent caller cannot pass on a packet before the report.
func (t *Tunnel) markHealthy() {
	if t.GetState() == health.Down {
		t.site.HandleConnectedRouter()
	}
	t.quality.Store(uint32(health.Healthy))
}

// GetLocalIndex returns the index of the port that the router uses.
func (t *Tunnel) GetLocalIndex() int { return int(t.localIndex.Load()) }

// receivedBytesPattern matches only after a complete handshake, which a replay cannot cause.
var receivedBytesPattern = regexp.MustCompile(`(?s)last_handshake_time_sec=[1-9].*rx_bytes=(\d+)`)

func (t *Tunnel) monitorRouter(ctx context.Context) {
	defer t.releaseIndexes(0)
	defer t.device.Close()
	lastReceiveTime, receivedBytes := time.Now(), ""
	for livenessTicks, portTicks := time.Tick(livenessInterval), time.Tick(portCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-portTicks:
			if _, hasFailed := t.server.host.FindBackupPort(t.GetLocalIndex()); hasFailed {
				t.device.SendKeepalivesToPeersWithCurrentKeypair()
			}
		case <-livenessTicks:
			// The device reveals keepalives only through its byte count.
			state, _ := t.device.IpcGet() // It writes to memory, which cannot fail.
			match := receivedBytesPattern.FindStringSubmatch(state)
			switch silence := time.Since(lastReceiveTime); {
			case match != nil && match[1] != receivedBytes:
				lastReceiveTime, receivedBytes = time.Now(), match[1]
				t.markHealthy()
			case silence > idleTimeout:
				t.site.HandleIdleRouter()
			case silence > 3*maxSilence:
				t.quality.Store(uint32(health.Down))
			case silence > maxSilence:
				t.quality.CompareAndSwap(uint32(health.Healthy), uint32(health.Lossy))
			}
		}
	}
}

// claimIndex returns false if another tunnel has index.
func (t *Tunnel) claimIndex(index uint32) bool {
	// A session must stay reachable while the device retries its rekeying with a new index each time.
	const retainedCount = 2 * int(device.RejectAfterTime/device.RekeyTimeout)
	if _, isTaken := t.server.tunnelsByIndex.LoadOrStore(index, t); isTaken {
		return false
	}
	t.releaseIndexes(retainedCount)
	t.indexMutex.Lock()
	defer t.indexMutex.Unlock()
	t.indexes = append(t.indexes, index)
	return true
}

func (t *Tunnel) releaseIndexes(retainedCount int) {
	t.indexMutex.Lock()
	defer t.indexMutex.Unlock()
	for ; len(t.indexes) > retainedCount; t.indexes = t.indexes[1:] {
		t.server.tunnelsByIndex.Delete(t.indexes[0])
	}
}

// GetPublicKey returns the key of the router.
func (t *Tunnel) GetPublicKey() session.PublicKey { return t.PublicKey }
