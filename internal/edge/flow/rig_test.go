package flow

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/prefix"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const (
	second = sample.Second
	// period is the time between samples. A span of heat has its first one period after its start.
	period = edgetest.Period

	hot     = "read nacelle temp | alert if above 70"
	average = "read nacelle temp | group by farm | take average | alert if above 70"
)

// farm is the Farm of each of its edges. It has two turbines, and plays their source stages. Its times are in
// seconds since the rule was saved. A nacelle is at 20 degrees, and at 100 while it is heated.
type farm struct {
	*edgetest.Ledger
	t  *testing.T
	t0 sample.Time

	edges   []string
	splits  bool    // Its rule has a prefix.
	runner  *Runner // The first edge's.
	stop    func()
	fetches atomic.Int64
	decoded atomic.Int64 // The length of all the spans that those have brought.

	mu       sync.Mutex
	through  sample.Time          // How far the channels have come.
	secured  sample.Time          // How far an edge has been told that they are on two disks.
	heat     map[int]sample.Spans // By turbine.
	holes    map[int][]series.Hole
	faults   faults
	proposed []state.Command // What was offered to the ledger while it had no quorum.
	unlisted []state.Late    // What has come late since then.
	shown    []state.Notice
	history  map[records.AlertID][]records.Standing
	betrayed []betrayal
}

// betrayal is an alert that was withdrawn after being confirmed with nothing missing.
type betrayal struct {
	*state.Alert
	at sample.Time
}

type faults struct {
	noPushes, noFetches, oneDisk, noQuorum bool
	// lag is how long each call to the farm takes. A fetch also works for perSecond on each second of its span, in turns.
	lag, perSecond time.Duration
	cutOffUntil    sample.Time
	recovered      sample.Time
	dead           string // An edge that is out of reach.
}

// story runs a rule on a farm of one edge, under a clock of its own.
func story(t *testing.T, rule string, play func(f *farm)) { storyOn(t, []string{"a"}, rule, play) }

func storyOn(t *testing.T, edges []string, rule string, play func(f *farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{
			Ledger: edgetest.NewLedger(2, edges...), edges: edges, t: t, t0: sample.Now(), through: sample.Now(),
			heat: map[int]sample.Spans{}, holes: map[int][]series.Hole{}, history: map[records.AlertID][]records.Standing{},
		}
		f.Changed = f.noteStandings
		f.SetRule(rule)
		f.splits = len(f.Table("a").Stages) > 0
		f.start()
		defer func() { f.stop() }()
		play(f)
	})
}

func (f *farm) start() {
	ctx, cancel := context.WithCancel(f.t.Context())
	var runners []*Runner
	var work sync.WaitGroup
	world := memnet.New(1)
	for _, edge := range f.edges {
		runners = append(runners, f.startEdge(ctx, &work, world, edge))
	}
	work.Go(func() {
		routedAt := make([]uint64, len(runners))
		for beat := true; beat; beat = chans.Sleep(ctx, time.Duration(period)) {
			for i, runner := range runners {
				routedAt[i] = f.follow(runner, routedAt[i])
			}
			f.push(runners)
		}
	})
	f.runner = runners[0]
	f.stop = func() {
		cancel()
		work.Wait()
		for _, runner := range runners {
			runner.Wait()
		}
	}
}

// startEdge starts an edge's runner, and its prefix stages. Only those talk to other edges.
func (f *farm) startEdge(ctx context.Context, work *sync.WaitGroup, world *memnet.World, edge string) *Runner {
	host := world.Host(edge, trust.Identity{Role: trust.Edge, Farm: 1, Name: edge})
	peers := mesh.New(edge, edgetest.Live(edge).Boot, host, slog.New(slog.DiscardHandler))
	ctx = sched.With(ctx, sched.New(f.Cores(), nil))
	runner := NewRunner(ctx, edge, f)
	runner.SetPrefixes(prefix.New(ctx, prefix.Options{Self: edge, Mesh: peers, Farm: f, Tasks: runner}))
	work.Go(runner.Run)
	work.Go(runner.prefixes.Run)
	if f.splits {
		addresses := map[string]string{"a": "a", "b": "b"}
		work.Go(func() {
			defer host.Close()
			peers.Run(ctx, func() map[string]string { return addresses })
		})
	}
	return runner
}

