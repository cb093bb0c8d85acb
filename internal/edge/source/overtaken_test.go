package source

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that is back sends a switch's present value, and then its history. The old value has been restated as far as that's signs of life go.
func TestALateChangeBearsOnTheSignsOfLifeThatHaveOvertakenIt(t *testing.T) {
	at := func(seconds sample.Time) sample.Time { return 1000*sample.Hour + seconds*sample.Second }
	entry := func(arrived, from, to sample.Time, mode series.Mode, value float64) log.Entry {
		e := log.Entry{
			ID: log.ID{Taker: 1 + uint64(mode), Number: uint64(arrived)}, Form: log.Field, Arrived: at(arrived), Span: sample.Span{From: at(from) - 1, To: at(to)}, Kinds: sample.KindsOf(0),
			Data: log.AppendSection(nil, 0, series.AppendReadings(nil, []series.Reading{{Time: at(to), Gateway: 7, Mode: mode, Value: value}})),
		}
		if mode != series.Alive {
			e.Flags = log.Changes
		}
		return e
	}
	others := []log.Entry{
		entry(0, 0, 0, series.Timed, 1), entry(0, 0, 0, series.Follow, 0), entry(2, 0, 2, series.Alive, 0),
		entry(20, 8, 8, series.Timed, 1), entry(22, 2, 6, series.Alive, 0),
	}
	change := entry(21, 3, 3, series.Timed, 0)
	if span, _ := news(others, &change, series.Shape{Sensors: 1, Period: sample.Second, OnChange: true}); !span.Has(at(6)) {
		t.Errorf("it changes only the time up to %v s", (span.To - at(0)).Seconds())
	}
}
