package prefix

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// maxQueued bounds the pushes that wait. A pass fetches what was dropped.
const maxQueued = 50_000

// Farm is what the stages need of their edge.
type Farm interface {
	// Read calls f with the ledger's state, which f must not keep or change.
	Read(f func(*state.State))
	// Fetch is source.Stages.Fetch.
	Fetch(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error)
}

// Options configure the stages.
type Options struct {
	Self string
	Mesh *mesh.Mesh
	Farm Farm
	// Tasks gets all that this edge's channels bring, but the markers for prefixes.
	Tasks source.Reader
}

// Stages is one edge's prefix stages. It is safe for concurrent use.
type Stages struct {
	Options
	ctx  context.Context
	work sync.WaitGroup
	// ending orders work that another edge's call begins before the wait for all work.
	ending sync.RWMutex

	fetch *mesh.Method[fetchRequest, series.Stretch]
	seal  *mesh.Method[sealRequest, []records.Seal]
	probe *mesh.Method[probeRequest, []records.Probe]

	placed atomic.Pointer[placement]
	// seen is the ledger index up to which every stage knows what is late. Place and Follow own it.
	seen     uint64
	lastPass atomic.Uint64
	sent     atomic.Int64

	// behindData has the markers whose channels' data has been worked through. No push waits for those.
	behindData *chans.Inbox[source.Marker]

	wake    chan struct{}
	mu      sync.Mutex
	pushes  []source.Push
	markers []source.Marker
}

// placement is the stages on this edge under one routing. It never changes.
type placement struct {
	table   *route.Table
	stages  map[route.StageID]*instance
	readers map[sample.Group][]*instance
}

// instance is one prefix at work for one turbine.
type instance struct {
	id      route.StageID
	prefix  *stage.Prefix
	inputs  []sample.Group
	sources uint64
	stride  sample.Time   // How much raw history it reads at once.
	sealing chan struct{} // Full while a pass for seals is at work.

	mu      sync.Mutex // Guards what follows, and orders the channel's pushes.
	placed  *route.Stage
	tenures []route.Tenure // By input.
	seen    uint64
	passes  []*pass // By rising number.
	windows map[records.AlertID]*window
	pin     sample.Time // The start of the earliest of those.
	guard   stage.Guard // Once it has failed the channel stands still, and its rules are shown as behind.
}

// New registers the stages with their mesh. They work until ctx ends.
func New(ctx context.Context, opts Options) *Stages {
	s := &Stages{Options: opts, ctx: ctx, wake: make(chan struct{}, 1)}
	s.behindData = chans.NewInbox[source.Marker](source.MostWaiting)
	s.placed.Store(&placement{})
	s.Mesh.Handle(mesh.PrefixPush, s.receivePush)
	s.fetch = mesh.NewMethod(s.Mesh, mesh.PrefixFetch, s.answerFetch)
	s.seal = mesh.NewMethod(s.Mesh, mesh.PrefixSeal, s.answerSeal)
	s.probe = mesh.NewMethod(s.Mesh, mesh.PrefixProbe, s.answerProbe)
	return s
}

// Place starts and stops stages to match a routing, which was made from the ledger's state.
// One goroutine may call it and Follow.
func (s *Stages) Place(farm *state.State, table *route.Table) {
	s.Follow(farm)
	old := s.placed.Load()
	next := &placement{table: table, stages: map[route.StageID]*instance{}, readers: map[sample.Group][]*instance{}}
	for id, placed := range table.Stages {
		if placed.Edge != s.Self {
			continue
		}
		in := old.stages[id]
		if in == nil || in.sources != placed.Sources { // What the old source gave, and did not get onto two disks, may be gone.
			in = newInstance(id, placed, s.seen)
		}
		in.follow(placed, table)
		next.stages[id] = in
		for _, g := range in.inputs {
			next.readers[g] = append(next.readers[g], in)
		}
	}
	s.placed.Store(next)
}

