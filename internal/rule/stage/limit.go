package stage

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// verdict is what an instance's latest sample says. Bit i is set if it meets Tests[i], and bit unchanged+i
// if that tests for "stuck" and the value is so, whether it was sent again or only restated.
type verdict uint32

const (
	judged    verdict = 1 << (31 - iota) // The value was known, and the gate open.
	recovered                            // It has been within the limits for as long as clearing takes.
	moving                               // It has not been stuck for as long as clearing takes.
	restating                            // It is a restatement of a value that has not changed for as long as a "stuck" test asks.

	unchanged = 8

	calm = judged | recovered | moving
)

// judge runs the limit and "stuck" tests on every sample of every instance. Its
// state depends on recent samples alone, and never on the alerts that came of them.
type judge struct {
	cond      *plan.Condition
	task      *Task
	limits    []float64
	in        *stream
	shadows   []shadow // Of in.
	low, high float64  // A resting instance stays so strictly between these.
	tested    bool     // Some sample has been judged.
	instances []instance
	holds     []hold  // By instance, then test.
	tallies   []tally // Like holds. Nil if no test counts.
	codes     []codes // By instance. Nil if no test is of codes.
}

type instance struct {
	verdict   verdict
	resting   bool // It is calm and inside every limit, so another such sample changes nothing.
	away      bool // It is on an excursion.
	value     float64
	at        sample.Time
	age       sample.Time // Of the value at that time, if expiries restated it.
	changed   sample.Time // Since when the value has been the same.
	stirred   sample.Time // Its last sample that was not back.
	left      sample.Time // The start of its last excursion.
	recovered hold
	moving    hold
}

func newJudge(t *Task, in *stream) judge {
	c := t.cond
	j := judge{cond: c, task: t, limits: limitsOf(c), in: in, low: math.Inf(-1), high: math.Inf(1)}
	j.instances, j.holds = filled(len(in.keys), instance{at: never, stirred: never}), make([]hold, len(in.keys)*len(c.Tests))
	for _, test := range c.Tests {
		if test.Check == plan.Above || test.Check == plan.Outside {
			j.high = min(j.high, test.High)
		}
		if test.Check == plan.Below || test.Check == plan.Outside {
			j.low = max(j.low, test.Low)
		}
		if test.Check == plan.Stuck || test.Check == plan.Between || test.Match != nil {
			j.low = math.Inf(1) // Every sample needs a full look.
		}
		if test.Match != nil {
			j.codes = newCodes(len(in.keys))
		}
		if test.Times > 0 {
			j.tallies = make([]tally, len(j.holds))
		}
	}
	switch c.Clear.Check {
	case plan.Above:
		j.low = max(j.low, c.Clear.Limit+nearness(c.Clear.Limit))
	case plan.Below:
		j.high = min(j.high, c.Clear.Limit-nearness(c.Clear.Limit))
	}
	return j
}

// note takes a column's next sample, and reports whether its verdict or its code is new, or it is a change that meets a test.
func (j *judge) note(column int, t sample.Time, v float64, restated bool) bool {
	m, tests := &j.instances[column], j.cond.Tests
	opened := j.in.openSince(column, t)
	if !known(v) || opened > t {
		was := m.verdict
		m.verdict, m.resting = 0, false
		return was != 0
	}
	holds := j.holds[column*len(tests):][:len(tests)]
	if m.verdict == 0 || t-m.at+m.age > j.in.staleAfter(column) || opened > m.at {
		*m, j.tested = instance{value: unknown, stirred: m.stirred, left: never}, true
		clear(holds)
	}
	if v != m.value {
		m.changed = t
	}
	m.value, m.at = v, t

	now, inside, stuck, changes := judged, true, false, false
	var before float64
	if j.codes != nil {
		before = j.codes[column].take(t, v, max(opened, t-j.cond.CodeRecall()))
	}
	low, high := j.bounds(column, v)
	for i := range tests {
		test := &tests[i]
		var outside, met, unsure bool
		switch test.Check {
		case plan.Silent:
			continue
		case plan.Stuck:
			outside = t-m.changed >= max(1, test.For)
			met = outside
		case plan.Is:
			outside = test.Match.Passes(j.in.keys[column].Kind, v)
			met = holds[i].lasted(outside, t, test.For)
		case plan.Changes:
			outside = known(before) && test.Match.Masked(v) != test.Match.Masked(before)
			met = outside
			if test.Times > 0 {
				j.tallies[column*len(tests)+i].outside.on = false // Each change counts, also straight after another.
			}
		default:
			outside = maybeBeyond(test, low, high)
			surely := surelyBeyond(test, low, high)
			met, unsure = holds[i].lasted(surely, t, test.For), outside && !surely
		}
		if test.Times > 0 && !unsure { // Like a gap, doubt doesn't end an excursion.
			reached := j.tallies[column*len(tests)+i].reached(test, met, t, opened, max(plan.Recall, j.in.staleAfter(column)))
			met, outside = met && reached, outside || reached
		}
		if test.Check == plan.Stuck {
			if met {
				now |= 1 << (unchanged + i)
			}
			met, stuck = met && !restated, stuck || outside
		} else {
			inside = inside && !outside
		}
		if met {
			now |= 1 << i
			changes = changes || test.Check == plan.Changes
		}
	}
	m.resting = inside && j.shadows == nil
	ending := &j.cond.Clear
	if ending.Check != "" {
		inside = ending.Check == plan.Above && low > ending.Limit || ending.Check == plan.Below && high < ending.Limit
	}
	if !inside && !m.away {
		m.left = t
	}
	m.away = !inside
	inside = inside && !ending.TooSoon(t-m.left)
	if !inside {
		m.stirred = t
	}
	if m.recovered.lasted(inside, t, ending.For) {
		now |= recovered
	}
	if m.moving.lasted(!stuck, t, ending.For) {
		now |= moving
	}
	if stuck && restated {
		now |= restating
	}
	was := m.verdict
	m.verdict, m.resting = now, m.resting && now == calm
	newCode := j.codes != nil && j.codes[column].judge(tests, now, before)
	return now != was || newCode || changes
}

// maybeBeyond reports whether some value from low to high is beyond a test's limit, or either is unknown.
func maybeBeyond(test *plan.Test, low, high float64) bool {
	if test.Check == plan.Between {
		return !(high < test.Low || low > test.High)
	}
	return !(test.Check == plan.Below || high <= test.High) || !(test.Check == plan.Above || low >= test.Low)
}

// surelyBeyond reports whether every value from low to high is beyond a test's limit.
func surelyBeyond(test *plan.Test, low, high float64) bool {
	if test.Check == plan.Between {
		return low >= test.Low && high <= test.High
	}
	return test.Check != plan.Below && low > test.High || test.Check != plan.Above && high < test.Low
}

// current returns a column's verdict, unless it has lapsed by t.
func (j *judge) current(column int, t sample.Time) verdict {
	m := &j.instances[column]
	if t-m.at+m.age >= j.in.staleAfter(column) || j.in.openSince(column, t) > m.at {
		return 0
	}
	return m.verdict
}
