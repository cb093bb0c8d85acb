package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestHeadquartersFails(t *testing.T) {
	for machine := 1; machine <= 3; machine++ {
		t.Run(fmt.Sprint("machine ", machine, " is cut off"), func(t *testing.T) {
			s := everyRule(15 * second)
			s.hq = 3
			s.add(fault{kind: isolate, at: second, length: 50 * second, machine: machine})
			play(t, s, func(r *run) {
				r.at(50*second, func() {
					others := slices.Delete(slices.Clone(r.groups[0].machines), machine-1, machine)
					if alerts := r.list(&group{api: r.client(others...)}); len(alerts) == 0 || alerts[0].State != api.Complete {
						r.Errorf("the other two have %+v", alerts)
					}
				})
			}, allComplete)
		})
	}
	t.Run("all lose power as a snapshot is saved, and one for good", func(t *testing.T) {
		s := everyRule(10 * second)
		s.hq = 3
		play(t, s, func(r *run) {
			r.at(40*second, func() {
				for !slices.ContainsFunc(r.list(r.groups[0]), func(a api.Alert) bool { return a.State == api.Complete }) {
					r.sleepUntil(r.now() + 10*milli)
				}
				// The farm goes too, so that it can't send anything again.
				for _, m := range r.groups[1].machines {
					r.halt(m, true)
				}
				saved := slices.DeleteFunc(r.list(r.groups[0]), func(a api.Alert) bool { return a.State != api.Complete })
				for _, start := range r.strike(&fault{kind: blackout})[1:] {
					start()
				}
				r.sleepUntil(r.now() + 10*second)
				for _, a := range saved {
					r.wantWhole(a)
				}
				for _, m := range r.groups[1].machines {
					r.boot(m)
				}
			})
		}, allComplete)
	})
}

func TestLinkOutage(t *testing.T) {
	length := quickOrLong(6*minute, 24*sample.Hour)
	s := small(rawLimit, rolling)
	s.turbines = 1
	for at := 5 * second; at < length; at += length / 5 {
		s.trip(rawLimit, 1, 1, at)
		s.trip(rolling, 1, 1, at+20*second)
	}
	// The gateways no longer have the first alerts' samples, so those come from the disks.
	s.add(fault{kind: linkDown, at: second, length: length, farm: 1}, fault{kind: blackout, at: length - 20*second, length: 5 * second, farm: 1})
	play(t, s, nil, allComplete)
}

func TestLinkFails(t *testing.T) {
	for _, f := range []fault{{kind: linkDeaf}, {kind: linkMute}, {kind: linkFade, value: 1e5}, {kind: linkLoss, value: 0.1}} {
		t.Run(string(f.kind), func(t *testing.T) {
			s := everyRule(10 * second)
			f.at, f.length, f.farm = 11*second, 25*second, 1
			// The next leader must learn from headquarters what is saved: the audit watches the link.
			s.add(f, fault{kind: kill, at: 39 * second, length: 2 * second, farm: 1, machine: leader})
			play(t, s, nil, func(r *run) {
				if allComplete(r); len(r.traffic.saved) == 0 {
					r.Error("no piece was seen on the link")
				}
			})
		})
	}
}

func TestOtherFarmsLinkIsDown(t *testing.T) {
	s := small(otherFarms)
	s.farms, s.turbines = 2, 2
	s.trip(otherFarms, 1, 1, 10*second)
	s.add(fault{kind: linkDown, at: second, length: 100 * second, farm: 2})
	play(t, s, func(r *run) {
		r.at(95*second, func() { // The first farm has shipped its part, and let go of it.
			p, err := r.groups[1].api.Picture(r.ctx, r.list(r.groups[1])[0].ID, 0)
			if r.check(err); p.Alert.State != api.Collecting || !p.AtHQ {
				r.Errorf("the farm says that the alert is %s and lacks %+v", p.Alert.State, p.Missing)
			}
		})
	}, allComplete)
}

func TestBacklogOutlastsTheDeadline(t *testing.T) {
	s := small(everything)
	s.hz, s.turbines = 100, 7
	for at := 5 * second; at < 4*minute; at += minute {
		s.trip(everything, 1, 1, at)
	}
	s.add(fault{kind: linkDown, at: second, length: 4 * minute, farm: 1}, fault{kind: linkFade, at: 4 * minute, length: 310 * second, farm: 1, value: 5e4})
	play(t, s, nil, func(r *run) {
		allComplete(r)
		if !r.feeds.alerts[r.alerts[len(r.alerts)-1].ID].partial {
			r.Error("the link was fast enough to need no partial record")
		}
	})
}

// The link has room for every alert's triggering stream. A picture takes 58 kB, and by the last deadline the link
// carries 450 kB with all its headers, so at least two first records must go without some of the rest.
func TestTriggeringStreamsGoFirst(t *testing.T) {
	wholeTurbine := rule{"whole turbine", "read nacelle temp | alert if above 70 | snapshot everything", rawLimit.anomaly}
	s := small(wholeTurbine)
	s.hz, s.turbines = 100, 8
	for turbine := 1; turbine <= s.turbines; turbine++ {
		s.trip(wholeTurbine, 1, turbine, sample.Time(turbine)*second)
	}
	s.add(fault{kind: linkFade, at: second, length: 305 * second, farm: 1, value: 1.2e4})
	play(t, s, nil, func(r *run) {
		completeAlerts(s.turbines)(r)
		var partial int
		for _, a := range r.alerts {
			first, err := r.groups[0].api.Picture(r.ctx, a.ID, 1)
			r.check(err)
			if first.Alert.State == api.Partial {
				partial++
			}
			if slices.ContainsFunc(first.Missing, func(m api.Missing) bool { return m.Covers(api.Stream{Farm: 1, Key: a.Key}) }) {
				r.Errorf("the first record of %s lacks the sensor that fired", r.describe(a))
			}
		}
		if r.Logf("%d first records are partial", partial); partial < 2 {
			r.Fail()
		}
	})
}

func TestHeadquartersRepairsItself(t *testing.T) {
	for name, harm := range map[string]func(*run, *machine){
		"an empty disk": func(r *run, m *machine) { r.stop(m, wipe)() },
		"damaged samples": func(r *run, m *machine) {
			packs, _ := m.disk.Files(dataDir + "/archive/packs")
			for _, share := range []float64{0.2, 0.5, 0.8} {
				r.check(m.disk.Flip(packs[0], share))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := everyRule(10 * second)
			s.hq = 3
			play(t, s, func(r *run) {
				r.at(50*second, func() {
					hq := r.groups[0]
					harm(r, hq.machines[0])
					hq.api = hq.machines[0].api // The audit asks only that machine.
				})
			}, allComplete)
		})
	}
}

// wantWhole checks one record now.
func (r *run) wantWhole(alert api.Alert) {
	rec, err := r.fetchAll(alert)
	r.check(err)
	r.sent.mu.Lock()
	defer r.sent.mu.Unlock()
	a := r.newAudit()
	a.horizon = sample.Now()
	a.checkRecords([]*record{rec})
	if rec.Alert.State != api.Complete || len(a.violations) > 0 {
		r.Errorf("%s is no longer whole: %v", r.describe(alert), a.violations)
	}
}
