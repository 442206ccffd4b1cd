package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	trafficPort       = 6000
	headerLength      = 8
	receiveBufferSize = 4 << 20
	// maxPause is the delay, beyond the flow's interval, that starts a new arrival.
	maxPause = 50 * time.Millisecond
)

var dscpByClass = map[string]int{"voice": 46, "trading": 32, "bulk": 8}

// fillPayload derives every byte from flowIndex and sequence, so a receiver can compare all of them.
func fillPayload(payload []byte, flowIndex, sequence int) []byte {
	binary.BigEndian.PutUint64(payload, uint64(flowIndex)<<32|uint64(sequence))
	random := rand.NewPCG(uint64(flowIndex), uint64(sequence))
	for i := headerLength; i < len(payload); i++ {
		payload[i] = byte(random.Uint64())
	}
	return payload
}

type siteRecorder struct {
	clock
	site  string
	flows []flow

	mutex       sync.Mutex
	senders     []sender
	arrivals    []arrival
	lastArrival map[int]int // by flow
}

func recordTraffic(c clock, arguments []string) (*record, error) {
	input, err := readRecords(arguments[0])
	if err != nil {
		return nil, err
	}
	r := &siteRecorder{clock: c, site: arguments[1], flows: input.Plan.Flows, lastArrival: map[int]int{}}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: trafficPort})
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	if err := setReceiveBuffer(socket); err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: trafficPort})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	go r.receiveDatagrams(socket)
	go r.acceptStreams(listener)
	for index, f := range r.flows {
		if f.Source == r.site {
			go func() {
				if err := r.sendFlow(index, f); err != nil {
					slog.Error("send failed", "flow", index, "error", err)
				}
			}()
		}
	}
	c.sleepUntil(c.duration + maxGap)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &record{Senders: slices.Clone(r.senders), Arrivals: slices.Clone(r.arrivals)}, nil
}

// sendFlow records a sender only if every write succeeds.
func (r *siteRecorder) sendFlow(index int, f flow) error {
	next := rand.N(f.getInterval())
	r.sleepUntil(next)
	conn, err := openFlow(f)
	if err != nil {
		return err
	}
	defer conn.Close()
	payload, count := make([]byte, f.Bytes), 0
	for ; next < r.duration; next += f.getInterval() {
		r.sleepUntil(next)
		if _, err := conn.Write(fillPayload(payload, index, count)); err != nil {
			return err
		}
		count++
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.senders = append(r.senders, sender{index, count})
	return nil
}

// datagramWriter uses an unconnected socket, so that an ICMP error does not fail the next write.
type datagramWriter struct {
	*net.UDPConn
	destination netip.AddrPort
}

func (w datagramWriter) Write(payload []byte) (int, error) {
	return w.WriteToUDPAddrPort(payload, w.destination)
}

// setReceiveBuffer keeps a pause of the host from counting as loss: the default buffer holds about 150 packets.
func setReceiveBuffer(socket *net.UDPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return errors.Join(socket.SetReadBuffer(receiveBufferSize), raw.Control(func(fd uintptr) {
		// Without CAP_NET_ADMIN this fails, and net.core.rmem_max remains the limit.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, receiveBufferSize)
	}))
}

func openFlow(f flow) (io.WriteCloser, error) {
	destination := netip.AddrPortFrom(f.Address, trafficPort)
	if f.Class == "tcp" {
		return net.Dial("tcp4", destination.String())
	}
	socket, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, err
	}
	return datagramWriter{socket, destination}, ipv4.NewConn(socket).SetTOS(dscpByClass[f.Class] << 2)
}

func (r *siteRecorder) receiveDatagrams(socket net.Conn) {
	buffer := make([]byte, 1<<16)
	for {
		length, err := socket.Read(buffer)
		if err != nil {
			return
		}
		r.addPayload(buffer[:length])
	}
}

func (r *siteRecorder) acceptStreams(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go r.receiveStream(conn)
	}
}

func (r *siteRecorder) receiveStream(conn net.Conn) {
	defer conn.Close()
	buffer := make([]byte, 1<<16)
	for {
		if _, err := io.ReadFull(conn, buffer[:headerLength]); err != nil {
			return
		}
		length := r.flows[int(binary.BigEndian.Uint32(buffer))%len(r.flows)].Bytes
		if _, err := io.ReadFull(conn, buffer[headerLength:length]); err != nil {
			return
		}
		r.addPayload(buffer[:length])
	}
}

func (r *siteRecorder) parsePayload(payload []byte) (flowIndex, sequence int) {
	if len(payload) >= headerLength {
		flowIndex, sequence = int(binary.BigEndian.Uint32(payload)), int(binary.BigEndian.Uint32(payload[4:]))
		if flowIndex < len(r.flows) && bytes.Equal(payload, fillPayload(make([]byte, r.flows[flowIndex].Bytes), flowIndex, sequence)) {
			return flowIndex, sequence
		}
	}
	return corruptFlow, 0
}

func (r *siteRecorder) addPayload(payload []byte) {
	flowIndex, sequence := r.parsePayload(payload)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.getTime()
	if index, ok := r.lastArrival[flowIndex]; ok && flowIndex != corruptFlow {
		if last := &r.arrivals[index]; sequence == last.Sequence+last.Count && now-last.Last < r.flows[flowIndex].getInterval()+maxPause {
			last.Count, last.Last = last.Count+1, now
			return
		}
	}
	r.lastArrival[flowIndex] = len(r.arrivals)
	r.arrivals = append(r.arrivals, arrival{r.site, flowIndex, sequence, 1, now, now})
}
