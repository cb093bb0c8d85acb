package assemble

import (
	"fmt"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// checksValue reports whether the farm answers for an alert's value. Release 0.1.0, whose
// alerts have no standing, did not judge late input again.
func checksValue(a *records.Alert) bool { return a.Standing != "" }

// NeedsDeriving reports whether Derive has anything to do for an alert, which may be a later word on the scope's.
func (s *Scope) NeedsDeriving(a *records.Alert) bool {
	return s.Rule != nil && (len(s.Rule.Plan.Steps) > 0 || checksValue(a))
}

// DerivedFrom is the span of the causes that Derive needs. With no steps it only checks the alert's value.
func (s *Scope) DerivedFrom() sample.Span {
	if len(s.Rule.Plan.LiveSteps()) == 0 && s.Alert.Lead > plan.Lead {
		return sample.Span{From: s.Parts[0].Span.From, To: s.Alert.Time}
	}
	if len(s.Rule.Plan.LiveSteps()) == 0 {
		return sample.Span{From: s.Window.From, To: s.Alert.Time}
	}
	return s.Parts[0].Span
}

// checkValue compares the alert's value with what the samples give at its time.
func (d *deriver) checkValue(tested []stage.Reading, causes *Sheet) {
	a := d.Alert
	if !d.cond.HasKey(d.Catalog, a.Farm, a.Key) { // A farm on release 0.2.0 can raise one just before an import.
		d.out.Missing = append(d.out.Missing, Missing{
			StreamID: StreamID{a.Farm, len(d.cond.Steps), a.Key}, Streams: 1, Span: sample.Span{From: a.Time, To: a.Time}, Reason: ValueMismatch,
			Detail: "The catalogue of the alert's time has no turbine that it could be about, so its farm saved none of its causes.",
		})
		return
	}
	if !checksValue(a) || stage.IsSilence(d.cond, a.Severity, a.Value) {
		return
	}
	if len(tested) == 0 || slices.ContainsFunc(tested, func(t stage.Reading) bool { return t.Value == a.Value }) {
		return
	}
	if d.lacksCauses(causes, d.testedNoMore) {
		return // The record lists those, and cannot say what the whole would give.
	}
	nearest := tested[0]
	for _, t := range tested {
		if math.IsNaN(nearest.Value) || math.Abs(t.Value-a.Value) < math.Abs(nearest.Value-a.Value) {
			nearest = t
		}
	}
	d.out.Value = &nearest.Value
	if a.Standing == records.Withdrawn {
		return
	}
	given := fmt.Sprintf("give %v", nearest.Value)
	if math.IsNaN(nearest.Value) {
		given = "give no value"
	}
	// A farm that has lost some of the input can't judge the alert again, although that input may be here.
	isFinal := slices.ContainsFunc(a.Seals, func(seal records.Seal) bool { return seal.Rebuilt && !seal.Open && !seal.Outdated })
	why := "The farm may be judging late samples, or still sending them."
	if isFinal {
		why = "The farm no longer had all of the rule's input when it judged the alert."
	}
	d.out.Missing = append(d.out.Missing, Missing{
		StreamID: StreamID{a.Farm, len(d.cond.Steps), nearest.Key}, Streams: 1,
		Span: sample.Span{From: a.Time, To: a.Time}, Reason: ValueMismatch, Open: !isFinal,
		Detail: fmt.Sprintf("The alert's value is %v, but at its time the saved samples %s. %s", a.Value, given, why),
	})
}

// IsWhole reports whether Derive has made every check from a sheet, and each has passed. Nothing that comes later can then change its result.
func (s *Scope) IsWhole(d *Derived, causes *Sheet) bool {
	return causes.Fills(s.DerivedFrom()) && !s.lacksCauses(causes, false) && (d == nil || len(d.Missing) == 0)
}

// lacksCauses reports whether the farm may have had samples that bear on the alert's value, and that a sheet lacks.
// Derive then leaves that value unchecked. What a source lost doesn't count, if a seal shows that the farm had no more.
func (s *Scope) lacksCauses(sheet *Sheet, hadNoMore bool) bool {
	cond := &s.Rule.Plan.Condition
	causes := sample.Span{From: s.Alert.Time - cond.LookBack() - plan.StaleAfter(cond.Read), To: s.Alert.Time}
	return slices.ContainsFunc(sheet.Holes, func(h Hole) bool {
		return h.Test.Spoils(s.Parts[0].Span) && h.Span.From < causes.To && h.Span.To > causes.From && !h.seenByRule() && (!hadNoMore || !h.isSourcesLoss())
	})
}

// Recomputed returns what the picture's samples give as the alert's value, if that was checked.
func (p *Picture) Recomputed() (float64, bool) {
	if p.derived != nil && p.derived.Value != nil {
		return *p.derived.Value, true
	}
	if p.Alert == nil || !checksValue(p.Alert) || !p.Complete() || p.Rule.Plan.OnTrends {
		return 0, false
	}
	return p.Alert.Value, !stage.IsSilence(&p.Rule.Plan.Condition, p.Alert.Severity, p.Alert.Value)
}
