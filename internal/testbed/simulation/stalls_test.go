package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// In the million seeds from firstOfStalls on, a backlog whose times have leapt stalls for minutes, and an edge may fail meanwhile.
const firstOfStalls = 911_000_000

func playStall(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	seconds := func(least, most int) sample.Time { return sample.Time(least+r.IntN(most-least+1)) * second }
	s, stall, leap := loneTurbine(line, oldestFirst), seconds(70, 26*60), seconds(4, 20)
	s.seed, s.gatewayBits = seed, 2e5
	s.befall(0, sim.Outage, 5*second, 150*second, 0)
	s.befall(0, sim.Outage, 190*second, stall, 0)
	if r.IntN(3) == 0 {
		s.befall(0, sim.Silence, 10*second, leap, 0)
	} else {
		s.befall(0, sim.Clock, 10*second, 0, leap.Seconds())
	}
	if r.IntN(2) == 0 {
		s.farms, s.rules = 2, []rule{otherFarms}
	}
	s.trip(s.rules[0], s.farms, 1, seconds(35, 60))
	if r.IntN(3) != 0 {
		s.add(fault{
			kind: []faultKind{kill, powerOff, pause}[r.IntN(3)], farm: 1, machine: 1 + r.IntN(s.edges),
			at: 190*second + stall*sample.Time(r.IntN(110))/100, length: seconds(1, 40),
		})
	}
	play(t, s, outlast(stall), nil)
}

// pausedBacklog sends what stalledBacklog does until its stall ends. But its clock is right, and its sensors have paused for 8 s.
func pausedBacklog(stall sample.Time) *script {
	s := loneTurbine(line, oldestFirst)
	s.gatewayBits = 2e5
	s.befall(0, sim.Outage, 5*second, 150*second, 0)
	s.befall(0, sim.Silence, 10*second, 8*second, 0)
	s.befall(0, sim.Outage, 190*second, stall, 0)
	s.trip(rawLimit, 1, 1, 53*second)
	return s
}

// outlast waits until such a backlog has ended, since each audit before that takes long.
func outlast(stall sample.Time) func(*run) {
	return func(r *run) { r.at(4*minute+stall*4/3, func() {}) }
}

// wantNoneComplete is for a time in a stall.
func wantNoneComplete(r *run) {
	for _, a := range r.list(r.groups[0]) {
		if a.State != api.Partial {
			r.Errorf("%s is %s", r.describe(a), a.State)
		}
	}
}

func TestARecordOfABacklogThatStallsForLongHasItsTrueWindow(t *testing.T) {
	const stall = 17 * minute
	blackedOut := stalledBacklog(stall)
	blackedOut.add(away(blackout, 0, 600_000, 604_000))
	for name, c := range map[string]struct {
		script *script
		hot    sample.Time
	}{
		"of a fast clock":    {stalledBacklog(stall), 45 * second},
		"of a right one":     {pausedBacklog(stall), 53 * second},
		"through a blackout": {blackedOut, 45 * second},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, c.script, func(r *run) {
				r.at(stall+3*minute, func() { wantNoneComplete(r) })
				outlast(stall)(r)
			}, func(r *run) {
				wasPartialInDoubt(r)
				oneAlertNear(c.hot)(r)
				noneVouchedIsWithdrawn(r)
			})
		})
	}
}

func TestABacklogThatLeaptIsDatedHoweverOftenItStalls(t *testing.T) {
	s, resumes := stalledBacklog(3*minute), 190*second+3*minute
	for range 6 {
		s.befall(0, sim.Outage, resumes+10*second, 3*minute, 0)
		resumes += 10*second + 3*minute
	}
	play(t, s, outlast(resumes-190*second), oneAlertNear(45*second))
}

