package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) setOffset(seconds sample.Time, mends bool) {
	var word records.Clock
	time.Sleep(100 * time.Millisecond)
	f.Read(func(farm *state.State) {
		word = records.AdminClock(farm.Clocks[1], 1, seconds*second, "ann", sample.Now())
	})
	word.Mends = mends
	f.Apply(state.Command{Clock: &word})
}

// wantShifted checks that the farm has each sample of some true times once, so many seconds from there, and nothing else among them.
func (f *farm) wantShifted(from, to, by sample.Time) {
	f.t.Helper()
	var right, wrong int
	for r := range sample.Runs(f.fetch(f.span(from+by, to+by)).Runs) {
		for _, p := range r.AppendPoints(nil, 0) {
			if off := (p.Time - f.at(by)).Seconds() - p.Value; off > -0.01 && off < 0.01 {
				right++
			} else {
				wrong++
			}
		}
	}
	if want := int((to - from) * second / edgetest.Period); right != want || wrong > 0 {
		f.t.Errorf("of %d s to %d s, it has %d samples of %d, and %d others", from, to, right, want, wrong)
	}
}

// A historian that is 15 minutes late sends the same as a clock that is so slow.
func TestAnAdminsZeroMovesAHistoriansSamplesBack(t *testing.T) {
	for _, mends := range []bool{true, false} {
		story(t, func(f *farm) {
			f.streamField(0, 300, -900)
			f.wantShifted(0, 290, 0)
			f.setOffset(0, mends)
			f.streamField(300, 340, -900)
			if !mends {
				f.wantShifted(0, 290, 0)
				return
			}
			f.wantShifted(0, 335, -900)
			if left := f.fetch(f.span(0, 300)).Runs; len(left) > 0 || f.snapshotsWait() {
				t.Errorf("%d bytes are left at the old times, and snapshots wait: %t", len(left), f.snapshotsWait())
			}
		})
	}
}

// The clock steps back by just the length of a gap, which looks like a delay.
func TestAnAdminsOffsetReachesBackToTheLastStep(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 30, 0)
		f.streamField(70, 120, -40)
		f.wantShifted(70, 115, -40)
		f.setOffset(40, true)
		f.streamField(120, 150, -40)
		f.wantShifted(0, 30, 0)
		f.wantShifted(70, 145, 0)
	})
}

// The farm has seen the clock step back, so the admin's zero would lay one run over the other.
func TestAnAdminsZeroUndoesNoStepThatTheStampsProve(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 60, 0)
		f.streamField(60, 150, -30)
		f.setOffset(0, true)
		f.streamField(150, 190, -30)
		f.wantShifted(0, 115, 0)
	})
}

func TestANewPrimaryGoesOnWithAnAdminsOffset(t *testing.T) {
	for _, c := range []struct{ ahead, offset, shift sample.Time }{{-900, 0, -900}, {-40, 40, 0}} {
		for dies := sample.Time(279); dies < 289; dies += 2 {
			story(t, func(f *farm) {
				f.streamField(0, 260, c.ahead)
				f.setOffset(c.offset, true)
				f.streamField(260, dies, c.ahead)
				time.Sleep(520 * time.Millisecond)
				f.machines["a"].Stop()
				f.Evict("a")
				f.route("b", "c")
				f.streamField(dies, 310, c.ahead)
				if f.wantShifted(0, 305, c.shift); f.snapshotsWait() || t.Failed() {
					f.t.Fatalf("with %+v, and a death at %d s, snapshots wait: %t", c, dies, f.snapshotsWait())
				}
			})
		}
	}
}
