package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

type protocol string

const (
	batch     protocol = "batch"
	line      protocol = "line"
	mqttJSON  protocol = "mqtt"
	sparkplug protocol = "sparkplug"
)

// order is how a field gateway works off a backlog.
type order string

const (
	oldestFirst order = ""
	newestFirst order = "newest first"
	anyOrder    order = "any order"
)

// habit describes one of the gateways that every turbine has.
type habit struct {
	protocol   protocol
	components []string
	// ownStamps gives each sensor times of its own, which jitter.
	ownStamps bool
	// wobbles widens that jitter to 30% of a step each way.
	wobbles bool
	// steady keeps the script's events from it. Only a mishap that names it applies.
	steady bool

	// The rest are for the field protocols.
	every   sample.Time // Between messages. Zero is 100 ms.
	most    int         // Samples in a message, which may split a moment. Zero is 1,000.
	backlog order
	holds   sample.Time // How long it keeps each sample back, until twice that after the origin.
	// holdsIn, if set, is when it does so instead.
	holdsIn sample.Span
	quiet   bool // A Sparkplug node that has nothing to send sends no pings either.
	// exchanges is when the samples were taken that change places, in a backlog, with later ones that have their stamps.
	exchanges sample.Span
	// mislays is when the samples were taken that it sends only from findsAt on.
	mislays sample.Span
	findsAt sample.Time
	// atMostOnce and exactlyOnce send JSON at QoS 0 and 2, in place of 1.
	atMostOnce, exactlyOnce bool
	// renewsAt, if set, is when it gets credentials of another name, and connects again with those.
	renewsAt sample.Time
	// renewsAsStranger has those name no gateway.
	renewsAsStranger bool
	declared         gatewayRecord
	twin             *secondFeed // Set if it sends everything to two edges.
	// forgetful doesn't report its switch again after a silence.
	forgetful bool
	roams     bool // Each message goes to the next edge.
	untimed   bool // It sends no times, by line protocol or JSON.
}

func (h habit) String() string {
	text := fmt.Sprintf("%s for %v; own timestamps %t", h.protocol, h.components, h.ownStamps)
	if h.protocol != batch {
		text += fmt.Sprintf("; every %v s; %d samples at most; backlog %q; roams %t; untimed %t",
			cmp.Or(h.every, 100*milli).Seconds(), cmp.Or(h.most, 1000), h.backlog, h.roams, h.untimed)
	}
	if h.atMostOnce || h.exactlyOnce || h.renewsAt != 0 {
		text += fmt.Sprintf("; QoS 0 %t; QoS 2 %t; new credentials at %v s", h.atMostOnce, h.exactlyOnce, h.renewsAt.Seconds())
	}
	if h.twin != nil {
		text += fmt.Sprintf("; twin %+v", *h.twin)
	}
	if h.declared.quality != "" {
		text += fmt.Sprintf("; declared %v", h.declared)
	}
	return text
}

// badQuality is an event that flags the samples of a kind: as uncertain if its value is 2, or else as bad.
const badQuality sim.Type = "bad quality"

// mishap is a source's event for one of a turbine's gateways, counted from 1.
type mishap struct {
	sim.Event
	gateway int
}

// sender is a gateway's protocol, from one start of the gateway to the next.
type sender interface {
	// send takes the readings of a span of true time, ordered by kind, time and sensor.
	send(span sample.Span, readings []*reading) error
	// collect notes the acknowledgements that have come.
	collect()
	// stop is the loss of power.
	stop()
}

// gateway reads some components of one turbine, notes each sample in the log, and sends it.
type gateway struct {
	habit
	run           *run
	farm, turbine int
	addr          string
	edges         []string
	model         *sim.Turbine
	events        []sim.Event // In absolute time, and in its order.
	kinds         [][]*sensor
	creds         *trust.Credentials
	dawdle        func()
	tokens        [2]string
	hasNewToken   bool
	isStranger    bool

	boot   uint32
	booted sample.Time
	host   *memnet.Host
	sender sender // Nil while it is down.
	// isRenewed says that it has new credentials, and has yet to report its switch with those.
	isRenewed atomic.Bool
	connected [2]atomic.Int64 // The edges of a twin's connections.
	// overtakings has a span for each time that its bridge has had a message out before an earlier one. The sent log's lock guards it.
	overtakings []*sample.Span
	// rebirths has the times at which that bridge had delivered a birth, and all else. The same lock guards it.
	rebirths []sample.Time
	births   sample.Spans // When it was sending one. So does that lock.
	stays    stays        // Of a Sparkplug node.
}

func gatewayAddr(farm, turbine, gateway int) string {
	return fmt.Sprintf("gateway %d of turbine %d of farm %d", gateway, turbine, farm)
}

