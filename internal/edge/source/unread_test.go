package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// streamLate has the gateway send each second of a span, some seconds after it ends.
func (f *farm) streamLate(from, to, late sample.Time) {
	for s := from; s < to; s++ {
		f.runUntil(s + 1 + late)
		f.send(s, s+1)
	}
	time.Sleep(300 * time.Millisecond)
}

// holdBack has an edge say that it has read the turbine's gateway only so far.
func (f *farm) holdBack(from sample.Time) {
	f.stages["b"].Backlogs.Tell(mesh.Unread{1: {Kinds: sample.KindsOf(nacelle.Kind), From: f.at(from)}})
	time.Sleep(100 * time.Millisecond)
}

func TestAGatewayIsBlamedOnlyWhileItIsLateByItsOwnDoing(t *testing.T) {
	story(t, func(f *farm) {
		wantProblems := func(when string, want int) {
			if got := f.stages["a"].Problems(); len(got) != want {
				t.Errorf("%s, the problems are %q", when, got)
			}
		}
		f.streamLate(0, 30, 36)
		wantProblems("while it is late", 1)
		f.holdBack(30)
		wantProblems("while the farm holds it back", 0)
		f.streamLate(30, 40, 36)
		wantProblems("once the farm has said no more of that", 1)
		f.send(40, 76)
		f.stream(76, 78)
		wantProblems("once it has caught up", 0)
	})
}

func TestWhatTheFarmHasYetToReadIsNoSilenceOfTheSource(t *testing.T) {
	story(t, func(f *farm) {
		wantReason := func(when string, want records.Reason) {
			piece := f.wantPiece(f.span(10, 70), 0, f.span(10, 50))
			if gap := piece.Gaps[0]; gap.Reason != want || !gap.Open || gap.Span != f.span(50, 70) {
				t.Errorf("%s, the gaps are %+v", when, piece.Gaps)
			}
		}
		f.stream(0, 40)
		f.raise()
		f.stream(40, 50)
		f.runUntil(80)
		f.holdBack(50)
		wantReason("while the farm is behind", "not_arrived")
		f.stages["b"].Backlogs.Tell(nil)
		f.runUntil(81)
		wantReason("once it has read all that was sent", records.SourceSilent)
	})
}
