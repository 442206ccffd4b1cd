// Package client is the Go client of the Vasterline API.
package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/api/vasterline/v1/vasterlinev1connect"
)

// ServerName is the DNS name in the certificate of every replica, and of no other node.
const ServerName = "controller.vasterline.internal"

// EndpointsHeader is the response header with one API address per replica. Only a replica that is
// part of a majority sends it.
const EndpointsHeader = "Vasterline-Endpoint"

const (
	baseURL        = "https://" + ServerName
	connectTimeout = 3 * time.Second
	pingInterval   = 10 * time.Second
)

// Options configures a Client.
type Options struct {
	// Endpoints are the API addresses of the replicas, as host:port.
	Endpoints []string
	// CACertificate is the cluster CA in PEM.
	CACertificate []byte
	Token         string
	// DisableRetries sends each request once. With one endpoint it pins the client to a replica.
	DisableRetries bool
}

// Client calls any replica that answers. It gives each write a request ID, and repeats a call
// whose outcome is refused or unknown until the context's deadline, or for 30 s without one.
// It is safe for concurrent use.
type Client struct {
	Config  vasterlinev1connect.ConfigServiceClient
	Access  vasterlinev1connect.AccessServiceClient
	Cluster vasterlinev1connect.ClusterServiceClient
	Network vasterlinev1connect.NetworkServiceClient

	pool *endpointPool
}

// New returns a client. It connects on first use.
func New(options Options) (*Client, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(options.CACertificate) {
		return nil, errors.New("the CA certificate is not a PEM certificate")
	}
	pool, err := newEndpointPool(options, &tls.Config{RootCAs: roots})
	if err != nil {
		return nil, err
	}
	retries := connect.WithInterceptors(connect.UnaryInterceptorFunc(pool.wrapWithRetries))
	return &Client{
		Config:  vasterlinev1connect.NewConfigServiceClient(pool, baseURL, retries),
		Access:  vasterlinev1connect.NewAccessServiceClient(pool, baseURL, retries),
		Cluster: vasterlinev1connect.NewClusterServiceClient(pool, baseURL, retries),
		Network: vasterlinev1connect.NewNetworkServiceClient(pool, baseURL, retries),
		pool:    pool,
	}, nil
}

func newEndpointPool(options Options, tlsConfig *tls.Config) (*endpointPool, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("no API endpoint is configured")
	}
	tlsConfig.ServerName = ServerName
	tlsConfig.MinVersion = tls.VersionTLS13
	pool := &endpointPool{
		token:          options.Token,
		disableRetries: options.DisableRetries,
		dial:           (&net.Dialer{Timeout: connectTimeout}).DialContext,
		transport: &http.Transport{
			TLSClientConfig:     tlsConfig,
			TLSHandshakeTimeout: connectTimeout,
			ForceAttemptHTTP2:   true,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingInterval},
		},
	}
	pool.transport.DialContext = pool.dialEndpoint
	for _, endpoint := range options.Endpoints {
		address := strings.TrimSuffix(strings.TrimPrefix(endpoint, "https://"), "/")
		_, port, _ := net.SplitHostPort(address) // The port is empty after an error.
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return nil, fmt.Errorf("API endpoint %q is not host:port", endpoint)
		}
		pool.addresses = append(pool.addresses, address)
	}
	return pool, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.pool.transport.CloseIdleConnections() }

// GetReplicaEndpoints returns the replicas' API addresses from the latest response that had them,
// or nil. It ignores a response from an address that no replica advertises, such as a proxy's.
func (c *Client) GetReplicaEndpoints() []string {
	endpoints, _ := c.pool.replicaEndpoints.Load().([]string)
	return slices.Clone(endpoints)
}

// Apply runs operations as one transaction. Pass its error to Classify.
func (c *Client) Apply(ctx context.Context, operations ...*vasterlinev1.Operation) (*vasterlinev1.ApplyResponse, error) {
	return Call(ctx, c.Config.Apply, &vasterlinev1.ApplyRequest{Operations: operations})
}

// Get returns one object, or an error with connect.CodeNotFound.
func (c *Client) Get(ctx context.Context, kind, name string) (*vasterlinev1.Object, error) {
	response, err := Call(ctx, c.Config.Get, &vasterlinev1.GetRequest{Kind: kind, Name: name})
	return response.GetObject(), err
}

// List returns the objects of every page. Pages may be read at different revisions; the first
// update of Watch is a copy at one revision.
func (c *Client) List(ctx context.Context, request *vasterlinev1.ListRequest) ([]*vasterlinev1.Object, error) {
	request = proto.CloneOf(request)
	if request.PageSize == 0 {
		request.PageSize = 20_000
	}
	var objects []*vasterlinev1.Object
	for {
		page, err := Call(ctx, c.Config.List, request)
		if err != nil {
			return nil, err
		}
		objects = append(objects, page.GetObjects()...)
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return objects, nil
		}
	}
}

// Watch passes the whole configuration and then each update to handle, until handle or ctx ends
// it. It resumes on another replica when a stream fails.
func (c *Client) Watch(ctx context.Context, handle func(*vasterlinev1.ConfigUpdate) error) error {
	request := &vasterlinev1.WatchRequest{}
	return receiveWithRetries(ctx, c.pool,
		func(ctx context.Context) (*connect.ServerStreamForClient[vasterlinev1.ConfigUpdate], error) {
			return c.Config.Watch(ctx, connect.NewRequest(request))
		},
		func(update *vasterlinev1.ConfigUpdate) error {
			request.Generation, request.Revision = update.GetGeneration(), update.GetRevision()
			return handle(update)
		})
}

// Backup returns the content of a backup file. If ctx has no deadline, it fails after 30 s without data.
func (c *Client) Backup(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(defaultCallTimeout, func() {
		if _, hasDeadline := ctx.Deadline(); !hasDeadline {
			cancel()
		}
	})
	defer idleTimer.Stop()
	var content []byte
	err := receiveWithRetries(ctx, c.pool,
		func(ctx context.Context) (*connect.ServerStreamForClient[vasterlinev1.BackupResponse], error) {
			content = nil
			return c.Cluster.Backup(ctx, connect.NewRequest(&vasterlinev1.BackupRequest{}))
		},
		func(response *vasterlinev1.BackupResponse) error {
			idleTimer.Reset(defaultCallTimeout)
			content = append(content, response.GetChunk()...)
			return nil
		})
	return content, err
}

// Call invokes a unary method without the Connect envelopes, as in
// Call(ctx, c.Cluster.GetStatus, &vasterlinev1.GetStatusRequest{}).
func Call[Request, Response any](
	ctx context.Context,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request,
) (*Response, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
