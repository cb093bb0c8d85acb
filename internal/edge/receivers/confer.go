package receivers

import (
	"context"
	"maps"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// Answer is what an edge tells the others of one receiver.
type Answer struct {
	// Due has the alerts that it would tell. One whose ledger stands still lacks the newest.
	Told, Due Told
	// Failed says that its last message did not reach the receiver, and Sending that it is about to send, or doing so.
	Failed, Sending bool
	// Doubtful says that it may lack some of the farm's alerts. It is only for a broker's states, whose Sending says that it has the connection.
	Doubtful bool `cbor:",omitempty"`
}

// Answer returns nil if the edge doesn't have the receiver.
func (t *Teller) Answer(receiver string) *Answer {
	t.mu.Lock()
	r, s := t.receivers[receiver], t.shows[receiver]
	t.mu.Unlock()
	if s != nil {
		return s.answer()
	} else if r == nil {
		return nil
	}
	answer := *r.shown.Load()
	answer.Due = Told{}
	for _, a := range t.farm.Stranded(answer.Told) {
		if r.isNews(answer.Told, &a) {
			answer.Due[a.ID()] = isWithdrawn(&a)
		}
	}
	return &answer
}

func (r *receiver) publish(sending bool) {
	r.shown.Store(&Answer{Told: maps.Clone(r.heard), Failed: r.failed, Sending: sending || len(r.courier.Unanswered()) > 0})
}

// givingWay is how long an edge has to step back, when two are about to send.
const givingWay = time.Second

// confer leaves only the alerts that fall to this edge. It says that it is sending before it asks for the last time,
// so of two that decide at once, at least one sees the other.
func (r *receiver) confer(ctx context.Context, due news) {
	if r.leaveToOthers(ctx, due, true); len(due) == 0 {
		return
	}
	r.publish(true)
	if r.leaveToOthers(ctx, due, false) && chans.Sleep(ctx, givingWay) {
		r.leaveToOthers(ctx, due, true)
	}
}

// leaveToOthers notes what other edges have told, and takes out those alerts and the ones that fall to them.
// It reports whether an edge with a later name is sending some of the rest, unless it is to give way to that too.
func (r *receiver) leaveToOthers(ctx context.Context, due news, givesWay bool) (isContested bool) {
	if len(due) == 0 {
		return false
	}
	others := r.farm.Ask(ctx, r.hook.ID)
	for id, a := range due {
		_, heard := r.heard[id]
		for edge, other := range others {
			if withdrawn, knows := other.Told[id]; knows && (!heard || withdrawn == isWithdrawn(a)) {
				r.heard[id] = withdrawn
			}
			switch withdrawn, has := other.Due[id]; {
			case !has || withdrawn != isWithdrawn(a):
			case !other.Failed && (r.failed || edge < r.self), other.Sending && (givesWay || edge < r.self):
				delete(due, id)
			case other.Sending:
				isContested = true
			}
		}
		if !r.isNews(r.heard, a) {
			delete(due, id)
		}
	}
	return isContested
}
