package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// wantLastValues takes a snapshot by hand of every switch, once several carries have passed.
// It must have each one's last acknowledged value, or list a gap. It returns the record.
func (r *run) wantLastValues() *record {
	r.sleepUntil(r.now() + minute)
	asked := r.ask(1, api.SnapshotRequest{Sensors: switchName, AfterSeconds: new(1.0)})
	r.sleepUntil(r.now() + 15*second)
	a := r.newAudit()
	rec := a.checkByHand(asked)
	r.violated(a.violations)
	if rec.Alert.Revision == 0 || rec.Progress.Streams != r.turbines {
		r.Errorf("the snapshot of the switches is %s, with %d streams", rec.Alert.State, rec.Progress.Streams)
	}
	return rec
}

// Each turbine's switch changes once, at its own moment within 2 s of an edge's failure or return.
func TestSwitchesThatChangeAroundAFailover(t *testing.T) {
	const fails, returns = 20 * second, 28 * second
	for i, p := range protocols {
		for j, near := range []sample.Time{fails, returns} {
			how, hasRule := []faultKind{kill, pause, isolate}[(i+j)%3], (i/2+j)%2 == 0
			t.Run(fmt.Sprintf("%s, %s, near %v s, with a rule %t", p, how, near.Seconds(), hasRule), func(t *testing.T) {
				s := small()
				if hasRule {
					s.rules = []rule{tapIsHigh}
				}
				s.turbines, s.hz, s.fresh = 12, 2, true
				s.gateways = []habit{{protocol: protocol(p), components: []string{tapComponent, "nacelle"}, every: 200 * milli}}
				s.taps, s.tapsApart = []tap{{-minute, 1}, {near - 2*second, 3}}, 330*milli
				s.add(fault{kind: how, at: fails, length: returns - fails, farm: 1, machine: 1 + j})
				play(t, s, nil, func(r *run) {
					rec := r.wantLastValues()
					for stream, samples := range rec.samples {
						if slices.ContainsFunc(samples, func(x api.Sample) bool { return x.Value != 3 }) {
							r.Errorf("%v has its old value", stream)
						}
					}
					if len(rec.Missing) > 0 {
						r.Errorf("every gateway is connected, and the snapshot lacks %+v", rec.Missing)
					}
				})
			})
		}
	}
}
