package prefix

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const second = sample.Second

var nacelle = sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}

// farm has one edge and one turbine, and plays the source stage and the merging task. Its times are in
// seconds since it began. The nacelle is at 20 degrees, and at 100 while it is heated.
type farm struct {
	*edgetest.Ledger
	t      *testing.T
	t0     sample.Time
	stages *Stages
	id     route.StageID
	prefix *stage.Prefix

	mu        sync.Mutex
	through   sample.Time
	heat      sample.Spans
	lost      sample.Span
	noFetches bool
	fetches   int
	pushed    []series.Stretch
	markers   []source.Marker
}

func story(t *testing.T, play func(f *farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{Ledger: edgetest.NewLedger(1, "a"), t: t, t0: sample.Now(), through: sample.Now()}
		f.SetRule("read nacelle temp | rolling max 20s | group by farm | take average | alert if above 70")
		ctx, cancel := context.WithCancel(t.Context())
		f.stages = New(ctx, Options{Self: "a", Mesh: mesh.New("a", 1, nil, slog.Default()), Farm: f, Tasks: f})
		table := f.Table("a")
		for id, placed := range table.Stages {
			f.id, f.prefix = id, placed.Prefix
		}
		f.Read(func(s *state.State) { f.stages.Place(s, table) })
		var work sync.WaitGroup
		work.Go(f.stages.Run)
		defer work.Wait()
		defer cancel()
		play(f)
	})
}

func (f *farm) span(from, to sample.Time) sample.Span {
	return sample.Span{From: f.t0 + from*second, To: f.t0 + to*second}
}

func (f *farm) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// raw returns a span of the nacelle's channel. The caller holds f.mu.
func (f *farm) raw(span sample.Span) series.Stretch {
	stretch := series.Stretch{Span: span}
	if lost := f.lost.Clip(span); !lost.Empty() {
		stretch.Holes = []series.Hole{{Span: lost, Reason: records.EdgesAway, Open: true}}
	}
	temp := func(at sample.Time) float32 {
		if f.heat.Meets(sample.Span{From: at - 1, To: at}) {
			return 100
		}
		return 20
	}
	for _, part := range (sample.Spans{}).Add(f.lost).Holes(span) {
		stretch.Runs = append(stretch.Runs, edgetest.Temps(part, temp)...)
	}
	return stretch
}

func (f *farm) Fetch(_ context.Context, _ sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.noFetches {
		return series.Stretch{}, source.ErrNotYet
	}
	f.fetches++
	span.To = max(span.From, min(span.To, f.through))
	return f.raw(span), nil
}

func (f *farm) Push(_ string, p source.Push) {
	if p.Derived != nil {
		f.change(func() { f.pushed = append(f.pushed, p.Stretch) })
	}
}

func (f *farm) Marker(m source.Marker) { f.change(func() { f.markers = append(f.markers, m) }) }

// runUntil pushes each second's samples. It keeps what the stage pushes in the last.
func (f *farm) runUntil(seconds sample.Time) {
	for sample.Now() < f.t0+seconds*second {
		time.Sleep(time.Second)
		var stretch series.Stretch
		f.change(func() {
			stretch = f.raw(sample.Span{From: f.through, To: sample.Now()})
			f.through, f.pushed = stretch.Span.To, nil
		})
		f.stages.Push("a", source.Push{Group: nacelle, Stretch: stretch})
		synctest.Wait()
	}
}

// begin is a new run's first fetch, from some time up to now.
func (f *farm) begin(from sample.Time) (Reading, series.Stretch) {
	f.t.Helper()
	reading := Reading{Start: f.t0 + from*second}
	stretch, err := f.stages.Fetch(f.t.Context(), f.id, reading, sample.Span{From: reading.Start, To: sample.Now()}, 0)
	if err != nil {
		f.t.Fatal(err)
	}
	reading.Sources, reading.Pass = stretch.Derived.Sources, stretch.Derived.Pass
	return reading, stretch
}

