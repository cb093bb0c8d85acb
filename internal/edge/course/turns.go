package course

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// turns has the moments that each recorder has saved. With "at most every", a moment is its turn if none of those is nearer than that, on either side.
type turns struct {
	farm  *state.State
	taken map[recorder][]sample.Time
}

// next returns a recorder's first turn within a span, as far as that lasts. It may be empty.
func (t *turns) next(by recorder, every sample.Time, within sample.Span) sample.Span {
	const day = 24 * sample.Hour
	var waits sample.Spans
	last, hasLast := t.farm.Recordings[by.rule].Last[by.place]
	moments := t.takenBy(by)
	switch {
	case !hasLast || last.At > t.farm.Now+day: // Its clocks were far ahead.
	case last.LeftOut:
		waits = waits.Add(sample.Span{From: last.At - 1, To: min(last.At+every, last.At/day*day+day) - 1})
	default:
		moments = append(moments, last.At) // The farm may have forgotten its snapshot.
	}
	for _, at := range moments {
		if near := (sample.Span{From: at - every, To: at + every - 1}).Clip(within); !near.Empty() && at <= t.farm.Now+day {
			waits = waits.Add(near)
		}
	}
	if free := waits.Holes(within); len(free) > 0 {
		return free[0]
	}
	return sample.Span{}
}

func (t *turns) takenBy(by recorder) []sample.Time {
	if t.taken == nil {
		t.taken = map[recorder][]sample.Time{}
		for _, saved := range t.farm.Alerts {
			if saved.ByHand != nil && saved.ByHand.Rule != 0 {
				of := recorder{saved.ByHand.Rule, saved.Key.Place()}
				t.taken[of] = append(t.taken[of], saved.Time)
			}
		}
	}
	return slices.Clip(t.taken[by])
}
