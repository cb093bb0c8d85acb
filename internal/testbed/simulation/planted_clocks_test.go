package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A wrong clock excuses none of these forgeries. Each makes an earlier revision out of a copy of a good, complete record.
func TestChecksCatchForgeriesBesideAWrongClock(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, 8)
	s.befall(0, sim.Clock, 40*second, 0, 0)
	s.trip(rawLimit, 1, 1, 5*second)
	cases := []struct {
		name, want string
		forge      func(earlier *forgery)
	}{
		{"a complete record revised", "promise 4, revised", func(*forgery) {}},
		{"a complete record that lacked a sample", "promise 4, unlisted", func(f *forgery) { f.drop() }},
		{"a restart where no runs overlap", "promise 4, earlier reason", func(f *forgery) { f.list(f.drop(), "source_restarted") }},
		{"a silence over a sample", "promise 4, earlier reason", func(f *forgery) { f.list(f.drop(), "source_silent") }},
		{"a wrong time with no mark", "promise 6, unmarked earlier", func(f *forgery) {
			f.record.Timing, f.record.Timings = api.AsSent, nil
			f.record.samples[f.raw][100].Time += api.Time(8 * second)
		}},
	}
	play(t, s, nil, func(r *run) {
		caught := func(name, want string, forge func(earlier, latest *forgery)) {
			earlier, latest := must.Get(r.download(r.alerts[0].ID, 0)), must.Get(r.download(r.alerts[0].ID, 0))
			latest.before = []*record{earlier}
			raw := latest.streams()[0]
			forge(&forgery{record: earlier, raw: raw}, &forgery{record: latest, raw: raw})
			r.sent.mu.Lock()
			defer r.sent.mu.Unlock()
			a := r.newAudit()
			if a.checkRecords([]*record{latest}); !slices.ContainsFunc(a.violations, func(v string) bool { return sortOf(v) == want }) {
				r.Errorf("with %s, the checks should find %q, and find %q", name, want, a.violations)
			}
		}
		for _, c := range cases {
			caught(c.name, c.want, func(earlier, _ *forgery) { c.forge(earlier) })
		}
		caught("a sample that goes", "promise 4, erased", func(_, latest *forgery) { latest.drop() })
	})
}

// The farm has a blackout from 20 s to 30 s, and loses a disk at 60 s. What it declares of those may reach no further.
func TestChecksBoundDeclaredSpans(t *testing.T) {
	s := small(silent)
	s.turbines = 1
	s.add(fault{kind: blackout, at: 20 * second, length: 10 * second, farm: 1}, away(wipe, 1, 60_000, 61_000))
	play(t, s, nil, func(r *run) {
		for _, c := range []struct {
			from, to       sample.Time
			isDisk, isTrue bool
		}{{19, 40, false, true}, {15, 40, false, false}, {19, 50, false, false}, {50, 62, true, true}, {0, 62, true, false}, {50, 100, true, false}} {
			coverage := api.FarmCoverage{Farm: 1, Unjudged: []api.Span{{After: api.Time(r.origin + c.from*second), Through: api.Time(r.origin + c.to*second)}}}
			if c.isDisk {
				coverage.LostDisks = coverage.Unjudged
			}
			r.sent.mu.Lock()
			a := r.newAudit()
			a.takeCoverage(1, &coverage)
			r.sent.mu.Unlock()
			if a.checkUnjudged(1, 1); c.isTrue != (len(a.violations) == 0) {
				r.Errorf("with %+v, the checks find %q", c, a.violations)
			}
		}
		if stops := r.newAudit().mayHaveStopped(1); !stops.Meets(instant(r.origin+19*second)) || stops.Len() > 12*second {
			r.Errorf("a value may be unsure from a restart in %v", stops)
		}
	})
}
