package state

import (
	"cmp"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A task judges its whole span by one binding. When an import changes that, the task ends and its heir begins.
//
//	task    ======A=========|                  A stays this task's, which decides whether it stands
//	heir                    |=====(end)====>   the heir lists A too, and says when it ends
//
// If late input changes which episodes cross the boundary, the heir starts again, and judges all its time again.

// taskAt returns the task of a line that judges a key at some time, or nil.
func (s *State) taskAt(lineID int, key plan.Key, at sample.Time) (Slot, *Task) {
	line := s.Lines[lineID]
	if line == nil || !line.Span.Has(at) {
		return Slot{}, nil
	}
	rule, cat := s.RuleOf(line.At(at))
	if !rule.Plan.Watches(cat, s.Farm, key) {
		return Slot{}, nil
	}
	slot := SlotOf(lineID, stage.PartitionOf(&rule.Plan.Condition, cat, key))
	for slot.Spell = line.Spells[slot.Partition()]; slot.Spell >= 0; slot.Spell-- {
		if t := s.Tasks[slot]; t != nil && t.Began < at && at <= t.Span.To {
			return slot, t
		}
	}
	return Slot{}, nil
}

// heirOf returns the task that judges a key from where another ends, or nil.
func (s *State) heirOf(slot Slot, key plan.Key) (Slot, *Task) {
	t := s.Tasks[slot]
	if t == nil || t.Span.To == sample.Forever {
		return Slot{}, nil
	}
	return s.taskAt(slot.Line, key, t.Span.To+1)
}

// heirs yields the tasks that judge an alert's key after its own, without a break.
func (s *State) heirs(alert *Alert) iter.Seq2[Slot, *Task] {
	return func(yield func(Slot, *Task) bool) {
		slot, heir := s.heirOf(alert.Slot, alert.Key)
		for heir != nil && yield(slot, heir) {
			slot, heir = s.heirOf(slot, alert.Key)
		}
	}
}

// slotAt returns the task that follows an alert's episode at some time, or else the last that does.
func (s *State) slotAt(alert *Alert, at sample.Time) Slot {
	follower := alert.Slot
	for slot, heir := range s.heirs(alert) {
		if heir.Began < at {
			follower = slot
		}
	}
	return follower
}

// lastsPast reports whether an alert stands, and is active, just after some time.
func (a *Alert) lastsPast(t sample.Time) bool {
	over := a.Ended != 0 && a.Ended <= t || a.Stopped != 0 && a.Stopped <= t
	return a.Time <= t && a.Standing != records.Withdrawn && !over
}

// Follows reports whether a task has a say in an alert: it has raised it, or has inherited its episode.
func (s *State) Follows(slot Slot, alert *Alert) bool {
	if alert.Slot == slot {
		return true
	}
	for heirSlot, heir := range s.heirs(alert) {
		if heirSlot == slot {
			return alert.lastsPast(heir.Began)
		}
	}
	return false
}

// Within returns what a task's finding makes of an alert, which may be nil. It has no say in
// the standing of one that it has inherited, or in an end that is for its heir to find.
func (s *State) Within(f Finding, have *Alert) Finding {
	t, said := s.Tasks[f.Slot], f
	if have != nil && have.Slot != f.Slot {
		f = have.Finding()
		f.Slot, f.Ended, f.EndUnsure, f.Unchecked = said.Slot, said.Ended, said.EndUnsure, said.Unchecked
	}
	if have != nil {
		f.Waited = Splice(have.Waited, said.Waited, sample.Span{From: t.Began, To: t.Span.To})
	}
	if _, heir := s.heirOf(f.Slot, f.Key); heir == nil || f.Ended != 0 && f.Ended <= t.Span.To {
		return f
	}
	f.Ended = 0
	if have != nil && have.Ended > t.Span.To {
		f.Ended, f.EndUnsure = have.Ended, have.EndUnsure
	}
	if have != nil {
		f.Unchecked = have.Unchecked
	}
	return f
}

// Excused returns the members without which an alert's episode may end in a task that follows it.
func (s *State) Excused(slot Slot, alert *Alert) []byte {
	if !alert.lastsPast(s.Tasks[slot].Began) || alert.Slot == slot {
		return alert.Missing
	}
	membersIn := func(watch int) []plan.Key {
		rule, cat := s.RuleOf(watch)
		return stage.MembersOf(&rule.Plan.Condition, cat, s.Farm, alert.Key)
	}
	excused, had := stage.Members(alert.Missing), membersIn(alert.Watch)
	for heirSlot, heir := range s.heirs(alert) {
		has := membersIn(heir.Watch)
		excused, had = excused.Among(had, has), has
		if heirSlot == slot {
			break
		}
	}
	return []byte(excused)
}

// Bequest returns the input that the tasks which judged a key before a slot's went without,
// and the times that they are to judge again. It reports whether they have judged all their time once, and heard of all that is late.
func (s *State) Bequest(slot Slot, key plan.Key) (lacked []records.Skip, doubts sample.Spans, haveRead bool) {
	haveRead = true
	for t := s.Tasks[slot]; ; {
		began := t.Began
		if slot, t = s.taskAt(slot.Line, key, began); t == nil {
			return lacked, doubts, haveRead
		}
		waiver := s.WaiverOf(slot)
		lacked, doubts = append(lacked, waiver.Holes...), doubts.Union(waiver.Doubts.Clip(sample.Span{To: began}))
		haveRead = haveRead && s.hasRead(t, waiver, began)
	}
}

// WatchedSince returns since when a task's line has read a sensor without a break, under the id that it had at each time.
// It looks no further back than a horizon.
func (s *State) WatchedSince(slot Slot, sensorAt func(sample.Time) plan.Key, horizon sample.Time) sample.Time {
	since := sample.Forever
	for _, w := range slices.Backward(s.Lines[slot.Line].Watches) {
		if w.ID > s.Tasks[slot].Watch {
			continue
		}
		rule, cat := s.RuleOf(w.ID)
		if since <= horizon || !rule.Plan.Watches(cat, s.Farm, sensorAt(w.From+1)) {
			break
		}
		since = w.From
	}
	return since
}

// list gives an alert its place in a task's list, unless it has one.
func (t *Task) list(alert *Alert) {
	dated := Dated{Time: alert.Time, ID: alert.ID()}
	if !slices.Contains(t.Alerts[t.before(alert.Time):t.before(alert.Time+1)], dated) {
		t.insert(dated)
	}
}

func (t *Task) insert(dated Dated) { t.Alerts = slices.Insert(t.Alerts, t.before(dated.Time+1), dated) }

// before counts the alerts from before some time.
func (t *Task) before(at sample.Time) int {
	n, _ := slices.BinarySearchFunc(t.Alerts, at, func(d Dated, t sample.Time) int { return cmp.Compare(d.Time, t) })
	return n
}

// legacy is all of an alert that bears on a task which begins at some time.
type legacy struct {
	isActive bool
	missing  string
	waits    bool
	// isMoved says that a person has cleared it since, and that it is withdrawn. The clear then goes to the episode in its place.
	isMoved bool
}

func (a *Alert) legacyAt(began sample.Time) legacy {
	switch {
	case a == nil:
		return legacy{}
	case a.lastsPast(began):
		return legacy{isActive: true, missing: string(a.Missing), waits: new(a.Finding()).WaitedAt(began)}
	}
	return legacy{isMoved: a.Standing == records.Withdrawn && a.Stopped > began && a.StoppedBy != RuleGone}
}

// handOn has those of an alert's heirs begin anew on which its change bears. before is nil for a new one.
func (a *applier) handOn(before, after *Alert) {
	for slot, heir := range a.heirs(after) {
		if before.legacyAt(heir.Began) == after.legacyAt(heir.Began) {
			continue
		}
		heir.list(after)
		a.restart(heir)
		again := Late{Slot: &slot, Span: sample.Span{From: heir.Began, To: max(a.Now, a.WaiverOf(slot).Through, heir.Began) + 1}}
		isListed := func(late Late) bool { return late.Slot != nil && *late.Slot == slot && late.Span == again.Span }
		if !slices.ContainsFunc(a.LateAfter(a.Index-1), isListed) {
			a.list(again)
		}
	}
}

// restart has a task's owner begin it anew from the ledger.
func (a *applier) restart(t *Task) {
	t.OwnedAt, t.RestartedAt = a.Index, a.Index
	a.Changes.Routing = true
}
