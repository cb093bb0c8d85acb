package series

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// longestCompared bounds the span over which News restates values. A longer entry counts as new throughout.
const longestCompared = 10 * sample.Minute

// News returns the span in which Read's runs or holes differ once an entry is added to what the log had
// for Around(shape, e.Span). It is empty for a resend, and ends at sample.Forever if the entry changes
// or upholds a value that stays in force. It starts no earlier than Around does, though a batch may give the reason
// for a longer hole. replaces is false if the entry only fills holes in which no sensor had samples.
func News(had []log.Entry, e *log.Entry, shape Shape) (span sample.Span, replaces bool) {
	if !e.Kinds.Has(shape.Kind) {
		return sample.Span{}, false
	}
	window := sample.Span{From: e.Span.From - shape.memory(), To: e.Span.To + shape.memory()}
	// Signs of life that have joined up can't be taken out again, so a void of those would show no difference.
	if shape.OnChange && (e.Span.Len() > longestCompared || e.Flags&log.Void != 0) {
		return sample.Span{From: window.From, To: sample.Forever}, true
	}
	room := roomFor(samplesIn(had))
	defer room.leave()
	g := room.gather(had, shape)
	if e.Form == log.Batch && g.sensors == nil {
		with := append(slices.Clone(g.batches), batchOf(e, shape.Kind)).settled()
		holes := g.batches.holes(e.Span)
		fillsHole := len(holes) == 1 && holes[0].Span == e.Span
		resent := len(with) == len(g.batches)
		if (fillsHole || resent) && !with.overlap(window) {
			return holesDiffer(g.batches.holes(window), with.holes(window)), false
		}
	}
	oldStates, oldFollowed, oldBeats := g.states(window.To), g.origins.Followed(window.To), g.origins.Beats(sample.Forever)
	oldRetimed := g.countRetimed()
	span, replaces = g.difference(e, window)
	if retimed := g.retimedBy(e, window, oldRetimed); !retimed.Empty() {
		span, replaces = span.Hull(retimed), true
	}
	movesPause := !slices.Equal(oldBeats, g.origins.Beats(sample.Forever))
	if movesPause || !slices.Equal(oldStates, g.states(window.To)) || oldFollowed != g.origins.Followed(window.To) {
		lasting := sample.Span{From: e.Span.From, To: sample.Forever}
		// Other sensors may have values later on, which had doesn't show.
		onlyValue := shape.Sensors == 1 && oldStates[0].time == 0
		return span.Hull(lasting), replaces || !onlyValue
	}
	backed := g.backedBy(e)
	return span.Hull(backed), replaces || !backed.Empty()
}

// backedBy returns the time for which an entry that has been added may uphold old values. That goes by its arrival, which may lie far beyond what was read.
func (g *group) backedBy(e *log.Entry) (span sample.Span) {
	if !g.shape.OnChange || !isNews(e) {
		return span
	}
	for r := range readingsOf(e, g.shape.Kind) {
		if r.IsSample() && int(r.Sensor) < len(g.sensors) {
			span = span.Hull(g.sensors[r.Sensor].value.Backed(r.Traits, e.Arrived))
		}
	}
	return span
}

// difference adds an entry, and compares a window before and after.
func (g *group) difference(e *log.Entry, window sample.Span) (span sample.Span, replaces bool) {
	read := func() ([][]sample.Point, []Hole) { return g.points(window) }
	if e.Form == log.Batch && g.sensors == nil && len(g.emptied) == 0 && !g.shape.OnChange {
		// Among batches alone, one moves no sample beyond its own span. The whole window of a large group takes seconds to decode.
		read = func() ([][]sample.Point, []Hole) {
			points, _ := g.points(sample.Span{From: e.Span.From, To: e.Span.To + NudgeRoom})
			return points, g.batches.holes(window)
		}
	}
	oldPoints, oldHoles := read()
	g.columns = nil
	g.add(e)
	g.settle()
	newPoints, newHoles := read()

	var empty sample.Spans
	for _, hole := range oldHoles {
		if !hole.Some {
			empty = append(empty, hole.Span)
		}
	}
	for sensor := range newPoints {
		for _, t := range timesThatDiffer(oldPoints[sensor], newPoints[sensor]) {
			instant := sample.Span{From: t - 1, To: t}
			span = span.Hull(instant)
			replaces = replaces || !empty.Covers(instant)
		}
	}
	return span.Hull(holesDiffer(oldHoles, newHoles)), replaces
}

func timesThatDiffer(a, b []sample.Point) []sample.Time {
	var times []sample.Time
	for len(a) > 0 || len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].Time < a[0].Time {
			a, b = b, a
		}
		if len(b) > 0 && samePoint(a[0], b[0]) {
			b = b[1:]
		} else {
			times = append(times, a[0].Time)
		}
		a = a[1:]
	}
	return times
}

// holesDiffer returns the shortest span outside which two lists of holes say the same.
func holesDiffer(a, b []Hole) sample.Span {
	var span sample.Span
	for _, lists := range [...][2][]Hole{{a, b}, {b, a}} {
		for _, hole := range lists[0] {
			var alike sample.Spans
			for _, other := range lists[1] {
				meets := !other.Span.Clip(hole.Span).Empty()
				if meets && other.Alike(hole) {
					alike = append(alike, other.Span)
				}
			}
			for _, part := range alike.Holes(hole.Span) {
				span = span.Hull(part)
			}
		}
	}
	return span
}

// state is all that a report-on-change sensor's past means for its future.
type state struct {
	time, offset, arrived sample.Time
	affirmed              sample.Time // The birth in force, which may void a later Doubt.
	value                 uint64
	origin                lastvalue.Origin
	unsure                int // How many reasons it has.
	legs                  int // How many stand, which may outweigh a later Doubt.
	quality               sample.Quality
	doubted, followed     bool
}

func (g *group) states(t sample.Time) []state {
	if !g.shape.OnChange {
		return nil
	}
	states := make([]state, g.shape.Sensors)
	for i := range g.sensors {
		s := g.sensors[i].served()
		n := countThrough(s.kept, t)
		if n == 0 {
			continue
		}
		change := &s.kept[n-1]
		v := s.judge(n-1, sample.Span{From: t, To: t + 1}, &g.origins)
		_, isWatched := g.origins.Watching(change.change(), t+1)
		states[i] = state{
			time: change.at(), offset: change.Offset, arrived: change.arrived, affirmed: s.value.AffirmedAt(t),
			value: math.Float64bits(change.Value), quality: change.Quality, origin: change.origin(),
			doubted: len(v.Doubted) > 0, unsure: len(v.Unsure), followed: isWatched, legs: s.value.StandingLegs(t),
		}
	}
	return states
}
