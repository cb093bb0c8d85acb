// Package source runs the source stages of the lanes for which this edge is primary: the first stage
// of every channel, and the only one that hears of a cut from the ledger.
//
// A group's channel brings its samples in order of time, up to a frontier. The frontier follows the
// data while that is whole. When a source falls behind, the frontier goes on by the clock and leaves a
// hole, so that nothing downstream ever waits for a gateway. Whatever then lands behind the frontier is
// reported to the ledger as late (late.go), and everything that went without it is done again.
//
//	entries --> feed --> stretches --+--> tasks, on any edge   (markers for their seals: marker.go)
//	                                 '--> recorder, here       (markers around each window: record.go)
//
// A source stage never waits for a task. One that has missed a push fetches the span (fetch.go).
package source

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/recorder"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Reader takes what channels bring to this edge's tasks, in each channel's order. It must be quick.
type Reader interface {
	Push(from string, p Push)
	Marker(m Marker)
}

// Ledger is the farm's ledger, as this edge has it.
type Ledger interface {
	// Read calls f with the state, which f must not keep or change.
	Read(f func(*state.State))
	Commit(ctx context.Context, c state.Command) error
	// Led reports whether this edge is in touch with a leader, and has caught up with it.
	Led() bool
}

// Options configure the stages.
type Options struct {
	Self     string
	Mesh     *mesh.Mesh
	Keeper   *keep.Keeper
	Ledger   Ledger
	Presence *presence.Judge
	// Backlogs says where the farm is behind its gateways.
	Backlogs *mesh.Backlogs
	// Unlisted is given what comes late while the ledger is slow to list it, or has no leader.
	Unlisted func([]state.Late)
	// Background is for work on the past: reading, sifting and compressing. With a turn fewer
	// than the machine has processors, live samples always find one, however much of that waits.
	// What is only for snapshots waits patiently, behind what alerts need.
	Background *turns.Turns
	// Gaps, if set, says when and why this edge's own connection to a turbine has lacked a group's samples.
	Gaps func(sample.Group) []records.Gap
}

// Stages is one edge's source stages. It is safe for concurrent use.
type Stages struct {
	Options
	reader   Reader
	recorder *recorder.Recorder
	encoding chan struct{} // Taken by a large encoding, so that it leaves a core for alerts.
	asked    chan struct{} // Has a place for each of askedTogether.
	// Each of these wakes one of the loops.
	starting, recording, suspected, listed, owing chan struct{}

	unsealed atomic.Pointer[[]unsealed]
	received *chans.Inbox[[]byte] // Other edges' markers.

	fetch *mesh.Method[fetchRequest, series.Stretch]
	pull  *mesh.Method[pullRequest, pullReply]

	standIn *mesh.Method[standInRequest, []pullReply]
	rescuer *keep.Rescuer

	mu       sync.Mutex // Guards what follows, and orders each channel's data and markers.
	table    *route.Table
	turbines map[int]*turbine
	// seen is the ledger index up to which all that it lists as late can be read here.
	seen        uint64
	arrived     time.Time              // When an entry last did.
	lastHeard   time.Time              // When any gateway was.
	uncalled    []log.Entry            // Those since the last roll call.
	overdue     map[sample.Group][]int // The sensors that it found stopped. The map is replaced, never changed.
	takers      takers
	vouched     sample.Time // The ledger's, as of the last second.
	suspects    []suspect
	plainlyLate []state.Late      // It needs no sifting.
	misdated    map[int]*misdated // By turbine.
	jumps       jumps
	// owed has the turbines of which the ledger may not list all that is late, and the number of the report that will.
	// Turbine 0 stands for all. reports counts those begun. reported is closed when one after lastReported has been committed.
	owed                  map[int]int
	reports, lastReported int
	reported              chan struct{}
	// wanted is what the open cuts want. nextWanted takes its place once seen has reached wantedAt.
	wanted, nextWanted state.Pins
	wantedAt           uint64
	standingBy         map[int]standingBy // By turbine.
	stoodAs            state.Member
	out                outbox
	lastTape           uint64
	faults             []fault
}

// turbine is the channels of one turbine that start on this edge.
type turbine struct {
	byKind []*channel  // Nil where another edge has the kind.
	fed    []*channel  // Those that have a feed.
	served sample.Time // No entry that starts beyond this bears on what was read of a channel without a feed.
}

