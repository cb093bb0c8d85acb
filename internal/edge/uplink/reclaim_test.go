package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// reclaimed has a pull by hand and an alert's under way together, for a window that headquarters has in an earlier edition.
func reclaimed() (d *driver, byHand, forAlert *pull) {
	asked, g := cutOf("hand", 1, 0, 1), sample.Group{Turbine: 1}
	asked.Wants[0].ByHand, asked.Wants[0].Edition, asked.Wants[0].Replaces = true, 5, true
	d = drive(40*second, []records.Have{{Group: g, Spans: sample.Spans{plan.Window(t0)}}}, asked)
	byHand = d.ask()[0]
	d.setCuts(d.now, []*cut.Cut{asked, cutOf("alert", 1, 0, 1)}, func(*plan.Part) []sample.Group { return []sample.Group{g} })
	return d, byHand, d.ask()[0]
}

func TestOnlyTheAlertsPullRetriesAReclaimedSpan(t *testing.T) {
	d, byHand, forAlert := reclaimed()
	d.failed(byHand, d.now)
	d.pulled(forAlert, &records.Piece{Group: forAlert.group, Span: forAlert.span}, 5, d.now)
	if pulls := d.ask(); len(pulls) > 0 {
		t.Errorf("while its check is on its way, it pulls %+v", *pulls[0])
	}
}

func TestAPieceByHandLeavesAReclaimedSpanDoubted(t *testing.T) {
	d, byHand, forAlert := reclaimed()
	d.pulled(byHand, &records.Piece{Group: byHand.group, Span: byHand.span}, 5, d.now)
	d.failed(forAlert, d.now)
	if pulls := d.ask(); len(pulls) != 1 || !pulls[0].doubted {
		t.Errorf("headquarters must be asked first; got %+v", pulls)
	}
}

// Late samples outdate a piece by hand that is on its way, while an alert pulls the same span.
func TestAReclaimedSpanThatHasCrossedIsCheckedAndNotSentAgain(t *testing.T) {
	asked, alert, g := cutOf("hand", 1, 0, 1), cutOf("a", 1, 0, 1), sample.Group{Turbine: 1}
	asked.Wants[0].ByHand = true
	groups := func(*plan.Part) []sample.Group { return []sample.Group{g} }
	d := drive(40*second, nil, asked)
	byHand := d.ask()[0]
	piece := records.Piece{Group: g, Span: byHand.span}
	d.pulled(byHand, &piece, 0, d.now)
	d.setCuts(d.now, []*cut.Cut{asked, alert}, groups)
	forAlert := d.ask()[0]

	late := reopened(true)
	late.Wants[0].Span = piece.Span
	d.setCuts(d.now, []*cut.Cut{asked, late}, groups)
	d.saved(&piece, 0)
	if !d.splitSaved(forAlert, d.now) {
		t.Fatal("the alert's piece goes unchecked")
	}
	if pulls := d.ask(); len(pulls) != 1 || !pulls[0].doubted || pulls[0].span != piece.Span {
		t.Errorf("headquarters must be asked first; got %+v", pulls)
	}
}
