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
	if err := controller.SetReadDeadline(time.Now().Add(progressTimeout)); err != nil {
		return nil, err
	}
	if request.ContentLength > maxBytes {
		discardBody(request)
		return nil, &http.MaxBytesError{Limit: maxBytes}
	}
	body, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(writer, request.Body, maxBytes), &bodyMeter{ticket: t, controller: controller}))
	if err != nil {
		discardBody(request)
		return nil, err
	}
	return body, controller.SetReadDeadline(time.Time{})
}

// discardBody lets an HTTP/1 client that is still sending read the error, instead of a TCP reset.
func discardBody(request *http.Request) {
	const maxDiscardedBytes = 64 << 20
	if request.ProtoMajor == 1 && request.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes) // The request has already failed.
	}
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
// estimateBytes returns the memory that the caller of Write holds for data.
func (t *Ticket) WrapWriter(writer http.ResponseWriter, estimateBytes func(data []byte) int) http.ResponseWriter {
	return responseWriter{writer, t, estimateBytes}
}

type responseWriter struct {
	http.ResponseWriter
	ticket        *Ticket
	estimateBytes func([]byte) int
}

func (w responseWriter) Write(data []byte) (writtenCount int, err error) {
	byteCount := w.estimateBytes(data)
	w.ticket.changeUsage(Resources{Slots: -w.ticket.held.Slots, ResponseBytes: byteCount})
	defer w.ticket.changeUsage(Resources{ResponseBytes: -byteCount})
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
