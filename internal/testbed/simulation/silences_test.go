package simulation

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Promise 8 for "silent", which is judged on arrival times. A sample arrived at some time from
// its sending to its acknowledgement, and one that came within 250 ms of its own time may count as heard then. An earlier one may count 250 ms late.
// A copy that was left with a frozen edge may arrive again, at the instant when that wakes.
// One that was taken and sent while the farm held its gateway back may count at its own time too.
// So an alert must lie in a silence that there may have been, and each silence that there certainly was must have one.

// beat allows for the 100 ms of a batch, of a tick, and of a gateway's look for acknowledgements.
const beat = 300 * milli

const timely = 250 * milli

func (a *audit) checkSilences(farm, id int, got []api.Alert) {
	rule := a.ruleOn(farm, a.rules[id-1].text)
	i := slices.IndexFunc(rule.Tests, func(t plan.Test) bool { return t.Check == plan.Silent })
	if i < 0 {
		return
	}
	test := rule.Tests[i]
	keys := rule.Keys(0, api.Key{})
	if test.Group == plan.Turbine {
		for i := range keys {
			keys[i] = api.Key{Turbine: keys[i].Turbine}
		}
	}
	for _, key := range slices.Compact(keys) {
		s := silences{audit: a, Test: test, farm: farm, rule: id, key: key}
		for _, k := range rule.Members(0, key) {
			s.hear(a.sent.sensors[api.Stream{Farm: farm, Key: k}])
		}
		slices.SortStableFunc(s.heard, func(a, b arrived) int { return cmp.Compare(a.From, b.From) })
		s.got = slices.DeleteFunc(slices.Clone(got), func(x api.Alert) bool { return x.Key != key || !stands(x) })
		s.checkEachIsTrue()
		s.checkNoneIsMissed()
	}
}

// silences is what one key of a "silent" test may have heard.
type silences struct {
	*audit
	plan.Test
	farm, rule int
	key        api.Key
	heard      []arrived // By when they were sent.
	got        []api.Alert
	// waited has the time from taking to answer of each sample that the farm kept waiting all that time.
	waited []sample.Span
}

// arrived is the span in which a sample reached the farm, if it did.
type arrived struct {
	sample.Span
	sure bool
}

func (s *silences) hear(from *sensor) {
	waits, held := s.heldBack(from.gateway)
	for _, x := range from.readings {
		if x.sent == 0 {
			continue
		}
		way := sample.Span{From: x.sent - 1, To: cmp.Or(x.acked, x.abandoned, sample.Forever)}
		if x.sent-x.at <= timely {
			way = way.Hull(instant(min(x.at, way.To+timely)))
		}
		s.heard = append(s.heard, arrived{way, x.acked != 0})
		if x.acked != 0 && held.Meets(instant(x.taken)) && held.Meets(instant(x.sent)) {
			s.heard = append(s.heard, arrived{Span: instant(x.at)})
		}
		if x.acked != 0 && waits.Covers(sample.Span{From: x.taken - second, To: x.acked}) && x.at == x.taken {
			s.waited = append(s.waited, sample.Span{From: x.taken, To: x.acked})
		}
		for _, woke := range x.readOnWaking {
			s.heard = append(s.heard, arrived{Span: instant(woke)})
		}
	}
}

// possible returns the times that an alert may have.
func (s *silences) possible() (times sample.Spans) {
	next := sample.Now() // By when the next sample had certainly come.
	for _, h := range slices.Backward(s.heard) {
		if next-h.From >= s.For-beat {
			times = times.Add(sample.Span{From: h.From + s.For - beat, To: next + beat})
		}
		if h.sure {
			next = min(next, h.To)
		}
	}
	return times
}

// certain returns the spans in which nothing can have come.
func (s *silences) certain() sample.Spans {
	var busy sample.Spans
	for _, h := range s.heard {
		busy = busy.Add(h.Span)
	}
	return slices.DeleteFunc(busy.Holes(sample.Span{From: s.origin, To: s.horizon}), func(quiet sample.Span) bool { return quiet.Len() < s.For })
}

