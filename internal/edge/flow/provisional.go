package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// reason is why a task can't yet confirm an alert, or withdraw it.
type reason string

const (
	notReached     reason = "the front has not judged its time"
	onOneDisk      reason = "its input is not known to be on two disks"
	inputMissing   reason = "some of its input is missing, and may yet come"
	inputChanged   reason = "late input awaits a review"
	mayBeInherited reason = "it may be part of an episode from before an import"
	mayBeHeard     reason = "an edge may have heard what seems silent"
	mayBeOutdated  reason = "a value that it went by may be out of date"
	mayBeApart     reason = "an edge that is away may have a change that bears it out"
	mayMove        reason = "its samples may move to other times"
)

// caveats is all that qualifies what a task has found of an alert.
type caveats struct {
	// reasons keep it provisional.
	reasons []reason
	// without is the input that it names as missing. That stays when the task has given up waiting.
	without []records.Skip
}

// caveatsOf alone decides whether an alert is provisional, and what it names as missing.
// The tasks know of all that the ledger lists as late up to the index seen, and listed is the lateInput of the rest.
func (t *task) caveatsOf(farm *state.State, f *finding, seen uint64, listed sample.Spans, now sample.Time) (c caveats) {
	reached := f.Time <= t.front.done
	if reached && !f.assessed && f.origin != inherited {
		t.front.assess(f)
	}
	c.add(notReached, nil, !reached || f.origin == inherited)
	c.add(onOneDisk, nil, f.Time > t.secured || f.after >= t.answered)
	c.add(inputMissing, f.Without, now < f.waitUntil)
	c.add(mayBeOutdated, f.unnamedUnsure(), false)
	c.add(mayBeApart, nil, t.mayRestOnAChangeApart(farm, f))
	input := t.bearsOn(f.restless, f.Time)
	c.add(inputChanged, nil, t.outdated(input) || listed.Meets(input))

	without, waits := t.bequestTo(farm, f, now)
	c.add(mayBeInherited, without, waits)
	without, waits = t.unheard(farm, f, seen, now)
	c.add(mayBeHeard, without, waits)
	c.add(mayBeHeard, nil, t.awaitsALeg(farm, f, now))
	without, waits = t.undated(farm, f, now)
	c.add(mayMove, without, waits)
	return c
}

// lateInput returns where some late spans change the task's input. The ledger lists them a moment before
// the task is told, and may end in the same entry the wait that has kept an alert provisional.
func (t *task) lateInput(listed []state.Late) (spans sample.Spans) {
	for i := range listed {
		late := &listed[i]
		if slices.ContainsFunc(t.raw, func(g sample.Group) bool { return g.Turbine == late.Turbine && late.Kinds.Has(g.Kind) }) {
			spans.Put(late.Span)
		}
	}
	return spans
}

// add names some missing input, and the reason if the alert waits for it.
func (c *caveats) add(why reason, without []records.Skip, waits bool) {
	c.without = append(c.without, without...)
	if waits {
		c.reasons = append(c.reasons, why)
	}
}

func (c *caveats) has(why reason) bool { return slices.Contains(c.reasons, why) }

// sure reports whether nothing that the task still waits for could change the alert.
func (c *caveats) sure() bool { return len(c.reasons) == 0 }

// fleeting reports whether the alert waits for a word that may come any moment.
func (c *caveats) fleeting() bool {
	return c.has(mayBeInherited) || c.has(onOneDisk) && !c.has(inputMissing) && !c.has(inputChanged)
}
