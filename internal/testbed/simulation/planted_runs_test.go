package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A batch gateway restarts with its clock 1.9 s back, and soon loses 8 s of samples. Its two runs share 30.3 s to 31.9 s.
func TestChecksBoundTheTimeThatTwoRunsShare(t *testing.T) {
	s := loneTurbine(batch, oldestFirst)
	s.gateways[0].every = 0
	s.befall(0, sim.Clock, -10*minute, 0, 1.9)
	s.befall(0, sim.Clock, 30*second, 0, 0)
	s.befall(0, sim.Reboot, 30*second, 300*milli, 0)
	s.events = append(s.events, sim.Event{Type: sim.Gap, Kind: "nacelle temp", Farm: 1, Turbine: 1, At: 30*second + 600*milli, For: 8 * second})
	s.trip(rawLimit, 1, 1, 20*second)
	play(t, s, nil, func(r *run) {
		caught := func(name, want string, forge func(*record, api.Stream)) {
			rec := must.Get(r.download(r.alerts[0].ID, 0))
			forge(rec, api.Stream{Farm: 1, Key: rec.Alert.Key})
			r.sent.mu.Lock()
			defer r.sent.mu.Unlock()
			a := r.newAudit()
			if a.checkRecords([]*record{rec}); !slices.ContainsFunc(a.violations, func(v string) bool { return sortOf(v) == want }) {
				r.Errorf("with %s, the checks should find %q, and find %q", name, want, a.violations)
			}
		}
		caught("a sample left out of the shared time", "promise 4, unlisted", func(rec *record, raw api.Stream) {
			i := slices.IndexFunc(rec.samples[raw], func(s api.Sample) bool { return sample.Time(s.Time) > r.origin+31*second+500*milli })
			rec.samples[raw] = slices.Delete(rec.samples[raw], i, i+1)
		})
		caught("a shared time that begins too early", "promise 10, lost", func(rec *record, raw api.Stream) {
			i := slices.IndexFunc(rec.Missing, func(m api.Missing) bool { return m.Stream == raw && m.Reason == "source_restarted" })
			rec.Missing[i].After -= api.Time(500 * milli)
		})
	})
}
