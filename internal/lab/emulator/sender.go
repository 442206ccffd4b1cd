package emulator

import (
	"vasterline.dev/vasterline/internal/lab/evidence"
	"vasterline.dev/vasterline/internal/lab/underlay"
	"vasterline.dev/vasterline/internal/udpio"
	"vasterline.dev/vasterline/internal/udpio/mmsg"
	"vasterline.dev/vasterline/internal/wire"
)

const sendBatchSize = 3 * udpio.MaxTrainDatagrams

// sender delivers datagrams from their source's advertised address. It sends consecutive datagrams
// of one link as a GSO train, and those for the sites of one host as a bundle.
type sender struct {
	plan underlay.AddressPlan
	// sockets has an equal number of sockets for each advertised port, in port order.
	sockets     []*mmsg.Socket
	writer      mmsg.Writer
	batch       []*datagram
	trainBuffer [sendBatchSize * wire.UnderlayMTU]byte
	// bundleWriters is indexed by site host.
	bundleWriters []underlay.BundleWriter
	health        evidence.EmulatorHealth
}

func (s *sender) initialize(plan underlay.AddressPlan) {
	s.plan = plan
	for host := range plan.HostCount {
		address := plan.GetListenAddress(underlay.Endpoint{Kind: underlay.KindSiteHost, Index: host}, 0)
		s.bundleWriters = append(s.bundleWriters, underlay.BundleWriter{SendBundle: func(bundle []byte, frameCount int) {
			s.health.SocketDrops += uint64(s.writer.Flush())
			s.writer.Add(s.sockets[0], &mmsg.Message{Data: bundle, Remote: address})
			s.health.SocketDrops += uint64(s.writer.Flush() * frameCount)
		}})
	}
}

func (s *sender) addDatagram(due *datagram) (isFull bool) {
	s.batch = append(s.batch, due)
	return len(s.batch) == sendBatchSize
}

// flushBatch sends the batch. Lateness is measured after the last send, so it is an upper bound.
func (s *sender) flushBatch() {
	freeBuffer := s.trainBuffer[:0]
	for rest := s.batch; len(rest) > 0; {
		train := rest[:measureTrain(rest)]
		rest = rest[len(train):]
		link, data := train[0].link, train[0].payload
		source := s.plan.GetAdvertisedAddress(link.source, link.provider)
		if host, isHosted := s.plan.FindHost(link.destination); isHosted {
			for _, segment := range train {
				s.bundleWriters[host].AddFrame(underlay.Frame{Site: link.destination.Index, Remote: source, Payload: segment.payload})
			}
			continue
		}
		if len(train) > 1 {
			for _, segment := range train {
				freeBuffer = append(freeBuffer, segment.payload...)
			}
			data, freeBuffer = freeBuffer, freeBuffer[len(freeBuffer):]
		}
		s.writer.Add(s.sockets[link.sourcePortIndex*len(s.sockets)/underlay.AdvertisedPortCount], &mmsg.Message{
			Data:        data,
			SegmentSize: len(train[0].payload),
			Local:       source.Addr(),
			Remote:      s.plan.GetListenAddress(link.destination, link.provider),
		})
	}
	for host := range s.bundleWriters {
		s.bundleWriters[host].Flush()
	}
	s.health.SocketDrops += uint64(s.writer.Flush())
	sentTime := evidence.ReadClock()
	for _, sent := range s.batch {
		s.health.Lateness.Add(sentTime - sent.dueTime)
	}
	s.batch = s.batch[:0]
}

// measureTrain returns how many leading datagrams can be one train: they have the same link and
// size, except that the last may be shorter.
func measureTrain(datagrams []*datagram) int {
	link, segmentSize := datagrams[0].link, len(datagrams[0].payload)
	length := 1
	for length < min(len(datagrams), udpio.MaxTrainDatagrams) && datagrams[length].link == link &&
		len(datagrams[length-1].payload) == segmentSize && len(datagrams[length].payload) <= segmentSize {
		length++
	}
	return length
}
