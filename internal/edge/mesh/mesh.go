// Package mesh joins the edges of a farm: ordered messages, calls, and who can hear whom.
//
// Messages to one peer arrive in order. Some may be lost, but only when Generation
// changes. A message that is in no hurry waits for the next heartbeat, so that copies
// and acknowledgements share their system calls. Calls have connections of their
// own, and a large answer never delays a message.
package mesh

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// Beat is the time between heartbeats.
	Beat = 100 * time.Millisecond
	step = Beat / 4
	// Silence is counted in beats, so that a machine that was itself paused suspects nobody.
	deafAfter = 5
	// On an overloaded machine the peers get longer, since evicting one only adds to the load.
	deafAtMost  = 15
	statusEvery = 10
	// An edge that is heard, and says for so many beats that it doesn't hear this one, is dialled again too.
	unheardFor = 50
)

// Pace says when a message leaves. Whatever is queued before it goes with it.
type Pace int

// The paces. Beats and steps fall at the same times on every edge.
const (
	OnBeat   Pace = iota // Within two beats.
	NextBeat             // Within one.
	Soon                 // Within 25 ms.
	Now
)

// Kind says what a message or call is.
type Kind byte

const (
	kindStatus Kind = iota
	kindRequest
	kindReply
	kindWorkedOff
	kindUnread
	kindBrokenOff
	kindProbe
	kindEcho
)

// The kinds of the mesh's users, by the package that handles them.
const (
	KeepOffer Kind = iota + 16
	KeepCopy
	KeepAck
	KeepHurry
	KeepRemind
	KeepUnknown
	KeepSecure
	KeepRead
	KeepTally
	KeepAsk
	KeepGive
	SourcePush
	SourceMarker
	SourceFetch
	SourcePull
	Notices
	Unlisted
	Inspect
	Probe
	Refusals
	PrefixPush
	PrefixFetch
	PrefixSeal
	PrefixProbe
	Scout
	Brief
	Readers
	Connections
	TrendSettle
	TrendShare
	Told
	_
	SourceStandIn
	Accounts
	KeepProve
	_
	ShowAccounts
	KeepNotices
	Parked
	Bundle
	Upgrade
	Knows
	KeepDivert
	KeepBypass
)

// Mesh is one edge's end. Register all handlers before Run.
type Mesh struct {
	Gauges Gauges

	started  time.Time
	self     string
	net      mtls.Network
	log      *slog.Logger
	handlers [256]func(from string, body []byte)
	methods  [256]func(ctx context.Context, request []byte) []byte

	peers       atomic.Pointer[map[string]*peer] // Itself included.
	step        *time.Timer
	stepping    atomic.Bool
	dispatching atomic.Int32 // Peers' frames.
	ownDue      atomic.Bool  // This edge has sent itself something urgent.
	knocked     atomic.Bool  // An edge that is no peer has called, and may just have been admitted.
	lastCall    atomic.Uint64
	messages    atomic.Uint64
	work        sync.WaitGroup
	allowed     atomic.Int32 // Beats of silence, besides deafAfter.
	shunned     atomic.Pointer[string]
	clock       ownClock
	usages      [coresOver]usage

	mu      sync.Mutex
	status  presence.Status
	changed chan struct{}
}

type peer struct {
	name, addr string
	lanes      [2]*lane // Messages, and calls.
	stop       context.CancelFunc
	missed     atomic.Int32 // Beats since it was last heard.
	beatsApart int          // Since it was last in reach. Only Run uses it.
	heardAt    atomic.Int64 // The time.Duration from the mesh's start to its last frame.
	handling   atomic.Int32 // Its frames that are being dispatched.
	reachable  atomic.Bool
	generation atomic.Uint64
	status     atomic.Pointer[presence.Status]
	trips      trips
	clockAhead atomic.Int64 // Its clock minus ours, as if that had never been set.

	mu    sync.Mutex
	calls map[uint64]chan []byte
}

// New returns a mesh that reaches nobody yet.
func New(self string, boot uint64, net mtls.Network, log *slog.Logger) *Mesh {
	m := &Mesh{started: time.Now(), self: self, net: net, log: log, status: presence.Status{Boot: boot}, changed: make(chan struct{}, 1)}
	m.clock.wall = sample.Now
	m.peers.Store(&map[string]*peer{})
	m.lastCall.Store(boot)
	m.step = time.AfterFunc(step, m.takeStep)
	return m
}

