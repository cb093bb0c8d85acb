package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Headquarters can't see that late samples have outdated what it has, and would call a record complete without them.
// So an alert that may need such samples is Checking until they have crossed.

// Outdated is the parts of an alert's picture, of which headquarters may lack the late samples that were listed up to Edition.
type Outdated struct {
	Edition uint64
	Parts   []plan.Part
}

// Updated says that headquarters has those.
type Updated struct {
	_       struct{} `cbor:",toarray"`
	Alert   records.AlertID
	Edition uint64
}

// datedCheckEvery is how often the uplink asks whether samples that a check waits for have been dated. No change of a cut need tell it.
const datedCheckEvery = 5 * sample.Second

// Checkable returns the outdated alerts whose checks end once their late samples have crossed, and when there may be more.
// A complete record waits for samples that may yet leave it. A revision could not be taken back.
func (s *State) Checkable(now sample.Time) (alerts map[records.AlertID]Outdated, more sample.Time) {
	alerts, more = maps.Clone(s.Outdated), sample.Forever
	overrun := s.overruns()
	if len(overrun) == 0 {
		return alerts, more
	}
	for id, outdated := range alerts {
		if alert := s.Alerts[id]; alert == nil || !alert.Undated || alert.State != records.Complete {
			continue
		}
		if until := overrun.mayLeaveUntil(outdated.Parts...); now < until {
			more = min(more, until, now+datedCheckEvery)
			delete(alerts, id)
		}
	}
	return alerts, more
}

// Overdue returns the Rev of each outdated lone alert that headquarters has, and whose first record is due by some time.
func (s *State) Overdue(by sample.Time) map[records.AlertID]int {
	byRule := map[int][]records.AlertID{}
	for id := range s.Outdated {
		a := s.Alerts[id]
		if a == nil || !a.AtHQ || a.Revision > 0 || a.Undated || a.ByHand != nil || plan.Window(a.Time).To > by {
			continue
		}
		if len(byRule[a.Rule]) <= records.StormAbove {
			byRule[a.Rule] = append(byRule[a.Rule], id)
		}
	}
	revs := map[records.AlertID]int{}
	for _, ids := range byRule {
		for i := 0; i < len(ids) && len(ids) <= records.StormAbove; i++ {
			revs[ids[i]] = s.Alerts[ids[i]].Rev
		}
	}
	return revs
}

// partsOf returns this farm's share of an alert's picture, causes first, and whether that has report-on-change kinds.
func (s *State) partsOf(alert *Alert, lead sample.Time) (parts []plan.Part, onChange bool) {
	rule, cat := s.RuleOf(alert.Watch)
	window := plan.Window(alert.Time)
	parts, onChange = plan.ReachBack(cat, rule.Plan.Scope(cat, s.Farm, alert.Key, window, alert.DataFrom), window, lead)
	return slices.DeleteFunc(parts, func(p plan.Part) bool { return p.Farm != s.Farm }), onChange
}

// owed is what the cuts want again of one turbine. A backlog leaves hundreds of slivers.
type owed struct {
	hull  sample.Span
	parts []*plan.Part
}

// owesLate reports whether some cut wants any of some parts again.
func (a *applier) owesLate(parts []plan.Part) bool {
	if a.owedLate == nil {
		a.owedLate = a.owedByTurbine()
	}
	if len(a.owedLate) == 0 {
		return false
	}
	for _, part := range parts {
		for _, turbine := range part.Turbines {
			own := a.owedLate[turbine]
			if own != nil && !own.hull.Clip(part.Span).Empty() && slices.ContainsFunc(own.parts, func(late *plan.Part) bool { return late.Meets(part) }) {
				return true
			}
		}
	}
	return false
}

func (s *State) owedByTurbine() map[int]*owed {
	all := map[int]*owed{}
	for _, c := range s.Cuts {
		for i := range c.Wants {
			want := &c.Wants[i]
			if want.Edition == 0 {
				continue
			}
			for _, turbine := range want.Turbines {
				own := all[turbine]
				if own == nil {
					own = new(owed)
					all[turbine] = own
				}
				own.hull, own.parts = own.hull.Hull(want.Span), append(own.parts, &want.Part)
			}
		}
	}
	return all
}

// forgetOwed is for a change of what cuts want again.
func (a *applier) forgetOwed() { a.owedLate, a.lastPicture = nil, picture{} }

