package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnAlertIsOutdatedUntilItsLateSamplesAreSaved(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	d.run(second)
	d.reopenAs(reopened(true))
	outdated := map[records.AlertID]state.Outdated{1: {Edition: lateEdition, Parts: []plan.Part{cutOf("b", 1, 0, 1).Wants[0].Part}}}
	d.setOutdated(outdated, func(p *plan.Part) []sample.Group { return []sample.Group{{Turbine: p.Turbines[0]}} })
	for want, gaps := range [][]records.Gap{{{Span: lateSpan, Reason: records.EdgesAway, Open: true}}, nil} {
		d.now += sample.Minute
		p := d.ask()[0]
		piece := records.Piece{Group: p.group, Span: p.span, Gaps: gaps}
		d.pulled(p, &piece, lateEdition, d.now)
		if got := d.updated(); len(got) > 0 {
			t.Fatalf("before a piece with the gaps %v is saved, it reports %v", gaps, got)
		}
		d.saved(&piece, lateEdition)
		if got := append(d.updated(), d.updated()...); len(got) != want {
			t.Fatalf("after a piece with the gaps %v, it reports %v", gaps, got)
		}
	}
}

// An alert reclaims a span whose piece is on its way, and its own pull brings only a gap.
func TestAnAlertIsUpdatedByAPieceThatItHadReclaimed(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	d.run(second)
	d.reopenAs(reopened(true))
	outdated := map[records.AlertID]state.Outdated{1: {Edition: lateEdition, Parts: []plan.Part{cutOf("b", 1, 0, 1).Wants[0].Part}}}
	d.setOutdated(outdated, func(p *plan.Part) []sample.Group { return []sample.Group{{Turbine: p.Turbines[0]}} })
	p := d.ask()[0]
	d.group(p.group).lend(p)
	whole := records.Piece{Group: p.group, Span: p.span}
	d.pulled(p, &whole, lateEdition, d.now)
	d.now += sample.Minute
	gap := records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{{Span: p.span, Reason: "not_arrived", Open: true}}}
	d.pulled(d.ask()[0], &gap, lateEdition, d.now)
	d.saved(&whole, lateEdition)
	d.saved(&gap, lateEdition)
	if got := d.updated(); len(got) != 1 {
		t.Errorf("it reports %v", got)
	}
}
