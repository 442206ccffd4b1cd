package udpio

import (
	"runtime"
	"time"

	"vasterline.dev/vasterline/internal/udpio/mmsg"
)

// yieldInterval is how long other goroutines may wait while workers hold every P. The runtime alone
// would make it 10 ms.
const yieldInterval = time.Millisecond

func (c *socketConn) PauseBetweenReads(interval time.Duration, maySleep bool) time.Duration {
	if c.lastWakeTime.Sub(c.lastYieldTime) >= yieldInterval {
		c.lastYieldTime = c.lastWakeTime
		runtime.Gosched()
	}
	wakeInterval := c.group.options.WakeInterval
	delay := max(interval, wakeInterval) - time.Since(c.lastWakeTime)
	switch {
	case delay <= 0 || c.hasBacklog || c.hasPending:
		return 0
	case wakeInterval > interval:
		c.poller.Sleep(delay)
	case maySleep:
		mmsg.SleepThread(delay)
	default:
		mmsg.YieldThread(delay)
	}
	return delay
}
