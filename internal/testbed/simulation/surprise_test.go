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
	return s.overlaps.Meets(instant(x.at)) && (s.kind.OnChange || x.latest() > span.From)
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

// checkWasSurprised wants such a sample behind the revision of a complete record, and that record to have lacked no other.
func (a *audit) checkWasSurprised(rec *record) {
	isSurprised := false
	for _, part := range rec.Raw {
		span := spanOf(part.Span)
		for _, s := range a.sensorsOf(part) {
			isSurprised = isSurprised || s.wasSurprised(span, rec.Alert)
			has := a.twinsIn(rec, s)
			for _, x := range s.in(span) {
				if x.kept() && x.within(span) && !has[x.twin()] && !s.isUnforeseen(x, span) {
					a.failIn(rec, "promise 4, unlisted", "neither had nor listed %s", a.tell(x))
					break
				}
			}
		}
	}
	if !isSurprised {
		a.failIn(rec, "promise 4, revised", "has a later revision")
	}
}

// checkStaysComplete lets a record that was shown complete turn partial only with a new window,
// or to declare a second run of one of its own streams.
func (a *audit) checkStaysComplete(rec *record) {
	a.feeds.mu.Lock()
	defer a.feeds.mu.Unlock()
	if h := a.feeds.alerts[rec.Alert.ID]; h == nil || h.completeAt != rec.Alert.Time {
		return
	}
	for _, m := range rec.Missing {
		if s := a.sent.sensors[m.Stream]; s != nil && declaresStep(m, s.overlaps) {
			return
		}
	}
	if len(rec.Missing) > 0 {
		m := rec.Missing[0]
		a.failIn(rec, "promise 4, revised", "was shown complete, and lacks %v from %s as %s", m.Stream, a.relative(spanOf(m.Span)), m.Reason)
	}
}
