package ingest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/socket"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A status goes out after a batch once statusEarliest has passed, when the
	// connection's goroutine is awake anyway. Only an idle one needs its timer.
	statusEarliest = 150 * sample.Millisecond
	statusLatest   = 250 * time.Millisecond
	statusGrid     = 100 * time.Millisecond
	// patience is for a handshake, a write, and a gateway that has gone quiet.
	patience = 30 * time.Second
	// turnPatience is the longest that a batch waits at the gate. A gateway leaves after 3 s with no acknowledgement.
	turnPatience = 1500 * time.Millisecond
	// complainEvery spaces the errors about unknown sensors.
	complainEvery  = 10 * sample.Second
	maxConnections = 4096
)

// Options is what Serve needs besides its Sink.
type Options struct {
	Farm int
	// Credentials are the edge's own. With none, the listener must be a wire.Network's,
	// whose peers are authenticated already.
	Credentials *trust.Credentials
	Counters    *Counters
	Log         *slog.Logger
	// Stalls, if set, is watched by the caller.
	Stalls *Stalls
	// Gate, if set, is run by the caller.
	Gate *Gate
	// SlowSince, if set, gives the time since which this edge has been too slow for gateways, or zero.
	// Those that were connected then are sent away. One that comes back has found no better edge, and stays.
	SlowSince func() time.Time
}

// Serve speaks the batch protocol on a listener until ctx ends. Then it closes the
// listener and every connection, and returns when they are done.
func Serve(ctx context.Context, l net.Listener, sink Sink, options Options) {
	var config *tls.Config
	if options.Credentials != nil {
		config = options.Credentials.ServerConfig(trust.Identity{Role: trust.Gateway})
	}
	if options.Stalls == nil {
		options.Stalls = new(Stalls)
		defer options.Stalls.Watch(ctx)()
	}
	if options.SlowSince == nil {
		options.SlowSince = func() time.Time { return time.Time{} }
	}
	var open atomic.Int32
	mtls.Serve(ctx, l, func(conn net.Conn) {
		defer open.Add(-1)
		if open.Add(1) > maxConnections {
			options.Counters.Refuse(records.Refused{Protocol: protocol, Reason: "too_many_connections"}, 1, "the edge has too many connections")
			return
		}
		g := &gateway{Options: options, sink: sink, conn: conn, socket: conn, writing: make(chan struct{}, 1)}
		g.window.room, g.window.place = make(chan struct{}, 1), options.Gate.NewPlace()
		g.opened = options.Gate.Holds().Opening()
		defer g.opened()
		if err := g.authenticate(ctx, config); err != nil {
			if !errors.Is(err, io.EOF) && ctx.Err() == nil {
				options.Counters.Refuse(records.Refused{Protocol: protocol, Reason: "handshake"}, 1, err.Error())
				options.Log.Warn("gateway failed its TLS handshake", "from", conn.RemoteAddr(), "error", err)
			}
			return
		}
		options.Counters.Sources.Add(1)
		defer options.Counters.Sources.Add(-1)
		defer g.window.place.End(false)
		g.refuse(g.serve(ctx))
	})
}

// gateway is one connection.
type gateway struct {
	Options
	sink Sink
	conn net.Conn
	// socket is conn, without its TLS.
	socket net.Conn
	peer   trust.Identity
	opened func()
	caller *Caller

	source     Source
	catalog    *catalog.Catalog
	checker    checker
	listed     sample.Kinds // In its last welcome.
	kinds      sample.Kinds // Of its components, and any other that it has had samples of.
	fields     FieldKinds
	strays     FieldKinds
	ownStrays  FieldKinds
	share      atomic.Pointer[share]
	name       string // Under which its kinds are placed together.
	window     window
	refill     *refill // Nil unless it answers recalls.
	batches    int
	lastCame   sample.Time // The last batch's arrival.
	complained sample.Time
	// gone, if set, refuses the batches from goneAt on, when an import took the source out.
	gone   error
	goneAt sample.Time

	started   time.Time
	heartbeat *time.Timer
	heard     atomic.Int64 // The uptime at the last message.
	told      atomic.Int64 // The uptime at the last status.
	ping      atomic.Pointer[ping]
	isClosed  atomic.Bool   // Nothing more can be acknowledged, though much may be left to read in its buffers.
	writing   chan struct{} // Full during a write. It guards out.
	out       []byte
}

