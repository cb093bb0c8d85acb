package simulation

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// playUnchecked is play for a story that loses every copy of something. It checks only what after does.
func playUnchecked(t *testing.T, s *script, before, after func(*run)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Duration(s.startsAt))
		r, finish := newRun(t, s)
		defer finish()
		r.build()
		r.configure()
		before(r)
		r.perform()
		r.sleepUntil(3 * minute)
		after(r)
	})
}

// loseLedger plays a farm whose second and third edges lose their disks at 50 s. The runbook's steps follow.
func loseLedger(t *testing.T, s *script, check func(r *run, before []api.Alert)) {
	var before []api.Alert
	playUnchecked(t, s, func(r *run) {
		edges := r.groups[1].machines
		r.at(49*second, func() { before = must.Get(edges[1].api.Alerts(r.ctx, client.AlertSearch{})) })
		r.at(50*second, func() {
			starts := []func(){r.stop(edges[0], kill), r.stop(edges[1], wipe), r.stop(edges[2], wipe)}
			must.Get(edge.DropLedger(edges[0].disk, dataDir, 1, false))
			for _, start := range starts {
				start()
			}
		})
	}, func(r *run) { check(r, before) })
}

// sameAlerts wants headquarters and the farm to list just some alerts, under the snapshot ids that they had.
func sameAlerts(r *run, before []api.Alert) {
	for _, g := range r.groups {
		got := must.Get(g.api.Alerts(r.ctx, client.AlertSearch{}))
		if len(before) != 1 || len(got) != 1 || got[0].ID != before[0].ID || got[0].Snapshot != before[0].Snapshot || got[0].Standing != api.Confirmed || got[0].Active {
			r.Errorf("the alerts were %+v, and group %d has %+v", before, g.farm, got)
		}
	}
}

func TestDroppingALedgerKeepsItsUnsentAlerts(t *testing.T) {
	s := small(rawLimit)
	s.trip(rawLimit, 1, 1, 30*second)
	s.add(fault{kind: linkDown, farm: 1, at: 20 * second, length: 50 * second})
	loseLedger(t, s, sameAlerts)
}

// The link is down from before the alert, or from when headquarters has only that.
func TestDroppingALedgerKeepsItsUnsentCourses(t *testing.T) {
	for _, down := range []sample.Time{5 * second, 83 * second} {
		t.Run(fmt.Sprint(down/second), func(t *testing.T) {
			s := warmsUp()
			s.add(fault{kind: linkDown, farm: 1, at: down, length: 240*second - down})
			var want api.Alert
			playUnchecked(t, s, func(r *run) {
				r.at(230*second, func() {
					want = r.list(r.groups[1])[0]
					var starts []func()
					for _, m := range r.groups[1].machines {
						starts = append(starts, r.stop(m, kill))
						must.Get(edge.DropLedger(m.disk, dataDir, 1, false))
					}
					for _, start := range starts {
						start()
					}
				})
			}, func(r *run) {
				if r.sleepUntil(5 * minute); want.Onset == 0 || want.Worst == nil || len(want.Linked) != 2 {
					r.Fatalf("the farm had %+v", want)
				}
				for _, g := range r.groups {
					if got := r.list(g)[0]; got.Onset != want.Onset || !reflect.DeepEqual(got.Worst, want.Worst) || !reflect.DeepEqual(got.Linked, want.Linked) {
						r.Errorf("group %d has %+v, want %+v", g.farm, got, want)
					}
				}
				if linked := r.linked(); len(linked) != 2 {
					r.Errorf("the linked snapshots are %+v", linked)
				}
			})
		})
	}
}

// The first edge has only a notice of the alert, which the others have committed and sent.
func TestANewLedgerTakesTheSnapshotIDThatHeadquartersHas(t *testing.T) {
	s := small(rawLimit)
	s.trip(rawLimit, 1, 1, 30*second)
	loseLedger(t, s, func(r *run, before []api.Alert) {
		m, a := r.groups[1].machines[0], before[0]
		pending := records.Alert{
			Farm: 1, Rule: a.Rule, Version: a.RuleVersion, Key: plan.Key{Turbine: a.Turbine, Kind: sample.KindID(a.Kind), Sensor: a.Sensor},
			Severity: plan.Alert, Time: sample.Time(a.Time), Raised: sample.Time(a.Time), Standing: records.Provisional,
		}
		start := r.stop(m, kill)
		must.Do(must.Get(durable.Replace(m.disk, dataDir+"/notices", records.Marshal([]state.Notice{state.NoticeOf(&pending)}))).Close())
		start()
		time.Sleep(time.Minute)
		sameAlerts(r, before)
	})
}

// No disk is lost, and headquarters has the alert already.
func TestANewLedgerSealsTheStepsOfAnOpenRecord(t *testing.T) {
	s := small(rolling)
	s.trip(rolling, 1, 1, 30*second)
	playUnchecked(t, s, func(r *run) {
		r.at(55*second, func() {
			for _, m := range r.groups[1].machines {
				defer r.stop(m, kill)()
			}
			for _, m := range r.groups[1].machines {
				must.Get(edge.DropLedger(m.disk, dataDir, 1, false))
			}
		})
	}, func(r *run) {
		got := must.Get(r.groups[0].api.Alerts(r.ctx, client.AlertSearch{}))
		if first := got[len(got)-1]; first.State != api.Complete {
			r.Errorf("the record is %s, and lacks %+v", first.State, must.Get(r.groups[0].api.Picture(r.ctx, first.ID, 0)).Missing)
		}
	})
}

