package source

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/keep"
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
	// Gaps, if set, says when and why this edge's own connection to a turbine has lacked a group's samples.
	Gaps func(sample.Group) []records.Gap
	// LoggedThrough, if set, gives the time up to which those connections have passed on all that they heard.
	LoggedThrough func() sample.Time
	// Orphaned, if set, is told that a process which vouched for a gateway's values has ended at some time.
	// It reports whether one of those connections has missed nothing of them since and has got as far as another time, and whether that may be about to vouch.
	Orphaned func(g sample.Group, gateway uint32, at, until sample.Time) (isRead, mayVouch bool)
	// Lull, if set, says what this edge's readers of a group can do without, until they call EndLull. It must be quick.
	Lull func(sample.Group) series.Lull
}

// host is what an edge's lanes share.
type host struct {
	Options
	reader   Reader
	recorder *recorder.Recorder
	// Each of these wakes the worker for something that a lane can't do at once.
	feedsDue, pastDue, reportDue, lookDue chan struct{}
	backlogsEnd                           *time.Timer  // It signals reportDue.
	reports                               atomic.Int64 // How many have begun.
	takers                                takerWatch
	offsets                               atomic.Pointer[offsets] // As last seen.
}

// Stages is one edge's source stages. It is safe for concurrent use.
type Stages struct {
	*host
	listed, owing chan struct{}

	unsealed atomic.Pointer[[]unsealed]
	received *chans.Inbox[[]byte]       // Other edges' markers.
	roused   *chans.Inbox[sample.Group] // Those whose lulls have ended.

	fetch *mesh.Method[fetchRequest, series.Stretch]
	pull  *mesh.Method[pullRequest, pullReply]

	standIn *mesh.Method[standInRequest, []pullReply]

	counted lastCount

	table atomic.Pointer[route.Table]
	lanes atomic.Pointer[[]*lane] // By turbine.

	// mu guards what follows, and orders the changes that go to every lane. No sample waits for it. Take it before a lane's.
	mu sync.Mutex
	settings
	// seen is the ledger index up to which all that it lists as late can be read here.
	seen uint64
	// nextWanted takes the place of cutsWant once noted has reached nextWantedAt.
	nextWanted   state.Pins
	nextWantedAt uint64
	// auditOwed is the number of the first report under the present placement. reported is closed when one after lastReported has been committed.
	auditOwed, lastReported int64
	reported                chan struct{}
}

// New registers the stages with their mesh. Call SetReader before that runs.
func New(opts Options) *Stages {
	signal := func() chan struct{} { return make(chan struct{}, 1) }
	s := &Stages{
		host:     &host{Options: opts, recorder: recorder.New(opts.Self), feedsDue: signal(), pastDue: signal(), reportDue: signal(), lookDue: signal()},
		reported: make(chan struct{}), listed: signal(), counted: lastCount{counting: signal()},
		owing: signal(), received: chans.NewInbox[[]byte](MostWaiting), roused: chans.NewInbox[sample.Group](MostWaiting),
	}
	s.lanes.Store(new([]*lane))
	s.Mesh.Handle(mesh.SourcePush, s.receivePush)
	s.Mesh.Handle(mesh.SourceMarker, s.receiveMarker)
	s.backlogsEnd = time.AfterFunc(backlogsPause, func() { chans.Signal(s.reportDue) })
	s.backlogsEnd.Stop()
	s.fetch = mesh.NewMethod(s.Mesh, mesh.SourceFetch, s.answerFetch)
	s.pull = mesh.NewMethod(s.Mesh, mesh.SourcePull, s.answerPull)
	s.standIn = mesh.NewMethod(s.Mesh, mesh.SourceStandIn, s.answerStandIn)
	return s
}

// SetReader sets the receiver of this edge's pushes and markers.
func (s *Stages) SetReader(r Reader) { s.reader = r }

// SetTable starts and stops stages to match a routing.
func (s *Stages) SetTable(table *route.Table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.table.Swap(table); old == nil || old.PlacedAt != table.PlacedAt {
		s.auditOwed = s.reports.Load() + 1 // It may find strays.
	}
	for turbine := range table.Lanes {
		s.addLane(turbine)
	}
	for l := range s.each {
		l.setTable(table)
	}
	chans.Signal(s.feedsDue)
	chans.Signal(s.listed)
	chans.Signal(s.reportDue) // An edge that joins learns from its first audit whether its disk is an old one.
}

// Run does the stages' timed work until ctx ends.
func (s *Stages) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	for _, run := range []func(context.Context){
		s.runFeeds, s.runRecording, s.runReports, s.runListed, s.runCarries, s.runRedating, s.runOwing, s.runReceiving, s.runStragglers, s.runLulls,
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
		s.beat(beat)
		s.Mesh.SetHearing(s.Hearing())
		if beat%beatsASecond == 0 {
			s.repeatMarkers()
			s.recorder.Trim(sample.Now())
			chans.Signal(s.feedsDue)
			chans.Signal(s.pastDue)
		}
	}
}
