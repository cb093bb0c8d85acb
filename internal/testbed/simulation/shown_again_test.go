package simulation

import (
	"fmt"
	"maps"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// The power fails just after an alert was committed and shown. One edge returns long before the others.
func TestAnEdgeThatReturnsAloneShowsNoAlertAsNew(t *testing.T) {
	for _, cut := range []sample.Time{10_350, 10_400, 10_450, 10_500, 10_650} {
		t.Run(fmt.Sprint(int(cut)), func(t *testing.T) {
			s := small(rawLimit)
			s.trip(rawLimit, 1, 0, 10*second)
			for machine, back := range []sample.Time{16_000, 40_000, 40_000} {
				s.add(fault{kind: slowDisk, at: 8 * second, length: 3 * second, farm: 1, machine: machine + 1, value: 0.1})
				s.add(away(powerOff, machine+1, cut, back))
			}
			play(t, s, wantSnapshotIDsKept, nil)
		})
	}
}

// wantSnapshotIDsKept looks at what each feed last said, while the power is off and when one edge is back.
func wantSnapshotIDsKept(r *run) {
	had := map[*machine]map[string]api.Alert{}
	r.at(15*second, func() {
		r.feeds.mu.Lock()
		defer r.feeds.mu.Unlock()
		for m, alerts := range r.feeds.last {
			had[m] = maps.Clone(alerts)
		}
	})
	r.at(38*second, func() {
		r.feeds.mu.Lock()
		defer r.feeds.mu.Unlock()
		for m, alerts := range had {
			for id, was := range alerts {
				if was.Snapshot != "" && r.feeds.last[m][id].Snapshot == "" {
					r.Errorf("%s showed %s with a snapshot id, and then with none", m.name, id)
				}
				if was.Standing == api.Confirmed && r.feeds.last[m][id].Standing != api.Confirmed {
					r.Errorf("%s showed %s as confirmed, and then not", m.name, id)
				}
			}
		}
	})
}
