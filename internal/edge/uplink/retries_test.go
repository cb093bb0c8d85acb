package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestTenTimesTheMissedReadingsArePulledNoMoreOften(t *testing.T) {
	pulls := func(missed sample.Time) int {
		var gaps []records.Gap
		for i := range missed {
			from := t0 - 25*second + i*50*second/missed
			gaps = append(gaps, records.Gap{Span: sample.Span{From: from, To: from + 10*sample.Millisecond}, Reason: records.SourceSilent, Open: true})
		}
		d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
		d.run(30*second, gaps...)
		count := d.pullCount
		for i := range gaps {
			gaps[i].Open = false
		}
		d.now += records.SilentLimit + closingTime
		if d.run(second, gaps...); len(d.settle(d.now, nil)) != 1 {
			t.Errorf("%d gaps are not closed in the end", missed)
		}
		return count
	}
	if few, many := pulls(100), pulls(1000); many > 2*few {
		t.Errorf("100 take %d pulls, and 1,000 take %d", few, many)
	}
}

func TestAnAlertIsUpdatedByAGapThatWasOutdatedDuringItsPull(t *testing.T) {
	d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	p := d.ask()[0]
	d.reopenAs(reopened(true))
	outdated := map[records.AlertID]state.Outdated{1: {Edition: lateEdition, Parts: []plan.Part{cutOf("b", 1, 0, 1).Wants[0].Part}}}
	d.setOutdated(outdated, func(p *plan.Part) []sample.Group { return []sample.Group{{Turbine: p.Turbines[0]}} })
	answer := func(p *pull, edition uint64) {
		piece := records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{{Span: p.span, Reason: records.SourceSilent, Open: true}}}
		if d.pulled(p, &piece, edition, d.now) {
			d.saved(&piece, edition)
		}
	}
	answer(p, 0)
	d.now += sample.Minute
	for _, p := range d.ask() {
		answer(p, lateEdition)
	}
	if got := d.updated(); len(got) != 1 {
		t.Errorf("it reports %v", got)
	}
}

func TestOldGapsOfOneTimeComeToBeAskedForTogether(t *testing.T) {
	for age := 2 * sample.Minute; age < 15*sample.Minute; age += 7 * second {
		now := lateSpan.To + age
		early, late := askAgainAt(lateSpan, now), askAgainAt(lateSpan, now+13*second)
		for early < late {
			early = askAgainAt(lateSpan, early)
		}
		if early != late && askAgainAt(lateSpan, late) != early {
			t.Fatalf("after %v s, two that were 13 s apart are asked at %v and %v", age.Seconds(), early, late)
		}
	}
}
