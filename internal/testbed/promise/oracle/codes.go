package oracle

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// After mostCodes new codes within chatterTime, more raise no alerts of their own.
const mostCodes, chatterTime = 10, 10 * sample.Second

// remembered returns the last of some earlier samples, unless it is too old to count at the latest one.
func (m *member) remembered(r *Rule, points []Point) (Point, bool) {
	if len(points) == 0 {
		return Point{}, false
	}
	p, now := points[len(points)-1], m.last.Time
	return p, now-p.Time <= max(recall, m.stale)+r.Clear.For && p.Time >= opened(m.gate, now)
}

// matches reports whether the latest sample is a change, or one of the codes, that a test looks for.
func (m *member) matches(r *Rule, test *plan.Test) bool {
	if test.Check == plan.Is {
		return meets(test.Match, m.key, m.last.Value)
	}
	before, ok := m.remembered(r, m.history)
	return ok && bits(test.Match, before.Value) != bits(test.Match, m.last.Value)
}

// noteCodes works out for which tests the latest sample, which is known, is a new code.
func (m *member) noteCodes(r *Rule) {
	now := m.last.Time
	before, seenBefore := m.remembered(r, m.history)
	code, seenCode := m.remembered(r, m.codes)
	chatters := len(m.newCodes) >= mostCodes && now-m.newCodes[len(m.newCodes)-mostCodes] < chatterTime
	anyNew := false
	for i := range r.Tests {
		test, e := &r.Tests[i], &m.tests[i]
		e.newCode, e.firstCode = false, false
		if test.Match == nil || test.Times > 0 {
			continue
		}
		if met, _ := m.judge(test, e, r.Clear); !met {
			continue
		}
		began := seenBefore && e.metAt != before.Time
		isNew := test.Check == plan.Changes || !seenCode && began || seenCode && bits(test.Match, code.Value) != bits(test.Match, m.last.Value)
		e.metAt, e.newCode, anyNew = now, isNew && !chatters, anyNew || isNew
		if test.Check == plan.Is {
			e.firstCode = !seenCode && !seenBefore
			m.codes = append(m.codes, m.last)
		}
	}
	if anyNew {
		m.newCodes = append(m.newCodes, now)
	}
	m.history = append(m.history, m.last)
}

// hasNewCode reports whether a member gave a new code at t for the test of a severity, given the alerts of the open episode.
func (r *Run) hasNewCode(members []*member, severity plan.Severity, t sample.Time, open []Alert) bool {
	testOf := func(severity plan.Severity) int {
		return slices.IndexFunc(r.Tests, func(t plan.Test) bool { return t.Severity == severity })
	}
	i := testOf(severity)
	return i >= 0 && slices.ContainsFunc(members, func(m *member) bool {
		isNew := m.tests[i].newCode
		if m.tests[i].firstCode && len(open) > 0 {
			last, match, rang := open[len(open)-1], r.Tests[i].Match, m.rang
			if len(members) == 1 {
				rang = []Point{{last.Time, last.Value}}
			}
			isSame := func(p Point) bool { return p.Time >= open[0].Time && bits(match, p.Value) == bits(match, m.last.Value) }
			isNew = r.Tests[testOf(last.Severity)].Check == plan.Is && !slices.ContainsFunc(rang, isSame)
		}
		return m.last.Time == t && known(m.last.Value) && isNew
	})
}