func newInstance(id route.StageID, placed *route.Stage, seen uint64) *instance {
	const strideSamples = 100_000
	var rate float64
	for _, g := range placed.Inputs {
		rate += state.Rate(placed.Prefix.Catalog, placed.Prefix.Farm, g)
	}
	stride := sample.Time(min(max(strideSamples/max(rate, 1), 1), 3600) * float64(sample.Second))
	return &instance{
		id: id, prefix: placed.Prefix, inputs: placed.Inputs, sources: placed.Sources, stride: stride, sealing: make(chan struct{}, 1),
		seen: seen, pin: sample.Forever, windows: map[records.AlertID]*window{},
	}
}

// follow takes in a new routing.
func (in *instance) follow(placed *route.Stage, table *route.Table) {
	var tenures []route.Tenure
	for _, g := range in.inputs {
		tenures = append(tenures, table.LaneOf(g).Tenure)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, p := range in.passes {
		p.live = p.live && len(placed.Readers) > 0
		if !slices.Equal(tenures, in.tenures) {
			p.outdated = p.outdated.Add(sample.Span{From: p.start, To: slices.Max(p.cursors)})
		}
	}
	in.placed, in.tenures = placed, tenures
}

// Follow tells the stages of what the ledger has listed as late since the last call. They need that only for their seals.
func (s *Stages) Follow(farm *state.State) {
	if farm.LateAt == s.seen {
		return
	}
	listed := farm.LateAfter(s.seen)
	s.seen = farm.LateAt
	for _, in := range s.placed.Load().stages {
		in.doubt(listed, s.seen)
	}
}

func (in *instance) doubt(listed []state.Late, seen uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.seen = seen
	for i := range listed {
		late := &listed[i]
		reads := late.Turbine == in.id.Turbine && slices.ContainsFunc(in.inputs, func(g sample.Group) bool { return late.Kinds.Has(g.Kind) })
		for _, p := range in.passes {
			if reads && late.Index > p.seen {
				p.outdated = p.outdated.Add(late.Span)
			}
		}
	}
}

// Push implements source.Reader.
func (s *Stages) Push(from string, p source.Push) {
	s.Tasks.Push(from, p)
	placed := s.placed.Load()
	if p.For == source.OnlySilence || p.Frontier == source.Parked || placed.readers[p.Group] == nil || placed.table.LaneOf(p.Group).Primary != from {
		return
	}
	s.mu.Lock()
	if len(s.pushes) < maxQueued {
		s.pushes = append(s.pushes, p)
	}
	s.mu.Unlock()
	chans.Signal(s.wake)
}

// Reads reports whether any of the stages has a group as its input.
func (s *Stages) Reads(g sample.Group) bool { return s.placed.Load().readers[g] != nil }

// Marker implements source.Reader.
func (s *Stages) Marker(m source.Marker) {
	if !m.ForPrefix {
		s.Tasks.Marker(m)
		return
	}
	s.mu.Lock()
	s.markers = append(s.markers, m)
	s.mu.Unlock()
	chans.Signal(s.wake)
}

// Run works through what the channels bring, in their order, until the stages' context ends.
func (s *Stages) Run() {
	defer s.awaitWork()
	s.work.Go(s.runMarkers)
	seconds := chans.Every(s.ctx, time.Second)
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-seconds:
			for _, in := range s.placed.Load().stages {
				in.forget(sample.Now())
			}
		case <-s.wake:
			s.mu.Lock()
			pushes, markers := s.pushes, s.markers
			s.pushes, s.markers = nil, nil
			s.mu.Unlock()
			s.deliver(pushes)
			for _, marker := range markers {
				s.behindData.Put(marker, len(marker.Marks))
			}
		}
	}
}

// begin starts some work, unless the stages' context has ended.
func (s *Stages) begin(work func()) {
	s.ending.RLock()
	defer s.ending.RUnlock()
	if s.ctx.Err() == nil {
		s.work.Go(work)
	}
}

// awaitWork is for after that end.
func (s *Stages) awaitWork() {
	s.ending.Lock()
	s.ending.Unlock() //nolint:staticcheck,gocritic // It only waits for calls of begin that are under way.
	s.work.Wait()
}

// Usage returns how many passes are live on this edge, and the bytes that they have pushed to other edges.
func (s *Stages) Usage() (live int, sent int64) {
	for _, in := range s.placed.Load().stages {
		in.mu.Lock()
		for _, p := range in.passes {
			if p.live {
				live++
			}
		}
		in.mu.Unlock()
	}
	return live, s.sent.Load()
}
