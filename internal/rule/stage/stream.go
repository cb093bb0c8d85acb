package stage

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// never is an instant before any other.
const never = -sample.Forever

// unknown is the only NaN that a step gives, so that checksums agree everywhere.
var unknown = math.Float64frombits(0x7ff8000000000000)

func known(v float64) bool { return !math.IsNaN(v) }

// finite returns v, or unknown if it is NaN or infinite.
func finite(v float64) float64 {
	if v*0 == 0 {
		return v
	}
	return unknown
}

func filled[T any](n int, v T) []T { return slices.Repeat([]T{v}, n) }

// floorTo returns the last multiple of period at or before t.
func floorTo(t, period sample.Time) sample.Time { return t - (t%period+period)%period }

// slot returns the place of the tick at t in a ring of n ticks.
func slot(t sample.Time, n int) int {
	return int((t - floorTo(t, sample.Time(n)*plan.Tick)) / plan.Tick)
}

// sink takes every sample of a stream: a row of adjacent columns at a time, in
// rising time for each column. The values are finite or unknown, and are reused.
type sink interface {
	add(t sample.Time, column int, values []float64, restated bool)
}

// stream is the latest value of each instance of a level.
type stream struct {
	keys  []plan.Key
	value []float64
	at    []sample.Time // When each value came. Nil for a step's outputs, which are always current.
	stale []sample.Time // Like at: the age at which each value becomes unknown.
	gates []*gate       // Nil without "only while".
	sink  sink          // May be nil.
}

// publish passes on a step's outputs for t.
func (s *stream) publish(t sample.Time) {
	for column, v := range s.value {
		s.value[column] = finite(v)
	}
	if s.sink != nil {
		s.sink.add(t, 0, s.value, false)
	}
}

// openSince returns when a column's gate opened: later than t if it is closed at t.
func (s *stream) openSince(column int, t sample.Time) sample.Time {
	if s.gates == nil {
		return never
	}
	return s.gates[column].openSince(t)
}

// staleAfter returns the longest gap in a column that is not a break.
func (s *stream) staleAfter(column int) sample.Time {
	if s.stale == nil {
		return plan.Stale
	}
	return s.stale[column]
}

// fresh returns a column's latest value, unless that is stale at t.
func (s *stream) fresh(column int, t sample.Time) float64 {
	if s.at != nil && t-s.at[column] >= s.stale[column] {
		return unknown
	}
	return s.value[column]
}

// latest is like fresh, but unknown while the column's gate is closed.
func (s *stream) latest(column int, t sample.Time) float64 {
	if s.openSince(column, t) > t {
		return unknown
	}
	return s.fresh(column, t)
}
