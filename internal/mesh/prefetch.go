package mesh

import (
	"encoding/binary"

	"vasterline.dev/vasterline/internal/prefetch"
	"vasterline.dev/vasterline/internal/session"
	"vasterline.dev/vasterline/internal/udpio"
	"vasterline.dev/vasterline/internal/wire"
)

// The state of a thousand peers does not stay in a core's cache, and a message needs about 30 lines of
// it, each found through the one before. Short loops over a vector of messages follow those pointers
// ahead of the real work, so that the misses of different messages overlap (journal/peer-owners.md).
const vectorSize = 32

// Record is an authentic record that has not been handled yet.
type Record struct {
	Peer  *Peer
	Type  wire.RecordType
	Value []byte
}

// prefetcher holds the intermediate results of those loops.
type prefetcher struct {
	sessions [vectorSize]*peerSession
	keys     [vectorSize]session.KeyReference
	records  []Record
}

func (p *Peer) prefetchPath(provider wire.ProviderID) {
	prefetch.Fields(&p.Owner, &p.timer)
	prefetch.Value(&p.addresses[provider])
}

// prefetchMessages takes up to vectorSize messages that are about to be decoded.
func (p *prefetcher) prefetchMessages(table *sessionTable, messages []udpio.Message) {
	sessions := p.sessions[:len(messages)]
	for index := range sessions {
		if data := messages[index].Data; len(data) >= wire.HeaderSize {
			sessions[index] = table.findSession(binary.BigEndian.Uint32(data[wire.SessionOffset:]))
		}
	}
	for index, found := range sessions {
		if found != nil {
			provider, space := wire.ParseSequenceSpace(messages[index].Data)
			found.peer.prefetchPath(provider)
			prefetch.Line(&found.Remote)
			p.keys[index] = found.PrefetchKey(true, provider, space)
		}
	}
	for index, found := range sessions {
		if found != nil {
			provider, _ := wire.ParseSequenceSpace(messages[index].Data)
			p.keys[index].PrefetchCipher()
			found.peer.link.PrefetchReception(provider)
		}
	}
	clear(sessions)
}

func (p *prefetcher) prefetchRecords(handler RecordPrefetcher, datagrams []decodedDatagram) {
	p.records = p.records[:0]
	for index := range datagrams {
		for datagram, rest := &datagrams[index], datagrams[index].records; datagram.isAuthentic && len(rest) > 0; {
			recordType, value, next, _ := wire.ParseRecord(rest)
			if rest = next; recordType == wire.RecordRouted || recordType == wire.RecordPacket {
				p.records = append(p.records, Record{datagram.session.peer, recordType, value})
			}
		}
	}
	if len(p.records) > 1 {
		handler.PrefetchRecords(p.records)
	}
}

// prefetchBatches takes up to vectorSize GSO batches that are about to be sent.
func (p *prefetcher) prefetchBatches(workerIndex int, batches []*outboundBatch) {
	for _, batch := range batches {
		prefetch.Value(batch)
		batch.hop.Peer.prefetchPath(batch.hop.Provider)
	}
	for index, batch := range batches {
		if keys := batch.hop.Peer.CurrentSession(); keys != nil {
			prefetch.Line(&keys.Remote)
			p.keys[index] = keys.PrefetchKey(false, batch.hop.Provider, wire.NewSequenceSpace(workerIndex, batch.hop.IsExpedited))
		}
	}
	for index, batch := range batches {
		p.keys[index].PrefetchCipher()
		batch.hop.Peer.link.PrefetchSend(batch.hop.Provider)
	}
}

// prefetchPolls takes up to vectorSize peers that are about to be polled.
func prefetchPolls(peers []*Peer) {
	for _, peer := range peers {
		prefetch.Value(peer)
	}
	for _, peer := range peers {
		prefetch.Value(peer.current.Load())
		peer.link.PrefetchPoll()
	}
}

// PrefetchSlot starts to load what the worker needs to queue a packet for peer.
func (w *Worker) PrefetchSlot(peer *Peer) { prefetch.Line(w.batches.getSlot(peer)) }
