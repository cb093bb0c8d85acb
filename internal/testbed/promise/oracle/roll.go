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

// waits reports whether the episode is "no longer checked": the others came back while a member was missing, and it still is.
func (c *rollCall) waits(t sample.Time, back bool) bool {
	lacksOne := slices.ContainsFunc(c.members, func(m *member) bool { return m.isMissing(t) })
	c.unchecked = lacksOne && (c.unchecked || back)
	return c.unchecked
}

// allThere reports whether every member has been there from one time to another.
func (c *rollCall) allThere(from, to sample.Time) bool {
	return !slices.ContainsFunc(c.members, func(m *member) bool { return m.isMissing(to) || m.steady > from })
}
