package wireguard

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type recordingSite struct{ events []string }

func (s *recordingSite) HandlePacket(packet []byte) { s.events = append(s.events, string(packet)) }
func (s *recordingSite) HandleConnectedRouter()     { s.events = append(s.events, "connected") }
func (*recordingSite) HandleLostRouter()            {}
func (*recordingSite) HasBackup() bool              { return false }
func (*recordingSite) HandleIdleRouter()            {}

func TestConnectionIsReportedOnceBeforeFirstPacket(t *testing.T) {
	site := &recordingSite{}
	device := packetDevice{tunnel: &Tunnel{site: site}}
	for _, packet := range []string{"first", "second"} {
		_, err := device.Write([][]byte{[]byte(packet)}, 0)
		require.NoError(t, err)
	}
	assert.Equal(t, []string{"connected", "first", "second"}, site.events)
}
