package assemble

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// isSliver reports whether a gap lies between two consecutive samples of every sensor, so that it lacks nothing.
// A farm that has lost samples which headquarters has can't know that.
func (t *Track) isSliver(g records.Gap, want shape) bool {
	sensors := 0
	for _, l := range t.lanes {
		if !hadMarkers(g) || !runsThrough(l.Stretches, g.Span, want.period) {
			break
		}
		sensors += l.Sensors
	}
	return sensors >= want.sensors
}

// hadMarkers reports whether a source stage has sent a gap's span between markers.
func hadMarkers(g records.Gap) bool { return g.Reason.IsSilence() || !g.Open && !isDamage(g) }

// aroundSlivers returns the pieces whose markers enclosed some spans that have no samples and lack none.
func aroundSlivers(all []*Summary, slivers sample.Spans) (pieces []*Summary) {
	for _, s := range all {
		if slices.ContainsFunc(s.Gaps, func(g records.Gap) bool { return !g.IsNote() && hadMarkers(g) && slivers.Meets(g.Span) }) {
			pieces, slivers = append(pieces, s), slivers.Minus(sample.Spans{s.Span})
		}
	}
	return pieces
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
