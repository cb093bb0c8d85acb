package simulation

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// Promises 4 and 8 let a complete record be revised, and a confirmed alert be withdrawn, by a late sample
// whose absence nothing could have shown. These find that sample.

// wasSurprised reports whether such a sample bears on a span, and may have come after an alert was raised.
func (s *sensor) wasSurprised(span sample.Span, alert api.Alert) bool {
	return slices.ContainsFunc(s.readings, func(x *reading) bool {
		cameAfter := x.sent != 0 && (x.acked == 0 || x.acked >= sample.Time(alert.Raised))
		return cameAfter && s.isUnforeseen(x, span)
	})
}

// isUnforeseen reports whether a reading is a late change on a field protocol that may hold in a span, or one of a second run over its times.
func (s *sensor) isUnforeseen(x *reading, span sample.Span) bool {
	const timely = 250 * milli
	first := min(x.at, x.stamp)
	if s.gateway.protocol == batch {
		first = x.at
	}
	if first > span.To {
		return false
	}
	if s.kind.OnChange && s.gateway.protocol != batch {
		return x.acked == 0 || x.acked > first+timely
	}
	return s.onceOverlapped.Meets(instant(first)) && (s.kind.OnChange || x.latest() > span.From)
}

// alertWasSurprised reports whether an alert's input had such a sample by its time. An earlier one may begin its episode.
func (a *audit) alertWasSurprised(alert api.Alert) bool {
	rule := a.ruleOn(alert.Farm, a.rules[alert.Rule-1].text)
	a.sent.mu.Lock()
	defer a.sent.mu.Unlock()
	return slices.ContainsFunc(a.inputs(rule, alert.Key), func(s *sensor) bool {
		return s.wasSurprised(sample.Span{To: sample.Time(alert.Time)}, alert)
	})
}

// recordWasSurprised reports whether one of a record's streams had such a sample.
func (a *audit) recordWasSurprised(p *api.Picture) bool {
	for _, part := range p.Raw {
		if slices.ContainsFunc(a.sensorsOf(part), func(s *sensor) bool { return s.wasSurprised(spanOf(part.Span), p.Alert) || s.wasUnverifiedIn(p) }) {
			return true
		}
	}
	return false
}

// wasUnverifiedIn reports whether a record said that it might have misdated a fast clock's backlog. That may then move.
func (s *sensor) wasUnverifiedIn(p *api.Picture) bool {
	return slices.ContainsFunc(p.Timings, func(t api.Timing) bool {
		return t.Timing == api.Unverified && t.Covers(s.Stream) && s.misdated().Meets(spanOf(t.Span))
	})
}
