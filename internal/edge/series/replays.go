package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Each message of a backlog brings a Replay notice for every report-on-change kind. That changes nothing unless a Doubt lies near it.

// Replays is what an entry of changes says of one kind.
type Replays struct {
	// Doubted is the time of its last Doubt, or zero.
	Doubted sample.Time
	// From, if it has nothing but Replay notices, is the earliest time of a Doubt that those could void. It is otherwise zero.
	From sample.Time
}

// ReplaysIn returns that.
func ReplaysIn(e *log.Entry, kind sample.KindID) (found Replays) {
	from, hasOthers := sample.Forever, false
	for r := range readingsOf(e, kind) {
		if r.Mode == Doubt {
			found.Doubted = max(found.Doubted, r.Farm())
		}
		from, hasOthers = min(from, r.Farm()-AliveGap), hasOthers || r.Mode != Replay
	}
	if !hasOthers && from != sample.Forever {
		found.From = from
	}
	return found
}

// SetDoubtedThrough says that no Doubt of the group lies after some time, in any log. Until then a feed takes it that one may.
func (f *Feed) SetDoubtedThrough(t sample.Time) { f.group.doubtedThrough = t }

// voidsNothing reports whether a reading is such a notice.
func (g *group) voidsNothing(r *Reading) bool {
	return r.Mode == Replay && g.doubtedThrough != 0 && r.Farm()-AliveGap > g.doubtedThrough
}
