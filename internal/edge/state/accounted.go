package state

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// rejudgedFor is how old a silence may be, and yet be judged again when an edge returns. The logs have at least that by default.
const rejudgedFor = sample.Hour

// longAwaited is well under the time for which a silence awaits an edge's word, before it is confirmed without that.
const longAwaited = 30 * sample.Second

// noteThrough takes a working edge's word that the ledger now knows of all that it had heard up to some time.
func (a *applier) noteThrough(r *Report) {
	if r.Through == 0 {
		return
	}
	if a.Accounted == nil {
		a.Accounted = map[string]sample.Time{}
	}
	a.relistStrays(r.Edge)
	a.rejudgeApart(r)
	before := a.AccountedThrough()
	a.Accounted[r.Edge] = max(a.Accounted[r.Edge], r.Through)
	a.rejudgeSilences(sample.Span{From: before, To: a.AccountedThrough()})
}

// rejudgeSilences is for a span that the last edge has just accounted for, or never will. Gateways that stayed with
// that one seemed silent to the rest, and silences that were confirmed meanwhile say that they lack its word.
func (a *applier) rejudgeSilences(accounted sample.Span) {
	for _, still := range a.Standstills {
		if accounted.Has(still.Span.To) {
			a.list(Late{Span: still.Span, Deaf: true})
		}
	}
	// Edges that went one just after another return short spans, long afterwards.
	isLongAwaited := a.logic >= Logic6 && !accounted.Empty() && a.now-accounted.From > longAwaited
	if accounted.Len() <= Pause && !isLongAwaited {
		return
	}
	accounted.From = max(accounted.From, a.now-rejudgedFor)
	doubted := map[Slot]sample.Time{}
	for _, id := range a.Order {
		alert := a.Alerts[id]
		lacksIt := alert.Standing == records.Confirmed && len(alert.Without) > 0 && accounted.Has(alert.Time)
		if lacksIt && doubted[alert.Slot] != alert.Time && a.Rules[alert.Watch].Plan.LongestSilence() > 0 {
			a.doubt(alert.Slot, alert.Time)
			doubted[alert.Slot] = alert.Time
		}
	}
}

// AccountedThrough returns the time up to which every edge has told of all that it heard. A gateway may
// reach any edge, so until then nobody knows that it was silent.
func (s *State) AccountedThrough() sample.Time {
	through := sample.Forever
	for edge := range s.View.Edges {
		through = min(through, max(s.Accounted[edge], s.Joined[edge]))
	}
	return through
}
