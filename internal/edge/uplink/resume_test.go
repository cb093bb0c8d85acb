package uplink

import (
	"slices"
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

func TestANewLeaderSendsWhatItsOwnCopiesHavePassedOver(t *testing.T) {
	d, g := drive(29*second, nil, cutOf("a", 1, 0, 1), cutOf("b", 1, 200*milli, 1)), sample.Group{Turbine: 1}
	briefed := []End{{Group: g, From: t0 + 29*second}}
	d.resumed, d.staleFrom = map[sample.Group]sample.Time{g: briefed[0].From}, sample.Forever
	d.now += second / 2
	pulls := d.ask()
	if len(pulls) != 2 {
		t.Fatalf("it pulls %+v", pulls)
	}
	for _, p := range slices.Backward(pulls) {
		if left := d.uncopied(briefed, hasLeft); !slices.Equal(left, briefed) {
			t.Errorf("with the first end still to go, it leaves %+v", left)
		}
		d.pulled(p, &records.Piece{Group: g, Span: p.span}, 0, d.now)
	}
	if left := d.uncopied(briefed, hasLeft); left[0].From != pulls[1].span.To {
		t.Errorf("after both, it leaves %+v", left)
	}
}
