package edge

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAReportOnChangeValueIsNotShownAsSoundAfterItsGatewaysDeath(t *testing.T) {
	const start = 1_800_000_000 * sample.Second
	shape := series.Shape{Sensors: 1, Period: sample.Second, OnChange: true}
	said := func(r series.Reading) log.Entry {
		return log.Entry{
			Turbine: 1, Form: log.Field, Flags: log.Changes, Arrived: r.Time, Span: sample.Span{From: r.Time - 1, To: r.Time},
			Kinds: sample.KindsOf(shape.Kind), Data: log.AppendSection(nil, shape.Kind, series.AppendReadings(nil, []series.Reading{r})),
		}
	}
	value, death := said(series.Reading{Time: start, Value: 7}), said(series.Reading{Time: start + sample.Minute, Mode: series.Doubt})
	now := start + 2*sample.Minute
	if got := hear([]log.Entry{value}, shape, now); len(got) != 1 || got[0].Value != 7 || got[0].Time != start {
		t.Errorf("a value that holds is shown as %+v", got)
	}
	if got := hear([]log.Entry{value, death}, shape, now); len(got) != 0 {
		t.Errorf("after the death, it is shown as %+v", got)
	}
}
