package check

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/audit/record"
)

// away stands for the time since when a missing member has been there.
const away = record.Time(math.MaxInt64 / 2)

// rollCall follows the members of a mean: docs/stages.md, "Missing members".
type rollCall struct {
	members [][]point
	since   []record.Time // By member: since when its latest value has been known.
	awaited []int         // The members that were there at the last raise.
	// unchecked says that the episode would have ended, but for a member that is still missing.
	unchecked bool
}

func newRollCall(members [][]point) *rollCall {
	return &rollCall{members: members, since: slices.Repeat([]record.Time{away}, len(members))}
}

func (r *rollCall) call(t record.Time) {
	for i := range r.members {
		if len(latestValues(r.members[i:i+1], t)) == 0 {
			r.since[i] = away
		} else {
			r.since[i] = min(r.since[i], t)
		}
	}
	r.unchecked = r.unchecked && r.allThereSince() == away
}

func (r *rollCall) noteRaise() {
	r.awaited, r.unchecked = nil, false
	for i, since := range r.since {
		if since != away {
			r.awaited = append(r.awaited, i)
		}
	}
}

// allThereSince returns since when every awaited member has been there.
func (r *rollCall) allThereSince() (latest record.Time) {
	for _, i := range r.awaited {
		latest = max(latest, r.since[i])
	}
	return latest
}
