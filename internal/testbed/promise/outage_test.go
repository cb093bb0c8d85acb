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

func TestBeforeAnOutageOnlyWhatWasUnansweredMayBeASilence(t *testing.T) {
	rec := must.Get(record.New("backlog", story.Options{Seed: 1, Small: true}))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(start, start.Add(time.Minute))
	c := must.Get(newChecker(rec))
	g := group{1, 1, slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == "nacelle temp" })}
	cut := c.scripted(g, sim.Outage)[0].From
	for _, try := range []struct {
		unanswered, listed sample.Time // Before the cut.
		isOpen, isTrue     bool
	}{
		{5 * second, 5 * second, true, true},
		{5 * second, 6 * second, true, false},
		{5 * second, 5 * second, false, false},
		{200 * sample.Millisecond, 900 * sample.Millisecond, true, false},
	} {
		progress := sim.GatewayProgress{Turbine: 1, Gateway: c.gatewayOf(g).number, Acknowledged: (cut - try.unanswered).UTC()}
		rec.Generators = map[string][]sim.Record{"f1-sim-1": {{Farm: 1, At: (cut + second).UTC(), Gateways: []sim.GatewayProgress{progress}}}}
		m := api.Missing{Stream: g.stream(0), Count: 1, Reason: "source_silent", Open: try.isOpen}
		m.After, m.Through = api.Time(cut-try.listed), api.Time(cut+second)
		revised := &alert{picture: &api.Picture{Alert: api.Alert{Revision: 2}}}
		if c.reasonHolds(revised, &api.Picture{}, &m) != try.isTrue {
			t.Errorf("it misjudges %+v", try)
		}
	}
}

func TestASealDiffersOnlyForAllItsSpanAndBehindABacklog(t *testing.T) {
	rec := must.Get(record.New("backlog", story.Options{Seed: 1, Small: true}))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(start, start.Add(time.Minute))
	c := must.Get(newChecker(rec))
	r, g := ruleOf(t, c, "read nacelle temp | rolling mean 5s | alert if above 70")
	outage := c.scripted(g, sim.Outage)[0]
	at := func(s sample.Time) api.Time { return api.Time(outage.From + s*second) }
	for name, forge := range map[string]func(p *api.Picture, step, raw *api.Missing){
		"":                        func(*api.Picture, *api.Missing, *api.Missing) {},
		"beyond the seal":         func(_ *api.Picture, step, _ *api.Missing) { step.Through = at(20) },
		"before the step":         func(_ *api.Picture, step, _ *api.Missing) { step.After = at(-50) },
		"for part of the seal":    func(_ *api.Picture, step, _ *api.Missing) { step.After = at(0) },
		"before the outage's end": func(p *api.Picture, _, _ *api.Missing) { p.Alert.Saved = api.Time(outage.To - second) },
		"beside another turbine":  func(_ *api.Picture, _, raw *api.Missing) { raw.Stream.Turbine++ },
	} {
		step := g.stream(0)
		step.Step = 1
		p := &api.Picture{
			Alert:      api.Alert{Revision: 1, Saved: api.Time(outage.To + second)},
			Derived:    []api.Derived{{Stream: step, Span: api.Span{After: at(-40), Through: at(20)}}},
			Provenance: api.Provenance{Seals: []api.Seal{{Step: 1, Through: at(10)}}},
		}
		p.Missing = []api.Missing{
			{Stream: step, Count: 1, Span: api.Span{After: at(-40), Through: at(10)}, Reason: "seal_mismatch", Open: true},
			{Stream: g.stream(0), Count: 1, Span: api.Span{After: at(0), Through: at(20)}, Reason: "source_silent", Open: true},
		}
		forge(p, &p.Missing[0], &p.Missing[1])
		a := alertOf(r, g, outage.From-10*second)
		a.picture = &api.Picture{Alert: api.Alert{Revision: 2}}
		if holds := c.reasonHolds(a, p, &p.Missing[0]); holds != (name == "") {
			t.Errorf("a mismatch %s is taken for %v", name, holds)
		}
	}
}
