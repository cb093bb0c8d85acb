package source

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Both copies of a twin's message are moved to just after a sample of the same flush, whose edge comes later in the order of arrival.
// That time has been recorded as having no other sample.
func TestATwinsMovedSampleReplacesWhatWasRecordedBesideALaterOne(t *testing.T) {
	const start, second = 1_800_000_000 * sample.Second, sample.Second
	shape := series.Shape{Sensors: 1, Period: second}
	entry := func(taker, number uint64, arrived sample.Time, r series.Reading) log.Entry {
		return log.Entry{
			ID: log.ID{Taker: taker, Number: number}, Form: log.Field, Arrived: start + arrived, Kinds: sample.KindsOf(shape.Kind),
			Span: sample.Span{From: r.Farm() - 1, To: r.Farm()}, Data: log.AppendSection(nil, shape.Kind, series.AppendReadings(nil, []series.Reading{r})),
		}
	}
	moved := series.Reading{Time: start - sample.Hour, Offset: sample.Hour + 95*sample.Millisecond, Value: 1}
	first := entry(1, 1, second, moved)
	others := []log.Entry{entry(2, 1, 0, series.Reading{Time: start - second}), entry(2, 2, second, series.Reading{Time: start}), entry(1, 2, second, moved)}
	if span, replaces := news(others, &first, shape); !span.Has(moved.Farm()) || !replaces {
		t.Errorf("it is news for %v, and replaces: %t", span, replaces)
	}
}
