// Package apiserver serves the public API as gRPC, gRPC-Web and JSON over HTTP.
package apiserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/api/vasterline/v1/vasterlinev1connect"
	"vasterline.dev/vasterline/internal/config"
	"vasterline.dev/vasterline/internal/controller/store"
	"vasterline.dev/vasterline/internal/pki"
)

const (
	maxRequestBytes = 32 << 20
	// maxNonAdminRequestBytes keeps a tenant or a joining node from stalling replication.
	maxNonAdminRequestBytes = 1 << 20
	minCompressedBytes      = 16 << 10
)

// Options configures the API of one replica.
type Options struct {
	Store     *store.Store
	Machine   *config.Machine
	Authority *pki.Authority
	// ListSoftware returns the last report of every replica and PoP.
	ListSoftware func() []*vasterlinev1.NodeSoftware
	// NetworkHandler serves NetworkService while this replica leads.
	NetworkHandler http.Handler
	// DialLeader connects to the NetworkHandler of another replica, which speaks unencrypted
	// HTTP/2 over an authenticated connection.
	DialLeader func(context.Context, store.Member) (net.Conn, error)
	Registerer prometheus.Registerer
}

// server implements every service but NetworkService.
type server struct {
	Options
	signer *TokenSigner
}

// NewHandler returns the handler of all services.
func NewHandler(options Options) http.Handler {
	s := &server{options, NewTokenSigner(options.Authority)}
	common := connect.WithHandlerOptions(WithEncodings(), connect.WithInterceptors(newUnaryInterceptor(options.Registerer)))
	batches := connect.WithReadMaxBytes(maxRequestBytes)
	mux := http.NewServeMux()
	mux.Handle(vasterlinev1connect.NewConfigServiceHandler(s, common, batches))
	mux.Handle(vasterlinev1connect.NewAccessServiceHandler(s, common, batches))
	mux.Handle(vasterlinev1connect.NewClusterServiceHandler(s, common))
	mux.Handle(vasterlinev1connect.NewJoinServiceHandler(s, common))
	mux.Handle("/"+vasterlinev1connect.NetworkServiceName+"/", s.newLeaderProxy())
	return s.requireSignedToken(mux)
}

// WithEncodings returns the codecs and size limits that all services share.
func WithEncodings() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxNonAdminRequestBytes),
		connect.WithCompressMinBytes(minCompressedBytes),
		connect.WithCodec(strictBinaryCodec{}),
		connect.WithCodec(strictJSONCodec("json")),
		connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
	)
}

// newUnaryInterceptor converts errors and measures requests.
func newUnaryInterceptor(registerer prometheus.Registerer) connect.UnaryInterceptorFunc {
	durations := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: "vasterline_api_request_duration_seconds",
		Help: "Duration of unary API requests, by procedure and result code.",
	}, []string{"procedure", "code"})
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			start, code := time.Now(), "ok"
			response, err := next(ctx, request)
			if err = convertError(err); err != nil {
				code = connect.CodeOf(err).String()
			}
			durations.WithLabelValues(request.Spec().Procedure, code).Observe(time.Since(start).Seconds())
			return response, err
		}
	}
}

// convertError assigns the codes from which client.Classify derives the outcome of a write.
func convertError(err error) error {
	if rejection, ok := errors.AsType[*config.Error](err); ok {
		converted := connect.NewError(rejection.Code, err)
		if detail, err := connect.NewErrorDetail(rejection.Violation); err == nil {
			converted.AddDetail(detail)
		}
		return converted
	}
	switch {
	case errors.Is(err, store.ErrUnknownOutcome):
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	case errors.Is(err, store.ErrInvalid):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, store.ErrRefused):
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}
