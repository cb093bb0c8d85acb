package series_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestWhatIsLeftOfATwinsEntry(t *testing.T) {
	const periodic, followed = 1, 2
	// Each has two sensors' samples of some tenths of a second, and may have a sign of life.
	entry := func(from, to int, isSigned bool, change func(*series.Reading)) *log.Entry {
		var readings []series.Reading
		for tenth := from; tenth <= to; tenth++ {
			for sensor := range uint16(2) {
				r := series.Reading{Time: sample.Time(tenth) * sample.Second / 10, Sensor: sensor, Value: []float64{float64(tenth), math.NaN()}[sensor]}
				if change != nil && tenth == to && sensor == 0 {
					change(&r)
				}
				readings = append(readings, r)
			}
		}
		e := &log.Entry{Form: log.Field, Kinds: sample.KindsOf(periodic), Span: sample.Span{From: readings[0].Time - 1, To: readings[len(readings)-1].Time}}
		if e.Data = log.AppendSection(nil, periodic, series.AppendReadings(nil, readings)); isSigned {
			e.Kinds = sample.KindsOf(periodic, followed)
			e.Data = log.AppendSection(e.Data, followed, series.AppendReadings(nil, []series.Reading{{Time: e.Span.To, Mode: series.Alive}}))
		}
		return e
	}
	signed, unsigned := []*log.Entry{entry(1, 3, true, nil), entry(4, 6, true, nil)}, []*log.Entry{entry(1, 6, false, nil)}
	for name, c := range map[string]struct {
		e       *log.Entry
		earlier []*log.Entry
		want    string
	}{
		"all is new":                {entry(7, 8, true, nil), signed, "[] [7 8 7 8 sign]"},
		"it is cut otherwise":       {entry(2, 5, true, nil), signed, "[0 1] nothing"},
		"its end is new":            {entry(5, 8, true, nil), signed, "[1] [7 8 7 8 sign]"},
		"only its sign is new":      {entry(2, 5, true, nil), unsigned, "[0] [sign]"},
		"a value differs":           {entry(5, 6, false, func(r *series.Reading) { r.Value++ }), signed, "[] [5 6 5 6]"},
		"a quality differs":         {entry(5, 6, false, func(r *series.Reading) { r.Quality = sample.Bad }), signed, "[] [5 6 5 6]"},
		"one has no time of itself": {entry(5, 6, false, func(r *series.Reading) { r.Mode = series.Untimed }), signed, "[1] [6]"},
	} {
		rest, used, _ := series.WithoutRepeats(c.e, c.earlier)
		got := fmt.Sprint(used, " nothing")
		if rest != nil {
			var left []any
			for kind, section := range rest.FieldSections {
				for r := range series.Readings(log.SectionBody(section)) {
					left = append(left, map[sample.KindID]any{periodic: int(10 * r.Time / sample.Second), followed: "sign"}[kind])
				}
			}
			got = fmt.Sprint(used, left)
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestAValueThatReturnsWithinARoundedTimeIsNoTwinsCopy(t *testing.T) {
	entry := func(value float64) *log.Entry {
		body := series.AppendReadings(nil, []series.Reading{{Time: sample.Second, Value: value}})
		return &log.Entry{Form: log.Field, Kinds: sample.KindsOf(1), Span: sample.Span{From: sample.Second - 1, To: sample.Second}, Data: log.AppendSection(nil, 1, body)}
	}
	if rest, _, _ := series.WithoutRepeats(entry(5), []*log.Entry{entry(5), entry(7)}); rest == nil {
		t.Error("the third of 5, 7, 5 is dropped")
	}
}
