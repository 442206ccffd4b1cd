package mesh

import (
	"vasterline.dev/vasterline/internal/scheduler"
)

// AdmitControl reports whether the node's scheduler lets one datagram without a customer packet leave
// for recipient now, directly or through other PoPs, and charges it if so.
func (w *Worker) AdmitControl(_ *Peer, priority scheduler.Priority) bool {
	return w.node.Monitor.Scheduler.Admit(w.now, priority, 1)
}
