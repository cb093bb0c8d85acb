package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// turnBack takes out of the future what the ledger dated by clocks that were ahead. The farm alone can't tell
// that from clocks that are behind now, so it is commanded only when headquarters' clock agrees.
func (a *applier) turnBack() {
	past := sample.Span{To: a.now}
	a.Now, a.Started, a.Deaf = min(a.Now, a.now), min(a.Started, a.now), a.Deaf.Clip(past)
	for i := range a.Standstills {
		a.Standstills[i].Span = a.Standstills[i].Span.Clip(past)
	}
	a.Standstills = slices.DeleteFunc(a.Standstills, func(still Standstill) bool { return still.Span.Empty() })
	for _, times := range []map[string]sample.Time{a.Accounted, a.Joined} {
		for edge, t := range times {
			times[edge] = min(t, a.now)
		}
	}
	for id, line := range a.Lines {
		if a.awaitsItsStart(id, line) {
			a.startNow(id, line)
		}
	}
	a.Changes.Routing = true
}

// awaitsItsStart reports whether a line begins in the future, and nothing judges in its place until then.
func (a *applier) awaitsItsStart(id int, line *Line) bool {
	if line.Span.From <= a.now || line.Span.To != sample.Forever {
		return false
	}
	for slot, t := range a.Tasks {
		sameRule := a.Lines[slot.Line].Rule == line.Rule
		if sameRule && slot.Line != id && t.Span.To > a.now && t.Span.From <= a.now {
			return false
		}
	}
	return true
}

// startNow widens a line, and its first tasks, back to the present.
func (a *applier) startNow(id int, line *Line) {
	for slot, t := range a.Tasks {
		if slot.Line == id && t.Began == line.Span.From {
			t.Span.From, t.Began = a.now, a.now
			a.Waivers[slot] = Waiver{Through: a.now, Seen: a.Index}
			a.restart(t)
		}
	}
	line.Span.From, line.Watches[0].From, line.DataFrom = a.now, a.now, min(line.DataFrom, a.now-headStart)
}
