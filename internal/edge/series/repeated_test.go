package series

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/sample"
)

// sendRows sends some rows of all sensors, each at its own times.
func (s *story) sendRows(arrived, from, to sample.Time, value func(row sample.Time) float64) {
	var message []Reading
	for row := from; row < to; row++ {
		for sensor := range s.shape.Sensors {
			r := says(row*s.shape.Period+sample.Time(sensor)*7*ms, value(row))
			r.Sensor = uint16(sensor)
			message = append(message, r)
		}
	}
	s.send(arrived, message...)
}

func unverified(stretch Stretch, sensor int) (spans sample.Spans) {
	for _, c := range stretch.Caveats {
		if c.First <= sensor && sensor < c.First+c.Count {
			spans = spans.Add(c.Span)
		}
	}
	return spans
}

func TestAChainWithResendsGivesWhatAGroupWould(t *testing.T) {
	var tried, chained int
	for seed := range *stories {
		d := &drawer{Rand: rand.New(rand.NewPCG(seed, 12)), story: story{shape: Shape{Kind: kind, Sensors: 3, Period: 100 * ms}}}
		for row, arrived := sample.Time(0), sample.Time(0); row < 600; {
			back, rows := min(row, pick[sample.Time](d, 0, 0, 0, 2, 30)), 1+sample.Time(d.IntN(10))
			if d.oneIn(100) {
				back = -3
			}
			odd := -sample.Time(1)
			if d.oneIn(40) {
				odd = row - back
			}
			end := pick(d, row, row-back) + rows
			arrived = max(arrived+ms, end*100*ms+pick(d, -second, 0, 0, 3*second))
			d.sendRows(arrived, row-back, max(end, row-back+1), func(row sample.Time) float64 {
				if row == odd {
					return 9
				}
				return float64(row % 3)
			})
			row = max(row, end)
		}
		for range 30 {
			from := d.upTo(storyLength)
			span, heard := between(from, from+200*ms+d.upTo(pick(d, 200*ms, 20*second))), d.oneIn(2)
			had := found(d.entries, Around(d.shape, span))
			if tried++; isFlat(had, d.shape, span) {
				chained++
			}
			got, want := Read(had, d.shape, span, heard), readAny(had, d.shape, span, heard)
			expectSame(t, tell(d.shape, got), tell(d.shape, want))
			for sensor := range d.shape.Sensors {
				if got, want := unverified(got, sensor), unverified(want, sensor); !slices.Equal(got, want) {
					t.Errorf("story %d: sensor %d is unverified in %v, want %v", seed, sensor, got, want)
				}
			}
		}
	}
	if chained < tried/4 {
		t.Errorf("only %d of %d spans had a chain", chained, tried)
	}
}

// bytesWithNoRooms is allocs.Bytes, whatever buffers earlier reads have left. It takes two collections to empty a pool.
func bytesWithNoRooms(f func()) uint64 {
	runtime.GC()
	runtime.GC()
	return allocs.Bytes(f)
}

func TestAReadUnpacksNoResends(t *testing.T) {
	cost := func(copies sample.Time) uint64 {
		s := story{shape: Shape{Kind: kind, Sensors: 20, Period: 100 * ms}}
		for n := range copies {
			for row := sample.Time(0); row < 1000; row += 100 + n {
				s.sendRows(sample.Hour+n*second+row*ms, row, row+100+n, func(sample.Time) float64 { return 1 })
			}
		}
		return bytesWithNoRooms(func() { s.read(between(10*second, 90*second)) })
	}
	if few, many := cost(3), cost(30); many > 2*few {
		t.Errorf("it takes %d bytes, and %d with ten times the copies", few, many)
	}
}
