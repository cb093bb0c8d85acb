package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// checkIn asks whether headquarters has a piece's samples, and wants a yes.
func (f *farm) checkIn(edition uint64, p records.Piece) {
	mark := snapshottest.Marked(p, edition).Mark
	f.send(records.Up{Check: &records.Check{Group: p.Group, Span: p.Span, Digest: mark.Digest}, Marks: []records.Mark{mark}})
}

func TestSamplesOfAnEarlierEditionNeedNotCrossAgain(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		first, _ := r.causes(scope)
		second, _ := r.causes(scope, scope.Window.To)
		f.ship(1, first)
		f.ship(2, second)
		f.checkIn(3, first)
		match := must.Get(assemble.Compare(r.any().Stored(), scope.Groups()[0].Place, first.Span, snapshottest.Marked(first, 3).Mark.Digest))
		if !match.Same || match.Replaced {
			r.Errorf("they are stored: %t, and still replaced: %t", match.Same, match.Replaced)
		}
	})
}

func TestACompleteRecordIsRevisedForUndatedSamplesOnlyIfTheyStay(t *testing.T) {
	t.Run("they move", func(t *testing.T) { undatedSamples(t, false) })
	t.Run("they stay", func(t *testing.T) { undatedSamples(t, true) })
}

func undatedSamples(t *testing.T, stay bool) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		doubt := func(is bool) {
			scope.Alert.Checking, scope.Alert.Undated, scope.Alert.Rev = is, is, scope.Alert.Rev+1
			f.raise(scope)
		}
		pieces := r.pieces(scope, 1, always)
		f.ship(1, pieces...)
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		doubt(true)
		other, _ := r.causes(scope, scope.Window.To)
		f.ship(2, other)
		f.wait(time.Duration(records.LongestDoubt))
		if stay {
			doubt(false)
			f.awaitVerdict(scope, records.Complete, 2, promptly)
			return
		}
		f.checkIn(3, pieces[0])
		doubt(false)
		f.stays(scope, 1)
	})
}
