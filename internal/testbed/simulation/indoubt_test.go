package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// hadUnprovedBacklog reports whether a record's field source had sent a backlog before that was saved, and by some time
// had not been live for long since. A farm waits 10 minutes for that.
func (a *audit) hadUnprovedBacklog(p *api.Picture, by sample.Time) bool {
	const backlog, proving = 10 * second, 20 * second
	saved := sample.Time(p.Alert.Saved)
	isUnproved := func(s *sensor) bool {
		var last sample.Time
		for _, x := range s.readings {
			if x.sent != 0 && x.sent <= saved && x.arrived() > min(x.taken, x.stamp)+backlog {
				last = max(last, x.arrived())
			}
		}
		proves := func(x *reading) bool { return x.isPrompt() && x.acked > last && x.acked < by-proving }
		return s.gateway.protocol != batch && last > by-records.LongestDoubt && !slices.ContainsFunc(s.readings, proves)
	}
	return slices.ContainsFunc(p.Raw, func(part api.Part) bool { return slices.ContainsFunc(a.sensorsOf(part), isUnproved) })
}

// wasPartialInDoubt wants every record to end complete, and one to have been partial before, only for its times.
func wasPartialInDoubt(r *run) {
	allComplete(r)
	isOfAnotherKind := func(m api.Missing) bool { return m.Reason != "not_dated" || m.After != m.Through }
	for _, a := range r.listed {
		for revision := 1; revision < a.Revision; revision++ {
			earlier, err := r.groups[0].api.Picture(r.ctx, a.ID, revision)
			if r.check(err); len(earlier.Missing) > 0 && !slices.ContainsFunc(earlier.Missing, isOfAnotherKind) {
				return
			}
		}
	}
	r.Errorf("no record was partial for its times alone")
}

// No rule reads what the second gateway sends. Its backlog stalls just after the window, which lies after its clock's step.
func TestARecordIsPartialWhileARelatedBacklogStalls(t *testing.T) {
	for name, c := range map[string]struct {
		ahead  float64
		faults []fault
	}{
		"of a fast clock":        {ahead: 8},
		"of a right one":         {},
		"through a blackout":     {8, []fault{away(blackout, 0, 262_000, 266_000)}},
		"right, in a blackout":   {0, []fault{away(blackout, 0, 262_000, 266_000)}},
		"as the first edge dies": {8, []fault{away(powerOff, 1, 200_000, 330_000)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.rules, s.gatewayBits = []rule{everything}, 2e5
			s.split("gearbox", "grid", "generator")
			s.befall(2, sim.Outage, 5*second, 150*second, 0)
			s.befall(2, sim.Outage, 185*second, 2*minute, 0)
			if c.ahead != 0 {
				s.befall(2, sim.Clock, 10*second, 0, c.ahead)
			} else {
				s.befall(2, sim.Silence, 10*second, 8*second, 0)
			}
			s.add(c.faults...)
			s.trip(everything, 1, 1, 55*second)
			play(t, s, nil, wasPartialInDoubt)
		})
	}
}
