package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAbridgedEntriesAreHeardAsWholeOnesAre(t *testing.T) {
	check := func(t *testing.T, d *drawer) {
		for i := 0; i < 20 && !d.shape.OnChange; i++ {
			from := d.upTo(storyLength + 10*second)
			span := between(from, from+1+d.upTo(8*second))
			around := Around(d.shape, span)
			whole := found(d.entries, around)
			abridged := slices.Clone(whole)
			for i := range abridged {
				if e := &abridged[i]; e.Flags == 0 && e.Span.Clip(around).Empty() && Arrivals(span).Has(e.Arrived) {
					e.Data = Abridge(e)
				}
			}
			expectSame(t, tell(d.shape, Read(abridged, d.shape, span, true)), tell(d.shape, readAny(whole, d.shape, span, true)))
		}
	}
	t.Run("any", func(t *testing.T) { forStories(t, check) })
	for seed := range *stories {
		check(t, drawSteady(seed))
	}
}

func TestAReadUnpacksNothingOfABacklogThatWasOnlyHeardInIt(t *testing.T) {
	const messages, sensors = 20, 10
	cost := func(rows sample.Time) uint64 {
		s := story{shape: Shape{Kind: kind, Sensors: sensors, Period: 10 * ms}}
		for n := range sample.Time(messages) {
			var message []Reading
			for cell := range rows * sensors {
				r := says(-sample.Hour+(n*rows+cell/sensors)*10*ms, 1)
				r.Sensor = uint16(cell % sensors)
				message = append(message, r)
			}
			s.send(second+n*10*ms, message...)
		}
		var got Stretch
		bytes := bytesWithNoRooms(func() { got = s.read(between(0, 2*second)) })
		if heard := tell(s.shape, got).Heard; len(heard[0]) != messages || len(heard[sensors-1]) != messages {
			t.Errorf("its sensors were heard at %v", heard)
		}
		return bytes
	}
	if few, many := cost(100), cost(1000); many > 2*few {
		t.Errorf("it takes %d bytes, and %d for ten times the samples", few, many)
	}
}

func TestALongReadOfBatchesHasOneRunForEachSensorThatHasItsOwnTimes(t *testing.T) {
	const sensors = 5
	for _, batches := range []sample.Time{10, 100} {
		s := story{shape: Shape{Kind: kind, Sensors: sensors, Period: 50 * ms}}
		for n := range batches {
			e := log.Entry{Form: log.Batch, Span: between(n*100*ms, (n+1)*100*ms)}
			for sensor := range sensors {
				start := e.Span.From + sample.Time(1+sensor)*ms + n%3
				r := sample.Run{Kind: kind, First: sensor, Sensors: 1, Count: 2, Seq: uint64(2 * n), Start: start, Step: 50 * ms, Values: make([]byte, 8)}
				e.Data = r.Append(e.Data)
			}
			s.add((n+1)*100*ms, e)
		}
		runs, rows := 0, 0
		for r := range sample.Runs(s.read(between(0, batches*100*ms)).Runs) {
			runs, rows = runs+1, rows+r.Count
		}
		if runs != sensors || rows != int(2*batches*sensors) {
			t.Errorf("%d batches give %d samples in %d runs", batches, rows, runs)
		}
	}
}