func (a *applier) outdate(id records.AlertID, parts []plan.Part) {
	if a.Outdated == nil {
		a.Outdated = map[records.AlertID]Outdated{}
	}
	a.Outdated[id] = Outdated{Edition: a.Index, Parts: parts}
}

// lateChanges is what one command has made one snapshot want again, and whose lack need not show as a gap.
type lateChanges struct {
	byTurbine map[int][]plan.Part
	turbines  []int // Its keys.
	hull      sample.Span
	kinds     sample.Kinds
	// mayBeMoved says that some of it may have been moved to its right time, or may yet be. mayYetMove says the latter.
	mayBeMoved, mayYetMove bool
}

func (c *lateChanges) meets(part plan.Part) bool {
	if c.hull.Clip(part.Span).Empty() || !slices.ContainsFunc(part.Kinds, c.kinds.Has) {
		return false
	}
	fewest := c.turbines
	if len(part.Turbines) < len(fewest) {
		fewest = part.Turbines
	}
	for _, turbine := range fewest {
		late := c.byTurbine[turbine]
		for i := range late {
			if late[i].Meets(part) {
				return true
			}
		}
	}
	return false
}

// noteChanges keeps the report-on-change kinds of a want that late samples have made. The lack of any other sample shows as a gap,
// unless it has been moved to its right time. So it keeps all kinds where that may be so.
func (a *applier) noteChanges(snapshot string, again cut.Want) {
	kinds, turbine, mayYetMove := a.Catalog().Kinds, again.Turbines[0], a.mayYetMove(again)
	mayBeMoved := again.Replaces && len(a.Clocks[turbine]) > 0 || mayYetMove
	if !mayBeMoved {
		again.Kinds = slices.DeleteFunc(slices.Clone(again.Kinds), func(kind sample.KindID) bool { return int(kind) < len(kinds) && !kinds[kind].OnChange })
	}
	if len(again.Kinds) == 0 {
		return
	}
	if a.lateChanges == nil {
		a.lateChanges = map[string]*lateChanges{}
	}
	c := a.lateChanges[snapshot]
	if c == nil {
		c = &lateChanges{byTurbine: map[int][]plan.Part{}}
		a.lateChanges[snapshot] = c
	}
	if c.byTurbine[turbine] == nil {
		c.turbines = append(c.turbines, turbine)
	}
	c.byTurbine[turbine], c.hull = append(c.byTurbine[turbine], again.Part), c.hull.Hull(again.Span)
	c.kinds = c.kinds.Or(sample.KindsOf(again.Kinds...))
	c.mayBeMoved, c.mayYetMove = c.mayBeMoved || mayBeMoved, c.mayYetMove || mayYetMove
}

func (a *applier) mayYetMove(again cut.Want) bool {
	if a.logic < Logic5 || !again.Replaces {
		return false
	}
	if a.overrun == nil {
		a.overrun = a.overruns()
	}
	return a.now < a.overrun.mayLeaveUntil(again.Part)
}

// outdateUnfinished holds back the records that may lack this command's late changes, and are not yet complete.
// A move leaves a complete one unfinished too, until all of it has crossed.
func (a *applier) outdateUnfinished() {
	if len(a.lateChanges) == 0 {
		return
	}
	for i, all := 0, a.lined(); i < len(all); i++ {
		id, alert := all[i].id, all[i].alert
		late := a.lateChanges[alert.Snapshot]
		if late == nil || alert.ByHand != nil && a.logic < Logic5 || alert.State == records.Complete && !late.mayBeMoved {
			continue
		}
		parts := a.Outdated[id].Parts
		if alert.ByHand != nil {
			parts = partsByHand(alert.ByHand)
		} else if parts == nil {
			parts, _ = a.partsOf(alert, alert.Lead)
		}
		if !slices.ContainsFunc(parts, late.meets) {
			continue
		}
		undated := alert.Undated || late.mayYetMove
		if a.outdate(id, parts); !alert.Checking || undated != alert.Undated {
			a.revise(id, func(alert *Alert) { alert.Checking, alert.Undated = true, undated })
		}
	}
}

func (a *applier) updated(u Updated) {
	if have, ok := a.Outdated[u.Alert]; ok && have.Edition == u.Edition {
		delete(a.Outdated, u.Alert)
		a.revise(u.Alert, func(alert *Alert) { alert.Checking, alert.Undated = false, false })
	}
}