// follow brings an edge up to date with the ledger, and returns the index of its routing.
func (f *farm) follow(runner *Runner, routedAt uint64) uint64 {
	f.Read(func(s *state.State) {
		if s.RoutingAt != routedAt {
			table := route.New(s, runner.self, edgetest.Live(runner.self).Boot, nil)
			runner.prefixes.Place(s, table)
			runner.Place(s, table)
		}
		runner.prefixes.Follow(s)
		runner.Follow(s)
		routedAt = s.RoutingAt
	})
	return routedAt
}

func (f *farm) push(runners []*Runner) {
	f.mu.Lock()
	defer f.mu.Unlock()
	span := sample.Span{From: f.through, To: sample.Now()}
	f.through = span.To
	for turbine := 1; turbine <= 2 && !f.faults.noPushes; turbine++ {
		push := source.Push{Group: nacelle(turbine), Stretch: f.stretch(turbine, span)}
		for _, runner := range runners {
			runner.prefixes.Push(runner.placed.Load().table.LaneOf(push.Group).Primary, push)
		}
	}
}

func nacelle(turbine int) sample.Group {
	return sample.Group{Turbine: turbine, Kind: edgetest.NacelleTemp}
}

// stretch returns what the farm has of a span. The caller holds f.mu.
func (f *farm) stretch(turbine int, span sample.Span) series.Stretch {
	stretch := series.Stretch{Span: span}
	var missing sample.Spans
	for _, hole := range f.holes[turbine] {
		hole.Span = hole.Span.Clip(span)
		if !hole.Span.Empty() {
			stretch.Holes = append(stretch.Holes, hole)
		}
		if !hole.Some && !hole.OfArrivals {
			missing = missing.Add(hole.Span)
		}
	}
	temp := func(at sample.Time) float32 {
		if f.heat[turbine].Meets(sample.Span{From: at - 1, To: at}) {
			return 100
		}
		return 20
	}
	for _, part := range missing.Holes(span) {
		stretch.Runs = append(stretch.Runs, edgetest.Temps(part, temp)...)
	}
	return stretch
}

// dawdle is one way of a call's round trip.
func (f *farm) dawdle(ctx context.Context) {
	if lag := f.current().lag; lag > 0 {
		chans.Sleep(ctx, lag/2)
	}
}

func (f *farm) current() faults {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.faults
}

func (f *farm) Cores() int { return 3 }

func (f *farm) Led() bool { return !f.current().noQuorum }

func (f *farm) Reaches(edge string) bool { return edge != f.current().dead }

func (f *farm) Steady() sample.Time { return f.t0 }

func (f *farm) Recovered() sample.Time { return f.current().recovered }

func (f *farm) CutOffUntil() sample.Time { return min(f.current().cutOffUntil, sample.Now()) }

func (f *farm) Fetch(ctx context.Context, g sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
	work(ctx, f.current().perSecond*time.Duration(span.Len()/second))
	f.dawdle(ctx)
	defer f.dawdle(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.faults.noFetches {
		return series.Stretch{}, source.ErrNotYet
	}
	f.fetches.Add(1)
	span.To = max(span.From, min(span.To, f.through))
	f.decoded.Add(int64(span.Len()))
	return f.stretch(g.Turbine, span), nil
}

// work keeps a processor for some time.
func work(ctx context.Context, d time.Duration) {
	const slice = 5 * time.Millisecond
	for ; d > 0; d -= slice {
		sched.Do(ctx, func() { time.Sleep(min(d, slice)) })
	}
}

func (f *farm) Secure(ctx context.Context, _ string, _ uint64, _ []int, _ bool) (lateAt uint64, err error) {
	f.dawdle(ctx)
	defer f.dawdle(ctx)
	f.Read(func(s *state.State) { lateAt = s.LateAt })
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.faults.oneDisk {
		return 0, errors.New("it has found no second disk")
	}
	if len(f.unlisted) > 0 {
		return 0, errors.New("it has late samples to report first")
	}
	f.secured = f.through
	return lateAt, nil
}

// Seen says that the source stages are never behind the ledger.
func (f *farm) Seen() uint64 { return math.MaxUint64 }

func (f *farm) Show(notices []state.Notice) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shown = append(f.shown, notices...)
}