func TestAnotherFarmsStalledBacklogKeepsARecordPartial(t *testing.T) {
	s := stalledBacklog(2 * minute)
	s.farms, s.rules, s.events = 2, []rule{otherFarms}, nil
	s.trip(otherFarms, 2, 1, 52*second)
	play(t, s, outlast(2*minute), wasPartialInDoubt)
}

// The window has the leap, which is the clock's step in one world and the source's pause in the other.
func TestAStalledBacklogsLeapIsNotCalledSilence(t *testing.T) {
	for name, s := range map[string]*script{"of a fast clock": stalledBacklog(2 * minute), "of a right one": pausedBacklog(2 * minute)} {
		t.Run(name, func(t *testing.T) {
			s.farms, s.rules, s.events = 2, []rule{otherFarms}, nil
			s.trip(otherFarms, 2, 1, 45*second)
			play(t, s, outlast(2*minute), nil)
		})
	}
}

func TestASnapshotByHandIsPartialWhileABacklogThatLeaptStalls(t *testing.T) {
	for name, s := range map[string]*script{"of a fast clock": stalledBacklog(3 * minute), "of a right one": pausedBacklog(3 * minute)} {
		t.Run(name, func(t *testing.T) {
			var asked api.Alert
			play(t, s, func(r *run) {
				r.at(200*second, func() {
					asked = r.ask(0, api.SnapshotRequest{Sensors: "power", At: api.Time(r.origin + 52*second)})
				})
				r.at(360*second, func() {
					if got := r.picture(asked); got.Alert.State != api.Partial || got.Missing[0].Reason != "not_dated" {
						r.Errorf("it is %s, and lacks %+v", got.Alert.State, got.Missing)
					}
				})
				outlast(3 * minute)(r)
			}, func(r *run) { r.wantByHand(asked, 1) })
		})
	}
}

func TestARecordStaysPartialIfItsBacklogNeverEnds(t *testing.T) {
	s := stalledBacklog(2 * minute)
	s.befall(0, sim.Death, 200*second, 0, 0)
	play(t, s, func(r *run) { r.at(20*minute, func() { wantNoneComplete(r) }) }, wantNoneComplete)
}

// The farm holds the backlog's pieces again when that goes on. No sample belongs in the pause, so none has yet to come.
func TestAStalledBacklogsPauseStaysUndatedUntilItsEnd(t *testing.T) { playUndatedPause(t) }

// The leader dies just after the backlog has gone on, while the farm holds its pieces.
func TestAStalledBacklogsPauseStaysUndatedUnderANewLeader(t *testing.T) {
	playUndatedPause(t, away(kill, 1, 500_000, 505_000))
}

// playUndatedPause wants one revision that says not_dated, and one that says what the backlog's end has shown.
func playUndatedPause(t *testing.T, faults ...fault) {
	const stall = 5 * minute
	s := pausedBacklog(stall)
	s.events = nil
	s.add(faults...)
	s.trip(rawLimit, 1, 1, 44*second)
	play(t, s, outlast(stall), func(r *run) {
		var reasons []string
		for revision := 1; revision <= r.alerts[0].Revision; revision++ {
			p, err := r.groups[0].api.Picture(r.ctx, r.alerts[0].ID, revision)
			if r.check(err); len(p.Missing) > 0 {
				reasons = append(reasons, p.Missing[0].Reason)
			}
		}
		if !slices.Equal(reasons, []string{"not_dated", "source_silent"}) {
			r.Errorf("its revisions give the reasons %q", reasons)
		}
	})
}

// The samples after that pause came on time, so no step of their clock can have made it.
func TestAPauseJustBeforeAnOutageIsNoLeapOfItsBacklog(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.gatewayBits = 2e5
	s.befall(0, sim.Silence, 10*second, 6*second, 0)
	s.befall(0, sim.Outage, 24*second, 130*second, 0)
	s.befall(0, sim.Outage, 175*second, minute, 0)
	s.trip(rawLimit, 1, 1, 30*second)
	play(t, s, outlast(minute), nil)
}
