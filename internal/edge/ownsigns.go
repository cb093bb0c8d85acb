package edge

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
)

// An edge that was parted from the ledger finds, as it catches up, the alerts that headquarters has handed back meanwhile.
// If it has them all pending, they show no other edge to have been at work (state.Signs).

// hasPending reports whether this edge shows an alert, and its end if that is asked for. The caller holds r.mu.
func (r *replica) hasPending(n *state.Notice) bool {
	p := r.pending[n.Alert.ID()]
	return p != nil && (p.notice.Finding.Ended != 0 || n.Finding.Ended == 0)
}

// apply applies a command. The caller holds r.mu.
func (r *replica) apply(index uint64, c *state.Command) state.Changes {
	if !c.HandedBack {
		return r.State.Apply(index, c)
	}
	isNews := func(n state.Notice) bool { return !r.State.Has(&n) && !r.hasPending(&n) }
	hadAll := (!r.State.HasUnexplainedSigns() || r.ownSigns.Covers(r.State.Signs())) && !slices.ContainsFunc(c.Notices, isNews)
	changes := r.State.Apply(index, c)
	if r.ownSigns = (state.Signs{}); hadAll {
		r.ownSigns = r.State.Signs()
	}
	return changes
}

// ownSignsIn is for a state that comes whole. That doesn't say which alerts were handed back, so any of their time may have been.
// The caller holds r.mu.
func (r *replica) ownSignsIn(next *state.State) state.Signs {
	signs := next.Signs()
	if next.ForgotThrough > signs.Span.From {
		return state.Signs{}
	}
	for _, alert := range next.Alerts {
		if (signs.Span.Has(alert.Time) || signs.Span.Has(alert.Cleared)) && !r.hasPending(new(state.NoticeOf(&alert.Alert))) {
			return state.Signs{}
		}
	}
	return signs
}

// explanation returns the note that says so, once the ledger has heard of all that this edge has brought back.
func (r *replica) explanation(self string) (_ state.Note, isDue bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if _, isApart := r.State.Apart[self]; isApart || !r.State.HasUnexplainedSigns() || !r.ownSigns.Covers(r.State.Signs()) {
		return state.Note{}, false
	}
	return r.ownSigns.Explain(), true
}
