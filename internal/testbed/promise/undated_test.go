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

// After a blackout, a turbine's gateways are some seconds behind for half a minute. The first revision is saved meanwhile.
func TestNotDatedIsTrueOnlyOfAFieldGatewayThatWasFarBehind(t *testing.T) {
	type telling struct {
		kind            string
		lag, savedAfter sample.Time
		isLast          bool
		forge           func(m *api.Missing)
	}
	for name, change := range map[string]func(*telling){
		"":                       func(*telling) {},
		"on the batch protocol":  func(s *telling) { s.kind = "gearbox vibration" },
		"only a little behind":   func(s *telling) { s.lag = 8 * second },
		"before the backlog":     func(s *telling) { s.savedAfter = -second },
		"long after the backlog": func(s *telling) { s.savedAfter = 3 * sample.Minute },
		"that is never revised":  func(s *telling) { s.isLast = true },
		"for good":               func(s *telling) { s.forge = func(m *api.Missing) { m.Open = false } },
		"of another turbine":     func(s *telling) { s.forge = func(m *api.Missing) { m.Stream.Turbine++ } },
		"over a sample":          func(s *telling) { s.forge = func(m *api.Missing) { m.Through += api.Time(second) } },
	} {
		s := telling{kind: "grid voltage", lag: 15 * second, savedAfter: 25 * second, forge: func(*api.Missing) {}}
		change(&s)
		rec := must.Get(record.New("blackout", story.Options{Seed: 1, Small: true}))
		start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
		rec.Schedule(start, start.Add(time.Minute))
		rec.Ended = start.Add(10 * time.Minute)
		c := must.Get(newChecker(rec))
		g := group{1, 1, slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == s.kind })}
		off := c.scripted(g, sim.Reboot)[0]
		rec.Generators = map[string][]sim.Record{"sim": progressOf(c.gatewayOf(g), sample.At(start), off, s.lag)}

		for _, span := range []sample.Span{off, {From: off.To, To: off.To}} {
			m := api.Missing{Stream: g.stream(0), Count: 1, Reason: "not_dated", Open: true, Span: api.Span{After: api.Time(span.From), Through: api.Time(span.To)}}
			s.forge(&m)
			p, last := new(api.Picture), new(api.Picture)
			p.Raw = []api.Part{{Farm: 1, Turbines: []int{m.Stream.Turbine}, Kinds: []int{g.kind}, Span: api.Span{After: api.Time(off.From), Through: api.Time(off.To)}}}
			if p.Alert.Saved = api.Time(off.To + s.savedAfter); !s.isLast {
				last.Alert.Revision = 1
			}
			if holds := c.reasonHolds(&alert{Alert: new(record.Alert), picture: last}, p, &m); holds != (name == "") {
				t.Errorf("a line of %v s %s is taken for %v", span.Len().Seconds(), name, holds)
			}
		}
	}
}

// progressOf is the log of a gateway that is off for some time, and then lags for half a minute.
func progressOf(g gateway, start sample.Time, off sample.Span, lag sample.Time) (log []sim.Record) {
	for at := start + second; at < start+5*sample.Minute; at += second {
		through := at
		if at > off.From && at < off.To+30*second {
			if through = at - lag; through < off.To {
				through = off.From
			}
		}
		log = append(log, sim.Record{Type: sim.Progress, At: at.UTC(), Farm: g.farm, Gateways: []sim.GatewayProgress{{Turbine: g.turbine, Gateway: g.number, Acknowledged: through.UTC()}}})
	}
	return log
}

// The gateway is 15 s behind for half a minute, and live from then on.
func TestNotDatedIsLatenessUnlessAFaultHasJustCausedIt(t *testing.T) {
	for _, try := range []struct {
		name       string
		hasFault   bool
		savedAfter sample.Time
		isLate     bool
	}{
		{"during a blackout's backlog", true, 25 * second, false},
		{"19 s after it", true, 49 * second, false},
		{"22 s after it", true, 52 * second, true},
		{"during a backlog with no fault", false, 25 * second, true},
	} {
		p := plant(t, "blackout")
		c := must.Get(newChecker(p.Run))
		_, g := ruleOf(t, c, onLine)
		off, f := c.scripted(g, sim.Reboot)[0], p.Story.Faults[0]
		p.Generators = map[string][]sim.Record{"sim": progressOf(c.gatewayOf(g), sample.At(p.Start), off, 15*second)}
		if try.hasFault {
			p.fault(f.Type, 0, f.At, f.At+f.For, "f1-edge-1", "f1-edge-2", "f1-edge-3")
		}
		m := api.Missing{Stream: g.stream(0), Count: 1, Reason: "not_dated", Open: true, Span: api.Span{After: api.Time(off.To), Through: api.Time(off.To)}}
		first, a := new(api.Picture), &alert{Alert: new(record.Alert), picture: &api.Picture{Alert: api.Alert{Revision: 1}}}
		first.Raw = []api.Part{{Farm: 1, Turbines: []int{g.turbine}, Kinds: []int{g.kind}, Span: api.Span{After: api.Time(off.From), Through: api.Time(off.To)}}}
		first.Alert.Saved = api.Time(off.To + try.savedAfter)
		c.checkDatedInTime("it", a, first, &m)
		if !c.reasonHolds(a, first, &m) || (len(c.violations) > 0) != try.isLate {
			t.Errorf("%s, the checker finds %v", try.name, c.violations)
		}
	}
}
