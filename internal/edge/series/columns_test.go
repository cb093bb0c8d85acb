package series

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func isFlat(entries []log.Entry, shape Shape, span sample.Span) bool {
	_, isFlat := new(room).readFlat(entries, shape, span, false)
	return isFlat
}

// drawOutages returns a story of a gateway that is often cut off, and then sends what it has kept, in pieces and in any order.
func drawOutages(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 31))}
	d.shape = Shape{Kind: kind, Sensors: 1 + d.IntN(3), Period: pick(d, 100*ms, 100*ms, 500*ms, second)}
	step, jitter, phase := pick(d, d.shape.Period, d.shape.Period, d.shape.Period/2, 2*d.shape.Period), pick(d, 0, ms, 40*ms), pick(d, 0, 7*ms)
	like := Reading{Offset: pick(d, 0, 0, 0, 3*ms), Guess: pick(d, 0, 0, 0, AliasHolds), Session: pick[uint16](d, 0, 0, 3)}
	odds, isTwin, usual := pick(d, 100, 1000, 100_000), like.Session == 0 && d.oneIn(4), Timed
	if like.Session != 0 && d.oneIn(2) {
		usual = Polled
	}
	var rows [][]Reading
	for t := sample.Time(0); t < storyLength; t += step {
		var row []Reading
		for sensor := range d.shape.Sensors {
			r := like
			r.Sensor, r.Time, r.Value = uint16(sensor), t0+t-sample.Time(sensor)*phase-sample.Time(d.Int64N(int64(jitter)+1)), float64(d.IntN(3))/10
			switch d.IntN(odds) {
			case 0:
				continue
			case 1:
				r.Quality = pick(d, sample.Bad, OnlyAMark)
			case 2:
				r.Status = 5
			case 3:
				r.Offset += ms
			}
			row = append(row, r)
		}
		rows = append(rows, row)
	}
	send := func(arrived sample.Time, from, to int, mode Mode) {
		message := slices.Concat(rows[max(0, from):min(to, len(rows))]...)
		leg := LegOf(d.Uint32N(2))
		if like.Session != 0 && d.oneIn(30) {
			like.Session = uint16(1 + d.IntN(2*SessionsInAView))
		}
		for i := range message {
			r := &message[i]
			if r.Mode, r.Session = mode, like.Session; isTwin {
				r.SetLeg(leg)
			} else if mode == Polled {
				r.Value += float64(r.Session % 2)
			}
		}
		if len(message) > 0 {
			d.send(arrived, message...)
		}
	}
	var back sample.Time // When its outage ends.
	liveFirst := d.oneIn(2)
	for row := 0; row < len(rows); {
		next := row + 1 + d.IntN(5)
		arrived := sample.Time(next)*step + d.upTo(pick(d, 20*ms, 20*ms, 600*ms))
		switch {
		case arrived < back && liveFirst:
			arrived = back + d.upTo(5*second)
		case arrived < back:
			arrived = back + sample.Time(row)
		case d.oneIn(40):
			back = arrived + d.upTo(pick(d, 3*second, 30*second))
		}
		if !d.oneIn(odds) {
			send(arrived, row, next, usual)
		}
		if d.oneIn(15) {
			send(arrived+d.upTo(pick(d, second, 20*second)), row-d.IntN(30), next, usual)
		}
		if usual == Timed && d.oneIn(30) {
			send(arrived+d.upTo(second)-500*ms, row, row+1, Last)
		}
		row = next
	}
	return d
}

func TestColumnsGiveWhatAGroupWould(t *testing.T) {
	var tried, flat atomic.Int64
	check := func(t *testing.T, d *drawer) {
		own := new(room)
		for range 40 {
			from := d.upTo(storyLength+10*second) - 5*second
			span, heard := between(from, from+1+d.upTo(pick(d, 200*ms, 8*second, 40*second))), d.oneIn(2)
			had := found(d.entries, Around(d.shape, span))
			got, isFlat := own.readFlat(had, d.shape, span, heard)
			if tried.Add(1); !isFlat {
				continue
			}
			flat.Add(1)
			want := readAny(had, d.shape, span, heard)
			if heard {
				want = readAny(bearingOn(had, Around(d.shape, span)), d.shape, span, heard, untimelyIn(had, d.shape, span)...)
			}
			expectSame(t, tell(d.shape, got), tell(d.shape, want))
			if got.Runs, got.Heard, want.Runs, want.Heard = nil, nil, nil, nil; fmt.Sprintf("%+v", got) != fmt.Sprintf("%+v", want) {
				t.Fatalf("got %+v, want %+v", got, want)
			}
		}
	}
	for seed := range 4 * *stories {
		t.Run(fmt.Sprint("outages-", seed), func(t *testing.T) { check(t, drawOutages(seed)) })
	}
	if flat.Load() < tried.Load()/2 {
		t.Errorf("only %d of %d spans fitted columns", flat.Load(), tried.Load())
	}
	t.Run("any", func(t *testing.T) { forStories(t, check) })
}

func TestAStretchOutlastsTheRoomThatItWasReadIn(t *testing.T) {
	own := new(room)
	for seed := range *stories {
		d, span := drawOutages(seed), between(10*second, 20*second)
		got, _ := own.readFlat(d.entries, d.shape, span, true)
		next := drawOutages(seed + 1)
		own.readFlat(next.entries, next.shape, between(second, 50*second), true)
		if want, _ := new(room).readFlat(d.entries, d.shape, span, true); !reflect.DeepEqual(got, want) {
			t.Fatalf("story %d: the next read has changed it", seed)
		}
	}
}

// The gateway sends live samples first, resends some of its backlog, and has lost a second of that.
func TestAReadOfABacklogDecodesItOnceAndAllocatesLittle(t *testing.T) {
	const sensors, mostBytes = 10, 80
	for _, rows := range []sample.Time{1_000, 10_000} {
		s := story{shape: Shape{Kind: kind, Sensors: sensors, Period: 100 * ms}}
		back, sent := rows*90*ms, sample.Time(0)
		for row := sample.Time(0); row < rows; row += 20 {
			arrived := max((row+20)*100*ms, back+row*10*ms)
			for n := sample.Time(0); row != 400 && (n == 0 || n == 1 && row%200 == 20); n++ {
				s.sendRows(arrived+n*second, row+1, row+21, func(sample.Time) float64 { return 1 })
				sent += 20 * sensors
			}
		}
		Decodes = new(atomic.Int64)
		bytes := bytesWithNoRooms(func() { Read(s.entries, s.shape, between(0, rows*100*ms), true) })
		decodes := Decodes.Load()
		if Decodes = nil; decodes > int64(sent) || bytes > uint64(mostBytes*sent) {
			t.Errorf("%d samples take %d decodes and %d bytes", sent, decodes, bytes)
		}
	}
}

func TestTheHearingsOfBatchesAreThoseOfTheLongWay(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		g := gather(slices.DeleteFunc(d.entries, func(e log.Entry) bool { return e.Form != log.Batch }), d.shape)
		for range 10 {
			from := d.upTo(storyLength)
			span := between(from, from+1+d.upTo(20*second))
			got, want := Stretch{Heard: g.batchHearings(span), HeardApart: true}, Stretch{Heard: g.pack(g.hearings(span)), HeardApart: true}
			expectSame(t, tell(d.shape, got), tell(d.shape, want))
		}
	})
}