// New registers the stages with their mesh. Call SetReader before that runs.
func New(opts Options) *Stages {
	signal := func() chan struct{} { return make(chan struct{}, 1) }
	s := &Stages{
		Options: opts, recorder: recorder.New(opts.Self), turbines: map[int]*turbine{}, owed: map[int]int{}, reported: make(chan struct{}),
		misdated: map[int]*misdated{}, jumps: newJumps(),
		encoding: signal(), starting: signal(), recording: signal(), suspected: signal(), listed: signal(),
		owing: signal(), asked: make(chan struct{}, askedTogether), received: chans.NewInbox[[]byte](MostWaiting),
	}
	s.Mesh.Handle(mesh.SourcePush, s.receivePush)
	s.Mesh.Handle(mesh.SourceMarker, s.receiveMarker)
	s.fetch = mesh.NewMethod(s.Mesh, mesh.SourceFetch, s.answerFetch)
	s.pull = mesh.NewMethod(s.Mesh, mesh.SourcePull, s.answerPull)
	s.standIn, s.rescuer = mesh.NewMethod(s.Mesh, mesh.SourceStandIn, s.answerStandIn), keep.NewRescuer(s.Keeper)
	return s
}

// SetReader sets the receiver of this edge's pushes and markers.
func (s *Stages) SetReader(r Reader) { s.reader = r }

// SetTable starts and stops stages to match a routing.
func (s *Stages) SetTable(table *route.Table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.noteStandingBy()
	if s.table == nil || s.table.PlacedAt != table.PlacedAt {
		s.oweReport(0) // The audit may find strays.
	}
	if s.table != nil && s.table.View.Epoch != table.View.Epoch {
		s.forgetBorrowed()
	}
	s.table = table
	old := s.turbines
	s.turbines = map[int]*turbine{}
	for id, lanes := range table.Lanes {
		for _, lane := range lanes {
			if lane.Primary == s.Self {
				s.placeLane(id, lane, old[id])
			}
		}
	}
	for _, t := range old {
		for _, c := range t.byKind {
			if c != nil && s.channel(c.group) != c {
				s.closeTape(c)
			}
		}
	}
	chans.Signal(s.starting)
	chans.Signal(s.listed)
	chans.Signal(s.suspected) // An edge that joins learns from its first audit whether its disk is an old one.
}

func (s *Stages) placeLane(id int, lane route.Lane, old *turbine) {
	t := s.turbines[id]
	if t == nil {
		t = &turbine{byKind: make([]*channel, len(s.table.Catalog.Kinds))}
		s.turbines[id] = t
	}
	for kind := range lane.Kinds.All() {
		g := sample.Group{Turbine: id, Kind: kind}
		c := old.channel(kind)
		if c == nil || c.tenure != lane.Tenure || c.shape != s.table.Shape(g) {
			c = s.newChannel(g, lane.Tenure)
		}
		c.readers = s.table.Readers[g]
		t.byKind[kind] = c
		t.served = max(t.served, c.served+c.shape.Closing())
		if c.feed != nil {
			t.fed = append(t.fed, c)
		}
	}
}

// standingBy is the kinds of a turbine of which this edge has had every copy since some time.
type standingBy struct {
	kinds sample.Kinds
	since sample.Time
}

func (s *Stages) noteStandingBy() {
	next := map[int]standingBy{}
	for id, lanes := range s.table.Lanes {
		var kinds sample.Kinds
		for _, lane := range lanes {
			if lane.Standby == s.Self && lane.Primary == lane.Rightful {
				kinds = kinds.Or(lane.Kinds)
			}
		}
		next[id] = standingBy{kinds, sample.Now()}
		if before, ok := s.standingBy[id]; ok && kinds.Within(before.kinds) && s.table.Member == s.stoodAs {
			next[id] = standingBy{kinds, before.since}
		}
	}
	s.standingBy, s.stoodAs = next, s.table.Member
}

func (t *turbine) channel(kind sample.KindID) *channel {
	if t == nil || int(kind) >= len(t.byKind) {
		return nil
	}
	return t.byKind[kind]
}

// channel returns a group's channel, if it starts here. The caller holds s.mu.
func (s *Stages) channel(g sample.Group) *channel { return s.turbines[g.Turbine].channel(g.Kind) }

// channels lists those that pass a test, by turbine and kind. The caller holds s.mu.
func (s *Stages) channels(test func(*channel) bool) (list []*channel) {
	for _, id := range slices.Sorted(maps.Keys(s.turbines)) {
		for _, c := range s.turbines[id].byKind {
			if c != nil && test(c) {
				list = append(list, c)
			}
		}
	}
	return list
}

// Run does the stages' timed work until ctx ends.
func (s *Stages) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	for _, run := range []func(context.Context){
		s.runFeeds, s.runRecording, s.runReports, s.runListed, s.runCarries, s.runRedating, s.runOwing, s.runReceiving,
		s.runRollCalls,
	} {
		work.Go(func() { run(ctx) })
	}
	beats := chans.Every(ctx, mesh.Beat)
	for beat := 1; ; beat++ {
		select {
		case <-ctx.Done():
			return
		case <-beats:
		}
		s.goOn(beat)
		s.Mesh.SetHearing(s.Hearing())
		if beat%beatsASecond == 0 {
			s.repeatMarkers()
			s.recorder.Trim(sample.Now())
			chans.Signal(s.starting)
			chans.Signal(s.recording)
		}
	}
}
