package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
)

// A farm has no quorum. What would its disks be left with, if every edge stopped as one of them first shows an alert?
func TestAnAlertIsKeptBeforeItIsShown(t *testing.T) {
	for name, c := range map[string]struct {
		edges int
		syncs []float64 // Of the edges that still run, in seconds.
		stop  faultKind
	}{
		"alone":                {3, []float64{0.18}, powerOff},
		"alone on a slow disk": {3, []float64{2}, kill},
		"the first is slow":    {5, []float64{2, 0.05}, powerOff},
		"the second is slow":   {5, []float64{0.05, 2}, powerOff},
		"both are slow":        {5, []float64{2, 2}, kill},
	} {
		t.Run(name, func(t *testing.T) {
			const trips = 30 * second
			s := small(rawLimit)
			s.edges, s.turbines = c.edges, 1
			s.trip(rawLimit, 1, 1, trips)
			for i := range c.edges {
				if i < len(c.syncs) {
					s.add(fault{kind: slowDisk, at: trips - second, length: 5 * second, farm: 1, machine: i + 1, value: c.syncs[i]})
				} else {
					s.add(fault{kind: kill, at: 20 * second, length: 20 * second, farm: 1, machine: i + 1})
				}
			}
			play(t, s, func(r *run) {
				r.at(trips, func() {
					running := r.groups[1].machines[:len(c.syncs)]
					alert := r.awaitShown(running, trips+1500*milli)
					keeps := func(m *machine) bool {
						var left vfs.FS = m.disk
						if c.stop == powerOff {
							left = m.disk.Crash(nil)
						}
						file, _ := durable.Read(left, dataDir+"/"+datadir.Notices)
						return bytes.Contains(file, binary.BigEndian.AppendUint64(nil, uint64(alert.Time)))
					}
					if !slices.ContainsFunc(running, keeps) {
						r.Errorf("at %.3f s an alert is shown that no disk has", r.now().Seconds())
					}
				})
			}, completeAlerts(1))
		})
	}
}

// awaitShown returns an alert as soon as one of some machines lists any.
func (r *run) awaitShown(machines []*machine, by sample.Time) api.Alert {
	for ; r.now() < by; time.Sleep(time.Millisecond) {
		for _, m := range machines {
			if alerts, _ := m.api.Alerts(r.ctx, client.AlertSearch{}); len(alerts) > 0 {
				return alerts[0]
			}
		}
	}
	r.Fatal("no alert is shown")
	return api.Alert{}
}
