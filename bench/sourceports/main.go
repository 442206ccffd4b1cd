// Command sourceports is one end of a saturated path: "receive", or "send LANES PORTS TRAIN_LENGTH".
// run.sh connects the two, and journal/udp-steering.md has the results.
package main

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"vasterline.dev/vasterline/internal/udpio"
	"vasterline.dev/vasterline/internal/wire"
)

const datagramSize = 1400

var receiverAddress = netip.MustParseAddrPort("192.0.2.2:7401")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	if os.Args[1] == "receive" {
		measureReception()
	} else {
		sendLoad(must(strconv.Atoi(os.Args[2])), must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4])))
	}
}

func sendLoad(laneCount, portCount, trainLength int) {
	var conns []udpio.Conn
	for range portCount {
		options := udpio.Options{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:0")}, WorkerCount: runtime.NumCPU() / portCount}
		conns = append(conns, must(udpio.Listen(options))...)
	}
	for index, conn := range conns {
		header, train := wire.Header{Lane: wire.NewLane(index%laneCount, false)}, make([]byte, trainLength*datagramSize)
		for datagram := range slices.Chunk(train, datagramSize) {
			header.Encode(datagram)
		}
		messages := slices.Repeat([]udpio.Message{{Data: train, SegmentSize: datagramSize, Remote: receiverAddress}}, 8)
		go func() {
			for {
				conn.Send(messages)
			}
		}()
	}
	time.Sleep(3 * time.Second)
}

// measureReception makes one cipher pass over each datagram, as the least that a node does.
func measureReception() {
	var datagramCount atomic.Int64
	for _, conn := range must(udpio.Listen(udpio.Options{Addresses: []netip.AddrPort{receiverAddress}, WorkerCount: runtime.NumCPU()})) {
		go func() {
			aead, nonce, sealed := must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 16))))), make([]byte, 12), make([]byte, 0, 2*datagramSize)
			for {
				batchCount := int64(0)
				for _, message := range must(conn.Receive(time.Second)) {
					for datagram := range slices.Chunk(message.Data, message.SegmentSize) {
						aead.Seal(sealed, nonce, datagram, nil)
						batchCount++
					}
				}
				datagramCount.Add(batchCount)
			}
		}()
	}
	time.Sleep(500 * time.Millisecond)
	datagramCount.Store(0)
	time.Sleep(2 * time.Second)
	fmt.Print(datagramCount.Load()/2000, "k datagrams/s")
}
