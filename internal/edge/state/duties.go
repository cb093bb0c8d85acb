package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Share names work that moves as one: a turbine's lane or, with Line, a rule's tasks that no lane has.
type Share struct {
	_                   struct{} `cbor:",toarray"`
	Turbine, Lane, Line int
}

// Duty is the tasks of one share, summed up. It never changes.
type Duty struct {
	Slots []Slot // In the order of CompareSlots.
	// Reads is what a lane's running tasks read of its turbine. apart lists the other tasks.
	Reads map[sample.KindID]Reading
	apart []slotted
	// IsLocal says that none reads another turbine.
	IsLocal bool
	tasks   []slotted // In no order.
}

type slotted struct {
	slot Slot
	*Task
}

// Reading is how some tasks read a group.
type Reading struct {
	Reach   sample.Time // How far before its waiver any may have to read again.
	Silence bool        // Some test for that.
	Values  bool        // Some don't.
}

// CompareSlots orders tasks by line, and then by turbine.
func CompareSlots(a, b Slot) int {
	if order := cmp.Or(a.Line-b.Line, a.Turbine-b.Turbine); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Component, b.Component), a.Spell-b.Spell)
}

// Duties returns those of the shares that have tasks. A farm has a few hundred, however many its rules,
// and they are worked out again only when the tasks or the lanes' kinds change.
func (s *State) Duties() map[Share]*Duty {
	if s.duties == nil { // It has had no command since it was decoded.
		return s.listDuties()
	}
	return s.duties()
}

// Unsummed lists the tasks that the Reads of a duty leave out. Of a local one, it skips those that have judged all their time,
// which each edit of a rule leaves for a day.
func (s *State) Unsummed(share Share, duty *Duty) (slots []Slot) {
	shared, _ := s.sharedWaiver(s.Tasks[duty.Slots[0]].Owner, share.Turbine)
	for _, t := range duty.apart {
		through := shared.Through
		if own, has := s.Waivers[t.slot]; has {
			through = own.Through
		}
		if through < t.Span.To || !duty.IsLocal {
			slots = append(slots, t.slot)
		}
	}
	return slots
}

// regroup is for a command that changes the duties.
func (a *applier) regroup() { a.duties, a.regrouped = sync.OnceValue(a.listDuties), true }

// regroupTurbine is regroup for a command that has moved some of a turbine's kinds to another lane. Every gateway does so when a farm starts.
func (a *applier) regroupTurbine(turbine int) {
	old := a.Duties()
	duties := a.dutiesOf(func(yield func(Slot, *Task) bool) {
		for share, duty := range old {
			for i := 0; share.Turbine == turbine && i < len(duty.tasks); i++ {
				if !yield(duty.tasks[i].slot, duty.tasks[i].Task) {
					return
				}
			}
		}
	})
	for share, duty := range old {
		if share.Turbine != turbine {
			duties[share] = duty
		}
	}
	a.duties, a.regrouped = func() map[Share]*Duty { return duties }, true
}

func (s *State) shareOf(slot Slot, t *Task) Share {
	lanes := s.Lanes[slot.Turbine]
	if len(lanes) == 0 {
		return Share{Turbine: slot.Turbine, Line: slot.Line}
	}
	return Share{Turbine: slot.Turbine, Lane: LaneOf(lanes, t.Anchor)}
}

// inputs is what a watch's tasks read, of any turbine that has it.
type inputs struct {
	Reading
	kinds        []sample.KindID
	catalog      *catalog.Catalog
	usesStations bool
}

func (s *State) inputsOf(watch int) *inputs {
	rule, cat := s.RuleOf(watch)
	testsSilence := rule.Plan.LongestSilence() > 0
	return &inputs{Reading{rereach(&rule.Plan), testsSilence, !testsSilence}, rule.Plan.InputKinds(plan.Key{}, len(rule.Plan.Steps)), cat, rule.Plan.UsesStations()}
}

// rereach is how far before its waiver a task may have to read again.
func rereach(p *plan.Plan) sample.Time { return max(p.WarmUp(), plan.Before+p.LookBack()) }

func (s *State) listDuties() map[Share]*Duty { return s.dutiesOf(maps.All(s.Tasks)) }

func (s *State) dutiesOf(tasks iter.Seq2[Slot, *Task]) map[Share]*Duty {
	duties, byWatch := map[Share]*Duty{}, map[int]*inputs{}
	for slot, t := range tasks {
		share := s.shareOf(slot, t)
		duty := duties[share]
		if duty == nil {
			duty = &Duty{Reads: map[sample.KindID]Reading{}, IsLocal: share.Line == 0}
			duties[share] = duty
		}
		in := byWatch[t.Watch]
		if in == nil {
			in = s.inputsOf(t.Watch)
			byWatch[t.Watch] = in
		}
		duty.IsLocal = duty.IsLocal && !in.usesStations
		if duty.tasks = append(duty.tasks, slotted{slot, t}); share.Line != 0 || t.Span.To != sample.Forever || in.usesStations {
			duty.apart = append(duty.apart, slotted{slot, t})
			continue
		}
		duty.read(in, in.catalog.Farm(s.Farm).Turbine(slot.Turbine))
	}
	for _, duty := range duties {
		duty.Slots = make([]Slot, len(duty.tasks))
		for i, t := range duty.tasks {
			duty.Slots[i] = t.slot
		}
		slices.SortFunc(duty.Slots, CompareSlots)
	}
	return duties
}

func (d *Duty) read(in *inputs, turbine *catalog.Turbine) {
	for _, kind := range in.kinds {
		if have := d.Reads[kind]; in.catalog.Has(turbine, kind) {
			d.Reads[kind] = Reading{max(have.Reach, in.Reach), have.Silence || in.Silence, have.Values || in.Values}
		}
	}
}
