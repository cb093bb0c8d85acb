package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestAnAdminsOffsetBeginsWhereTheSourceHasGotTo(t *testing.T) {
	s := small()
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: components}}
	s.befall(0, sim.Clock, -10*minute, 0, -3640)
	play(t, s, nil, func(r *run) {
		reached := sample.Now() - 3640*second
		offsets, err := r.groups[1].api.SetOffset(r.ctx, "1", time.Hour)
		r.check(err)
		if from := sample.Time(offsets[len(offsets)-1].From); from > reached+1 || from < reached-second {
			r.Errorf("it begins %v s after the source's present time", (from - reached).Seconds())
		}
	})
}

func TestAnAdminsZeroForAMendedClockWithdrawsNothing(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, -900)
	s.befall(0, sim.Reboot, 70*second, 10*second, 0)
	s.befall(0, sim.Clock, 70*second, 0, 0)
	s.trip(rawLimit, 1, 1, 30*second)
	play(t, s, func(r *run) {
		r.at(75*second, func() {
			_, err := r.groups[1].api.SetOffset(r.ctx, "1", 0)
			r.check(err)
		})
	}, oneAlertNear(30*second))
}

// slowWithASwitch has a clock that is always so far behind. Its nacelle is hot at some time, and its tap high 10 s later.
func slowWithASwitch(p protocol, behind, hot sample.Time) *script {
	s := loneTurbine(p, oldestFirst)
	s.rules, s.taps = []rule{rawLimit, whileTapped, tapIsHigh}, []tap{{-minute, 1}, {hot + 10*second, 3}, {hot + 12*second, 1}}
	s.gateways[0].components = append(s.gateways[0].components, tapComponent)
	s.befall(0, sim.Clock, -10*minute, 0, -behind.Seconds())
	s.trip(rawLimit, 1, 1, hot)
	return s
}

// setOffsetAt has an admin do that. The samples that are kept must have moved 30 s later, and after any time that a fault takes.
func (r *run) setOffsetAt(at sample.Time, offset time.Duration, fault sample.Time) {
	r.at(at, func() {
		_, err := r.groups[1].api.SetOffset(r.ctx, "1", offset)
		r.check(err)
	})
	r.mendedBy = at + 30*second + fault
	clockShownAt(r.mendedBy)(r)
	r.at(r.mendedBy, func() {})
}

// wasBeforeMending reports whether an alert or a revision of some time may have gone by times that an admin has since corrected.
func (r *run) wasBeforeMending(at api.Time) bool {
	return r.mendedBy != 0 && sample.Time(at) < r.origin+r.mendedBy
}

// checkIsNotHalfMoved wants what holds under any offset: a revision has only samples that were sent, and no periodic one twice.
// If it is complete, they have no gap either. No story with an admin's offset has a source that pauses.
func (a *audit) checkIsNotHalfMoved(rec *record) {
	for _, s := range a.sensorsOf(rec.Raw...) {
		all, had := a.datedIn(rec, s), map[*reading]bool{}
		for i := 0; i < len(all) && !s.kind.OnChange; i++ {
			if had[all[i].reading] {
				a.failIn(rec, "promise 6, twice", "has two of %s", a.tell(all[i].reading))
				return
			}
			if had[all[i].reading] = true; i > 0 && rec.Alert.State == api.Complete && all[i].seq != all[i-1].seq+1 {
				a.failIn(rec, "promise 6, contiguous", "skips some before %s", a.tell(all[i].reading))
				return
			}
		}
	}
}

// wantAsIfHotAt wants the alerts of slowWithASwitch to stand, and no others.
func (r *run) wantAsIfHotAt(hot sample.Time) {
	var times []sample.Time
	for _, a := range r.list(r.groups[0]) {
		if stands(a) {
			times = append(times, (sample.Time(a.Time)-r.origin+second/2)/second*second)
		}
	}
	if slices.Sort(times); !slices.Equal(times, []sample.Time{hot, hot, hot + 10*second}) {
		r.Errorf("alerts stand at %v, for a fault at %v s", times, hot.Seconds())
	}
}

func TestAnAdminsOffsetMovesWhatIsKeptAndItsAlerts(t *testing.T) {
	for _, p := range []protocol{line, sparkplug} {
		t.Run(string(p), func(t *testing.T) {
			play(t, slowWithASwitch(p, 40*second, 60*second), func(r *run) { r.setOffsetAt(100*second, 40*time.Second, 0) }, func(r *run) { r.wantAsIfHotAt(60 * second) })
		})
	}
}

// Each sample's copy is logged on another's time, and that one is voided a sync later.
func TestAMoveRaisesNoAlertOnTheWay(t *testing.T) {
	s := slowWithASwitch(line, 40*second, 60*second)
	s.sync = 200 * time.Millisecond
	play(t, s, func(r *run) { r.setOffsetAt(100*second, 40*time.Second, 0) }, func(r *run) {
		if r.wantAsIfHotAt(60 * second); len(r.list(r.groups[0])) != 6 {
			r.Errorf("there are %d alerts, and only three have moved", len(r.list(r.groups[0])))
		}
	})
}

// The second offset is a mistake, and moves all that is kept 40 s back.
func TestAnAdminsOffsetCanBeTakenBack(t *testing.T) {
	play(t, slowWithASwitch(mqttJSON, 40*second, 50*second), func(r *run) {
		r.setOffsetAt(5*second, 40*time.Second, 0)
		r.setOffsetAt(65*second, 0, 0)
		r.at(135*second, func() { r.wantAsIfHotAt(10 * second) })
		r.setOffsetAt(140*second, 40*time.Second, 0)
	}, func(r *run) { r.wantAsIfHotAt(50 * second) })
}
