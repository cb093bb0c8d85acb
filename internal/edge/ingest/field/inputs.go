package field

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Sink is the farm, as an edge's field protocols see it.
type Sink interface {
	ingest.Notes
	Lots
	// Catalog is nil until headquarters has sent one.
	Catalog() *catalog.Catalog
	// Healthy is false while this machine is out of touch with most of its farm.
	Healthy() bool
	// Standing changes whenever the farm drops this machine, or takes it back.
	Standing() sample.Time
	// Behind returns how far this machine's clock is behind those of most of its farm.
	Behind() sample.Time
	// LedgerTime returns the latest time that the farm's ledger has had.
	LedgerTime() sample.Time
	// HQTime returns the present by headquarters' clock, if the farm has started afresh and has heard that, or else zero. It may wait a few seconds.
	HQTime(ctx context.Context) sample.Time
	// Ahead returns how far it is ahead of those, if that is so far that the farm drops the machine.
	Ahead() sample.Time
	// Declared returns the digest that release 0.4.0 kept of a Sparkplug device's last birth, or zero.
	Declared(device uint64) (digest uint64)
	// Add takes an entry, and never waits. It calls kept once two disks have it, unless ctx ends first.
	Add(ctx context.Context, gateway string, e log.Entry, kept func()) error
	// Gather reads the logs of all the edges in reach.
	Gather(ctx context.Context, q log.Query) []log.Entry
	// Lane gives the kinds of a turbine that are placed with one kind.
	Lane(turbine int, kind sample.KindID) sample.Kinds
	// Clocks gives the offsets that the ledger has for a turbine.
	Clocks(turbine int) []records.Clock
	// SetClock commits an offset, and fails at once with ingest.ErrNotReady if there is no quorum.
	SetClock(ctx context.Context, clock records.Clock) error
}

// Options describes one edge machine.
type Options struct {
	Farm int
	Sink Sink
	// Former, if set, lists the earlier catalogues whose times are still judged, oldest first.
	Former func() []catalog.Former
	// Dropped, if set, gives the names that imports have taken away.
	Dropped func() catalog.Dropped
	// Outdated, if set, reports whether the farm has a newer catalogue than the sink. Names may then mean other sensors, so nothing is taken.
	Outdated func() bool
	// Token returns the gateway that a token belongs to.
	Token func(token string) (trust.Identity, bool)
	// Gateway, if set, returns the record of some credentials. It takes them under their own name, or their gateway's.
	Gateway func(trust.Identity) Gateway
	// Credentials, if set, know which gateways' certificates are revoked.
	Credentials *trust.Credentials
	Counters    *ingest.Counters
	Log         *slog.Logger
	// Gate, if set, is run by the caller.
	Gate *ingest.Gate
	// Stalls, if set, is watched by the caller.
	Stalls *ingest.Stalls
	// SlowSince is as in ingest.Options.
	SlowSince func() time.Time
}

// Inputs is what an edge's field protocols share.
type Inputs struct {
	Options
	ownStalls ingest.Stalls
	index     atomic.Pointer[index]
	warned    atomic.Int64
	parts     sync.Pool
	questions questions
	lots      lots

	mu       sync.Mutex
	turbines map[int]*turbine
}

// New returns an edge's inputs.
func New(options Options) *Inputs {
	in := &Inputs{Options: options, turbines: map[int]*turbine{}}
	in.parts.New = func() any { return new(Part) }
	if in.SlowSince == nil {
		in.SlowSince = func() time.Time { return time.Time{} }
	}
	if in.Stalls == nil {
		in.Stalls = &in.ownStalls
	}
	return in
}

// Watch notices stalls until stop is called, unless the caller of New does.
func (in *Inputs) Watch(ctx context.Context) (stop func()) {
	if in.Stalls != &in.ownStalls {
		return func() {}
	}
	return in.Stalls.Watch(ctx)
}

func (in *Inputs) turbine(id int) *turbine {
	in.mu.Lock()
	defer in.mu.Unlock()
	t := in.turbines[id]
	if t == nil {
		t = &turbine{id: id, sink: in.Sink, origins: map[lastvalue.Origin]*origin{}, repeats: map[reporter]repeat{}, repeatsOf: map[sample.KindID]int{}, failures: map[reporter]failure{}}
		t.sent = ingest.NewFieldKinds(in.Sink, id)
		in.turbines[id] = t
	}
	return t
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
// certified is where a connection keeps what its certificate says, so that it is parsed once.
func (in *Inputs) Identify(state *tls.ConnectionState, certified *trust.Identity, token string) (trust.Identity, error) {
	switch {
	case token != "" && in.Sink.Catalog() == nil: // The accounts come with that.
		return trust.Identity{}, ingest.ErrNotReady
	case token != "":
		if id, ok := in.Token(token); ok {
			id.Name = in.gatewayOf(id).Name
			return id, nil
		}
		return trust.Identity{}, errors.New("that is not a gateway's token: it is mistyped, expired or revoked, or has not reached this farm yet")
	case state != nil && len(state.PeerCertificates) > 0:
		var err error
		if certified.Name == "" {
			*certified, err = trust.Peer(*state)
		}
		id := *certified
		id.Name = in.gatewayOf(id).Name
		return id, errors.Join(err, in.Credentials.Revoked(*certified))
	}
	return trust.Identity{}, errors.New("send a gateway's token or certificate")
}

// Refused counts refusals, and logs one every few seconds at most.
func (in *Inputs) Refused(protocol, gateway, reason string, n int, example string) {
	in.refused(records.Refused{Protocol: protocol, Gateway: gateway, Reason: reason}, n, example)
}

func (in *Inputs) refused(what records.Refused, n int, example string) {
	in.Counters.Refuse(what, n, example)
	if now, last := int64(sample.Now()), in.warned.Load(); now-last >= int64(5*sample.Second) && in.warned.CompareAndSwap(last, now) {
		in.Log.Warn("refused data from a gateway", "protocol", what.Protocol, "gateway", what.Gateway, "count", n, "error", example)
	}
}
