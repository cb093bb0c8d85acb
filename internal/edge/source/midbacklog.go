package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A look dates all of a turbine's kinds, but their doubts begin and end apart. One that began within a kind's backlog would take
// its first part for a source that is live and late. It could then move what an earlier look has proved, and alerts were confirmed on.

// backlogs has the times for which a turbine's recent ones were in doubt. They are not joined: a source that is always late has one after another.
type backlogs []sample.Span

// follow takes the ledger's waits, since any edge may take the next look. The ledger lags, so more may have come than those say.
func (b *backlogs) follow(turbine int, undated []state.Undated, now sample.Time) {
	for i := range undated {
		if u := &undated[i]; u.Group.Turbine == turbine {
			b.note(waitOf(u), now+checkEvery)
		}
	}
	*b = slices.DeleteFunc(*b, func(doubted sample.Span) bool { return now-doubted.From > records.LongestDoubt })
}

// recall takes those that have ended, which an edge that has just started has not followed.
func (b *backlogs) recall(turbine int, past []state.PastBacklog) {
	for _, one := range past {
		if one.Turbine == turbine {
			b.add(one.Arrivals)
		}
	}
}

// note takes a wait that lasts through some time.
func (b *backlogs) note(w series.Wait, through sample.Time) {
	if w.Backlog != "" {
		b.add(sample.Span{From: w.Settled, To: through})
	}
}

func (b *backlogs) add(arrivals sample.Span) {
	for i, doubted := range slices.Backward(*b) {
		if doubted.From == arrivals.From {
			(*b)[i].To = max(doubted.To, arrivals.To)
			return
		}
	}
	*b = append(*b, arrivals)
}

// startOf returns that of the earliest which has some arrival, or else the arrival.
func (b *backlogs) startOf(arrival sample.Time) sample.Time {
	start := arrival
	for _, doubted := range *b {
		if doubted.Has(arrival) {
			start = min(start, doubted.From)
		}
	}
	return start
}

// isOfAnEndedBacklog reports whether an entry came long ago, in a backlog whose doubt the ledger has ended. It needs the lane's lock.
func (l *lane) isOfAnEndedBacklog(e *log.Entry) bool {
	return sample.Now()-e.Arrived > habitFrom && l.dates.isUndoubted && slices.ContainsFunc(l.dates.ended, func(one state.PastBacklog) bool {
		return one.Turbine == l.turbine && one.Arrivals.Has(e.Arrived)
	})
}
