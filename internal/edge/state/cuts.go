package state

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Past is all that one snapshot has asked of this farm. It outlasts the cut, for samples that come late.
type Past struct {
	ID      string
	Span    sample.Span // Of all its wants.
	Wants   []cut.Want
	Stepped []records.AlertID // Its alerts that have seals.
}

// Settled says that headquarters has acknowledged all that a revision of a cut
// wants, except for Left. With nothing left, the cut ends.
type Settled struct {
	Cut  string
	Rev  uint64
	Left []cut.Want `cbor:",omitempty"`
}

// want adds one picture's parts to a cut, each in a copy of want. If the picture is of a rule of this farm, the first part is its causes.
func (a *applier) want(id string, want cut.Want, parts []plan.Part) *Past {
	c, past := a.change(id), a.pastOf(id)
	if want.Edition != 0 {
		a.forgetOwed()
	}
	want.Weight = cut.Weigh(a.Catalog(), parts)
	for i, part := range parts {
		want.Part, want.Cause = part, i == 0 && want.Rule != 0
		c.Wants = cut.AddWant(c.Wants, want)
		past.Wants = cut.AddWant(past.Wants, want)
		past.Span = past.Span.Hull(part.Span)
		if part.Exact {
			a.giveLanes(part.Turbines)
		}
	}
	return past
}

// giveLanes places any turbines that were added and removed again while the farm heard of neither, so that a source stage answers for them.
func (a *applier) giveLanes(turbines []int) {
	for _, turbine := range turbines {
		if _, isPlaced := a.Lanes[turbine]; !isPlaced && a.View.Epoch != 0 {
			a.Lanes[turbine] = nil
			a.regroup()
			a.placeLanes()
			a.placeTasks()
			a.Changes.Routing = true
		}
	}
}

// change returns a cut that this command may change.
func (a *applier) change(id string) *cut.Cut {
	c := a.Cuts[id]
	switch {
	case c == nil:
		c = &cut.Cut{ID: id, Rev: a.Index}
	case c.Rev != a.Index:
		c = &cut.Cut{ID: id, Rev: a.Index, Wants: slices.Clone(c.Wants)}
	}
	a.Cuts[id] = c
	a.Changes.Cuts = true
	return c
}

func (a *applier) pastOf(id string) *Past {
	for _, past := range slices.Backward(a.Past) {
		if past.ID == id {
			return past
		}
	}
	past := &Past{ID: id}
	a.Past = append(a.Past, past)
	return past
}

// reopen has every snapshot that holds a late span ask for it again, and seal its steps again.
func (a *applier) reopen(late *Late) {
	for _, past := range a.Past {
		if past.Span.Clip(late.Span).Empty() {
			continue
		}
		causes := false
		for i := range past.Wants {
			want := &past.Wants[i]
			if !slices.Contains(want.Turbines, late.Turbine) { // Most of a storm's are other turbines' causes.
				continue
			}
			again, ok := late.share(*want)
			if !ok {
				continue
			}
			again.Edition, again.Replaces = a.Index, late.Replaces
			c := a.change(past.ID)
			c.Wants = cut.AddWant(c.Wants, again)
			a.forgetOwed()
			a.noteChanges(past.ID, again)
			causes = causes || want.Cause
		}
		if causes {
			a.unseal(past.Stepped, late)
		}
	}
}

// share returns the part of a want that is late.
func (late *Late) share(want cut.Want) (cut.Want, bool) {
	want.Span = want.Span.Clip(late.Span)
	if want.Span.Empty() || !slices.Contains(want.Turbines, late.Turbine) {
		return want, false
	}
	want.Turbines = []int{late.Turbine}
	want.Kinds = slices.DeleteFunc(slices.Clone(want.Kinds), func(kind sample.KindID) bool { return !late.Kinds.Has(kind) })
	return want, len(want.Kinds) > 0
}

func (a *applier) unseal(ids []records.AlertID, late *Late) {
	for _, id := range ids {
		alert := a.Alerts[id]
		if alert == nil || alert.Slot.Turbine != 0 && alert.Slot.Turbine != late.Turbine && !a.bindingOf(alert.Watch).Plan.UsesStations() {
			continue
		}
		if _, meets := late.share(cut.Want{Part: a.CausesOf(alert)}); meets {
			a.Unsealed[id] = a.Index
			a.Changes.Sealing = true
			a.outdateSeals(alert)
		}
	}
}

// outdateSeals tells headquarters that others will follow. Late samples may get there first.
func (a *applier) outdateSeals(alert *Alert) {
	if a.logic < Logic5 || alert.State == records.Complete || len(alert.Seals) == 0 || alert.Seals[0].Outdated {
		return
	}
	seals := slices.Clone(alert.Seals)
	for i := range seals {
		seals[i].Outdated = true
	}
	a.revise(alert.ID(), func(alert *Alert) { alert.Seals = seals })
}

// CausesOf returns the raw data from which an alert's steps are calculated.
func (s *State) CausesOf(alert *Alert) plan.Part {
	rule, cat := s.RuleOf(alert.Watch)
	return rule.Plan.Causes(cat, s.Farm, alert.Key, plan.Window(alert.Time), alert.DataFrom)
}

func (a *applier) settle(s Settled) {
	if c := a.Cuts[s.Cut]; c == nil || c.Rev != s.Rev {
		return
	}
	a.Changes.Cuts = true
	a.forgetOwed()
	a.checked(a.Cuts[s.Cut])
	if len(s.Left) > 0 {
		left := slices.Clone(s.Left)
		for i := range left {
			left[i].Exact = true // They list the groups that are still wanted.
		}
		a.Cuts[s.Cut] = &cut.Cut{ID: s.Cut, Rev: a.Index, Wants: left}
		return
	}
	delete(a.Cuts, s.Cut)
	for id := range a.Unsealed {
		if a.Alerts[id].Snapshot == s.Cut {
			delete(a.Unsealed, id)
			a.Changes.Sealing = true
		}
	}
}

// relay takes in other farms' cuts.
func (a *applier) relay(r *records.Relay) {
	if r.At <= a.RelayAt || a.Config == nil {
		return
	}
	relayed := map[string]int{}
	for _, c := range r.Cuts {
		if c.Catalog > a.Catalog().Version {
			continue // It has overtaken its catalogue. Headquarters says it again.
		}
		if rev, ok := a.Relayed[c.ID]; !ok || rev != c.Rev {
			a.wantRegained(c.ID, 0, c.Parts)
			a.want(c.ID, cut.Want{}, c.Parts)
		}
		relayed[c.ID] = c.Rev
	}
	a.Relayed, a.RelayAt = relayed, r.At
}

// newSnapshot names one after its first alert. So a farm that is put back from a disk image, and raises that again, gives the same id.
func (a *applier) newSnapshot(first records.AlertID) string {
	if a.LastSnapshot++; a.logic < Logic5 {
		return fmt.Sprintf("f%d-%s-%d", a.Farm, a.Incarnation, a.LastSnapshot)
	}
	const numbers = 1000 // It keeps the form of earlier ids.
	return fmt.Sprintf("f%d-%s-%d", a.Farm, strconv.FormatUint(uint64(first/numbers), 36), uint64(first%numbers))
}
