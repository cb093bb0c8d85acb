package source

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// The copy keeps its arrival, so the void of the first seems to have come after it.
func TestASampleThatIsMovedBackIsNoResend(t *testing.T) {
	const at = 1000 * sample.Hour
	entry := func(number uint64, r series.Reading) log.Entry {
		return log.Entry{
			ID: log.ID{Taker: 1, Number: number}, Form: log.Field, Arrived: at, Span: sample.Span{From: at - 1, To: at},
			Kinds: sample.KindsOf(0), Data: log.AppendSection(nil, 0, series.AppendReadings(nil, []series.Reading{r})),
		}
	}
	first, again := entry(1, series.Reading{Time: at}), entry(3, series.Reading{Time: at})
	void := entry(2, series.Reading{Offset: 1, Value: 1, Mode: series.Void})
	void.Flags, void.Arrived = log.Void, at+sample.Second
	if span, _ := news([]log.Entry{first, void}, &again, series.Shape{Sensors: 1, Period: sample.Second}); !span.Has(at) {
		t.Errorf("it changes only %v", span)
	}
}
