package field

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// Options describes one edge machine.
type Options struct {
	Name string
	Farm int
	Sink ingest.Sink
	Net  mtls.Network
	// Ledger stores the last values of report-on-change sensors.
	Ledger Ledger
	// Components are the parts of each turbine that field protocols send. Nil is all.
	Components []string
	// Lateness is how long one sensor may lag the rest of its turbine. The default is 1 s.
	Lateness time.Duration
	// Token returns the gateway that a token belongs to.
	Token func(token string) (trust.Identity, bool)
	// Credentials, if set, know which gateways' certificates are revoked.
	Credentials *trust.Credentials
	Counters    *ingest.Counters
	Log         *slog.Logger
}

// Inputs is what an edge's field protocols share. Every edge of a farm runs one, since
// any may be a turbine's home.
type Inputs struct {
	Options
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	index   atomic.Pointer[index]
	warned  atomic.Int64
	parts   sync.Pool

	mu    sync.Mutex
	homes map[int]*home
	idle  map[string][]net.Conn
}

// Start starts to take messages that other edges forward.
func Start(options Options) *Inputs {
	options.Lateness = cmp.Or(options.Lateness, time.Second)
	if len(options.Components) == 0 {
		options.Components = nil
	}
	in := &Inputs{Options: options, homes: map[int]*home{}, idle: map[string][]net.Conn{}}
	in.parts.New = func() any { return new(Part) }
	in.ctx, in.stop = context.WithCancel(context.Background())
	l := in.Net.Listen(service)
	in.running.Go(func() { mtls.Serve(in.ctx, l, in.serveForwarded) })
	in.running.Go(in.rescue)
	return in
}

// Close ends every goroutine. Samples that were acknowledged but not sealed stay in the
// farm's notes, for the next home.
func (in *Inputs) Close() {
	in.mu.Lock()
	in.stop()
	idle := in.idle
	in.idle = map[string][]net.Conn{}
	in.mu.Unlock()
	for _, conns := range idle {
		for _, conn := range conns {
			conn.Close()
		}
	}
	in.running.Wait()
}

func (in *Inputs) source(turbine int) ingest.Source {
	return ingest.Source{Turbine: turbine, Components: in.Components}
}

// TLS returns the settings of a field protocol's port. A client may show a gateway's
// certificate or none. Many field devices have nothing newer than TLS 1.2.
func TLS(creds *trust.Credentials) *tls.Config {
	config := creds.WebConfig()
	config.MinVersion, config.ClientAuth = tls.VersionTLS12, tls.RequestClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		var chain [][]byte
		for _, cert := range state.PeerCertificates {
			chain = append(chain, cert.Raw)
		}
		if chain == nil {
			return nil
		}
		_, err := creds.Verify(chain, trust.Identity{Role: trust.Gateway})
		return err
	}
	return config
}

// Identify returns the gateway that a token belongs to or, with no token, the one whose
// certificate TLS has checked.
func (in *Inputs) Identify(state *tls.ConnectionState, token string) (trust.Identity, error) {
	switch {
	case token != "":
		if id, ok := in.Token(token); ok {
			return id, nil
		}
		return trust.Identity{}, errors.New("that is not a gateway's token: it is mistyped, expired or revoked, or has not reached this farm yet")
	case state != nil && len(state.PeerCertificates) > 0:
		id, err := trust.Peer(*state)
		return id, errors.Join(err, in.Credentials.Revoked(id))
	}
	return trust.Identity{}, errors.New("send a gateway's token or certificate")
}

// Refused counts refusals, and logs one every few seconds at most.
func (in *Inputs) Refused(protocol, gateway, reason string, n int, example string) {
	in.Counters.Add(protocol, reason, n)
	if now, last := int64(sample.Now()), in.warned.Load(); now-last >= int64(5*sample.Second) && in.warned.CompareAndSwap(last, now) {
		in.Log.Warn("refused data from a gateway", "protocol", protocol, "gateway", gateway, "count", n, "error", example)
	}
}
