package dating

import "github.com/windsnap/windsnap/internal/sample"

// A backlog that the farm reads at about the clock's pace keeps one lag for a while, as a slow clock does.
// But on slow disks the farm paces a live gateway too, and for good. Only that one keeps its lag for pacedAfter,
// which leaves time to move its samples while snapshots still wait.
const pacedAfter = 90 * sample.Second

// pacing is the lag that a sensor has had at two arrivals, with no less in between.
type pacing struct{ lag, since, met sample.Time }

// mayExplain takes each of a sensor's pieces in turn, and reports whether the farm's pace may be all that keeps it far back.
func (h *pacing) mayExplain(p *piece) bool {
	switch {
	case p.lag() <= FarBack:
		return false
	case distance(p.lag(), h.lag) <= steadyWithin:
		h.met = p.arrived
	case p.lag() < h.lag || p.arrived-h.met > pacedAfter*2/3:
		*h = pacing{p.lag(), p.arrived, p.arrived}
	}
	return p.paced && h.met-h.since < pacedAfter
}