func (f *farm) notices() []state.Notice {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.shown)
}

func (f *farm) Commit(ctx context.Context, c state.Command) error {
	f.dawdle(ctx)
	defer f.dawdle(ctx)
	f.mu.Lock()
	noQuorum := f.faults.noQuorum
	if noQuorum {
		f.proposed = append(f.proposed, c)
	}
	f.mu.Unlock()
	if noQuorum {
		<-ctx.Done()
		return ctx.Err()
	}
	return f.Ledger.Commit(ctx, c)
}

func (f *farm) noteStandings(changes state.Changes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, change := range changes.Alerts {
		id := change.After.ID()
		f.history[id] = slices.Compact(append(f.history[id], change.After.Standing))
		sure := change.Before != nil && change.Before.Standing == confirmed && len(change.Before.Without) == 0
		if sure && change.After.Standing == withdrawn {
			f.betrayed = append(f.betrayed, betrayal{change.After, sample.Now()})
		}
	}
}

func (f *farm) at(s sample.Time) sample.Time { return f.t0 + s*second }

func (f *farm) span(from, to sample.Time) sample.Span {
	return sample.Span{From: f.at(from), To: f.at(to)}
}

func (f *farm) runUntil(s sample.Time) {
	time.Sleep(time.Duration(f.at(s) - sample.Now()))
	synctest.Wait()
}

func (f *farm) inject(faults faults) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.faults = faults
}

func (f *farm) heatUp(turbine int, from, to sample.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heat[turbine] = f.heat[turbine].Add(f.span(from, to))
}

// cutOff has a turbine's gateway keep a span to itself.
func (f *farm) cutOff(turbine int, from, to sample.Time) {
	f.lack(turbine, series.Hole{Span: f.span(from, to), Reason: records.SourceSilent, Open: true})
}

func (f *farm) lack(turbine int, holes ...series.Hole) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.holes[turbine] = holes
}

// replay has a turbine's gateway send all that it kept.
func (f *farm) replay(turbine int, from, to sample.Time) {
	f.lack(turbine)
	f.list(turbine, from, to)
}

// list has the ledger list a span as late.
func (f *farm) list(turbine int, from, to sample.Time) {
	late := state.Late{Turbine: turbine, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: f.span(from, to)}
	f.Apply(state.Command{Report: &state.Report{Late: []state.Late{late}}})
}

// restart starts a runner that knows only what the ledger does.
func (f *farm) restart() {
	f.stop()
	f.start()
}

// alerts returns the ledger's, by rising time.
func (f *farm) alerts() (alerts []*state.Alert) {
	f.Read(func(s *state.State) {
		for _, id := range s.Order {
			alerts = append(alerts, s.Alerts[id])
		}
	})
	slices.SortFunc(alerts, func(a, b *state.Alert) int { return int(a.Time - b.Time) })
	return alerts
}

// life is every standing that an alert has had, in turn.
type life []records.Standing

const (
	provisional = records.Provisional
	confirmed   = records.Confirmed
	withdrawn   = records.Withdrawn
)

// want checks the life of each alert that the ledger has, by rising time, and returns them.
func (f *farm) want(lives ...life) []*state.Alert {
	f.t.Helper()
	alerts := f.alerts()
	f.mu.Lock()
	defer f.mu.Unlock()
	var got []life
	var times []float64
	for _, alert := range alerts {
		got, times = append(got, f.history[alert.ID()]), append(times, (alert.Time-f.t0).Seconds())
	}
	if !slices.EqualFunc(got, lives, slices.Equal) {
		f.t.Fatalf("the alerts at %v s have been %v, want %v", times, got, lives)
	}
	return alerts
}

func (f *farm) wantTime(what string, got, want sample.Time) {
	f.t.Helper()
	if got != want {
		f.t.Errorf("%s at %v s, want %v s", what, (got - f.t0).Seconds(), (want - f.t0).Seconds())
	}
}

func (f *farm) waiver(turbine int) (w state.Waiver) {
	f.Read(func(s *state.State) { w = s.WaiverOf(state.Slot{Line: 1, Turbine: turbine}) })
	return w
}
