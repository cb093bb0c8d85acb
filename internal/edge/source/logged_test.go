package source_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) isInDoubt(at sample.Time) (is bool) {
	f.Read(func(farm *state.State) {
		is = slices.ContainsFunc(farm.Undated, func(u state.Undated) bool { return u.Group == nacelle && u.Span().Has(f.at(at)) })
	})
	return is
}

// whileNoPrimaryWatches has something sent between a primary's death and the next one's start.
func (f *farm) whileNoPrimaryWatches(send func()) {
	f.runUntil(40)
	f.machines["a"].Stop()
	send()
	time.Sleep(100 * time.Millisecond)
	f.Evict("a")
	f.route("b", "c")
	time.Sleep(400 * time.Millisecond)
}

// Its clock is 5 s fast, and its last message so far seems to have come on time.
func TestABacklogFromBeforeAFeedBeganIsInDoubt(t *testing.T) {
	story(t, func(f *farm) {
		f.whileNoPrimaryWatches(func() {
			f.runUntil(43)
			for s := sample.Time(14); s < 38; s++ {
				f.sendField(s, 5)
				time.Sleep(time.Millisecond)
			}
		})
		if !f.isInDoubt(25) {
			t.Error("an alert on it could be confirmed")
		}
	})
}

func TestABacklogThatWasProvedBeforeAFeedBeganIsNotInDoubt(t *testing.T) {
	story(t, func(f *farm) {
		f.whileNoPrimaryWatches(func() {
			f.runUntil(43)
			for s := sample.Time(14); s < 43; s++ {
				f.sendField(s, 0)
				time.Sleep(time.Millisecond)
			}
			f.streamField(43, 60, 0)
		})
		if f.isInDoubt(25) {
			t.Error("its alerts still wait")
		}
	})
}

// A clock steps forward at the end of a backlog, and back just after. Another sensor's offset then calls for a look, which begins within that backlog.
func TestALaterLookMovesNothingBack(t *testing.T) {
	for called := sample.Time(90); called <= 98; called += 2 {
		story(t, func(f *farm) {
			f.streamField(0, 20, 0)
			f.runUntil(50)
			for s := sample.Time(20); s < 65; s++ {
				time.Sleep(time.Second / 3)
				f.sendField(s, 8*min(1, s/62))
			}
			f.streamField(65, 67, 8)
			f.streamField(67, called, -30)
			other := records.Clock{Turbine: 1, Sensors: []records.SensorID{records.SensorOf(nacelle.Kind+1, 0)}, Offset: -sample.Hour, At: sample.Now()}
			f.Apply(state.Command{Clock: &other})
			for s := called; s < called+8; s++ {
				f.streamField(s, s+1, -30)
				f.Read(func(farm *state.State) {
					if c := records.LastClock(farm.Clocks[1], records.SensorOf(nacelle.Kind, 0), sample.Forever); !c.Agrees(30 * second) {
						f.t.Fatalf("with a look at %d s, the offset becomes %v s", called, c.Offset.Seconds())
					}
				})
			}
		})
	}
}
