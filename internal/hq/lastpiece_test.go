package hq_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An open gap keeps the record waiting, and the pause between its revisions has grown to minutes.
func TestARecordSoonStopsSayingThatSamplesHaveNotArrived(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		pieces := r.pieces(scope, 1, always)
		pieces[1].Data, pieces[1].Gaps = nil, []records.Gap{{Span: pieces[1].Span, Reason: records.FarmDown, Open: true}}
		f.ship(1, pieces[1:]...)
		for from := pieces[0].Span.From; from < pieces[0].Span.To; from += 2 * sample.Second {
			f.wait(20 * time.Second)
			f.ship(1, r.pieces(scope, 1, sample.Span{From: from, To: from + 2*sample.Second})[0])
		}
		f.wait(30 * time.Second)
		p := r.picture(r.any(), scope, f.verdict(scope).Revision)
		if slices.ContainsFunc(p.Missing, func(m assemble.Missing) bool { return m.Awaited() }) {
			r.Errorf("30 s after its last piece, the record lacks %+v", p.Missing)
		}
	})
}
