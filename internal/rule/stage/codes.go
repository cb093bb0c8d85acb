package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// codes follows one sensor for the tests "is" and "changes". Each new code is a fault of
// its own, and raises an alert even while an earlier one's episode is open.
type codes struct {
	latest  reading       // The last known value.
	met     reading       // The last that met an "is".
	recent  []sample.Time // Of the last few new codes.
	verdict verdict       // Of latest.
	fresh   verdict       // The tests for which the latest value is a new code.
	unseen  verdict       // Those that it meets with nothing remembered to tell that by.
}

type reading struct {
	value float64
	at    sample.Time
}

func newCodes(n int) []codes {
	return filled(n, codes{latest: reading{unknown, never}, met: reading{unknown, never}})
}

// take forgets what came before a time, notes a known value, and returns the one before it.
func (c *codes) take(t sample.Time, v float64, forgetBefore sample.Time) (before float64) {
	for _, r := range [...]*reading{&c.latest, &c.met} {
		if r.at < forgetBefore {
			r.value = unknown
		}
	}
	before, c.latest = c.latest.value, reading{v, t}
	return before
}

// judge reports whether the value just taken is a new code, given its verdict and the value before.
func (c *codes) judge(tests []plan.Test, now verdict, before float64) bool {
	lastCode, was := c.met.value, c.verdict
	c.verdict, c.fresh, c.unseen = now, 0, 0
	for i := range tests {
		test, bit := &tests[i], verdict(1)<<i
		if test.Match == nil || test.Times > 0 || now&bit == 0 {
			continue
		}
		var isNew bool
		switch {
		case test.Check == plan.Changes:
			isNew = true
		case known(lastCode):
			isNew = test.Match.Masked(c.latest.value) != test.Match.Masked(lastCode)
		case known(before): // It is new if it was seen to begin.
			isNew = was&bit == 0
		default:
			c.unseen |= bit
		}
		if isNew {
			c.fresh |= bit
		}
		if test.Check == plan.Is {
			c.met = c.latest
		}
	}
	if c.fresh == 0 {
		return false
	}
	t := c.latest.at
	if len(c.recent) == plan.ChatterCodes {
		if t-c.recent[0] < plan.ChatterTime {
			c.fresh = 0
		}
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	c.recent = append(c.recent, t)
	return c.fresh != 0
}

// newCode returns the new code that a member of a key gave for one of the tests at t, if one did.
func (d *detector) newCode(key int, t sample.Time, i int) (code float64, ok bool) {
	if d.codes == nil {
		return 0, false
	}
	for _, column := range d.members[key] {
		if c := &d.codes[column]; c.latest.at == t && (c.fresh&(1<<i) != 0 || c.unseen&(1<<i) != 0 && d.rangForAnother(key, column, i)) {
			return c.latest.value, true
		}
	}
	return 0, false
}

// changedMember returns the member of a key whose sample at t meets a test of "changes", or nil.
func (d *detector) changedMember(key int, t sample.Time, i int) *instance {
	if d.cond.Tests[i].Check != plan.Changes {
		return nil
	}
	for _, column := range d.members[key] {
		if m := &d.instances[column]; m.at == t && m.verdict&(1<<i) != 0 {
			return m
		}
	}
	return nil
}

// Code is what an alert rang for. In a group, one with no Givers may have been any member's.
type Code struct {
	Value  float64
	Givers []plan.Key
}

// AddCode notes the code of one more alert.
func (e *Episode) AddCode(code Code) {
	if !slices.ContainsFunc(e.Codes, func(c Code) bool { return c.Value == code.Value && slices.Equal(c.Givers, code.Givers) }) {
		e.Codes = append(slices.Clip(e.Codes), code)
	}
}

// givers lists the members of a group that meet an "is" with a code at t, or just those that have begun to.
func (d *detector) givers(key int, t sample.Time, i int, code float64, begun bool) (keys []plan.Key) {
	test, bit := &d.cond.Tests[i], verdict(1)<<i
	if test.Check != plan.Is || len(d.members[key]) == 1 {
		return nil
	}
	for _, column := range d.members[key] {
		c := &d.codes[column]
		if d.current(column, t)&bit != 0 && test.Match.Masked(c.latest.value) == test.Match.Masked(code) && (!begun || c.latest.at == t && (c.fresh|c.unseen)&bit != 0) {
			keys = append(keys, d.in.keys[column])
		}
	}
	return keys
}

// rangForAnother reports whether a key has an open episode, whose last alert was for another code than a member's latest.
// In a group any of its alerts may have been that member's last, so each must be for another code or for other members.
func (d *detector) rangForAnother(key, column, i int) bool {
	e, match := &d.episodes[key], d.cond.Tests[i].Match
	isItsTest := func(test plan.Test) bool { return test.Severity == e.Severity && test.Check == plan.Is }
	rang := e.Codes
	if len(d.members[key]) == 1 || len(rang) == 0 {
		rang = []Code{{Value: e.Value}}
	}
	hasRung := slices.ContainsFunc(rang, func(c Code) bool {
		return match.Masked(c.Value) == match.Masked(d.codes[column].latest.value) && (len(c.Givers) == 0 || slices.Contains(c.Givers, d.in.keys[column]))
	})
	return !hasRung && slices.ContainsFunc(d.cond.Tests, isItsTest)
}
