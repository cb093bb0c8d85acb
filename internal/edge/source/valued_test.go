package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// replay is the notice that a message of a backlog leaves for a report-on-change kind.
func (f *farm) replay(at sample.Time) {
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Flags: log.Changes, Arrived: sample.Now(), Span: sample.Span{From: at - 1, To: at}, Kinds: sample.KindsOf(nacelle.Kind),
		Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, []series.Reading{{Time: at, Mode: series.Replay}})),
	})
}

// The edge is too busy for carries, which would sum the notices up.
func TestACountOfSensorsCostsWhatIsNewInABacklog(t *testing.T) {
	work := counted(t)
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(200)
		defer f.stages["a"].StallCarries(nacelle)()
		sent := 0
		costUpTo := func(last int) map[string]int64 {
			for ; sent < last; sent++ {
				f.replay(f.at(20) + sample.Time(sent)*100*sample.Millisecond)
				if time.Sleep(500 * time.Millisecond); sent%40 == 39 {
					work.take()
					f.wantSeen(1)
				}
			}
			costs := work.take()
			delete(costs, "headers read") // Those of one segment.
			return costs
		}
		wantNoGrowth(t, costUpTo(120), costUpTo(1200))
	})
}
