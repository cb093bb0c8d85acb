package hq_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestACopyCompletesARecordAndReplacesNoConnection(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		scope, f, spare := r.alert(r.rule("read wind speed | critical if above 50"), 1, 1, sample.Now()), r.connected(1), r.farm(1)
		f.raise(scope)
		pieces := r.pieces(scope, 1, always)
		spare.dial(r.machines[2])
		spare.post(records.Up{Copy: records.Marshal(records.Up{N: 1, Pieces: pieces, Marks: marksOf(pieces, 0)})})
		f.awaitVerdict(scope, records.Complete, 1, promptly)

		// A later one may be older than what has come meanwhile, so it overrules nothing.
		other := []records.Piece{{Group: pieces[0].Group, Span: pieces[0].Span, Gaps: []records.Gap{records.Note(pieces[0].Span, records.Moved)}}}
		spare.post(records.Up{Copy: records.Marshal(records.Up{N: 2, Pieces: other, Marks: marksOf(other, 9)})})
		f.wait(time.Minute)
		if f.verdict(scope).Revision != 1 || spare.isSaved(1) || f.pipe.isClosed() {
			r.Errorf("the verdict is %+v, the copy is acknowledged: %t, the connection is closed: %t", f.verdict(scope), spare.isSaved(1), f.pipe.isClosed())
		}
	})
}

func TestPiecesThatOvertakeTheHelloLeaveItRoom(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.farm(1)
		f.dial(r.any())
		var early []uint64
		for piece := r.pieces(scope, 1, always)[:1]; len(early) < 300; {
			early = append(early, f.post(records.Up{Pieces: piece}))
		}
		if time.Sleep(time.Second); slices.ContainsFunc(early, f.isSaved) {
			r.Error("a piece was acknowledged before the hello")
		}
		f.post(records.Up{Hello: &records.Hello{ListsFollow: true}})
		r.await("the last piece", promptly, func() bool { return f.isSaved(early[len(early)-1]) })
		f.post(records.Up{Lists: &records.Lists{Active: map[records.AlertID]int{7: 1}}})
		f.awaitDown("a question about the listed alert", func(d *records.Down) bool { return slices.Contains(d.Unknown, 7) })
	})
}
