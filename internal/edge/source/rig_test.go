package source_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const second = sample.Second

var (
	edges   = []string{"a", "b", "c"}
	nacelle = sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}
)

// farm is three edges' source stages, with a rule on one turbine, which is kept on a and b.
// It is the Reader of them all. Its times are in seconds since it began.
type farm struct {
	*edgetest.Ledger
	t        *testing.T
	t0       sample.Time
	world    *memnet.World
	machines map[string]*edgetest.Machine
	stages   map[string]*source.Stages

	unled atomic.Bool // The ledger has no leader.

	mu     sync.Mutex
	lull   series.Lull // What its task can do without.
	pushes []series.Stretch
	groups []sample.Group // Of each push so far.
	marks  []seenMark
	moved  []source.Frontier // By the pushes, without repeats.
}

// seenMark is a mark, and how far its channel's data had come before it.
type seenMark struct {
	source.Mark
	behind sample.Time
}

func story(t *testing.T, play func(f *farm)) { storyOf(t, edges, play) }

func storyOf(t *testing.T, edges []string, play func(f *farm)) {
	synctest.Test(t, func(t *testing.T) {
		f := &farm{
			Ledger: edgetest.NewLedger(1, edges...), t: t, t0: sample.Now(),
			machines: map[string]*edgetest.Machine{}, stages: map[string]*source.Stages{},
		}
		f.SetRule("read nacelle temp | rolling mean 5s | alert if above 70")
		f.world = memnet.New(1)
		for _, edge := range edges {
			f.open(edge, vfs.NewCrashableMem())
		}
		f.route(edges...)
		f.Changed = f.follow
		for edge, m := range f.machines {
			m.Start(t, edges, f.stages[edge].Run)
		}
		play(f)
	})
}

func (f *farm) open(edge string, disk *vfs.MemFS) {
	m := edgetest.NewMachine(f.t, f.world, edge, disk)
	stages := source.New(source.Options{
		Self: edge, Mesh: m.Mesh, Keeper: m.Keeper, Presence: m.Presence, Ledger: f, Unlisted: func([]state.Late) {}, Lull: f.currentLull,
		Backlogs: mesh.NewBacklogs(m.Mesh, func(context.Context) {}),
	})
	stages.SetReader(f)
	m.Arrived, m.Led = stages.Arrived, f.Led
	f.machines[edge], f.stages[edge] = m, stages
}

// restart has all the edges begin again with their disks.
func (f *farm) restart() {
	disks := map[string]*vfs.MemFS{}
	for edge, m := range f.machines {
		disks[edge] = m.Stop()
	}
	for edge, disk := range disks {
		f.open(edge, disk)
	}
	f.route(edges...)
	for edge, m := range f.machines {
		m.Start(f.t, edges, f.stages[edge].Run)
	}
}

func (f *farm) Led() bool { return !f.unled.Load() }

func (f *farm) route(edges ...string) {
	for _, edge := range edges {
		table := f.Table(edge)
		f.stages[edge].SetTable(table)
		f.machines[edge].Keeper.SetTable(table)
	}
}

// follow tells the stages of the ledger's changes, but for those of routing.
func (f *farm) follow(changes state.Changes) {
	f.Read(func(s *state.State) {
		for _, stages := range f.stages {
			if changes.Late {
				stages.Listed()
			}
			if changes.Cuts {
				stages.SetWanted(s.Wanted(), s.LateAt)
			}
			if changes.Sealing {
				stages.SetUnsealed(s)
			}
		}
	})
}

func (f *farm) Push(_ string, p source.Push) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pushes, f.groups = append(f.pushes, p.Stretch), append(f.groups, p.Group)
	f.moved = slices.Compact(append(f.moved, p.Frontier))
}

func (f *farm) Marker(m source.Marker) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, mark := range m.Marks {
		f.marks = append(f.marks, seenMark{mark, f.pushes[len(f.pushes)-1].Span.To})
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

func (f *farm) keep(taker string, e log.Entry) {
	if err := f.machines[taker].Keeper.Keep(f.t.Context(), e, func() {}); err != nil {
		f.t.Fatal(err)
	}
}

// send has the gateway send a span at one go.
func (f *farm) send(from, to sample.Time) { f.keep("c", edgetest.Batch(1, f.span(from, to))) }

// stream has the gateway send each second of a span as it ends.
func (f *farm) stream(from, to sample.Time) {
	for s := from; s < to; s++ {
		f.runUntil(s + 1)
		f.send(s, s+1)
	}
	time.Sleep(300 * time.Millisecond)
}

// pushed returns all that the task has been given after some time, as one stretch.
func (f *farm) pushed(from sample.Time) (all series.Stretch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.pushes {
		if p.Span.To > f.at(from) {
			all.Span, all.Runs, all.Holes = all.Span.Hull(p.Span), append(all.Runs, p.Runs...), append(all.Holes, p.Holes...)
		}
	}
	return all
}

func holesOf(stretch series.Stretch) (spans sample.Spans) {
	for _, hole := range stretch.Holes {
		spans = spans.Add(hole.Span)
	}
	return spans
}

// wantSamples checks that some runs have each sample of some spans once, in order.
func (f *farm) wantSamples(runs []byte, spans ...sample.Span) {
	f.t.Helper()
	var want []sample.Time
	for _, span := range spans {
		want = append(want, edgetest.Times(edgetest.Temps(span, edgetest.Mild))...)
	}
	if got := edgetest.Times(runs); !slices.Equal(got, want) {
		f.t.Errorf("it has %d samples, want the %d of %v", len(got), len(want), spans)
	}
}

// late returns all that the ledger has listed of the nacelle, and the index of the last.
func (f *farm) late() (spans sample.Spans, index uint64) {
	f.Read(func(s *state.State) {
		for _, late := range s.Late {
			if late.Kinds.Has(nacelle.Kind) {
				spans, index = spans.Add(late.Span), late.Index
			}
		}
	})
	return spans, index
}

func (f *farm) fetch(span sample.Span) series.Stretch {
	f.t.Helper()
	_, seen := f.late()
	stretch, err := f.stages["c"].Fetch(f.t.Context(), nacelle, span, false, seen)
	if err != nil {
		f.t.Fatal(err)
	}
	return stretch
}
