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
	acknowledged := d.sentThrough(g, false)
	late := reopened(true)
	late.Wants[0].Span = sample.Span{From: acknowledged - second, To: acknowledged}
	d.reopenAs(late)
	p := d.wantAsked(t, late.Wants[0].Span)
	d.pulled(p, &records.Piece{Group: g, Span: p.span}, lateEdition, d.now)
	if from := d.sentThrough(g, false); from != acknowledged {
		t.Errorf("it would send %v s again", (acknowledged - from).Seconds())
	}
}
