package source

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const leaptWords = "The farm has nothing dated here. The source's times leap over it, in a backlog that has yet to show whether the source paused, or its clock stepped forward."

// leaptIn returns the times of a piece to which a backlog's samples may yet move back: those that it has got beyond.
func (c *channel) leaptIn(ctx context.Context, piece *records.Piece) cause {
	var undated []state.Undated
	c.Ledger.Read(func(farm *state.State) { undated = farm.Undated })
	leapt := cause{Reason: records.NotDated, Detail: leaptWords, IsOpen: true}
	for _, u := range undated {
		if u.Group.Turbine == c.turbine && u.Leapt.Has(c.group.Kind) && u.Hole.From < piece.Span.To && piece.Span.From < u.Arrived {
			leapt.Spans = leapt.Spans.Add(sample.Span{From: c.onTimeThrough(ctx, u.Hole, piece), To: min(c.backlogEnd(ctx, &u), u.Arrived)})
		}
	}
	return leapt
}

// reopenLeaps lists as a gap what is left of a leap, while its backlog moves into it step by step. A void spans all of its entries,
// so the leap may pass for emptied, and headquarters would find a silence there that no cause is held against.
func (c *channel) reopenLeaps(piece *records.Piece, runs []byte, read func(sample.Span) series.Stretch) {
	if c.shape.OnChange || !slices.ContainsFunc(piece.Gaps, func(g records.Gap) bool { return g.Reason == records.Moved }) {
		return
	}
	var leaps sample.Spans
	c.Ledger.Read(func(farm *state.State) {
		for _, u := range farm.Undated {
			if u.Group.Turbine == c.turbine && u.Leapt.Has(c.group.Kind) {
				leaps = leaps.Add(u.Hole)
			}
		}
	})
	for _, filled := range piece.Filled() {
		for _, leap := range leaps.Clip(filled) {
			for _, hole := range read(leap).Holes {
				span := hole.Span.Clip(leap)
				if hole.Reason == records.SourceSilent && span.Len() > dating.Tolerance && len(clip(&series.Stretch{Runs: runs}, span)) == 0 {
					piece.Gaps = append(piece.Gaps, records.Gap{Span: span, Reason: records.SourceSilent, Open: true})
				}
			}
		}
	}
}

// onTimeThrough returns where a leap may begin. A doubt begins with any gap, and outlasts an outage that soon follows.
// If the samples between those came on time, the gap is no part of the backlog.
func (c *channel) onTimeThrough(ctx context.Context, hole sample.Span, piece *records.Piece) sample.Time {
	const provedWithin = 20 * sample.Second
	span := sample.Span{From: hole.From, To: hole.To + provedWithin}
	if piece.Span.From > span.To {
		return hole.From
	}
	query := log.Query{Turbine: c.turbine, Kinds: sample.KindsOf(c.group.Kind), Span: span, Bare: true, OnlyField: true, InTurn: true}
	entries := slices.DeleteFunc(slices.Clone(c.ask(ctx, query, span).Entries), func(e log.Entry) bool { return e.Flags != 0 || e.Span.To <= hole.To })
	slices.SortFunc(entries, func(a, b log.Entry) int { return cmp.Compare(a.Arrived, b.Arrived) })
	through, isLate := hole.From, false
	for _, e := range entries {
		if isLate = isLate || !dating.OnTime(e.Arrived-e.Span.To, 0); !isLate {
			through = max(through, e.Span.To)
		} else if e.Span.To <= through { // Another sensor's backlog may have leapt there.
			return hole.From
		}
	}
	return through
}

// backlogEnd returns how far a wait's source has got. Only the logs know, if an earlier primary heard it last.
func (c *channel) backlogEnd(ctx context.Context, u *state.Undated) sample.Time {
	c.lock()
	end, isHeard := c.reached, !c.hearing.last.IsZero()
	c.unlock()
	if isHeard {
		return end
	}
	for _, e := range c.entries(ctx, sample.Span{From: u.Settled, To: u.Arrived}, true).Entries {
		if e.Form == log.Field && e.Flags&(log.Carry|log.Void) == 0 {
			end = max(end, e.Span.To)
		}
	}
	return end
}

// spanStalls has a look that is due go back to the start of each backlog that has stalled and gone on. Another edge may have watched that. It needs the lane's lock.
func (l *lane) spanStalls(undated []state.Undated) {
	for i := range undated {
		u := &undated[i]
		if u.Group.Turbine != l.turbine || l.dates.goesOn {
			continue
		}
		for kind := range u.Backlog.All() {
			if c := l.channel(kind); c != nil && !c.hearing.last.IsZero() && sample.At(c.hearing.last) > u.Until {
				l.dates.open = earlier(l.dates.open, u.Settled)
			}
		}
	}
}
