package oracle

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// rollCall is the members of a "group by" with no step that merges, as of an episode's last raise.
type rollCall struct {
	members   []*member
	unchecked bool
}

func (m *member) isMissing(t sample.Time) bool {
	return !known(m.last.Value) || t-m.last.Time >= m.stale
}

func callRoll(members []*member, t sample.Time) rollCall {
	if len(members) < 2 {
		return rollCall{}
	}
	return rollCall{members: slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.isMissing(t) })}
}

// waits reports whether the episode is "no longer checked": it would have ended but for a member that is
// still missing. For that, the others must have been back since a time.
func (c *rollCall) waits(t, since sample.Time) bool {
	there := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.isMissing(t) })
	areBack := len(there) > 0 && !slices.ContainsFunc(there, func(m *member) bool { return m.stirred >= since || m.steady > since })
	c.unchecked = len(there) < len(c.members) && (c.unchecked || areBack)
	return c.unchecked
}

// allThere reports whether every member has been there from one time to another.
func (c *rollCall) allThere(from, to sample.Time) bool {
	return !slices.ContainsFunc(c.members, func(m *member) bool { return m.isMissing(to) || m.steady > from })
}