func TestAnEdgeThatWaitsForItsAccountsCallsNoTokenWrong(t *testing.T) {
	playUnchecked(t, small(), func(r *run) {
		token := r.addContractor()
		r.dropEveryLedger()
		r.at(60*second, func() {
			if got := r.try(r.groups[1].machines[0], leaver{header: "Authorization", secret: "Bearer " + token.Secret}, "GET /api/v1/shelves", ""); got.StatusCode != http.StatusServiceUnavailable {
				r.Errorf("it answers %d", got.StatusCode)
			}
		})
	}, func(*run) {})
}

// wantSwitchAfterNewLedger stops every edge from 50 s to 60 s, and drops its ledger. It wants a steady switch then to be missing for a reason, or not at all.
func wantSwitchAfterNewLedger(t *testing.T, edges int, how faultKind, want string) {
	wantSwitchAfter(t, edges, want, func(_ *run, m *machine) {
		if how == oldDisk {
			m.disk = m.oldDisk.Crash(nil)
		}
		must.Get(edge.DropLedger(m.disk, dataDir, 1, false))
	})
}

// The switch has changed at 30 s, and the first edge was away for that.
func TestSwitchesOutlastALedgerIfTheSiteSaysThatEveryDiskIsWhole(t *testing.T) {
	declare := func(_ *run, m *machine) { must.Get(edge.DropOnlyLedger(m.disk, dataDir, 1, false, 1)) }
	joining := func(lateBy sample.Time) func(*run, *machine) {
		return func(r *run, m *machine) {
			declare(r, m)
			if first := m.machines[0]; m == first {
				m.founders = map[string]string{m.name: m.addr()}
			} else {
				m.joins = true
				r.at(60*second+lateBy, r.stop(m, kill))
			}
		}
	}
	butOne := func(r *run, m *machine) {
		if declare(r, m); m == m.machines[1] {
			must.Get(edge.DropLedger(m.disk, dataDir, 1, false))
		}
	}
	for name, c := range map[string]struct {
		edges int
		drop  func(*run, *machine)
		want  string
	}{
		"one edge":                 {1, declare, ""},
		"three that begin at once": {3, declare, ""},
		"two join the first":       {3, joining(20 * second), ""},
		"they come too late":       {3, joining(70 * second), "copies_lost"},
		"one has not said so":      {3, butOne, "copies_lost"},
	} {
		t.Run(name, func(t *testing.T) { wantSwitchAfter(t, c.edges, c.want, c.drop) })
	}
}

// Without that word, a whole log and an image that was taken with the link down give the same input.
func TestANewLedgerTrustsNoLogThatMayBeAnImage(t *testing.T) {
	wantSwitchAfterNewLedger(t, 1, kill, "copies_lost")
}

func wantSwitchAfter(t *testing.T, edges int, want string, drop func(*run, *machine)) {
	s := small()
	s.edges, s.turbines, s.taps = edges, 1, []tap{{-minute, 0}, {30 * second, 1}}
	s.gateways = []habit{{protocol: line, components: []string{tapComponent, "nacelle"}}}
	if edges > 1 {
		s.add(away(kill, 1, 20_000, 55_000))
	}
	playUnchecked(t, s, func(r *run) {
		r.at(50*second, func() {
			for _, m := range r.groups[1].machines {
				r.at(60*second, r.stop(m, kill))
				drop(r, m)
			}
		})
	}, func(r *run) {
		r.wantSwitchAround(2*minute, want)
		r.wantSwitchAround(170*second, want)
	})
}

func (r *run) wantSwitchAround(at sample.Time, want string) {
	asked, got := r.ask(1, api.SnapshotRequest{Sensors: switchName, At: api.Time(r.origin + at)}), ""
	r.sleepUntil(r.now() + 35*second)
	for _, m := range r.picture(asked).Missing {
		if got != m.Reason {
			got += m.Reason
		}
	}
	if got != want {
		r.Errorf("around %v s the switch is missing as %q, want %q", at.Seconds(), got, want)
	}
	for _, samples := range must.Get(r.fetchAll(must.Get(r.groups[0].api.Alert(r.ctx, asked.ID)))).samples {
		if slices.ContainsFunc(samples, func(x api.Sample) bool { return x.Value == 0 }) {
			r.Errorf("it has its old value: %+v", samples)
		}
	}
}

func TestANewLedgerOnAnOldDiskKnowsNoSwitch(t *testing.T) {
	wantSwitchAfterNewLedger(t, 1, oldDisk, "copies_lost")
}

func TestANewLedgerSealsTheStepsOfAVersionThatItHasNeverRun(t *testing.T) {
	s := small(rolling)
	s.trip(rolling, 1, 1, 30*second)
	playUnchecked(t, s, func(r *run) {
		r.at(50*second, r.addTurbine)
		r.at(55*second, r.dropLedgers)
	}, func(r *run) {
		got := must.Get(r.groups[0].api.Alerts(r.ctx, client.AlertSearch{}))
		if first := got[len(got)-1]; first.State != api.Complete {
			r.Errorf("the record is %s", first.State)
		}
	})
}

func TestASnapshotByHandOfASilentSensorDoesNotWaitForItsCheck(t *testing.T) {
	s := small()
	s.edges, s.turbines, s.gateways = 1, 1, []habit{{protocol: line, components: []string{"nacelle"}}}
	var asked api.Alert
	playUnchecked(t, s, func(r *run) {
		r.at(10*second, r.dropLedgers) // So it is checked against the logs.
		r.at(50*second, func() { asked = r.ask(0, api.SnapshotRequest{Sensors: "power", At: api.Time(r.origin + 15*second)}) })
	}, func(r *run) {
		if got := must.Get(r.groups[0].api.Alert(r.ctx, asked.ID)).State; got != api.Partial {
			r.Errorf("after two minutes it is %s", got)
		}
	})
}
