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

const (
	second = sample.Second
	t0     = 1000 * second
)

// cutOf wants one kind of a turbine around an alert.
func cutOf(id string, turbine int, at sample.Time, weight int64) *cut.Cut {
	part := plan.Part{Turbines: []int{turbine}, Kinds: []sample.KindID{0}, Span: plan.Window(t0 + at)}
	return &cut.Cut{ID: id, Rev: 1, Wants: []cut.Want{{Part: part, Weight: weight}}}
}

// driver plays the holders and headquarters for a scheduler.
type driver struct {
	*scheduler
	pullCount int
	now       sample.Time
	sent      []records.Piece
}

func drive(now sample.Time, have []records.Have, cuts ...*cut.Cut) *driver {
	d := &driver{scheduler: newScheduler(have, func(sample.Group) float64 { return 100 }), now: t0 + now}
	d.setCuts(d.now, cuts, func(p *plan.Part) []sample.Group { return []sample.Group{{Turbine: p.Turbines[0]}} })
	return d
}

// run answers each pull a millisecond later, with the gaps that fall in it.
func (d *driver) run(length sample.Time, gaps ...records.Gap) {
	for end := d.now + length; d.now < end; {
		pulls, wakeAt := d.next(d.now, 1<<20, func(satlink.Class, int64) int { return 0 })
		d.pullCount += len(pulls)
		if d.now += sample.Millisecond; len(pulls) == 0 {
			d.now = max(d.now, min(wakeAt, end))
		}
		for _, p := range pulls {
			piece := records.Piece{Group: p.group, Span: p.span}
			for _, gap := range gaps {
				if gap.Span = gap.Span.Clip(p.span); !gap.Span.Empty() {
					piece.Gaps = append(piece.Gaps, gap)
				}
			}
			if d.pulled(p, &piece, 0, d.now) {
				d.sent = append(d.sent, piece)
				d.saved(&piece, 0)
			}
		}
	}
}

func (d *driver) covered() (spans sample.Spans, total sample.Time) {
	for _, p := range d.sent {
		spans, total = spans.Add(p.Span), total+p.Span.Len()
	}
	return spans, total
}

func TestOverlappingCutsCostTheirUnion(t *testing.T) {
	saved := sample.Span{From: t0 - 10*second, To: t0}
	d := drive(0, []records.Have{{Group: sample.Group{Turbine: 1}, Spans: sample.Spans{saved}}}, cutOf("a", 1, 0, 1), cutOf("b", 1, 5*second, 1))
	if d.run(29 * second); len(d.settle(d.now, nil)) > 0 {
		t.Error("a cut ends before its window")
	}
	d.run(10 * second)
	want := sample.Spans{saved}.Holes(plan.Window(t0).Hull(plan.Window(t0 + 5*second)))
	if got, total := d.covered(); !slices.Equal(got, want) || total != want.Len() {
		t.Errorf("sent %v s in %v, want %v", total.Seconds(), got, want)
	}
	if settled := d.settle(d.now, map[string]bool{"b": true}); len(settled) != 1 || settled[0].Cut != "a" || len(settled[0].Left) > 0 {
		t.Errorf("want the sealed cut to end, got %+v", settled)
	}
}

func TestShortPictureGoesFirst(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("storm", 1, 0, 5*cut.Heavy), cutOf("single", 2, 5*second, 1000))
	if pulls, _ := d.next(d.now, 1, func(satlink.Class, int64) int { return 0 }); len(pulls) != 1 || pulls[0].group.Turbine != 2 {
		t.Errorf("with room for one piece, the pulls are %+v", pulls)
	}
}

func TestLoneAlertOvertakesARuleThatFiredEverywhere(t *testing.T) {
	flood := &cut.Cut{ID: "flood", Rev: 1}
	for turbine := 10; turbine < 1000; turbine++ {
		flood.Wants = append(flood.Wants, cutOf("", turbine, 0, 6000).Wants...)
	}
	d := drive(sample.Minute, nil, flood, cutOf("single", 2, 5*second, 6000))
	if pulls, _ := d.next(d.now, 1, func(satlink.Class, int64) int { return 0 }); len(pulls) != 1 || pulls[0].group.Turbine != 2 {
		t.Errorf("with room for one piece, the pulls are %+v", pulls)
	}
}

func TestOpenGapStarvesNoOtherCut(t *testing.T) {
	d := drive(0, nil, cutOf("a", 1, 0, 1), cutOf("b", 1, 20*second+123*sample.Millisecond, 1))
	d.run(2*sample.Minute, records.Gap{Span: sample.Span{From: t0, To: sample.Forever}, Reason: records.SourceSilent, Open: true})
	if got, _ := d.covered(); !got.Covers(d.cuts["b"].Wants[0].Span) {
		t.Errorf("headquarters has heard only of %v", got)
	}
}

func TestOpenGapIsSentOnlyWhenItChanges(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	silent := records.Gap{Span: plan.Window(t0), Reason: records.SourceSilent, Open: true}
	lost := records.Gap{Span: plan.Window(t0), Reason: records.EdgesAway, Open: true}
	for i, gaps := range [][]records.Gap{{silent}, {lost}, {silent}, nil} {
		if d.run(sample.Minute, gaps...); len(d.sent) != i+1 || !slices.Equal(d.sent[i].Gaps, gaps) {
			t.Fatalf("after %d changes, headquarters has %+v", i+1, d.sent)
		}
	}
}

func TestOpenGapIsSentAgainAfterAFinalOneThatWasOutOfDate(t *testing.T) {
	silent := records.Gap{Span: lateSpan, Reason: records.SourceSilent, Open: true}
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	d.run(sample.Millisecond, silent)
	d.now += sample.Minute
	p := d.ask()[0]
	d.reopenAs(reopened(false))
	final := records.Gap{Span: lateSpan, Reason: records.SourceDropped}
	d.pulled(p, &records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{final}}, lateEdition-1, d.now)
	p = d.wantAsked(t, lateSpan)
	if !d.pulled(p, &records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{silent}}, lateEdition, d.now) {
		t.Error("headquarters is left with the final gap")
	}
}
