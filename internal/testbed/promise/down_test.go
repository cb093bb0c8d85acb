package promise

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// A record has one line for the time in which all of a kind's sensors were silent, and another up to one sensor's first sample.
func TestFarmDownBeginsAfterTheEdgesStartOnlyWhereItGoesOn(t *testing.T) {
	rec := must.Get(record.New("blackout", story.Options{Seed: 1, Small: true}))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(start, start.Add(time.Minute))
	c := must.Get(newChecker(rec))
	g := group{1, 1, slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == "grid voltage" })}
	off := c.scripted(g, sim.Reboot)[0]
	rec.Faults = []record.Fault{{Fault: rec.Story.Faults[0], Nodes: []string{"a", "b", "c"}, From: off.From.UTC(), To: off.To.UTC()}}
	first := c.timetable(g.stream(1)).After(off.To)
	line := func(sensor, count int, from, to sample.Time) api.Missing {
		return api.Missing{Stream: g.stream(sensor), Count: count, Reason: "farm_down", Span: api.Span{After: api.Time(from), Through: api.Time(to)}}
	}
	for name, forge := range map[string]func(all, own *api.Missing){
		"":                       func(_, _ *api.Missing) {},
		"after a break":          func(all, _ *api.Missing) { all.Through-- },
		"after another reason":   func(all, _ *api.Missing) { all.Reason = "source_silent" },
		"after another sensor's": func(all, _ *api.Missing) { all.Count = 1 },
		"after another turbine":  func(all, _ *api.Missing) { all.Stream.Turbine++ },
		"after as late a line":   func(all, _ *api.Missing) { all.After = api.Time(off.To) },
		"over a sample":          func(_, own *api.Missing) { own.Through++ },
	} {
		p := new(api.Picture)
		p.Missing = []api.Missing{line(0, 3, off.From, off.To+1), line(1, 1, off.To+1, first-1)}
		forge(&p.Missing[0], &p.Missing[1])
		if holds := c.reasonHolds(&alert{picture: p}, p, &p.Missing[1]); holds != (name == "") {
			t.Errorf("a line %s is taken for %v", name, holds)
		}
	}
}

// The farm is back long before the source, whose silence from then on is its own.
func TestAdjoiningLinesDoNotStretchFarmDownOverASilence(t *testing.T) {
	rec := must.Get(record.New("blackout", story.Options{Seed: 1, Small: true}))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(start, start.Add(time.Minute))
	c := must.Get(newChecker(rec))
	g := group{1, 1, slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == "grid voltage" })}
	off := c.scripted(g, sim.Reboot)[0]
	back := off.From + second
	rec.Faults = []record.Fault{{Fault: rec.Story.Faults[0], Nodes: []string{"a", "b", "c"}, From: off.From.UTC(), To: back.UTC()}}
	if off.To < back+lastWritten+second {
		t.Fatalf("the source is off for only %v s", off.Len().Seconds())
	}
	p := new(api.Picture)
	for from := off.From; from+second <= off.To; from += second {
		p.Missing = append(p.Missing, api.Missing{Stream: g.stream(0), Count: 3, Reason: "farm_down", Span: api.Span{After: api.Time(from), Through: api.Time(from + second)}})
	}
	for i := range p.Missing {
		m := &p.Missing[i]
		if holds, since := c.reasonHolds(&alert{picture: p}, p, m), sample.Time(m.Through)-back; holds != (since <= lastWritten) {
			t.Errorf("a line that ends %v s after the edges' start is taken for %v", since.Seconds(), holds)
		}
	}
}
