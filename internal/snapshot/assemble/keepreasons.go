package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// KeepReasons is for a piece from a farm that has lost its past, and so takes all that it lacks for lost with its disks.
// Where the farm has said before why there were no samples, that reason stands, and is now final.
func KeepReasons(source Source, place Place, piece *records.Piece) error {
	isLost := func(g records.Gap) bool { return g.Reason == records.CopiesLost && g.Unknown == nil }
	if !slices.ContainsFunc(piece.Gaps, isLost) {
		return nil
	}
	track, err := LoadTrack(source, place, piece.Span)
	if err != nil {
		return err
	}
	var gaps []records.Gap
	for _, gap := range piece.Gaps {
		if !isLost(gap) {
			gaps = append(gaps, gap)
			continue
		}
		var explained sample.Spans
		for _, old := range track.gaps {
			old.Span = old.Span.Clip(gap.Span)
			if isKnown := old.Reason.IsSilence() || !old.Open && !isDamage(old); isKnown && !old.Span.Empty() {
				old.Open = false
				gaps, explained = append(gaps, old), explained.Add(old.Span)
			}
		}
		gaps = append(gaps, records.CutGaps([]records.Gap{gap}, explained)...)
	}
	piece.Gaps = gaps
	return nil
}