// lastValues returns the latest output in each of the last second's pushes that a run admits.
func (f *farm) lastValues(reading Reading) (values []float64) {
	for _, stretch := range f.pushed {
		for run := range sample.Runs(stretch.Runs) {
			if reading.Admits(f.prefix, stretch.Derived, stretch.Span.From) {
				values = append(values, run.Value(run.Count-1, 0))
			}
		}
	}
	return values
}

func TestAReviewTakesNothingFromThePassThatLacksItsLateSamples(t *testing.T) {
	story(t, func(f *farm) {
		front, _ := f.begin(0)
		f.runUntil(60)
		f.change(func() { f.heat = sample.Spans{f.span(50, 52)} })
		review, _ := f.begin(10)
		f.runUntil(61)
		if got := f.lastValues(review); len(f.pushed) != 2 || !slices.Equal(got, []float64{100}) {
			t.Errorf("of %d pushes, the review takes %v", len(f.pushed), got)
		}
		f.runUntil(62)
		if got := f.lastValues(front); len(f.pushed) != 1 || !slices.Equal(got, []float64{100}) {
			t.Errorf("the old pass should have ended, but of %d pushes the front takes %v", len(f.pushed), got)
		}
	})
}

func TestAYoungRuleTakesNoOutputsFromBeforeItsWindowIsFull(t *testing.T) {
	story(t, func(f *farm) {
		f.runUntil(60)
		young, _ := f.begin(55)
		f.begin(0)
		f.runUntil(65)
		if got := f.lastValues(young); len(f.pushed) != 2 || len(got) > 0 {
			t.Errorf("of %d pushes, the young rule takes %v", len(f.pushed), got)
		}
		f.runUntil(85)
		if got := f.lastValues(young); len(f.pushed) != 1 || len(got) != 1 {
			t.Errorf("with its window full, it takes %v of %d pushes", got, len(f.pushed))
		}
	})
}

func TestAPassThatCouldNotReadItsWindowServesNoOtherRule(t *testing.T) {
	story(t, func(f *farm) {
		f.change(func() { f.heat = sample.Spans{f.span(50, 52)} })
		front, _ := f.begin(0)
		f.runUntil(60)
		f.change(func() { f.lost = f.span(45, 55) })
		_, other := f.begin(10)
		f.runUntil(65)
		if got := f.lastValues(front); len(other.Derived.Holes) != 1 || !slices.Equal(got, []float64{100}) {
			t.Errorf("the other rule is told of the holes %v, and the first takes %v", other.Derived.Holes, got)
		}
		f.runUntil(85)
		if len(f.pushed) != 1 || len(f.lastValues(front)) != 1 {
			t.Errorf("with the hole out of the window, %d passes go on", len(f.pushed))
		}
	})
}

func TestAReviewThatGoesASecondAtATimeReadsTheLogsInLongSteps(t *testing.T) {
	for _, length := range []sample.Time{60, 600} {
		story(t, func(f *farm) {
			f.change(func() { f.heat = sample.Spans{f.span(20, 22), f.span(55, 56)} })
			f.runUntil(length + 60)
			reading, got := Reading{Start: f.t0}, []sample.Point(nil)
			for s := range length {
				stretch, err := f.stages.Fetch(t.Context(), f.id, reading, f.span(s, s+1), 0)
				if err != nil || stretch.Span != f.span(s, s+1) {
					t.Fatalf("for second %d it gets %v, %v", s, stretch.Span, err)
				}
				reading.Sources, reading.Pass = stretch.Derived.Sources, stretch.Derived.Pass
				got = appendPoints(got, stretch.Runs)
			}
			fetches := f.fetches
			whole, err := f.stages.Fetch(t.Context(), f.id, Reading{Start: f.t0}, f.span(0, length), 0)
			if want := appendPoints(nil, whole.Runs); err != nil || len(want) == 0 || !slices.Equal(got, want) || fetches > int(length/25) {
				t.Errorf("%d s took %d fetches, and gave %d outputs for the %d of one: %v", length, fetches, len(got), len(want), err)
			}
		})
	}
}

