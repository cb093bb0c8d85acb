package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Late samples put the last that was saved in doubt, and the connection ends while their check is on its way.
func TestTheNextSessionBeginsAfterASpanThatIsBeingChecked(t *testing.T) {
	d, g := drive(sample.Minute, nil, cutOf("a", 1, 0, 1)), sample.Group{Turbine: 1}
	d.run(second)
	acknowledged := d.sentThrough(g, false, hasLeft)
	late := reopened(true)
	late.Wants[0].Span = sample.Span{From: acknowledged - second, To: acknowledged}
	d.reopenAs(late)
	p := d.wantAsked(t, late.Wants[0].Span)
	d.pulled(p, &records.Piece{Group: g, Span: p.span}, lateEdition, d.now)
	if from := d.sentThrough(g, false, hasLeft); from != acknowledged {
		t.Errorf("it would send %v s again", (acknowledged - from).Seconds())
	}
}

func hasLeft([]byte) bool { return false }

func TestADeputySendsWhatStillWaitedForTheLink(t *testing.T) {
	d, g := drive(0, nil, cutOf("a", 1, 0, 1)), sample.Group{Turbine: 1}
	d.run(29 * second)
	d.now += second
	p := d.ask()[0]
	d.pulled(p, &records.Piece{Group: g, Span: p.span}, 0, d.now)
	if ends := d.ends(d.now, true, func([]byte) bool { return true }); len(ends) != 1 || ends[0].From != p.span.From {
		t.Errorf("while it waits, the ends are %+v", ends)
	}
	if ends := d.ends(d.now, true, hasLeft); len(ends) > 0 {
		t.Errorf("once it has left, the ends are %+v", ends)
	}
}
