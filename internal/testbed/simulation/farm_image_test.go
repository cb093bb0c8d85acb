package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// putFarmBack takes images of the first farm's disks, and later starts its edges on those.
func (r *run) putFarmBack(taken, back sample.Time) {
	r.at(taken, func() {
		for _, m := range r.groups[1].machines {
			m.oldDisk = m.disk.Crash(nil)
		}
	})
	r.at(back, func() {
		for _, m := range r.groups[1].machines {
			defer r.stop(m, oldDisk)()
		}
	})
}

// Both alerts are active in the image. The first is cleared by hand after that, and the second only once the farm is back.
func TestAFarmThatIsPutBackRegainsWhatPeopleDidToItsAlerts(t *testing.T) {
	for _, notes := range []int{1, 6} { // The farm's count of changes then overtakes headquarters', or does not.
		t.Run(fmt.Sprint(notes), func(t *testing.T) {
			latch := rawLimit
			latch.text = "read nacelle temp | alert if above 70 | clear manually"
			s := small(latch)
			s.edges = 1
			s.trip(latch, 1, 1, 2*second)
			s.trip(latch, 1, 2, 2*second)
			s.trip(latch, 1, 1, 120*second)
			s.add(away(linkDown, 0, 59_000, 80_000))
			ids := map[int][]string{}
			playUnchecked(t, s, func(r *run) {
				r.putFarmBack(40*second, 60*second)
				r.at(45*second, func() {
					for _, a := range r.list(r.groups[0]) {
						ids[a.Turbine] = []string{a.ID}
					}
					for i := range notes {
						must.Get(r.groups[1].api.Acknowledge(r.ctx, api.Action{Alerts: ids[2], Note: fmt.Sprint("note ", i)}))
					}
					must.Get(r.groups[0].api.Clear(r.ctx, api.Action{Alerts: ids[1]}))
				})
				r.at(75*second, func() {
					must.Get(r.groups[1].api.Acknowledge(r.ctx, api.Action{Alerts: ids[2], Note: "seen"}))
					must.Get(r.groups[1].api.Clear(r.ctx, api.Action{Alerts: ids[2]}))
				})
			}, func(r *run) {
				for _, g := range r.groups {
					all := r.list(g)
					for _, a := range all {
						if isNew := !slices.Contains(ids[a.Turbine], a.ID); len(all) != 3 || a.Active != isNew || a.WaitsForFarm || a.Turbine == 2 && len(a.Notes) != notes+1 {
							r.Errorf("of %d in group %d, turbine %d's is active: %v, waits: %v, and has %d notes", len(all), g.farm, a.Turbine, a.Active, a.WaitsForFarm, len(a.Notes))
						}
					}
				}
			})
		})
	}
}

// The change is of 15 s, and arrives at 80 s. An alert's complete record has that time without it.
func TestASnapshotByHandHasALateChangeFromBeforeItsFarmWentBack(t *testing.T) {
	for name, goBack := range map[string]func(*run){
		"a new ledger": func(r *run) { r.at(60*second, r.dropLedgers) },
		"disk images":  func(r *run) { r.putFarmBack(second, 60*second) },
	} {
		t.Run(name, func(t *testing.T) {
			var asked api.Alert
			playUnchecked(t, lateChangeAt15(), func(r *run) {
				goBack(r)
				r.at(90*second, func() {
					asked = r.ask(0, api.SnapshotRequest{Sensors: switchName, At: api.Time(r.origin + 15*second), BeforeSeconds: new(5.0), AfterSeconds: new(5.0)})
				})
			}, func(r *run) {
				got, hasChange := must.Get(r.fetchAll(must.Get(r.groups[0].api.Alert(r.ctx, asked.ID)))), false
				for _, samples := range got.samples {
					hasChange = hasChange || slices.ContainsFunc(samples, func(x api.Sample) bool { return x.Value == 0 })
				}
				if isLost := name == "disk images" && got.Alert.State == api.Partial; !hasChange && !isLost {
					r.Errorf("it is %s without the change", got.Alert.State)
				}
				outranksAnyIndex := func(m api.Markers) bool { return m.Edition > 1<<32 }
				if hasChange && !slices.ContainsFunc(got.Provenance.Channels[0].Markers, outranksAnyIndex) {
					r.Errorf("an older ledger's editions could outrank %+v", got.Provenance.Channels[0].Markers)
				}
			})
		})
	}
}

// A gateway is cut off as the image is taken, and its backlog then overturns an alert. The farm goes back to before that.
func TestAFarmThatIsPutBackRegainsItsLaterJudgement(t *testing.T) {
	const hot, latched = "read nacelle temp | alert if above 70 | only while " + switchName + " is above 0.5", " | clear manually"
	for name, c := range map[string]struct {
		text  string
		notes int // With enough, the farm's count of changes overtakes headquarters'.
	}{
		"active":           {hot + latched, 0},
		"active and noted": {hot + latched, 12},
		"ended":            {hot, 0},
	} {
		t.Run(name, func(t *testing.T) {
			gated := rawLimit
			gated.text = c.text
			s := lateChangeAt15()
			s.edges, s.rules, s.events, s.taps = 1, []rule{gated}, nil, append(s.taps, tap{130 * second, 1})
			s.trip(gated, 1, 1, 20*second)
			s.trip(gated, 1, 1, 140*second)
			s.add(away(linkDown, 0, 99_000, 120_000))
			var first api.Alert
			playUnchecked(t, s, func(r *run) {
				r.putFarmBack(70*second, 100*second)
				r.at(98*second, func() {
					if first = r.list(r.groups[0])[0]; first.Standing != api.Withdrawn {
						r.Errorf("the backlog leaves it %s", first.Standing)
					}
				})
				r.at(115*second, func() {
					for i := range c.notes {
						must.Get(r.groups[1].api.Acknowledge(r.ctx, api.Action{Alerts: []string{first.ID}, Note: fmt.Sprint("note ", i)}))
					}
				})
			}, func(r *run) {
				for _, g := range r.groups {
					all := r.list(g)
					for _, a := range all {
						isFirst := a.ID == first.ID
						if len(all) != 2 || isFirst != (a.Standing == api.Withdrawn) || isFirst && (a.Active || len(a.Notes) != c.notes) {
							r.Errorf("of %d in group %d, that of %s is %s, active: %v, with %d notes", len(all), g.farm, r.when(sample.Time(a.Time)), a.Standing, a.Active, len(a.Notes))
						}
					}
				}
			})
		})
	}
}
