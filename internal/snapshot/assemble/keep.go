package assemble

import (
	"cmp"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Keep adds to a piece the samples that a source already has of its span, and that the piece would take away.
// A later edition comes from the farm's logs, which may since have lost what the first one had. So only a
// note that samples have moved lets any go. The piece must have passed Summarize. Keep returns how many it added.
func Keep(source Source, place Place, piece *records.Piece) (added int, err error) {
	if len(piece.Filled()) == 0 {
		return 0, nil // A gap takes nothing away.
	}
	track, err := LoadTrack(source, place, piece.Span)
	if err != nil {
		return 0, err
	}
	guarded := piece.Filled().Minus(track.filled.Holes(piece.Span)).Minus(movedIn(piece.Gaps))
	if len(guarded) == 0 {
		return 0, nil
	}
	had, err := ReadRuns(source, place, piece.Span, Choice{Unfilled: guarded.Holes(piece.Span), Replaced: track.replaced})
	if errors.Is(err, ErrDamaged) {
		return 0, nil // The piece is all that can be had.
	}
	if err != nil {
		return 0, err
	}
	has, err := decode(piece)
	if err != nil {
		return 0, err
	}
	sensors := make([][]sample.Point, max(sensorsIn(had), sensorsIn(has)))
	var caveats records.Caveats
	for i := range sensors {
		own := appendPoints(nil, has, i)
		lacking := lackingFrom(own, appendPoints(nil, had, i))
		sensors[i], added = withPoints(own, lacking), added+len(lacking)
		caveats = append(caveats, timingsOf(track, i, lacking)...)
	}
	if added > 0 {
		piece.Gaps = slices.Concat(piece.Gaps, caveats.Joined().Notes())
		runs := new(column.Packer).Append(nil, place.Kind, sensors)
		piece.Data, piece.Mark.Digest = codec.Encode(runs), sample.Digest(runs, piece.Span)
	}
	return added, nil
}

// timingsOf returns what a track says of the times of some of a sensor's samples.
func timingsOf(track *Track, sensor int, points []sample.Point) (list records.Caveats) {
	if len(points) == 0 {
		return nil
	}
	for _, c := range track.caveats.times.Within(sample.Span{From: points[0].Time - 1, To: points[len(points)-1].Time}) {
		if c.Has(sensor) {
			c.First, c.Count = sensor, 1
			list = append(list, c)
		}
	}
	return list
}

func sensorsIn(runs []byte) (count int) {
	for r := range sample.Runs(runs) {
		count = max(count, r.First+r.Sensors)
	}
	return count
}

func isRestated(p sample.Point) bool { return p.Quality&sample.Restated != 0 }

// lackingFrom returns the real ones among some earlier samples of a sensor, for which a later list has none.
// A sample is known by its source time. One at the same farm time leaves it no room.
func lackingFrom(later, earlier []sample.Point) []sample.Point {
	sourceTimes, farmTimes := map[sample.Time]bool{}, map[sample.Time]bool{}
	for _, p := range later {
		if !isRestated(p) {
			sourceTimes[p.Time-p.Offset], farmTimes[p.Time] = true, true
		}
	}
	return slices.DeleteFunc(earlier, func(p sample.Point) bool {
		return isRestated(p) || sourceTimes[p.Time-p.Offset] || farmTimes[p.Time]
	})
}

// withPoints merges real samples into a sensor's, in place of any restated at the same times.
func withPoints(own, more []sample.Point) []sample.Point {
	all := append(more, own...)
	slices.SortStableFunc(all, func(a, b sample.Point) int { return cmp.Compare(a.Time, b.Time) })
	return slices.CompactFunc(all, func(a, b sample.Point) bool { return a.Time == b.Time })
}
