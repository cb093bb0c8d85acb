package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// The lane has just moved here. Headquarters keeps what it has from the last primary, unless it is told that samples have gone.
func TestAFeedSaysWhereALateChangeHasTakenSamplesBack(t *testing.T) {
	s := &story{shape: Shape{Kind: kind, Sensors: 1, Period: second}}
	s.send(second, Reading{Time: t0 + second, Value: 1, Session: 1})
	s.send(3*second, Reading{Time: t0 + 3*second, Value: 1, Session: 1, Source: uint32(AgeOf(2 * second))})
	change, voided := Reading{Time: t0 + 1500*ms, Value: 2, Session: 1}, between(1500*ms-1, 5*second)
	s.add(4*second, VoidOvertaken(0, kind, change, voided, 0))
	s.send(4*second, change, Reading{Time: t0 + 2500*ms, Value: 2, Session: 1}, Reading{Time: t0 + 3500*ms, Value: 2, Session: 1})
	got, _ := NewFeed(s.shape, s.entries, t0+2*second).Take(t0+4*second, true)
	if made := (sample.Span{From: t0 + 3*second - 1, To: t0 + 3*second}); !got.Span.Has(made.To) || !got.Emptied.Covers(made) {
		t.Errorf("it gives %v, of which %v is emptied", got.Span, got.Emptied)
	}
}
