package uplink

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway's message may end between two sensors. A piece then has some sensors silent for a moment, next to an open gap.
// Headquarters takes such a silence for final. So if the gap were filled first, it would blame them for samples that the farm has.

// seamPatience ends the wait for a seam that no late sample bears on, and that will therefore never be sent again.
const seamPatience = 30 * sample.Second

// seam is such a moment, of which headquarters has had no later edition.
type seam struct {
	records.Seam
	edition      uint64
	awaitedSince sample.Time
}

// noteSeams takes those of a piece that is being sent, or that headquarters has from an earlier connection.
func (s *scheduler) noteSeams(seams []records.Seam, edition uint64) {
	for _, one := range seams {
		sh := s.group(one.Group)
		sh.seams = append(sh.seams, seam{Seam: one, edition: edition})
	}
}

// closeSeams takes spans whose samples headquarters has saved in some edition.
func (sh *shipped) closeSeams(spans sample.Spans, edition uint64) {
	sh.seams = slices.DeleteFunc(sh.seams, func(s seam) bool { return s.edition < edition && spans.Meets(s.Span) })
}

// awaitsSeam reports whether a piece must wait, because it fills the gap next to a seam.
func (sh *shipped) awaitsSeam(piece *records.Piece, now sample.Time) bool {
	for i := range sh.seams {
		next := &sh.seams[i]
		if !piece.Filled().Meets(next.Border) || !piece.Span.Clip(next.Span).Empty() {
			continue
		}
		if next.awaitedSince = cmp.Or(next.awaitedSince, now); now < next.awaitedSince+seamPatience || !sh.saved.Covers(next.Span) {
			return true
		}
	}
	return false
}

// awaitsNeighbour is awaitsSeam for a gap of field samples next to a span that is out of date at headquarters.
// That may end in a seam that no one piece shows, since the gap came in another.
func (sh *shipped) awaitsNeighbour(piece *records.Piece, now sample.Time) bool {
	if len(sh.doubted)+len(sh.replacing) == 0 {
		sh.waitedSince = 0
		return false
	}
	coming := sh.doubted.Union(sh.replacing)
	for _, gap := range sh.told {
		if gap.Reason != assemble.NotArrived {
			coming = coming.Minus(sample.Spans{gap.Span})
		}
	}
	_, isField := piece.WithoutTimed()
	isBeside := func(s sample.Span) bool {
		return sh.open.Meets(s) && coming.Meets(sample.Span{From: s.From - 1, To: s.To + 1})
	}
	if !isField || !slices.ContainsFunc(piece.Filled(), isBeside) {
		return false
	}
	sh.waitedSince = cmp.Or(sh.waitedSince, now)
	return now < sh.waitedSince+seamPatience
}
