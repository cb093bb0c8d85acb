package dating

import "github.com/windsnap/windsnap/internal/sample"

// A backlog that the farm reads at about the clock's pace keeps one lag for a while, as a slow clock does.
// But on slow disks the farm paces a live gateway too, and for good. Only that one keeps its lag for pacedAfter,
// which leaves time to move its samples while snapshots still wait.
const pacedAfter = 90 * sample.Second

// worth is what a piece's lag can show.
type worth uint8

const (
	proves worth = iota
	// suggests is for stamps that have just gone back from live ones. They get a first answer, as any step back does.
	suggests
	showsNothing
)

// pacing is the lag that a sensor has had at two arrivals, with no less in between.
type pacing struct {
	lag, since, met sample.Time
	// wasPaced says that the farm has paced it at that lag. Under a first answer it seems on time, and takers no longer say so.
	wasPaced bool
	// near is the arrivals of the last pieces in a row that were not far back, and reached the last one's stamp.
	near    sample.Span
	reached sample.Time
	isNear  bool
}

// weigh takes each of a sensor's pieces in turn. One is worth less if the farm's pace may be all that keeps it far back.
func (h *pacing) weigh(p *piece) worth {
	switch {
	case p.lag() <= FarBack:
		if !h.isNear || p.arrived-h.near.To > sureAfter {
			h.near.From = p.arrived
		}
		h.near.To, h.reached, h.isNear = p.arrived, p.last, true
		return proves
	case distance(p.lag(), h.lag) <= steadyWithin:
		h.met = p.arrived
	case p.lag() < h.lag || p.arrived-h.met > pacedAfter*2/3:
		h.lag, h.since, h.met, h.wasPaced = p.lag(), p.arrived, p.arrived, false
	}
	h.wasPaced, h.isNear = h.wasPaced || p.paced, false
	switch {
	case h.met-h.since >= pacedAfter:
	case h.wasPaced && h.near.Len() >= likelyAfter && p.last < h.reached-Tolerance && p.arrived-h.near.To < 2*pacedAfter:
		return suggests
	case p.paced:
		return showsNothing
	}
	return proves
}
