package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// allProved is timings for a backlog that has led up to live samples, and reports whether it has no caveat.
// Nothing in a chain can hide a step, so each sensor's last sample speaks for all before it, if that came on time.
// A feed's chain may have forgotten the sample that holds at the span's start, so this is only for reads.
func (s *steady) allProved(span sample.Span) bool {
	if s.others == nil || longestStep(s.shape.Period) > s.shape.Period+records.OnTime || len(s.entries) > mostTurns ||
		slices.ContainsFunc(s.entries, func(e part) bool { return e.Timing != "" }) {
		return false
	}
	isProved := make([]bool, s.shape.Sensors)
	for i := range s.cells {
		switch c := &s.cells[i]; {
		case c.at > span.To:
		case c.offset != 0:
			return false
		default:
			lag := s.arrivalOf(c) - c.at
			isProved[c.sensor] = max(lag, -lag) <= records.OnTime
		}
	}
	return !slices.Contains(isProved, false) && !s.followsTwoRuns(span.From)
}

// followsTwoRuns reports whether a clock has shown some times twice, so near a span's start that no proof reaches back to that.
func (s *steady) followsTwoRuns(from sample.Time) bool {
	reach := (twoRunsAmong + 4) * s.shape.margin()
	near := sample.Span{From: from - reach, To: from + reach}
	g := &group{shape: s.shape}
	for _, e := range voidsFirst(distinct(s.around, s.shape.Kind, func(e *log.Entry) bool { return e.Flags != 0 || !e.Span.Clip(near).Empty() })) {
		g.add(e)
	}
	g.settle()
	for i := range g.sensors {
		own := g.sensors[i].served()
		lo, hi := own.within(near)
		for n := lo; n < hi; n++ {
			if own.isOfTwoRuns(n) {
				return true
			}
		}
	}
	return false
}

// mostTurns is how many entries a chain's cells can tell apart.
const mostTurns = 1<<16 - 1

func (s *steady) arrivalOf(c *cell) sample.Time {
	return s.entries[len(s.entries)-1-int(s.turn-c.turn)].Arrived
}
