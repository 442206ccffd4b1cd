package apiserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"

	"connectrpc.com/connect"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/network"
	"vasterline.dev/vasterline/internal/controller/store"
)

// newLeaderProxy serves routes and measurements, which only the leader has, on every replica.
func (s *server) newLeaderProxy() http.Handler {
	// The host name keeps one pool of connections for each replica.
	formatHost := func(nodeID uint64) string { return fmt.Sprintf("replica-%d:80", nodeID) }
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", formatHost(s.Store.Status().LeaderID)
		},
		Transport: &http.Transport{
			Protocols:          &protocols,
			DisableCompression: true,
			DialContext: func(ctx context.Context, _, host string) (net.Conn, error) {
				leader := s.findMember(func(member store.Member) bool { return formatHost(member.ID) == host })
				if leader.ID == 0 {
					return nil, errors.New("no leader is known")
				}
				return s.DialLeader(ctx, leader)
			},
		},
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			writeError(writer, request, connect.NewError(connect.CodeUnavailable, fmt.Errorf("forward the request to the leader: %w", err)))
		},
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		roles := operatorRoles
		if slices.Contains(network.TenantProcedures, request.URL.Path) {
			roles = readerRoles
		}
		_, token, err := s.readState(request.Context(), roles)
		if err != nil {
			writeError(writer, request, err)
			return
		}
		if token.Role == vasterlinev1.Token_TENANT {
			request = request.Clone(request.Context())
			request.URL.Path, request.URL.RawPath = network.FormatTenantPrefix(token.Tenant)+request.URL.Path, ""
		}
		if s.Store.Status().State == store.StateLeader {
			s.NetworkHandler.ServeHTTP(writer, request)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	})
}
