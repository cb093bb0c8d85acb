package assemble

import (
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// isSliver reports whether a gap lies between two consecutive samples of every sensor, so that it lacks nothing.
// A farm that has lost samples which headquarters has can't know that.
func (t *Track) isSliver(g records.Gap, want shape) bool {
	hadMarkers := g.Reason.IsSilence() || !g.Open && !isDamage(g)
	sensors := 0
	for _, l := range t.lanes {
		if !hadMarkers || !runsThrough(l.Stretches, g.Span, want.period) {
			break
		}
		sensors += l.Sensors
	}
	return sensors >= want.sensors
}

// runsThrough reports whether a sensor's sequence numbers run on across a span, with no pause.
func runsThrough(list []stretch, span sample.Span, period sample.Time) bool {
	i := sort.Search(len(list), func(i int) bool { return list[i].Start > span.From })
	if i == 0 || unnumbered(list[i-1].Incarnation) || span.Len() >= period {
		return false
	}
	last := &list[i-1]
	if last.End > span.To {
		return true
	}
	return i < len(list) && last.followedBy(&list[i]) && list[i].Start-last.End <= period*3/2
}
