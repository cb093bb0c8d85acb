package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
)

// The primary fails just after a window's end, in whose last seconds the gateway has sent all, or not.
func TestAStandbySendsTheEndOfFieldSamplesOnlyIfTheyAreWholeAndOnTime(t *testing.T) {
	for name, c := range map[string]struct{ lost, late, last sample.Time }{
		"":                   {last: 71},
		"with a gap":         {last: 71, lost: 68},
		"short of the end":   {last: 69},
		"after a long delay": {last: 71, late: 67},
	} {
		story(t, func(f *farm) {
			for s := sample.Time(1); s <= c.last; s++ {
				if f.runUntil(s); s != c.lost && s != c.late {
					f.sendLively("c", s-1, s)
				}
				if s == 41 {
					f.raise()
				}
			}
			if c.late != 0 {
				f.sendLively("c", c.late-1, c.late)
			}
			f.machines["a"].Stop()
			time.Sleep(400 * time.Millisecond)
			span := f.span(66, 70)
			pieces, marks := f.stages["c"].PullCopies(f.t.Context(), 1, sample.KindsOf(nacelle.Kind), span)
			if (len(pieces) == 1) != (name == "") {
				t.Fatalf("%s: it gives %+v", name, pieces)
			}
			for i, piece := range pieces {
				runs, err := codec.Decode(piece.Data)
				if _, isTimed := piece.WithoutTimed(); err != nil || !isTimed || piece.HasGaps() || marks[i].Digest != sample.Digest(runs, span) {
					t.Errorf("the piece has the gaps %+v, and the mark %+v: %v", piece.Gaps, marks[i], err)
				}
				f.wantSamples(runs, span)
			}
		})
	}
}

// All that is left of a window's end lies between two samples.
func TestAStandbySendsAnEndThatHasNoSample(t *testing.T) {
	story(t, func(f *farm) {
		for s := sample.Time(1); s <= 71; s++ {
			f.runUntil(s)
			f.sendLively("c", s-1, s)
			if s == 41 {
				f.raise()
			}
		}
		f.machines["a"].Stop()
		time.Sleep(400 * time.Millisecond)
		span := sample.Span{From: f.at(69) + sample.Millisecond, To: f.at(69) + 2*sample.Millisecond}
		pieces, _ := f.stages["c"].PullCopies(f.t.Context(), 1, sample.KindsOf(nacelle.Kind), span)
		if len(pieces) != 1 || len(pieces[0].Data) > 0 || pieces[0].HasGaps() {
			t.Errorf("it gives %+v", pieces)
		}
	})
}