func (s *silences) checkEachIsTrue() {
	possible, certain := s.possible(), s.certain()
	var last *api.Alert
	for _, x := range s.got {
		at := sample.Time(x.Time)
		if severityOf(x) != s.Severity {
			continue
		}
		unjudged := s.unjudged[[2]int{s.farm, s.rule}].Meets(instant(at))
		if !possible.Meets(instant(at)) && (!unjudged || !s.cannotBeDisproved(x)) {
			s.fail("promise 8, invented: the farm was not without samples for %v s before %s", s.For.Seconds(), s.describe(x))
		}
		hadWaited := func(wait sample.Span) bool {
			return wait.From > at-s.For+beat && wait.From <= at && at < wait.To-second
		}
		// An overload also delays what no edge has yet read.
		if i := slices.IndexFunc(s.waited, hadWaited); i >= 0 && s.seed/1e6*1e6 == firstOfHolds && len(s.lasting(s.farm, overload)) == 0 {
			s.fail("promise 8, invented: a sample waited for the farm from %s, through %s", s.relative(s.waited[i]), s.describe(x))
		}
		if last != nil && last.ClearedBy == "" && !unjudged {
			between := sample.Span{From: sample.Time(last.Time), To: at}
			if last.Active && !last.Unchecked || last.Cleared > x.Time || certain.Covers(between) {
				s.fail("promise 8, repeated: %s is of the same episode as %s", s.describe(x), s.describe(*last))
			}
		}
		longHeard := !possible.Meets(sample.Span{From: s.horizon - 20*second, To: sample.Forever})
		if x.Active && !x.Unchecked && longHeard && !slices.ContainsFunc(s.got, func(o api.Alert) bool { return o.Active && severityOf(o) > s.Severity }) {
			s.fail("promise 8, episode: %s is active, and its sensors have long been heard again", s.describe(x))
		}
		if !unjudged {
			last = &x
		}
	}
}

// cannotBeDisproved reports whether a silence says that it may be false, was raised while a fault lasted,
// and no budget left room for what the other edges had heard.
func (s *silences) cannotBeDisproved(x api.Alert) bool {
	wasOn := func(f fault) bool { return f.troubles(s.farm) && s.spanOfFault(f).Has(sample.Time(x.Raised)) }
	return x.Standing == api.Unjudged && isZero(s.holdMB) && isZero(s.outboxMB) && slices.ContainsFunc(s.faults, wasOn)
}

func (s *silences) checkNoneIsMissed() {
	away := s.allAway(s.farm)
	for _, quiet := range s.certain() {
		var deaf sample.Spans // A farm that has heard this key since it was away needs no more time to begin listening.
		for _, span := range away.Clip(quiet) {
			deaf = deaf.Add(sample.Span{From: span.From, To: span.To + recovery})
		}
		for _, listening := range deaf.Holes(quiet) {
			due := sample.Span{From: listening.From + s.For, To: listening.To}
			s.wantActive(quiet, due)
			for _, x := range s.got {
				if cleared := sample.Time(x.Cleared); x.ClearedBy == operator && due.Has(cleared) {
					s.wantActive(quiet, sample.Span{From: cleared + restartSlack, To: due.To})
				}
			}
		}
	}
}

// wantActive wants an alert to be active from the start of a span. A farm in trouble may date it later in the span.
func (s *silences) wantActive(quiet, due sample.Span) {
	listed := s.held[[2]int{s.farm, s.rule}]
	if len(listed) > 0 {
		listed = listed.Minus(listed.Minus(s.mayBeHeld(s.farm, s.rule, s.key)))
	}
	for _, held := range listed {
		if !held.Clip(sample.Span{From: due.From - beat, To: due.From + beat}).Empty() {
			due.From = max(due.From, held.To)
		}
	}
	if due.Len() < beat+second || !s.isJudged(s.farm, s.rule, due.From) {
		return
	}
	by := due.From + beat
	if s.troubled(s.farm).Meets(quiet) {
		by = quiet.To + beat
	}
	if !slices.ContainsFunc(s.got, func(x api.Alert) bool {
		lasts := x.Active || sample.Time(x.Cleared) > due.From || x.ClearedBy == operator && sample.Time(x.Cleared) > due.From-restartSlack
		return severityOf(x) >= s.Severity && sample.Time(x.Time) <= by && lasts
	}) {
		s.fail("promise 8, missed: rule %d has no %v on farm %d turbine %d sensor %d by %s, though nothing of it was sent from %s",
			s.rule, s.Severity, s.farm, s.key.Turbine, s.key.Sensor, s.when(by), s.relative(quiet))
	}
}
