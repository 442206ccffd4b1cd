package udpio

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfSeveralAddressesIsReturnedInOrderOfArrival(t *testing.T) {
	const datagramCount = 200
	receiver, sender := openConns(t, Options{}, loopbackIPv4, loopbackIPv4, loopbackIPv4)[0], openConns(t, Options{}, loopbackIPv4)[0]
	waitForTimestamps(t, sender)
	random, addressIndex := rand.New(rand.NewPCG(1, 1)), 0
	for sequence := range uint16(datagramCount) {
		if random.IntN(20) == 0 {
			addressIndex = random.IntN(3)
		}
		sendDatagram(t, sender, receiver.LocalAddresses()[addressIndex], binary.BigEndian.AppendUint16(nil, sequence))
	}
	for expected, deadline := 0, time.Now().Add(testTimeout); expected < datagramCount; {
		require.True(t, time.Now().Before(deadline), "datagram %d is missing", expected)
		receiver.(BufferSelector).SelectBuffers(random.IntN(2))
		messages, err := receiver.Receive(testTimeout)
		require.NoError(t, err)
		for _, message := range messages {
			require.EqualValues(t, expected, binary.BigEndian.Uint16(message.Data))
			expected++
		}
	}
}
