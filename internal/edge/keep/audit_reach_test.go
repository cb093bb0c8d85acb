package keep_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Without one message, its sensor seems silent on both sides of that. Whatever was recorded of that silence must be wanted again.
func TestAStrayIsListedWithAllTheSilenceThatItEnds(t *testing.T) {
	story(t, func(f *farm) {
		shape := f.Table("a").Shape(sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp})
		message := func(at sample.Time) log.Entry {
			return log.Entry{
				Turbine: 1, Form: log.Field, Arrived: at, Kinds: sample.KindsOf(shape.Kind), Span: sample.Span{From: at - 1, To: at},
				Data: log.AppendSection(nil, shape.Kind, series.AppendReadings(nil, []series.Reading{{Time: at}})),
			}
		}
		now := sample.Now()
		stray := message(now)
		if err := f.machines["c"].Keeper.Keep(f.t.Context(), stray, func() {}); err != nil {
			f.t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		f.start("a", f.powerOff("a"))
		changed, _ := series.News([]log.Entry{message(now - shape.Period*6/5), message(now + shape.Period*6/5)}, &stray, shape)
		if strays := f.audit("a"); len(strays) != 1 || strays[0].Span.Clip(changed) != changed {
			f.t.Errorf("the strays are %+v, want all of %v", strays, changed)
		}
	})
}
