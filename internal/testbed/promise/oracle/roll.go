package oracle

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// rollCall is the members of a "group by" with no step that merges.
type rollCall struct {
	members   []*member
	owed      []*member // Those that were there at the episode's last raise.
	unchecked bool
}

func (m *member) isMissing(t sample.Time) bool {
	return !known(m.last.Value) || t-m.given >= m.stale || opened(m.gate, t) > m.last.Time
}

// isBack reports whether a member's own samples show it back for a time. That it has sent nothing since shows nothing.
func (m *member) isBack(lasting sample.Time) bool {
	return m.stirred < m.last.Time && m.last.Time-max(m.steady, m.calmed) >= lasting
}

func present(members []*member, t sample.Time) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.isMissing(t) })
}

func callRoll(members []*member, t sample.Time) rollCall {
	if len(members) < 2 {
		return rollCall{}
	}
	return rollCall{members: members, owed: present(members, t)}
}

func (c *rollCall) lacksOne(t sample.Time) bool { return len(present(c.owed, t)) < len(c.owed) }

// areBack reports whether some members are there, and each has been back for a time.
func (c *rollCall) areBack(t, lasting sample.Time) bool {
	there := present(c.members, t)
	return len(there) > 0 && !slices.ContainsFunc(there, func(m *member) bool { return !m.isBack(lasting) })
}

// call notes, at a tick, whether the episode is "no longer checked": it would have ended but for a member that is still missing.
func (c *rollCall) call(t, lasting sample.Time) {
	c.unchecked = c.lacksOne(t) && (c.unchecked || c.areBack(t, lasting))
}

// waits reports whether that is still so at t.
func (c *rollCall) waits(t sample.Time) bool { return c.unchecked && c.lacksOne(t) }

// letsEnd reports whether the members of a group show that its episode is over.
func (c *rollCall) letsEnd(t, lasting sample.Time) bool {
	leftAtFault := slices.ContainsFunc(c.members, func(m *member) bool { return t-m.stirred <= lasting })
	return c.areBack(t, lasting) && !c.lacksOne(t) && !leftAtFault
}
