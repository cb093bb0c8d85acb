// Package departure finds when a stream left its earlier range, and puts such moments in order.
//
// Any stream's range widens as time goes by: a noisy one's hardly at all, a wandering one's as the root of the time,
// and a drifting one's in step with it. So a stream stands out only if its range has grown several times faster than the
// time, and it left where that growth began. No model of the stream is needed.
//
// The package does no I/O and reads no clock.
package departure

import (
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// leastPast is how long a stream must have been known to have an earlier range.
	leastPast = 10 * sample.Second
	// leastSamples is the same for one that is sampled slowly.
	leastSamples = 8
	// leastOddness is where a stream begins to stand out.
	leastOddness = 4
	// margin is how far beyond a range noise may still go, as a part of it.
	margin = 0.25
	// grain is the part of a stream's scale that a first step must pass, to be more than a converter's.
	grain = 0.01
)

// Stream is one sensor's samples over a window.
type Stream struct {
	Points []sample.Point // In order of time. Directions are unwound.
	Window sample.Span
	Gaps   sample.Spans
	IsHeld bool    // It reports only its changes.
	IsCode bool    // Nothing lies between two of its values.
	Scale  float64 // The size of its largest likely value, or zero.
}

// Departure is a stream's leaving its earlier range.
type Departure struct {
	// Its good samples from Since up to Inside all lay from Low to High. The one at At is the first that is well beyond them,
	// or a code that it had not had. So it left between those last two, which are equal for a change that was reported as such.
	Since, Inside, At sample.Time
	Low, High         float64
	// Furthest is the value furthest from that range, or the new code.
	Furthest float64
	// Oddness is how many times faster than the time its range grew.
	Oddness float64
}

// Verdict is what can be said of a stream.
type Verdict int

// The verdicts.
const (
	Unknown Verdict = iota // It has too little that is good.
	Usual
	Left
)

// Find gives a departure if the verdict is Left.
func Find(s *Stream) (Departure, Verdict) {
	room := rooms.Get().(*[]step)
	defer rooms.Put(room)
	*room = s.appendPast((*room)[:0])
	past := *room
	if len(past) == 0 || !past[len(past)-1].isEnough {
		return Departure{}, Unknown
	}
	find := s.ofValues
	if s.IsCode {
		find = s.ofCodes
	}
	first, oddness := find(past)
	if oddness < leastOddness {
		return Departure{}, Usual
	}
	before, at, end := &past[first-1], &past[first], &past[len(past)-1]
	d := Departure{Since: past[0].time, Inside: before.until, At: at.time, Low: before.low, High: before.high, Furthest: at.value, Oddness: oddness}
	switch {
	case s.IsCode:
	case end.high-d.High >= d.Low-end.low:
		d.Furthest = end.high
	default:
		d.Furthest = end.low
	}
	return d, Left
}

// step is a good sample, and what has been seen up to the last moment at which that is known to hold.
type step struct {
	time, until, known sample.Time
	value, low, high   float64
	isEnough           bool
}

// rooms has buffers for a stream's steps. A look at a turbine goes through a million.
var rooms = sync.Pool{New: func() any { return new([]step) }}

// appendPast takes an empty buffer.
func (s *Stream) appendPast(steps []step) []step {
	steps = slices.Grow(steps, len(s.Points))
	last := step{low: math.Inf(1), high: math.Inf(-1)}
	for i := range s.Points {
		p := &s.Points[i]
		next := s.Window.To
		if i+1 < len(s.Points) {
			next = min(next, s.Points[i+1].Time)
		}
		if isBefore := p.Time <= s.Window.From; !p.IsGood() || p.Time > s.Window.To || isBefore && (!s.IsHeld || next <= s.Window.From) {
			continue
		}
		from := max(p.Time, s.Window.From)
		holds := sample.Span{From: from, To: next}
		if len(s.Gaps) > 0 && s.Gaps.Meets(holds) {
			holds.To = s.Gaps.Clip(holds)[0].From
		}
		last = step{time: from, until: from, known: last.known + holds.Len(), value: p.Value, low: min(last.low, p.Value), high: max(last.high, p.Value)}
		if s.IsHeld {
			last.until = holds.To
		}
		last.isEnough = last.known >= leastPast && (s.IsHeld || len(steps)+1 >= leastSamples)
		steps = append(steps, last)
	}
	return steps
}

// ofCodes finds the first code that is new after enough of a past. That is as odd as a step across a whole scale.
func (s *Stream) ofCodes(past []step) (first int, oddness float64) {
	seen := map[float64]bool{}
	for i := range past {
		if i > 0 && past[i-1].isEnough && !seen[past[i].value] {
			return i, 1 / grain / float64(len(seen))
		}
		seen[past[i].value] = true
	}
	return 0, 0
}

func (s *Stream) ofValues(past []step) (first int, oddness float64) {
	least := s.leastRange(past)
	width := func(i int) float64 { return max(least, past[i].high-past[i].low) }
	pace := func(i int) float64 { return width(i) / float64(past[i].known) }
	paceOnto := func(i int) float64 { return width(i) / float64(past[i-1].known) }
	calmest, oddest := -1, 0
	for i := range past {
		if calmest >= 0 && paceOnto(i)/pace(calmest) > oddness {
			oddness, oddest = paceOnto(i)/pace(calmest), i
		}
		if past[i].isEnough && (calmest < 0 || pace(i) <= pace(calmest)) {
			calmest = i
		}
	}
	from, furthestBehind := 0, math.Inf(-1) // Where the range lies furthest below a steady growth to the oddest.
	for i := range oddest {
		if behind := paceOnto(oddest)*float64(past[i].known) - width(i); past[i].isEnough && behind > furthestBehind {
			from, furthestBehind = i, behind
		}
	}
	slack := margin * width(from)
	for first = from + 1; first < len(past); first++ {
		if v := past[first].value; v < past[from].low-slack || v > past[from].high+slack {
			return first, oddness
		}
	}
	return 0, 0
}

// leastRange is what a stream that has stood still could have hidden: its smallest step, unless that is too large to be a converter's.
func (s *Stream) leastRange(past []step) float64 {
	end := &past[len(past)-1]
	least := grain * max(s.Scale, end.high, -end.low)
	for i := 1; i < len(past); i++ {
		if change := math.Abs(past[i].value - past[i-1].value); change > 0 {
			least = min(least, change)
		}
	}
	return max(least, math.SmallestNonzeroFloat32)
}