func appendPoints(points []sample.Point, runs []byte) []sample.Point {
	for run := range sample.Runs(runs) {
		points = run.AppendPoints(points, 0)
	}
	return points
}

func TestAMissedPushIsFetchedFromTheStagesHistory(t *testing.T) {
	story(t, func(f *farm) {
		reading, _ := f.begin(0)
		f.runUntil(60)
		missed := f.pushed[0]
		f.runUntil(90)
		f.change(func() { f.noFetches = true })
		got, err := f.stages.Fetch(t.Context(), f.id, reading, missed.Span, 0)
		if err != nil || len(missed.Runs) == 0 || !slices.Equal(got.Runs, missed.Runs) {
			t.Errorf("got %+v, %v, want %+v", got, err, missed)
		}
	})
}

// alertAt is the time of the alert that mark and seal are of.
const alertAt = 50

func (f *farm) mark(closes bool) {
	mark := source.Mark{Alert: 1, Slot: state.Slot{Line: 1}, Watch: 1, Time: f.t0 + alertAt*second, DataFrom: f.t0, Closes: closes, Prefix: f.id.Prefix}
	f.stages.Marker(source.Marker{Group: nacelle, Marks: []source.Mark{mark}, ForPrefix: true})
	synctest.Wait()
}

// seal asks for the seal of the whole window, and checks it against what headquarters would work out.
func (f *farm) seal() error {
	f.t.Helper()
	var c *plan.Condition
	f.Read(func(s *state.State) { c = &s.Rules[1].Plan.Condition })
	window := plan.Window(f.t0 + alertAt*second)
	part := Part{Keys: stage.Instances(c, f.prefix, plan.Key{})[0], Through: window.To}
	seals, err := f.stages.Seal(f.t.Context(), f.id, 1, 0, []Part{part})
	if err != nil {
		return err
	}
	read := func(sample.Group) []byte { return f.raw(sample.Span{From: f.t0, To: window.To}).Runs }
	if want := stage.Sum(stage.Recompute(c, f.prefix.Catalog, 1, plan.Key{}, window, f.t0, read, nil)[0]); seals[0].Sum != want {
		f.t.Errorf("the seal is %+v, want the sum %d", seals[0], want)
	}
	return nil
}

func TestAStageSealsFromItsHistoryOnceItHasHadTheMarkers(t *testing.T) {
	story(t, func(f *farm) {
		f.begin(0)
		f.change(func() { f.heat, f.noFetches = sample.Spans{f.span(50, 52)}, true })
		f.runUntil(51)
		f.mark(false)
		f.runUntil(100)
		if err := f.seal(); !errors.Is(err, errUnmarked) {
			t.Errorf("with no closing marker, sealing gives %v", err)
		}
		f.mark(true)
		if err := f.seal(); err != nil {
			t.Error(err)
		}
		if len(f.markers) != 2 || f.markers[0].Marks[0].Closes || !f.markers[1].Marks[0].Closes || f.markers[1].Group != f.prefix.Output(1) {
			t.Errorf("it has passed on %+v", f.markers)
		}
	})
}

func TestAStageSealsAgainFromTheLogAfterLateSamples(t *testing.T) {
	story(t, func(f *farm) {
		f.begin(0)
		f.runUntil(51)
		f.mark(false)
		f.runUntil(81)
		f.change(func() { f.heat = sample.Spans{f.span(40, 42)} })
		late := state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(40, 42)}
		f.Apply(state.Command{Report: &state.Report{Late: []state.Late{late}}})
		f.Read(f.stages.Follow)
		f.mark(true)
		if err := f.seal(); err != nil {
			t.Error(err)
		}
	})
}
