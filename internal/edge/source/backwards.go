package source

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Only a backlog's end shows that its clock was fast. If a look can't hold all of it, it goes from there to the start in steps.
// Each reads a little of the one before, whose offsets its own samples then lead up to.

// lookStep is one of those.
type lookStep struct {
	// It dates what arrived after from, and up to dated unless that is zero.
	from, dated sample.Time
	// firstLate is the first arrival of a backlog's among those, or zero.
	firstLate        sample.Time
	hasMovedItsStart bool
}

// hasFastClockSince reports whether the ledger has been given one.
func (l *look) hasFastClockSince(t sample.Time) (has bool) {
	l.Ledger.Read(func(farm *state.State) {
		has = slices.ContainsFunc(farm.Clocks[l.turbine], func(c records.Clock) bool { return c.IsFast() && c.At > t })
	})
	return has
}

// hasFoundAFastClock reports whether that is so since the look's start, or the last samples show one.
func (l *look) hasFoundAFastClock(ctx context.Context) bool {
	ahead := log.Query{Turbine: l.turbine, Kinds: l.kinds, Span: sample.Span{From: sample.Now(), To: sample.Forever}, Bare: true, Unchecked: true, OnlyField: true}
	return l.hasFastClockSince(l.since) || slices.ContainsFunc(l.Keeper.Gather(ctx, ahead).Entries, func(e log.Entry) bool {
		return e.Flags == 0 && dating.InFuture(e.Arrived-e.Span.To, 0)
	})
}

// dateBackwards is date, in such steps. Once it has been all the way, it goes only as far as samples move.
func (l *look) dateBackwards(ctx context.Context, through sample.Time) bool {
	defer func() { l.step = nil }()
	hasBeen := l.dates.datedBackTo != 0 && l.dates.datedBackTo <= l.since
	l.dates.datedBackTo = 0
	l.step = &lookStep{from: l.since + (sample.Now()-sample.Minute-l.since)/longestLook*longestLook}
	for l.date(ctx, through, l.step.dated == 0) {
		if l.step.dated == 0 && l.mayChange && l.hasFastClockSince(sample.Now()-stepSeenWithin) {
			return true // Its backlog may yet prove it faster, and all would move again. Another look follows.
		}
		if l.step.from == l.since || hasBeen && !l.step.hasMovedItsStart {
			l.dates.datedBackTo = l.since
			return true
		}
		through = cmp.Or(l.step.firstLate, l.step.from) + lookBefore // The backlog may have stalled just there.
		l.step = &lookStep{from: l.step.from - longestLook, dated: l.step.from}
	}
	return false
}

// noteMoved takes the copies that it logs. There may be no step.
func (s *lookStep) noteMoved(copies []log.Entry) {
	if s != nil && slices.ContainsFunc(copies, func(e log.Entry) bool { return e.Arrived <= s.firstLate+lookBefore }) {
		s.hasMovedItsStart = true
	}
}

// note takes the headers of its entries. There may be no step.
func (s *lookStep) note(headers []log.Entry) {
	for i := 0; s != nil && i < len(headers); i++ {
		if e := &headers[i]; isBacklogs(e) && e.Arrived > s.from && (s.dated == 0 || e.Arrived <= s.dated) {
			s.firstLate = earlier(s.firstLate, e.Arrived)
		}
	}
}

// isYetToDate reports whether an entry is of a backlog, and of a step that is still to come. It must not pass for settled.
func (l *look) isYetToDate(e *log.Entry) bool {
	return l.step != nil && l.since < e.Arrived && e.Arrived <= l.step.from && isBacklogs(e)
}

func isBacklogs(e *log.Entry) bool { return e.Flags == 0 && e.Arrived-e.Span.To > dating.Tolerance }
