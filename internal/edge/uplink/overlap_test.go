package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
)

// A storm's piece of a lone alert's turbine is in the link's queue, when a smaller storm overtakes it for minutes.
func TestALonePictureDoesNotWaitWithAnotherAlertsPiece(t *testing.T) {
	large, small := picture(1, 100, 0), picture(2, 20, second)
	large.Wants, small.Wants = large.Wants[1:], small.Wants[1:]
	lone := picture(1, 1, 2*second)
	lone.ID = "lone"
	w := &wire{bits: 4e5, bytes: steadily(1000)}
	w.play(33*second, large, small, lone)
	for _, g := range groupsOf(&lone.Wants[1].Part) {
		if !w.sent[g].Covers(lone.Wants[1].Span) {
			t.Errorf("a second after its window, %v has %v", g, w.sent[g])
		}
	}
}

func TestTheEndOfALoneWindowNeverGoesAsALaterOnesBulk(t *testing.T) {
	d := drive(0, nil, cutOf("a", 1, 0, 1), cutOf("b", 1, 7900*sample.Millisecond, 1), cutOf("c", 1, 11900*sample.Millisecond, cut.Heavy))
	end := sample.Span{From: t0 + 29*second, To: t0 + 30*second}
	for ; d.now < end.To+second; d.now += 20 * sample.Millisecond {
		for _, p := range d.ask() {
			if p.class != satlink.Tail && !p.span.Clip(end).Empty() {
				t.Errorf("%v goes as bulk", p.span)
			}
		}
	}
}