type ping struct{ number, came sample.Time }

func (g *gateway) uptime() sample.Time { return sample.Time(time.Since(g.started)) }

func (g *gateway) isHealthy() bool {
	return g.sink.Healthy() && g.SlowSince().IsZero() && !g.window.place.IsSentAway()
}

func (g *gateway) authenticate(ctx context.Context, config *tls.Config) (err error) {
	g.started = time.Now()
	if err := g.conn.SetDeadline(g.started.Add(patience)); err != nil {
		return err
	}
	if config == nil {
		g.peer = mtls.Peer(g.conn)
		return nil
	}
	conn := tls.Server(mtls.NewSocket(g.conn), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	g.conn = conn
	g.peer, err = trust.Peer(conn.ConnectionState())
	return err
}

func (g *gateway) serve(ctx context.Context) error {
	reader := batchproto.Reader{From: g.conn}
	if err := g.greet(ctx, &reader); err != nil {
		return err
	}
	g.writing <- struct{}{}
	g.heartbeat = time.AfterFunc(statusLatest, g.beat)
	<-g.writing

	var refilling sync.WaitGroup
	defer refilling.Wait()
	ctx, cancel := context.WithCancel(ctx) // What is not kept by the connection's end, the gateway sends again.
	defer cancel()
	opened := false
	for {
		typ, body, err := reader.Next()
		if err != nil {
			return err
		}
		now := g.uptime()
		g.heard.Store(int64(now))
		switch {
		case typ == batchproto.TypeBatch && opened:
			err = g.take(ctx, body)
		case typ == batchproto.TypeRecalled && opened && g.refill != nil:
			err = g.takeRecalled(body)
		case typ == batchproto.TypePing:
			p := &ping{came: now}
			err = batchproto.ParseTimes(body, &p.number)
			g.ping.Store(p)
		case typ == batchproto.TypeOpen && !opened:
			opened = true
			group := g.anyGroup()
			err = g.write(batchproto.AppendTimes(nil, batchproto.TypePosition, g.sink.Reached(ctx, group)))
			if g.refill != nil {
				refilling.Go(func() { g.refill.run(ctx, group) })
			}
		case typ == batchproto.TypeHello, typ == batchproto.TypeOpen, typ == batchproto.TypeBatch, typ == batchproto.TypeRecalled:
			err = malformed("a message of type %q was not expected here", typ)
		}
		if err != nil {
			return err
		}
		if now-sample.Time(g.told.Load()) >= statusEarliest {
			g.beat()
		}
	}
}

// anyGroup returns one of the groups that every batch speaks for, so that it shows what the farm has.
func (g *gateway) anyGroup() sample.Group {
	for kind := range g.listed.Minus(g.others()).All() {
		return sample.Group{Turbine: g.source.Turbine, Kind: kind}
	}
	return sample.Group{}
}

func (g *gateway) greet(ctx context.Context, reader *batchproto.Reader) error {
	typ, body, err := reader.Next()
	if err != nil {
		return err
	}
	var hello batchproto.Hello
	switch {
	case typ != batchproto.TypeHello || json.Unmarshal(body, &hello) != nil:
		return malformed("the first message must be a hello")
	case hello.Version != batchproto.Version:
		return batchproto.Errorf(batchproto.CodeVersion, "this edge machine speaks version %d of the protocol, not %d", batchproto.Version, hello.Version)
	case !g.peer.MayPublish(g.Farm, hello.Turbine):
		return batchproto.Errorf(batchproto.CodeForbidden, "%s may not send for turbine %d of farm %d", g.peer, hello.Turbine, g.Farm)
	}
	g.opened()
	g.caller = g.Gate.Holds().Caller(trust.Identity{Name: fmt.Sprint(g.peer.Name, hello.Turbine, hello.Components), Turbines: []int{hello.Turbine}}, g.conn.RemoteAddr().String())
	admitted := g.caller.Wait()
	err = g.Gate.Admit(ctx, func() bool { return socket.HasEnded(g.socket) })
	if admitted(); err != nil {
		return err
	}
	g.source.Turbine, g.fields = hello.Turbine, NewFieldKinds(g.sink, hello.Turbine)
	g.name = "batch " + strings.Join(hello.Components, ",")
	g.strays, g.ownStrays = newStrays(g.sink, hello.Turbine, ""), newStrays(g.sink, hello.Turbine, g.name)
	if len(hello.Components) > 0 {
		g.source.Components = hello.Components
	}
	if err := g.welcome(g.sink.Catalog()); err != nil {
		return err
	}
	if hello.Recalls {
		g.refill = newRefill(g)
	}
	return g.conn.SetReadDeadline(time.Time{})
}

func (g *gateway) welcome(cat *catalog.Catalog) error {
	kinds, err := g.source.Kinds(cat, g.Farm)
	if errors.Is(err, ErrNotReady) {
		return sinkError(err)
	}
	formers := g.sink.Former()
	if g.gone = err; err != nil {
		if kinds, g.goneAt = g.source.lastKinds(formers, g.Farm); g.goneAt == 0 {
			return err
		}
	}
	g.catalog = cat
	g.checker.setKinds(kinds)
	g.checker.rows = cat.Kinds
	g.checker.former = g.source.formerKinds(cat, g.Farm)
	g.checker.setLeases(g.source.leases(formers, g.Farm, g.checker.former))
	var ids []sample.KindID
	for i := range kinds {
		ids = append(ids, kinds[i].ID)
	}
	var spokeFor sample.Kinds
	if g.kinds != "" {
		spokeFor = g.kinds.Minus(g.others())
	}
	share := g.source.shareOf(cat, g.Farm, g.fields.all())
	g.share.Store(share)
	g.takeOver(spokeFor.And(share.foreign))
	g.listed = sample.KindsOf(ids...)
	g.kinds = g.listed.Minus(share.foreign).Or(g.ownStrays.all().And(share.foreign))
	if g.refill != nil {
		g.refill.learn(g.kinds)
	}
	return g.write(batchproto.AppendJSON(nil, batchproto.TypeWelcome, batchproto.Welcome{
		Version: batchproto.Version, Clock: sample.Now(), Healthy: g.isHealthy(), Catalogue: cat.Version, Kinds: kinds, Timings: true,
	}))
}

func (g *gateway) take(ctx context.Context, body []byte) error {
	if err := g.Credentials.Revoked(g.peer); err != nil {
		return batchproto.Errorf(batchproto.CodeForbidden, "%v", err)
	}
	g.batches++
	if cat := g.sink.Catalog(); cat == nil || cat.Version != g.catalog.Version {
		if err := g.welcome(cat); err != nil {
			return err
		}
	}
	b, err := batchproto.ParseBatch(body)
	if err != nil {
		return err
	}
	if g.gone != nil && b.Span.From >= g.goneAt {
		return g.gone
	}
	now := sample.Now()
	stray, refusal := g.checker.check(&b, now)
	if refusal != nil {
		refusal.Batch = g.batches
		return refusal
	}
	if isResend := b.Span.To < sample.At(g.started)-backlogAge; isResend && g.isClosed.Load() {
		return net.ErrClosed // Its gateway sends it once more, and would have to share the gate with a copy for each move.
	}
	if g.refill != nil {
		g.refill.toldThrough.Store(int64(b.Span.To))
	}
	if err := g.handOn(ctx, &b); err != nil {
		return sinkError(err)
	}
	if stray != nil {
		stray.Batch = g.batches
		g.count(stray)
		if now-g.complained >= complainEvery {
			g.complained = now
			return g.complain(stray)
		}
	}
	return nil
}

// handOn gives the farm a batch, once that has room for it.
func (g *gateway) handOn(ctx context.Context, b *batchproto.Batch) error {
	kinds := g.checker.withFormerIDs(g.spokenFor(sample.KindsOf(g.checker.sent...)), b.Span)
	canKeep := func() bool { return g.sink.CanKeep(g.source.Turbine, kinds) }
	defer g.caller.Wait()()
	if err := g.window.admit(ctx, b.Span, canKeep); err != nil {
		return err
	}
	if !g.window.place.isLive(b.Span.To) {
		turn, cancel := context.WithTimeout(ctx, turnPatience)
		_ = g.window.place.Enter(turn) // It then goes without one.
		cancel()
	}
	e := log.Entry{Turbine: g.source.Turbine, Form: log.Batch, Arrived: g.came(b.Span), Span: b.Span, Before: b.Before, Timing: b.Timing, Kinds: kinds, Data: slices.Clone(b.Runs)}
	defer g.window.place.Leave(e)
	brought := g.caller.Bring(e)
	keeping, kept := g.window.add(ctx, b.Span, len(e.Data))
	if kinds == "" {
		kept()
		return nil
	}
	return g.sink.Add(keeping, g.name, e, func() { brought(); kept() })
}

// spokenFor takes the kinds of a batch's runs, and returns those of which it has all samples.
func (g *gateway) spokenFor(sent sample.Kinds) sample.Kinds {
	if !sent.Within(g.kinds) {
		if g.kinds = g.kinds.Or(sent); g.refill != nil {
			g.refill.learn(sent)
		}
	}
	if g.fields.all() == "" && g.strays.all() == "" && !g.kinds.Meets(g.share.Load().foreign) {
		return g.kinds
	}
	g.takeOver(sent)
	return g.kinds.Minus(g.others()).Or(sent)
}

func sinkError(err error) error {
	if _, ok := errors.AsType[*batchproto.Error](err); ok {
		return err
	}
	return batchproto.Errorf(batchproto.CodeNotReady, "%v", err)
}

// beat sends a status, unless another write is under way.
func (g *gateway) beat() {
	select {
	case g.writing <- struct{}{}:
		defer func() { <-g.writing }()
	default:
		return
	}
	if g.isClosed.Load() {
		return
	}
	if g.refill != nil {
		g.refill.notice()
	}
	now := g.uptime()
	s := batchproto.Status{Acked: g.window.ackedCount(), Clock: sample.Now(), Healthy: g.isHealthy()}
	if p := g.ping.Load(); p != nil {
		s.Ping, s.Held = p.number, now-p.came
	}
	g.told.Store(int64(now))
	g.out = s.Append(g.out[:0])
	hasGoneQuiet := now-sample.Time(g.heard.Load()) > sample.Time(patience)
	if hasGoneQuiet || g.started.Before(g.SlowSince()) || g.window.needsResend() || g.send(g.out) != nil {
		g.close()
	}
}

// close sends the gateway away. One that has hung up may have stopped for good, so what it sent is still read, to the stream's end.
func (g *gateway) close() {
	g.isClosed.Store(true)
	if !socket.HasEnded(g.socket) {
		g.conn.Close()
	}
}

func (g *gateway) write(message []byte) error {
	g.writing <- struct{}{}
	defer func() { <-g.writing }()
	return g.send(message)
}

// send also winds the heartbeat up again, since any message shows that the edge is alive.
func (g *gateway) send(message []byte) error {
	if err := g.conn.SetWriteDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	_, err := g.conn.Write(message)
	if err == nil && g.heartbeat != nil {
		// A timer that has been put off still wakes the process at its first time. So that
		// is one at which the edge wakes anyway.
		g.heartbeat.Reset(statusLatest - time.Duration(time.Now().UnixNano())%statusGrid)
	}
	return err
}

// protocol is this server's name in counts of refusals.
const protocol = "batch"

func (g *gateway) count(refusal *batchproto.Error) {
	g.Counters.Refuse(records.Refused{Protocol: protocol, Gateway: g.peer.Name, Reason: refusal.Code, Turbine: g.source.Turbine}, 1, refusal.Message)
}

func (g *gateway) complain(e *batchproto.Error) error {
	if e.Code != batchproto.CodeNotReady {
		g.Log.Warn("refused data from a gateway", "gateway", g.peer.Name, "turbine", g.source.Turbine, "error", e)
	}
	return g.write(batchproto.AppendJSON(nil, batchproto.TypeError, e))
}

// refuse ends the connection, and tells the gateway why unless it has gone.
func (g *gateway) refuse(err error) {
	refusal, ok := errors.AsType[*batchproto.Error](err)
	if errors.Is(err, mtls.ErrTooLarge) {
		refusal, ok = malformed("%v", err), true
	}
	if ok {
		g.count(refusal)
		ok = g.complain(refusal) == nil
	}
	g.writing <- struct{}{} // Never released, so no status follows.
	if g.heartbeat != nil {
		g.heartbeat.Stop()
	}
	// Closing with input unread resets the connection, which could take the error with it.
	if ok && g.conn.SetReadDeadline(time.Now().Add(time.Second)) == nil {
		_, _ = io.Copy(io.Discard, g.conn)
	}
}
