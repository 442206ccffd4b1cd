package spread

import (
	"compress/flate"
	"context"
	"slices"

	"golang.org/x/time/rate"

	"vasterline.dev/vasterline/internal/revision"
	"vasterline.dev/vasterline/internal/transfer"
	"vasterline.dev/vasterline/internal/wire"
)

const (
	// serveChunksPerSecond bounds what all peers together can pull from this PoP.
	serveChunksPerSecond = 2 * pullChunksPerSecond
	// maxQueuedRequests lets every PoP ask at once for a small difference.
	maxQueuedRequests = 256

	maxCachedDocuments = 256
	maxCachedBytes     = 32 << 20
)

type receivedRequest struct {
	wire.ConfigRequest
	reply func(*transfer.Document)
}

// HandleRequest does not block. Unless the request is dropped, another goroutine calls reply, which
// sends the requested chunks of its argument.
func (e *Exchange[Peer]) HandleRequest(request wire.ConfigRequest, reply func(*transfer.Document)) {
	trySend(e.requests, receivedRequest{request, reply})
}

// serveRequests runs off the workers, because a snapshot takes tens of milliseconds to compress.
func (e *Exchange[Peer]) serveRequests(ctx context.Context) {
	var cache documentCache
	limiter := rate.NewLimiter(serveChunksPerSecond, 2*transfer.MaxChunksPerRequest)
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-e.requests:
			document, err := cache.findDocument(e.store.GetConfig(), request.ConfigRequest)
			if err != nil {
				e.logger.Error("cannot encode the configuration for a peer", "error", err)
			} else if document != nil && limiter.WaitN(ctx, document.CountChunks(request.ChunkRequest)) == nil {
				request.reply(document)
			}
		}
	}
}

// documentCache lets a pull finish while later revisions arrive.
type documentCache struct {
	// entries has the most recently used last.
	entries    []cachedDocument
	byteCount  int
	compressor *flate.Writer
}

type cachedDocument struct {
	*transfer.Document
	base, target wire.ConfigVersion
}

// findDocument returns nil if the PoP has nothing to offer, or no longer has the requested document.
func (c *documentCache) findDocument(config *revision.Config, request wire.ConfigRequest) (*transfer.Document, error) {
	index := slices.IndexFunc(c.entries, func(entry cachedDocument) bool {
		return entry.ID == request.Document || request.Document == 0 && entry.base == request.Base && entry.target == config.Version()
	})
	if index >= 0 {
		found := c.entries[index]
		c.entries = append(slices.Delete(c.entries, index, index+1), found)
		return found.Document, nil
	}
	if request.Document != 0 || !config.IsSigned() || !config.Version().IsAfter(request.Base) {
		return nil, nil
	}
	if c.compressor == nil {
		c.compressor, _ = flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	}
	data, err := encodeDocument(config.BuildUpdate(request.Base), c.compressor)
	if err != nil {
		return nil, err
	}
	for len(c.entries) >= maxCachedDocuments || c.byteCount > maxCachedBytes {
		c.byteCount -= len(c.entries[0].Data)
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	document := transfer.NewDocument(data)
	c.entries, c.byteCount = append(c.entries, cachedDocument{document, request.Base, config.Version()}), c.byteCount+len(data)
	return document, nil
}
