package field

import (
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// onWaking is how soon after a stall a change must be read to count as having waited. To take a
// new one for that would put it before those that it followed.
const onWaking = 250 * sample.Millisecond

// ReadOn says that the write is read from a connection that was made at some time, and that closes a channel when the gateway ends it.
// If this process has since stood still, the gateway may have given it up and gone on at another edge. Nothing in the write may then outrank what it has sent there.
func (w *Write) ReadOn(connected sample.Time, hungUp <-chan struct{}) {
	if since := w.in.Stalls.UnreadSince(); since >= connected {
		w.Came, w.woke, w.hungUp = min(since, w.Arrived), w.in.Stalls.Woke(), hungUp
	}
}

// untimedCame returns the time for a sample that has none. One that is read on waking came at some time in the stall.
// If its gateway has waited, it is that one's latest. If the gateway has broken off, it is from before all that was sent elsewhere.
func (w *Write) untimedCame() sample.Time {
	if w.Arrived-w.woke > onWaking || !w.wasGivenUp() || w.SaidGoodbye != nil && w.SaidGoodbye.Load() {
		return w.untimed
	}
	return min(w.untimed, w.Came+sample.Time(ingest.LookEvery)) // The stall had begun by then.
}

// noteStall says beside a sample that it may have lain unread. It takes the time which that was given.
func (w *Write) noteStall(p *Part, s catalog.Sensor, at sample.Time) {
	if w.Arrived-w.Came > records.OnTime {
		p.add(s, series.StallOf(at, sample.Span{From: w.Came, To: w.woke}))
	}
}

// wasGivenUp reports whether the write is read on waking, and its gateway has left.
func (w *Write) wasGivenUp() bool {
	if w.Came == w.Arrived {
		return false
	}
	// The end of the connection lies behind the data, and may not have been read yet.
	select {
	case <-w.hungUp:
	case <-time.After(time.Until((w.woke + onWaking).UTC())):
	}
	select {
	case <-w.hungUp:
		return true
	default:
		return false
	}
}

// noteStayed tells the write's caller if its gateway has waited out a long stall.
func (w *Write) noteStayed() {
	if w.woke-w.Came >= ingest.LongStall && w.Arrived-w.woke <= onWaking && !w.wasGivenUp() {
		w.Caller.WasUnread(sample.Span{From: w.Came, To: w.Arrived + onWaking})
	}
}

// isStale reports whether a write has lain unread for long, and is no sign that its gateway is still sending.
func (w *Write) isStale() bool { return w.woke-w.Came >= ingest.LongStall && w.wasGivenUp() }

// backdate has a stale write's periodic entry arrive at its own time. That is a guess, so it also says that it lay unread.
func (w *Write) backdate(e *log.Entry) {
	e.Arrived = w.CameAt(e.Span.To)
	notice := series.AppendReadings(nil, []series.Reading{series.StallOf(e.Span.To, sample.Span{From: w.Came, To: w.woke})})
	for kind := range e.Kinds.All() {
		if !w.index.cat.Kinds[kind].OnChange {
			e.Data = log.AppendSection(e.Data, kind, notice)
		}
	}
}

// CameAt returns when a message came, as near to its own time as is possible.
func (w *Write) CameAt(sent sample.Time) sample.Time { return min(max(sent, w.Came), w.Arrived) }

// sentOnWaking returns a time before which a change that is read on waking can't have been sent.
// If that is from before the stall, it says beside the change that it may have come at any moment of that.
func (w *Write) sentOnWaking(p *Part, kind sample.KindID, r *series.Reading) sample.Time {
	after, isDated := r.Sent()
	isShown := r.Traits&lastvalue.ByMessage != 0 || w.signsOf(p, r.Source).To != 0 // Else its date is a guess from earlier writes.
	if sent := r.Farm() + after; isDated && (sent <= w.Came || isShown && sent <= w.woke) {
		return sent
	}
	if r.IsGatewaysChange() && r.Farm() < w.Came {
		w.noteStall(p, catalog.Sensor{Kind: kind, Index: int(r.Sensor)}, r.Farm())
	}
	return r.Farm()
}

// changesCame returns when a part's changes came, which orders those that share a time. The caller holds t.mu.
func (t *turbine) changesCame(w *Write, p *Part, onChange []sample.KindID) sample.Time {
	if w.Came == w.Arrived || w.Arrived-w.woke > onWaking {
		return w.Arrived
	}
	for _, kind := range onChange {
		for _, r := range p.readings[kind] {
			switch {
			case !r.IsSample():
			case r.Farm() > w.woke: // It was not yet sent when the stall ended.
				t.staleCame = max(t.staleCame, w.Arrived)
			default:
				t.staleCame = max(t.staleCame, w.CameAt(w.sentOnWaking(p, kind, &r)))
			}
		}
	}
	return w.CameAt(t.staleCame)
}