// takeStep sends what waits for it. After a busy step it asks for the next at once, since
// setting a timer later, in a process that is nearly idle, would wake another thread.
func (m *Mesh) takeStep() {
	m.stepping.Store(false)
	for _, p := range *m.peers.Load() {
		if p.lanes[0].soon.Swap(false) {
			p.lanes[0].hurry()
			m.wantStep()
		}
	}
}

func (m *Mesh) wantStep() {
	if !m.stepping.Swap(true) {
		m.step.Reset(chans.UntilNext(step))
	}
}

// Handle sets the receiver of a kind of message. It may keep body, and must be quick.
func (m *Mesh) Handle(kind Kind, handle func(from string, body []byte)) { m.handlers[kind] = handle }

// Run serves until ctx ends. members gives every edge's address, this one's included.
func (m *Mesh) Run(ctx context.Context, members func() map[string]string) {
	defer m.work.Wait()
	for _, service := range services {
		listener := m.net.Listen(service)
		m.work.Go(func() { m.serve(ctx, listener, service == services[1]) })
	}
	beats := chans.Every(ctx, Beat)
	last := time.Now()
	var told presence.Status
	var strain float64 // Rises with each late beat, and fades.
	for beat := 0; ; beat++ {
		if m.knocked.Swap(false) || beat%statusEvery == 0 || len(*m.peers.Load()) < 2 {
			m.setPeers(ctx, members())
		}
		strain *= 0.995
		if time.Since(last) > Beat*3/2 {
			strain++
		}
		status := m.judge(max(min(deafAfter+int32(strain/2), deafAtMost), deafAfter+m.allowed.Load()))
		last = time.Now()
		m.watchClock()
		tell := beat%statusEvery == 0 || status.Filled != told.Filled || status.Stalled != told.Stalled || status.Voteless != told.Voteless ||
			status.Hearing != told.Hearing || !slices.Equal(status.Deaf, told.Deaf) || status.Pace.Sync != told.Pace.Sync || !maps.Equal(status.Pace.Trips, told.Pace.Trips)
		told = status
		for _, p := range *m.peers.Load() {
			if tell && p.name != m.self {
				p.lanes[0].add(kindStatus, OnBeat, m.appendStatus)
			}
			if p.beatsApart++; p.reachable.Load() {
				p.beatsApart = 0
			} else if missed := p.missed.Load(); missed%statusEvery == deafAfter || missed < deafAfter && p.beatsApart%unheardFor == 0 {
				p.reset() // TCP may back off for a long time after the path is back.
			}
			p.lanes[0].flush(tell)
		}
		select {
		case <-ctx.Done():
			return
		case <-beats:
		}
	}
}

func (m *Mesh) appendStatus(dst []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Clock = m.clock.wall()
	return append(dst, records.Marshal(m.status)...)
}

func (m *Mesh) setPeers(ctx context.Context, addrs map[string]string) {
	peers := maps.Clone(*m.peers.Load())
	for name, p := range peers {
		if name != m.self && addrs[name] != p.addr {
			p.stop()
			p.reset()
			delete(peers, name)
		}
	}
	var starts []func()
	for _, name := range append(slices.Collect(maps.Keys(addrs)), m.self) {
		if peers[name] != nil {
			continue
		}
		p := &peer{name: name, addr: addrs[name], calls: map[uint64]chan []byte{}}
		p.missed.Store(deafAfter + 1)
		p.generation.Store(m.lastCall.Add(1)) // What was sent to it before it was known went nowhere.
		peerCtx, stop := context.WithCancel(ctx)
		p.stop, peers[name] = stop, p
		for i := range p.lanes {
			p.lanes[i] = &lane{mesh: m, peer: p, service: services[i], wake: make(chan struct{}, 1)}
			starts = append(starts, func() { p.lanes[i].run(peerCtx) })
		}
	}
	m.peers.Store(&peers)
	for _, start := range starts {
		m.work.Go(start)
	}
}

// judge counts a beat against every peer, and returns this edge's status.
func (m *Mesh) judge(patience int32) presence.Status {
	var deaf []string
	changed := false
	for _, p := range *m.peers.Load() {
		status := p.status.Load()
		if p.handling.Load() > 0 {
			p.missed.Store(0) // The delay is this edge's own.
		}
		missed := p.missed.Add(1)
		heard := p.name == m.self || status != nil && (missed <= deafAfter || missed <= patience && p.reachable.Load())
		if !heard {
			deaf = append(deaf, p.name)
		}
		reachable := p.name == m.self || heard && !slices.Contains(status.Deaf, m.self)
		if p.reachable.Swap(reachable) != reachable {
			changed = true
			if !reachable {
				m.log.Warn("an edge is out of reach", "edge", p.name)
				p.failCalls()
			}
		}
	}
	slices.Sort(deaf)
	pace := m.pace()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Deaf, m.status.Pace = deaf, pace
	if changed {
		chans.Signal(m.changed)
	}
	return m.status
}

