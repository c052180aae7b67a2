// Package keelhaul is a broker's way into a Keelhaul cluster: submissions that are applied exactly once, from any
// goroutine or process, and reads that include them.
package keelhaul

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"keelhaul.example/keelhaul/pb"
)

// A page of the log or of a statement is larger than gRPC takes by default.
const replyBytesMax = 64 << 20

// Options says how to reach a cluster.
type Options struct {
	// Gateways are URLs, such as "https://gateway-1:7400".
	Gateways []string
	// Key is the broker's API key.
	Key string
	// CA is the certificate, in PEM, of the authority to trust for https. Without it, the system's are trusted.
	CA string
	// Timeout ends a call, or a piece of one, unless its context ends sooner. It is 10 s unless given.
	Timeout time.Duration
	// ReportOverload makes a refusal such as "overloaded" fail a call at once, instead of being waited out.
	ReportOverload bool
}

// ReadClusterFile takes the gateways, the authority and a broker's key from cluster.json. Broker 0 is the venue.
func ReadClusterFile(path string, broker int) (Options, error) {
	var cluster struct {
		Gateways []string
		Keys     map[int]string
		CA       string
		// It signs for no other node, while CA also vouches for those on loopback.
		GatewayCA string `json:"gateway_ca"`
	}
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err == nil {
		if err = json.Unmarshal(text, &cluster); err != nil {
			err = fmt.Errorf("%s is not a cluster file: %w", path, err)
		}
	}
	if err == nil && cluster.Keys[broker] == "" {
		err = fmt.Errorf("%s has no key of broker %d", path, broker)
	}
	return Options{Gateways: cluster.Gateways, Key: cluster.Keys[broker], CA: cmp.Or(cluster.GatewayCA, cluster.CA)}, err
}

// Client keeps one connection to each gateway. Any number of goroutines may share it.
type Client struct {
	// Reads has the API's other reading calls, each of which goes to whichever gateway answers.
	Reads
	gateways *gateways
	// The highest sequence number that was acknowledged or queried at.
	seen atomic.Uint64
}

// New starts to connect, and does not wait for that.
func New(options Options) (*Client, error) {
	if len(options.Gateways) == 0 {
		return nil, errors.New("keelhaul: no gateway is named")
	}
	options.Key, options.CA = trimmed(options.Key), trimmed(options.CA)
	if strings.ContainsFunc(options.Key, func(it rune) bool { return it < ' ' || it > '~' }) {
		return nil, errors.New("keelhaul: the key is not printable ASCII")
	}
	options.Timeout = cmp.Or(options.Timeout, 10*time.Second)
	all := &gateways{options: options, preferred: rand.N(len(options.Gateways))}
	client := &Client{Reads: pb.NewKeelhaulClient(reader{all}), gateways: all}
	for _, gateway := range options.Gateways {
		conn, err := dial(trimmed(gateway), options.CA)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("keelhaul: gateway %s: %w", gateway, err), client.Close())
		}
		// A late request should not have to wait for a handshake with the second gateway.
		conn.Connect()
		go keepDialing(conn)
		all.batchers = append(all.batchers, &batcher{gateways: all, gateway: len(all.conns)})
		all.conns = append(all.conns, conn)
	}
	return client, nil
}

// trimmed takes off what comes along from a file or the clipboard.
func trimmed(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) }

// dial puts any path in the URL before each call's.
func dial(gateway, ca string) (*grpc.ClientConn, error) {
	address, err := url.Parse(gateway)
	if err != nil || address.Scheme != "http" && address.Scheme != "https" {
		return nil, errors.New("it must be a URL that begins with http:// or https://")
	}
	security, usualPort, prefix := insecure.NewCredentials(), "80", strings.TrimRight(address.EscapedPath(), "/")
	if address.Scheme == "https" {
		config := &tls.Config{}
		if ca != "" {
			if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM([]byte(ca)) {
				return nil, errors.New("the authority's certificate is not in PEM")
			}
		}
		security, usualPort = credentials.NewTLS(config), "443"
	}
	reconnect := grpc.ConnectParams{Backoff: redialBackoff, MinConnectTimeout: copyTimeout}
	return grpc.NewClient("dns:///"+net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), usualPort)),
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			return invoke(ctx, prefix+method, request, reply, conn, options...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, kind *grpc.StreamDesc, conn *grpc.ClientConn, method string,
			open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			return open(ctx, kind, conn, prefix+method, options...)
		}),
		grpc.WithTransportCredentials(security),
		grpc.WithStatsHandler(departures{}),
		grpc.WithConnectParams(reconnect),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 2 * copyTimeout, Timeout: copyTimeout}),
		grpc.WithDisableServiceConfig(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(replyBytesMax)))
}

// Close ends the connections.
func (c *Client) Close() (err error) {
	for _, conn := range c.gateways.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

// Generation is the name of the generation that last answered, if any has. Save it with any sequence number that you save.
func (c *Client) Generation() string { return c.gateways.lastGeneration() }

// RenewKey gives the key that replaces this client's, once that gets "recovered" with this generation. Reconcile your
// books before you trade again. This client keeps its old key, so make another with the new one.
func (c *Client) RenewKey(ctx context.Context, generation string) (string, error) {
	key, err := pb.NewKeelhaulClient(reader{c.gateways}).RenewKey(ctx, &pb.RenewKeyRequest{Generation: generation})
	return key.GetKey(), err
}

// note makes later queries cover a sequence number.
func (c *Client) note(seq uint64) {
	for seen := c.seen.Load(); seen < seq && !c.seen.CompareAndSwap(seen, seq); {
		seen = c.seen.Load()
	}
}
