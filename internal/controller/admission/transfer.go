package admission

import (
	"io"
	"net/http"
	"slices"
	"time"
)

// A client that transfers less than progressBytes in progressTimeout is disconnected.
const (
	progressBytes   = 64 << 10
	progressTimeout = 10 * time.Second
)

// ReadBody buffers the body of request and charges its bytes as they arrive. A body of more than
// maxBytes fails with *http.MaxBytesError.
func (t *Ticket) ReadBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	controller := http.NewResponseController(writer)
	// HTTP/1 discards the rest of the body before it sends an error, so the deadline must stay set then.
	if err := controller.SetReadDeadline(time.Now().Add(progressTimeout)); err != nil {
		return nil, err
	}
	if request.ContentLength > maxBytes {
		return nil, &http.MaxBytesError{Limit: maxBytes}
	}
	body, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(writer, request.Body, maxBytes), &bodyMeter{ticket: t, controller: controller}))
	if err != nil {
		return nil, err
	}
	return body, controller.SetReadDeadline(time.Time{})
}

type bodyMeter struct {
	ticket             *Ticket
	controller         *http.ResponseController
	bytesSinceDeadline int
}

func (m *bodyMeter) Write(data []byte) (int, error) {
	if m.bytesSinceDeadline += len(data); m.bytesSinceDeadline >= progressBytes {
		m.bytesSinceDeadline = 0
		if err := m.controller.SetReadDeadline(time.Now().Add(progressTimeout)); err != nil {
			return 0, err
		}
	}
	m.ticket.pool.mutex.Lock()
	defer m.ticket.pool.mutex.Unlock()
	return len(data), m.ticket.chargeRequestBytes(len(data))
}

// WrapWriter returns a writer whose Write exchanges the ticket's slots for the bytes that it sends.
func (t *Ticket) WrapWriter(writer http.ResponseWriter) http.ResponseWriter {
	return responseWriter{writer, t}
}

type responseWriter struct {
	http.ResponseWriter
	ticket *Ticket
}

func (w responseWriter) Write(data []byte) (writtenCount int, err error) {
	w.ticket.changeUsage(Resources{Slots: -w.ticket.held.Slots, ResponseBytes: len(data)})
	defer w.ticket.changeUsage(Resources{ResponseBytes: -len(data)})
	defer w.setDeadline(time.Time{})
	for chunk := range slices.Chunk(data, progressBytes) {
		w.setDeadline(time.Now().Add(progressTimeout))
		count, err := w.ResponseWriter.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (w responseWriter) Flush() {
	w.setDeadline(time.Now().Add(progressTimeout))
	defer w.setDeadline(time.Time{})
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write fails too.
}

func (w responseWriter) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline) // It fails only if writes do.
}
