package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// worthFolding is how many tasks are worth a new routing of their own.
const worthFolding = 2000

// Fold stands for tasks of an ended line that have judged all their time, and found nothing. Each edit of a rule leaves
// one for every turbine. They become tasks again only if something comes that bears on that time. It never changes.
type Fold struct {
	Line, Watch int
	Component   string
	Anchor      sample.KindID
	Turbines    []int
	// Span and Kinds are what they read.
	Span  sample.Span
	Kinds sample.Kinds
}

// fold folds the tasks that can be, if there are at least so many.
func (a *applier) fold(fewest int) {
	if a.logic < Logic5 {
		return
	}
	var slots []Slot
	for slot, t := range a.Tasks {
		if t.Span.To != sample.Forever && a.canFold(slot, t) {
			slots = append(slots, slot)
		}
	}
	if len(slots) < fewest {
		return
	}
	slices.SortFunc(slots, CompareSlots)
	type likeness struct {
		watch     int
		component string
		anchor    sample.KindID
	}
	folds := map[likeness]*Fold{}
	for _, slot := range slots {
		t := a.Tasks[slot]
		like := likeness{t.Watch, slot.Component, t.Anchor}
		if folds[like] == nil {
			folds[like] = &Fold{
				Line: slot.Line, Watch: t.Watch, Component: slot.Component, Anchor: t.Anchor,
				Span: sample.Span{From: a.Lines[slot.Line].DataFrom, To: t.Span.To}, Kinds: inputKinds(a.Rules[t.Watch]),
			}
			a.Folds = append(a.Folds, folds[like])
		}
		folds[like].Turbines = append(folds[like].Turbines, slot.Turbine)
		a.dropTask(slot)
	}
}

func inputKinds(rule *records.Rule) sample.Kinds {
	return sample.KindsOf(rule.Plan.InputKinds(plan.Key{}, len(rule.Plan.Steps))...)
}

func (s *State) canFold(slot Slot, t *Task) bool {
	line := s.Lines[slot.Line]
	isPlain := t.Span == line.Span && t.Began == t.Span.From && len(line.Spells)+len(t.Alerts)+len(t.Strays) == 0
	return isPlain && len(s.WaiverOf(slot).Holes) == 0 && s.judgedThrough(slot, t.Span.To)
}

// unfoldForLate brings back the tasks that must judge a late span.
func (a *applier) unfoldForLate(late *Late) {
	a.unfold(func(f *Fold) bool {
		return !f.Span.Clip(late.Span).Empty() && (f.Kinds.Meets(late.Kinds) || late.Deaf && a.Rules[f.Watch].Plan.LongestSilence() > 0)
	}, func(f *Fold, turbine int) bool { return late.Deaf || a.reads(f.Watch, turbine, late) })
}

// unfoldForAlert brings back those that may have to confirm or withdraw an alert.
func (a *applier) unfoldForAlert(alert *records.Alert) {
	a.unfold(func(f *Fold) bool { return f.Span.Has(alert.Time) && a.Lines[f.Line].Rule == alert.Rule }, everyTurbine)
}

func everyTurbine(*Fold, int) bool { return true }

// unfold brings back some turbines' tasks of some folds. They have yet to see what this command lists as late.
func (a *applier) unfold(concerns func(*Fold) bool, wakes func(f *Fold, turbine int) bool) {
	for i, f := range slices.Backward(a.Folds) {
		if !concerns(f) {
			continue
		}
		rest := *f
		rest.Turbines = nil
		for _, turbine := range f.Turbines {
			if !wakes(f, turbine) {
				rest.Turbines = append(rest.Turbines, turbine)
				continue
			}
			slot, span := Slot{Line: f.Line, Turbine: turbine, Component: f.Component}, a.Lines[f.Line].Span
			a.Tasks[slot] = &Task{Span: span, Began: span.From, Watch: f.Watch, Anchor: f.Anchor, RestartedAt: a.Index}
			a.Waivers[slot] = Waiver{Through: span.To, Seen: a.Index - 1}
			a.regroup()
			a.Changes.Routing, a.unfolded = true, true
		}
		if a.Folds[i] = &rest; rest.Turbines == nil {
			a.Folds = slices.Delete(a.Folds, i, i+1)
		}
	}
}
