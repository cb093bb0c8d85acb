package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An admin's offset moves samples that are already kept. Each look takes a step of that, so the turbine's snapshots never wait for all of it.
// Nothing records how far it has come: an edge that gains a lane does it again, and finds less to move.

// mendAgainFor is how long after the admin's word that is done. It is done at any time if a move was left unfinished.
const mendAgainFor = sample.Hour

// mending is a lane's work on its turbine's last admin's offset. Only runRedating and its looks use it.
type mending struct {
	*dating.Mend // Nil if there is none.
	// resumes says that another primary has left a move unfinished, which may be any of its steps.
	resumes bool
}

// followAdmin calls for the looks that an admin's offset needs. It needs the lane's lock.
func (l *lane) followAdmin(undated []state.Undated, gained bool, now sample.Time) {
	m, word := &l.dates, records.LastAdminClock(l.dates.clocks)
	if gained || m.mend.Mend == nil || m.mend.Word.At != word.At {
		isLeft := func(u state.Undated) bool { return u.Group.Turbine == l.turbine && l.mustFinish(&u) }
		resumes := gained && slices.ContainsFunc(undated, isLeft)
		if m.mend = (mending{}); word.Mends && m.own != "" && (resumes || now-word.At < mendAgainFor) {
			m.mend = mending{Mend: dating.NewMend(word)}
			m.mend.resumes = resumes && m.mend.IsDue(now)
		}
	}
	if m.mend.Mend != nil && m.mend.IsDue(now) {
		m.callForLook(now, now)
	}
}

// mend takes the steps that are due, up to one that has samples. It reports whether it has logged all that those move.
func (l *look) mend(ctx context.Context) bool {
	m := &l.dates.mend
	step := func(entries []log.Entry, shapes []series.Shape, lineages series.Lineages, moves sample.Kinds, terms dating.Terms, now sample.Time) *series.Correction {
		return series.Mend(m.Mend, entries, shapes, lineages, moves, terms, now)
	}
	var entries []log.Entry
	for m.Mend != nil && m.IsDue(sample.Now()) && len(entries) == 0 {
		c := l.workOut(ctx, step, func(kinds sample.Kinds, _ []records.Clock) []log.Entry {
			entries = l.gatherArrivals(ctx, kinds, m.Arrivals(sample.Now()))
			return entries
		})
		if c == nil || !l.post(ctx, c.Clocks) || !l.move(ctx, c) {
			return false
		}
		if m.Next(sample.Now()) {
			m.resumes = false
		}
	}
	return true
}

// gatherArrivals returns the field entries that arrived in a span, and their voids.
func (l *look) gatherArrivals(ctx context.Context, kinds sample.Kinds, arrivals sample.Span) []log.Entry {
	const mostSpans = 16
	query := log.Query{Turbine: l.turbine, Kinds: kinds, Span: arrivals, Arrived: true}
	entries := slices.DeleteFunc(l.Keeper.Gather(ctx, query).Entries, func(e log.Entry) bool {
		return e.Form != log.Field || e.Flags&(log.Void|log.Carry) != 0 || !arrivals.Has(e.Arrived)
	})
	// A void's span has those of its entries, so they are read by their ends.
	var ends sample.Spans
	for near := sample.Minute; len(ends) > mostSpans || ends == nil && len(entries) > 0; near *= 2 {
		ends = nil
		for i := range entries {
			ends = ends.Add(sample.Span{From: entries[i].Span.To - 1, To: entries[i].Span.To + near})
		}
	}
	for _, query.Span = range ends {
		query.Arrived = false
		entries = append(entries, slices.DeleteFunc(l.Keeper.Gather(ctx, query).Entries, func(e log.Entry) bool { return e.Flags&log.Void == 0 })...)
	}
	return entries
}
