package course

import (
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const day = 24 * sample.Hour

// turns has the moments that each recorder has saved. With "at most every", a moment is its turn if none of those is nearer than that, on either side.
type turns struct {
	farm   *state.State
	taken  map[recorder][]sample.Time
	waited map[spacing]sample.Spans
}

// spacing is a recorder under one version of its rule.
type spacing struct {
	recorder
	every sample.Time
}

// has reports whether a moment is a recorder's turn.
func (t *turns) has(by recorder, every, at sample.Time) bool {
	return !t.waits(by, every).Meets(sample.Span{From: at - 1, To: at})
}

// waits returns all that is not.
func (t *turns) waits(by recorder, every sample.Time) sample.Spans {
	waits, isKnown := t.waited[spacing{by, every}]
	if isKnown {
		return waits
	}
	wait := func(at sample.Time) {
		if at <= t.farm.Now+day { // Else its clocks were far ahead.
			waits.Put(sample.Span{From: at - every, To: at + every - 1})
		}
	}
	for _, at := range t.takenBy(by) {
		wait(at)
	}
	if last, hasLast := t.farm.Recordings[by.rule].Last[by.place]; hasLast && !last.LeftOut {
		wait(last.At) // The farm may have forgotten its snapshot.
	} else if hasLast && last.At <= t.farm.Now+day {
		waits.Put(sample.Span{From: last.At - 1, To: min(last.At+every, dayAfter(last.At)) - 1})
	}
	t.waited[spacing{by, every}] = waits
	return waits
}

// knownFrom returns the time after which a turn that has no snapshot has not been tried. Before that, the farm may have
// forgotten a snapshot, or the budget may have left one out. A fault that has been tried then waits for the next day.
func (t *turns) knownFrom(by recorder, every sample.Time, wasTried bool) sample.Time {
	own, from := t.farm.Recordings[by.rule], t.farm.ForgotThrough+every
	if own.LeftOut > 0 {
		from = max(from, dayAfter(own.LeftOutAt)-1)
	}
	if last := own.Last[by.place]; !wasTried {
		from = min(from, last.At)
	}
	return min(from, t.farm.NextRecording(by.rule, by.place, every)-1)
}

func dayAfter(t sample.Time) sample.Time { return t/day*day + day }

func (t *turns) takenBy(by recorder) []sample.Time {
	if t.taken == nil {
		t.taken, t.waited = map[recorder][]sample.Time{}, map[spacing]sample.Spans{}
		for _, saved := range t.farm.Alerts {
			if saved.ByHand != nil && saved.ByHand.Rule != 0 {
				of := recorder{saved.ByHand.Rule, saved.Key.Place()}
				t.taken[of] = append(t.taken[of], saved.Time)
			}
		}
	}
	return t.taken[by]
}
