package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Reviews have every turn of the primary, and no pull has yet asked it to hurry.
func TestOnlyASwitchsLastSecondsInAWindowAreRepairedAsLiveWork(t *testing.T) {
	for _, c := range []struct {
		from             sample.Time
		isWanted, isLive bool
	}{{58, true, true}, {58, false, false}, {30, true, false}} {
		story(t, func(f *farm) {
			f.reportOnChange()
			f.runUntil(5)
			f.change(f.at(5), 1)
			if f.runUntil(60); c.isWanted {
				f.wantEverythingNow()
			}
			time.Sleep(1300 * time.Millisecond)
			defer f.machines["a"].Clog(f.t, sched.Past)()
			stray := state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(c.from, c.from+1), Replaces: true, Stray: true}
			f.Apply(state.Command{Report: &state.Report{Edge: "c", Late: []state.Late{stray}}})
			time.Sleep(5 * time.Millisecond)
			if isDone := f.stages["a"].Seen() >= f.lateAt(); isDone != c.isLive {
				t.Errorf("with %+v, it is %t that the repair is done", c, isDone)
			}
		})
	}
}
