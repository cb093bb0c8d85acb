package uplink

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const lateEdition = 7

var lateSpan = sample.Span{From: t0, To: t0 + 10*second}

// reopened is a cut that wants lateSpan again.
func reopened(replaces bool) *cut.Cut {
	c := cutOf("a", 1, 0, 1)
	c.Rev = lateEdition
	c.Wants[0].Span, c.Wants[0].Edition, c.Wants[0].Replaces = lateSpan, lateEdition, replaces
	return c
}

func (d *driver) reopenAs(c *cut.Cut) {
	d.setCuts(d.now, []*cut.Cut{c}, func(p *plan.Part) []sample.Group { return []sample.Group{{Turbine: p.Turbines[0]}} })
}

// ask returns the pulls that are due a second later.
func (d *driver) ask() []*pull {
	d.now += second
	pulls, _ := d.next(d.now, 1<<20, func(satlink.Class, int64) int { return 0 })
	return pulls
}

// wantAsked checks that exactly one span is pulled again, in the late edition.
func (d *driver) wantAsked(t *testing.T, span sample.Span) *pull {
	t.Helper()
	if settled := d.settle(d.now, nil); len(settled) > 0 {
		t.Fatalf("the cut ends without the late samples: %+v", settled)
	}
	pulls := d.ask()
	if len(pulls) != 1 || pulls[0].span != span || pulls[0].edition != lateEdition {
		t.Fatalf("it makes %d pulls, want one of %v: %v", len(pulls), span, pulls)
	}
	return pulls[0]
}

func TestLateSamplesAreSentOnlyWhereAPieceHadAGap(t *testing.T) {
	gap := records.Gap{Span: sample.Span{From: t0 + 2*second, To: t0 + 4*second}, Reason: records.SourceSilent}
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	d.run(second, gap)
	d.reopenAs(reopened(false))
	p := d.wantAsked(t, gap.Span)

	piece := records.Piece{Group: p.group, Span: p.span}
	d.pulled(p, &piece, lateEdition, d.now)
	d.saved(&piece, lateEdition)
	d.reopenAs(reopened(false))
	if pulls, settled := d.ask(), d.settle(d.now, nil); len(pulls) > 0 || len(settled) != 1 || len(settled[0].Left) > 0 {
		t.Errorf("once that is saved, it pulls %v and settles %+v", pulls, settled)
	}
}

func TestLateSamplesThatLieAmongOthersHaveTheirWholeSpanSentAgain(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	d.run(second)
	d.reopenAs(reopened(true))
	d.wantAsked(t, lateSpan)
}

func TestAPieceThatWasOnItsWayDoesNotStandForALaterEdition(t *testing.T) {
	for _, reopenedAt := range []string{"the holder", "the link"} {
		t.Run(reopenedAt, func(t *testing.T) {
			d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
			p := d.ask()[0]
			piece := records.Piece{Group: p.group, Span: p.span}
			if reopenedAt == "the holder" {
				d.reopenAs(reopened(true))
			}
			d.pulled(p, &piece, lateEdition-1, d.now)
			d.reopenAs(reopened(true))
			d.saved(&piece, lateEdition-1)
			d.wantAsked(t, lateSpan)
		})
	}
}

// Samples can be moved away again, so a span may be back at what headquarters has when it checks.
func TestASpanIsNotCheckedWhileAnEarlierPieceIsOnItsWay(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	p := d.ask()[0]
	piece := records.Piece{Group: p.group, Span: p.span}
	d.pulled(p, &piece, lateEdition-1, d.now)
	d.reopenAs(reopened(true))
	if pulls := d.ask(); len(pulls) > 0 {
		t.Fatalf("it pulls %v", pulls)
	}
	d.saved(&piece, lateEdition-1)
	d.wantAsked(t, lateSpan)
}

func TestWhatIsLeftOfACutKeepsItsEdition(t *testing.T) {
	c := reopened(true)
	c.Wants[0].Turbines = []int{1, 2}
	d := drive(sample.Minute, nil)
	d.known = sample.Spans{{To: sample.Forever}}
	d.setCuts(d.now, []*cut.Cut{c}, func(*plan.Part) []sample.Group { return []sample.Group{{Turbine: 1}, {Turbine: 2}} })
	for _, p := range d.ask() {
		piece := records.Piece{Group: p.group, Span: p.span}
		if p.group.Turbine == 2 {
			piece.Gaps = []records.Gap{{Span: p.span, Reason: records.SourceSilent, Open: true}}
		}
		d.pulled(p, &piece, lateEdition, d.now)
		d.saved(&piece, lateEdition)
	}
	settled := d.settle(d.now, nil)
	if len(settled) != 1 || len(settled[0].Left) != 1 || settled[0].Left[0].Edition != lateEdition {
		t.Errorf("it settles %+v", settled)
	}
}

func TestAPieceThatAlreadyHasTheLateSamplesIsNotSentTwice(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	p := d.ask()[0]
	d.reopenAs(reopened(true))
	piece := records.Piece{Group: p.group, Span: p.span}
	d.pulled(p, &piece, lateEdition, d.now)
	d.saved(&piece, lateEdition)
	if pulls := d.ask(); len(pulls) > 0 || !slices.Equal(d.group(p.group).saved, sample.Spans{p.span}) {
		t.Errorf("it pulls %v, and has saved %v", pulls, d.group(p.group).saved)
	}
}

func TestAPieceThatFailedItsDigestIsPulledAgain(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	p := d.ask()[0]
	piece := records.Piece{Group: p.group, Span: p.span}
	d.pulled(p, &piece, 1, d.now)
	d.refused(p, &piece, 1, d.now)
	if pulls, saved := d.ask(), d.group(p.group).saved; len(pulls)+len(saved) > 0 {
		t.Errorf("at once, it pulls %v and has saved %v", pulls, saved)
	}
	d.now += 30 * second
	if pulls := d.ask(); len(pulls) != 1 || pulls[0].span != p.span {
		t.Errorf("later, it pulls %v", pulls)
	}
}

func TestAnOpenGapThatWasOutOfDateIsFilledOnlyOnce(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	p := d.ask()[0]
	d.reopenAs(reopened(false))
	gap := records.Gap{Span: lateSpan, Reason: records.EdgesAway, Open: true}
	d.pulled(p, &records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{gap}}, lateEdition-1, d.now)
	p = d.wantAsked(t, lateSpan)
	d.pulled(p, &records.Piece{Group: p.group, Span: p.span}, lateEdition, d.now)
	d.run(sample.Minute)
	if len(d.sent) > 0 {
		t.Errorf("it sends again %+v", d.sent)
	}
}

// Another edge's recorder may still have the span from before. Headquarters would store that, and pass it over.
func TestAnEarlierEditionDoesNotFillAGapThatTookValuesBack(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	p := d.ask()[0]
	piece := records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{{Span: p.span, Reason: records.EdgesAway, Open: true, Doubted: true}}}
	d.pulled(p, &piece, lateEdition, d.now)
	d.saved(&piece, lateEdition)
	piece.Gaps = nil
	for _, edition := range []uint64{lateEdition - 1, lateEdition} {
		d.now += 2 * second
		pulls := d.ask()
		if len(pulls) != 1 || pulls[0].span != p.span {
			t.Fatalf("before edition %d, it pulls %v", edition, pulls)
		}
		if isSent := d.pulled(pulls[0], &piece, edition, d.now); isSent != (edition == lateEdition) {
			t.Fatalf("edition %d is sent: %v", edition, isSent)
		}
	}
}