// HearsAPeer reports whether some other edge has just been heard, whether or not that hears this one.
func (m *Mesh) HearsAPeer() bool {
	for _, p := range *m.peers.Load() {
		if p.name != m.self && p.missed.Load() <= deafAfter {
			return true
		}
	}
	return false
}

func (p *peer) reset() {
	for _, l := range p.lanes {
		l.drop(nil)
	}
}

// Send queues a message, which write appends to its argument. It never blocks.
func (m *Mesh) Send(to string, kind Kind, pace Pace, write func(dst []byte) []byte) {
	if p := (*m.peers.Load())[to]; p != nil {
		m.messages.Add(1)
		p.lanes[0].add(kind, pace, write)
	}
}

// Messages counts those that Send has queued.
func (m *Mesh) Messages() uint64 { return m.messages.Load() }

// SendRecord is Send for a record.
func (m *Mesh) SendRecord(to string, kind Kind, record any) {
	body := records.Marshal(record)
	m.Send(to, kind, Now, func(dst []byte) []byte { return append(dst, body...) })
}

// Backlog returns the bytes of messages that wait to be sent to a peer.
func (m *Mesh) Backlog(to string) int64 {
	if p := (*m.peers.Load())[to]; p != nil {
		return p.lanes[0].size.Load()
	}
	return 0
}

// Generation changes whenever a message to a peer may have been lost, before any later one arrives.
func (m *Mesh) Generation(to string) uint64 {
	if p := (*m.peers.Load())[to]; p != nil {
		return p.generation.Load()
	}
	return 0
}

// Ahead returns how far the fastest clock of any peer, in reach or not, was last ahead of this edge's.
func (m *Mesh) Ahead() sample.Time {
	var ahead sample.Time
	for _, p := range *m.peers.Load() {
		if status := p.status.Load(); status != nil {
			ahead = max(ahead, status.Clock)
		}
	}
	return min(ahead, presence.ClockLimit)
}

// Reachable reports whether this edge and that one hear each other.
func (m *Mesh) Reachable(name string) bool {
	p := (*m.peers.Load())[name]
	return name == m.self || p != nil && p.reachable.Load()
}

// Fading reports whether a peer that still counts as reachable has missed several beats.
func (m *Mesh) Fading() bool {
	for _, p := range *m.peers.Load() {
		if p.name != m.self && p.reachable.Load() && p.missed.Load() >= deafAfter-1 {
			return true
		}
	}
	return false
}

// Statuses returns the status of every reachable edge, this one's included.
func (m *Mesh) Statuses() map[string]presence.Status {
	m.mu.Lock()
	own := m.status
	m.mu.Unlock()
	own.Clock = 0
	out := map[string]presence.Status{m.self: own}
	for name, p := range *m.peers.Load() {
		if status := p.status.Load(); status != nil && p.reachable.Load() {
			out[name] = *status
		}
	}
	return out
}

// SetFilled sets that part of this edge's status.
func (m *Mesh) SetFilled(since sample.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Filled = since
}

// SetStalled sets those parts of this edge's status.
func (m *Mesh) SetStalled(stalled, voteless bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Stalled, m.status.Voteless = stalled, voteless
}

// TradeLives gives trade what each peer last said of itself, in reach or not, and has this edge's status say what that returns.
func (m *Mesh) TradeLives(trade func(told presence.Diary) presence.Diary) {
	var told presence.Diary
	for _, p := range *m.peers.Load() {
		if status := p.status.Load(); status != nil && max(status.Clock, -status.Clock) <= presence.ClockLimit {
			told = append(told, status.Lives...)
		}
	}
	own := trade(told)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Lives = own
}

// SetHearing sets that part of this edge's status.
func (m *Mesh) SetHearing(hearing int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Hearing = hearing
}

// SetUnrouted sets that part of this edge's status.
func (m *Mesh) SetUnrouted(unrouted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Unrouted = unrouted
}

// SetLone sets that part of this edge's status.
func (m *Mesh) SetLone(lone bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Lone = lone
}

// Changed is signalled, for one listener, when a peer comes or goes.
func (m *Mesh) Changed() <-chan struct{} { return m.changed }
