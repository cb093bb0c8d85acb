package flow

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/prefix"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Farm is what tasks need of their edge.
type Farm interface {
	// Read calls f with the ledger's state, which f must not keep or change.
	Read(f func(*state.State))
	Commit(ctx context.Context, c state.Command) error
	// Cores returns how many processors the edge has.
	Cores() int
	// Led reports whether this edge is in touch with a leader, and has caught up with it.
	Led() bool
	// Reaches reports whether this edge and another hear each other.
	Reaches(edge string) bool
	// Steady returns when another edge last came into reach, or went out of it.
	Steady() sample.Time
	// CutOffUntil and Recovered are presence.Verdict's.
	CutOffUntil() sample.Time
	Recovered() sample.Time
	// Seen is the ledger index up to which this edge's source stages have taken in what is late.
	Seen() uint64
	// Fetch is that of source.Stages, and Secure is keep.Keeper.Secure.
	Fetch(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error)
	Secure(ctx context.Context, edge string, boot uint64, turbines []int, hurry bool) (lateAt uint64, err error)
	// Show announces alerts, and ends of alerts, that the ledger is slow to commit.
	Show(notices []state.Notice)
}

// Runner is safe for concurrent use.
type Runner struct {
	// EndLull must be set before Lull is first called. It must be quick.
	EndLull func(sample.Group)

	ctx  context.Context
	self string
	farm Farm
	work sync.WaitGroup

	prefixes *prefix.Stages

	placed atomic.Pointer[placement]
	// seen is the ledger index up to which every task knows what is late. listed gets there first.
	seen, listed atomic.Uint64
	channels     atomic.Pointer[map[channelID]*channel]
	// Rules that read much have an agenda of their own, with those that must fill their windows, so that they delay only one another.
	light, heavy *agenda
	roster       roster
	asleep       atomic.Pointer[sleepers]
	passes       passes
	unread       atomic.Pointer[mesh.Unread]
	holds        atomic.Pointer[state.Holds]
	// followedHolds is those of which every task has been told.
	followedHolds atomic.Pointer[state.Holds]

	stirred, unsecured *taskSet
	sealer             *sealer
	news               news
	stalls             stalls
	// runProgress owns these two. unanswered says that the last commit failed, and so may yet be applied.
	unanswered bool
	begun      []func() // Reviews that are yet to be at work.
}

// placement is the tasks on this edge under one routing. It never changes.
type placement struct {
	table *route.Table
	tasks map[state.Slot]*task
	list  []*task // By slot.
	// merging is those that read derived channels, and reading those that have some turbine behind their input.
	merging []*task
	reading map[int][]*task
}

// NewRunner returns a runner with no tasks, which works until ctx ends.
func NewRunner(ctx context.Context, self string, farm Farm) *Runner {
	r := &Runner{
		ctx: ctx, self: self, farm: farm, light: newAgenda(), heavy: newAgenda(),
		stirred: newTaskSet(), unsecured: newTaskSet(),
	}
	r.news.wake = make(chan struct{}, 1)
	r.passes.byChannel = map[channelID]*pass{}
	r.sealer = newSealer(r)
	r.placed.Store(&placement{})
	r.SetUnread(nil)
	r.channels.Store(&map[channelID]*channel{})
	return r
}

// Run works until the runner's context ends. Nothing may be placed after that.
func (r *Runner) Run() {
	for range r.workers() {
		r.work.Go(r.runLight)
	}
	for range max(2, r.farm.Cores()) {
		r.work.Go(r.runHeavy)
	}
	r.work.Go(r.runResting)
	r.work.Go(r.runSecuring)
	r.work.Go(r.runNotices)
	r.work.Go(r.runAsking)
	r.work.Go(r.sealer.run)
	r.runProgress()
}

// workers is how many goroutines share one sort of work. It leaves a processor for live samples.
func (r *Runner) workers() int { return max(1, r.farm.Cores()-1) }

// SetUnread tells the runner where the farm is behind its gateways.
func (r *Runner) SetUnread(unread mesh.Unread) { r.unread.Store(&unread) }

// Wait returns once all that the runner started has stopped.
func (r *Runner) Wait() { r.work.Wait() }

// Place starts and stops tasks to match a routing, which was made from the ledger's state. One goroutine
// may call it and Follow.
func (r *Runner) Place(farm *state.State, table *route.Table) {
	r.Follow(farm)
	old := r.placed.Load()
	next := &placement{table: table, tasks: make(map[state.Slot]*task, len(table.Own)), reading: map[int][]*task{}}
	r.roster.list(old.list...)
	var started, moved []*task
	for _, slot := range table.Own {
		t := old.tasks[slot]
		if t == nil || !t.suits(farm) {
			t = r.newTask(farm, table, slot)
			t.succeed(old.tasks[slot])
			started = append(started, t)
		}
		if t.follow(farm, table) {
			r.stirred.add(t)
			moved = append(moved, t)
		}
		next.tasks[slot], next.list = t, append(next.list, t)
		if t.prefix != nil {
			next.merging = append(next.merging, t)
		}
		for i, g := range t.raw {
			if i == 0 || g.Turbine != t.raw[i-1].Turbine {
				next.reading[g.Turbine] = append(next.reading[g.Turbine], t)
			}
		}
	}
	for slot, t := range old.tasks {
		if next.tasks[slot] != t {
			t.stop()
		}
	}
	suspectRules(farm, started)
	r.subscribe(old, next)
	var catchUps []func()
	for _, t := range started {
		t.mu.Lock()
		if work := r.beginCatchUp(t); work != nil {
			catchUps = append(catchUps, work)
		}
		t.mu.Unlock()
	}
	r.goAll(catchUps)
	for _, t := range moved {
		r.askBehind(t, sample.Forever)
		r.schedule(t)
	}
}

func (r *Runner) goAll(list []func()) {
	for _, work := range list {
		r.work.Go(work)
	}
}

// Follow tells the tasks of what the ledger has listed as late since the last call.
func (r *Runner) Follow(farm *state.State) {
	r.followHolds(farm.Holds())
	r.listed.Store(farm.LateAt)
	r.Doubt(farm.LateAfter(r.seen.Load()))
	r.seen.Store(farm.LateAt)
	r.sealer.poke()
}

// Doubt has the tasks judge some late spans again.
func (r *Runner) Doubt(listed []state.Late) {
	placed := r.placed.Load()
	var doubting []*task
	for i, late := range listed {
		tasks := placed.reading[late.Turbine]
		if late.Deaf {
			tasks = placed.list
		} else if late.Slot != nil && placed.tasks[*late.Slot] != nil {
			tasks = append(slices.Clip(tasks), placed.tasks[*late.Slot])
		}
		for _, t := range tasks {
			if t.doubt(listed[i : i+1]) {
				doubting = append(doubting, t)
			}
		}
	}
	r.roster.list(doubting...)
	r.stirred.add(doubting...)
}

// taskSet is the tasks that one of the runner's loops should look at.
type taskSet struct {
	wake chan struct{}

	mu   sync.Mutex
	has  map[*task]bool
	list []*task
}

func newTaskSet() *taskSet { return &taskSet{wake: make(chan struct{}, 1), has: map[*task]bool{}} }

func (s *taskSet) add(tasks ...*task) {
	if len(tasks) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range tasks {
		if !s.has[t] {
			s.has[t], s.list = true, append(s.list, t)
		}
	}
	chans.Signal(s.wake)
}

func (s *taskSet) take() []*task {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := s.list
	s.list = nil
	clear(s.has)
	return list
}