func (r *run) newGateway(farm, turbine, number int) *gateway {
	g := &gateway{
		habit: r.habits()[number-1], run: r, farm: farm, turbine: turbine, addr: gatewayAddr(farm, turbine, number),
		edges: r.edgesOf(farm), model: r.model.Turbine(farm, turbine), dawdle: r.dawdle(farm, turbine), tokens: r.tokens[gatewayAddr(farm, turbine, number)],
	}
	var err error
	g.creds, err = r.authority.Issue(g.identity())
	r.check(err)
	for _, m := range r.allMishaps() {
		isMine := m.gateway == number || m.gateway == 0 && !g.steady
		if m.Farm == farm && (m.Turbine == 0 || m.Turbine == turbine) && isMine {
			m.At += r.origin
			g.events = append(g.events, m.Event)
		}
	}
	slices.SortStableFunc(g.events, func(a, b sim.Event) int { return cmp.Compare(a.At, b.At) })
	cat := r.whole
	for _, id := range cat.Models[cat.Farm(farm).Turbine(turbine).Model].Kinds {
		kind := &cat.Kinds[id]
		if !slices.Contains(g.components, kind.Component) {
			continue
		}
		var sensors []*sensor
		for i := range kind.Count {
			s := &sensor{Stream: api.Stream{Farm: farm, Key: api.Key{Turbine: turbine, Kind: int(id), Sensor: i + 1}}, kind: kind, gateway: g}
			s.restatedThrough = map[uint32]sample.Time{}
			sensors, r.sent.sensors[s.Stream] = append(sensors, s), s
		}
		g.kinds = append(g.kinds, sensors)
	}
	return g
}

func eventSpan(e sim.Event) sample.Span { return sample.Span{From: e.At - 1, To: e.At + e.For - 1} }

// during returns when it has events of some types.
func (g *gateway) during(types ...sim.Type) (spans sample.Spans) {
	for _, e := range g.events {
		if slices.Contains(types, e.Type) {
			spans = spans.Add(eventSpan(e))
		}
	}
	return spans
}

// ahead is how far its clock is ahead of true time.
func (g *gateway) ahead(at sample.Time) (by sample.Time) {
	for _, e := range g.events {
		if e.Type == sim.Clock && e.At <= at {
			by = sample.Time(e.Value*1000) * milli
		}
	}
	return by
}

// free returns the first time, from at on, at which it is not cut off.
func (g *gateway) free(at sample.Time) sample.Time {
	for _, outage := range g.during(sim.Outage) {
		if outage.Has(at) {
			return outage.To + 1
		}
	}
	return at
}

// play reads and sends until the run ends.
func (g *gateway) play() error {
	r := g.run
	defer g.stop()
	off, idle := g.during(sim.Reboot, sim.Death), g.during(sim.Reboot, sim.Death, sim.Silence)
	for made := r.dataFrom; r.ctx.Err() == nil; {
		span := sample.Span{From: made, To: g.model.BatchEnd(made + 1)}
		made = span.To
		if dark := off.Clip(span); len(dark) > 0 { // What it had read since its last message goes with the power.
			r.sleepUntil(dark[0].From - r.origin)
			g.stop()
			span.From = dark[len(dark)-1].To
		}
		r.sleepUntil(span.To - r.origin)
		if g.sender != nil {
			g.sender.collect()
		}
		g.dawdle()
		for _, part := range idle.Holes(span) {
			if err := g.step(part); err != nil && r.ctx.Err() == nil {
				return fmt.Errorf("%s: %w", g.addr, err)
			}
		}
	}
	return nil
}

func (g *gateway) step(span sample.Span) error {
	if g.sender == nil {
		if err := g.start(span); err != nil {
			return err
		}
	}
	return g.sender.send(span, g.read(span))
}

func (g *gateway) start(first sample.Span) error {
	g.boot, g.booted = g.boot+1, first.From
	g.host = g.run.net.Host(g.addr, g.identity())
	if g.twin != nil {
		g.sender = g.startTwin()
		return nil
	}
	if g.protocol != batch {
		g.sender = g.startField(g.habit, 0)
		return nil
	}
	started, err := g.startBatch(first)
	if err != nil {
		return err
	}
	g.sender = started
	return nil
}

func (g *gateway) stop() {
	if g.sender == nil {
		return
	}
	g.host.PowerOff()
	g.sender.stop()
	g.sender = nil
	for _, s := range slices.Concat(g.kinds...) {
		g.run.sent.markAbandoned(s.readings)
	}
}

func (g *gateway) identity() trust.Identity {
	return trust.Identity{Role: trust.Gateway, Farm: g.farm, Name: certifiedName(g.addr)}
}

func certifiedName(addr string) string { return strings.ReplaceAll(addr, " ", "-") }

// edgesOf lists a farm's machines. An operator lists a new one on the gateways first.
func (s *script) edgesOf(farm int) (addrs []string) {
	count := s.edges
	for _, f := range s.faults {
		if f.kind == addEdge && f.farm == farm {
			count++
		}
	}
	for n := range count {
		addrs = append(addrs, ipOf(farm, n+1)+port)
	}
	return addrs
}

var errOutage = errors.New("the script has cut this gateway off")

func (g *gateway) isCutOff() bool { return g.free(sample.Now()) != sample.Now() }

func (g *gateway) dial(ctx context.Context, host *memnet.Host, addr, service string) (net.Conn, error) {
	if g.isCutOff() {
		return nil, errOutage
	}
	conn, err := host.Dial(ctx, addr, service, anyone)
	if err != nil {
		return nil, err
	}
	return scriptedConn{conn, g}, nil
}

// scriptedConn fails when an outage begins.
type scriptedConn struct {
	net.Conn
	gateway *gateway
}

func (c scriptedConn) Write(p []byte) (int, error) {
	if c.gateway.isCutOff() {
		return 0, errOutage
	}
	return c.Conn.Write(p)
}
