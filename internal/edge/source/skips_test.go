package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A sensor has a sample late in each second, at uneven times. It skips the number of the window's first, and of its last.
func TestAPieceTellsOfNumbersThatAreSkippedAcrossItsEnds(t *testing.T) {
	story(t, func(f *farm) {
		timeOf := func(s sample.Time) sample.Time { return f.at(s) + (600+s%3*100)*sample.Millisecond }
		for s := range sample.Time(75) {
			f.runUntil(s + 1)
			e := edgetest.Batch(1, f.span(s, s+1))
			if e.Data = nil; s != 10 && s != 69 {
				e.Data = (&sample.Run{Kind: nacelle.Kind, Sensors: 1, Count: 1, Seq: uint64(s), Start: timeOf(s), Values: make([]byte, 4)}).Append(nil)
			}
			if f.keep("c", e); s+1 == 40 {
				f.raise()
			}
		}
		_, edition := f.late()
		piece, _, err := f.stages["c"].Pull(f.t.Context(), nacelle, f.span(10, 70), edition)
		var skips sample.Spans
		for _, g := range piece.Gaps {
			if _, _, reason, _ := g.Sensors(); reason == records.Skipped {
				skips = skips.Add(g.Unknown.Span)
			}
		}
		want := sample.Spans{{From: f.at(10), To: timeOf(11) - 1}, {From: timeOf(68), To: f.at(70)}}
		if err != nil || !slices.Equal(skips, want) {
			f.t.Errorf("it tells of the skips %v, want %v: %v", skips, want, err)
		}
	})
}
