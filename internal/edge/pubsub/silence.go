package pubsub

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	noticeEvery = 250 * time.Millisecond
	// leastPatience is how long tasks on the clock wait for a source that has stopped.
	// It covers a gateway's move to another edge.
	leastPatience = 2 * time.Second
	// askAfter is the silence after which a holder asks the other edges how far the source came.
	askAfter = time.Second
	// mostLag is how long they wait for a source that sends, but is behind.
	mostLag = 20 * time.Second
	// endedAfter is the silence after which a cut stops waiting for a source.
	endedAfter = 5 * time.Second
	// firstPatience lets gateways find a farm that has just started, or regained its quorum,
	// and lets one that stops in mid-replay find another edge.
	firstPatience = 10 * time.Second
	// oneFailover is how long the loss of one edge unsettles a farm, which leastPatience covers.
	oneFailover = 2 * time.Second
	// givenUpAfter is when a source that hasn't come back is no longer expected to
	// resend what a restarted farm has lost from memory.
	givenUpAfter = time.Minute
)

// silence tells a source that has stopped from one that is slow. Only a primary that
// is in touch with a settled farm declares it, so neither backpressure nor a dead
// edge is ever taken for a silent source.
type silence struct {
	arrived time.Time
	// repeated is when the source last sent an old batch again.
	repeated time.Time
	// expected is how far its batches went when it was last connecting, at greeted.
	expected sample.Time
	greeted  time.Time
	// rested is a batch after which it had no more to send.
	rested sample.Time
	// resumed is when the farm could listen again, if this silence began while it long could not.
	resumed sample.Time
	// rhythm is the pause that a source makes again and again, such as a collector that
	// flushes every ten seconds.
	rhythm, lastPause time.Duration
	pausedAt          time.Time
	skipped           sample.Time // Tasks on the clock have been told to go on up to here.
	// The time for which a working farm has had no sign of it, and no new batch.
	quiet, stale time.Duration
}

func (s *silence) arrive(now time.Time) {
	switch pause := now.Sub(s.arrived); {
	case pause > mostLag:
		s.rhythm, s.lastPause = 0, 0
	case pause > leastPatience/2:
		s.rhythm, s.lastPause, s.pausedAt = min(pause, s.lastPause), pause, now
	case now.Sub(s.pausedAt) > mostLag/2:
		s.rhythm, s.lastPause = 0, 0
	}
	s.arrived, s.quiet, s.stale, s.resumed = now, 0, 0, 0
}

// repeat notes a batch that was here already. A failover sends the last few again, which
// says nothing of the source. Once a resend has caught up, no newer batch is waiting behind it.
func (h *held) repeat(now time.Time, end sample.Time) {
	switch {
	case end == h.through:
		h.repeated = time.Time{}
	case end < h.through-sample.Time(leastPatience):
		h.repeated, h.quiet = now, 0
	}
}

func (s *silence) patience() time.Duration { return min(leastPatience+s.rhythm, mostLag) }

// outage is the last while for which the whole farm could take no samples.
type outage struct {
	began, ended time.Time
	member       state.Member // This edge's standing at the beginning.
}

func (o *outage) note(r *Routing, healthy bool, now time.Time) {
	// An edge may hear from the leader a moment before it hears that it was evicted.
	if r != nil && r.Member != o.member && now.Sub(o.ended) < leastPatience {
		o.ended = time.Time{}
	}
	switch {
	case r == nil:
	case !healthy && o.began.IsZero():
		o.began, o.member = now, r.Member
	case healthy && !o.began.IsZero():
		// A farm that had gone on working would have evicted this edge.
		if now.Sub(o.began) > leastPatience && r.Member == o.member {
			o.ended = now
		}
		o.began = time.Time{}
	}
}

// round is one look at all of an edge's shards.
type round struct {
	carried time.Time   // See pulses.
	settled bool        // No edge has lately come, gone or stood still.
	usual   sample.Time // How far most sources have come.
}

// watchSources tells subscribers of silent sources, and sends the markers that are due again.
func (n *Node) watchSources() {
	r, now, steady := n.routing.Load(), time.Now(), n.Mesh.Steady()
	healthy := n.Healthy()
	settled := healthy && !slices.ContainsFunc(r.Live, func(edge string) bool { return !n.Mesh.Reachable(edge) })
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.outage.note(r, healthy, now); r == nil {
		return
	}
	at := round{
		carried: n.carried(r, now), usual: n.usualProgress(),
		settled: settled && now.Sub(steady) > 5*mesh.Beat && now.Sub(n.routedAt) > 5*mesh.Beat,
	}
	if at.settled {
		n.past.noteSettled(now)
	}
	if healthy {
		n.repeatGreetings(r, at.settled)
	}
	// Counting ticks leaves out any while for which this machine was paused, or the farm's queues stood still.
	passed := min(max(at.carried.Sub(n.judged), 0), noticeEvery)
	n.judged = at.carried
	for shard, h := range n.held {
		if h.route == nil {
			continue
		}
		if at.settled || healthy && h.skipped > h.through {
			if ask := askAfter + h.rhythm; h.primary && h.quiet < ask && h.quiet+passed >= ask {
				chans.Signal(n.mend)
			}
			h.quiet, h.stale = h.quiet+passed, h.stale+passed
		}
		if h.primary && !n.faulty(stallChannels, shard) {
			if healthy {
				n.declareSilence(shard, h, &at)
			}
			n.mark(shard, h, func(*marked) bool { return true })
		}
	}
}

// usualProgress returns the median progress of the sources that are sending.
func (n *Node) usualProgress() sample.Time {
	var progress []sample.Time
	for _, h := range n.held {
		if h.route != nil && h.through != 0 && h.quiet < mostLag && h.skipped <= h.through {
			progress = append(progress, h.through)
		}
	}
	if len(progress) == 0 {
		return sample.Forever
	}
	slices.Sort(progress)
	return progress[len(progress)/2]
}

// heard returns when a source last sent a batch, or said that it has some that the farm lacks.
func (n *Node) heard(shard history.Shard, h *held) time.Time {
	heard := h.arrived
	if h.repeated.After(heard) {
		heard = h.repeated
	}
	if h.greeted.After(heard) && h.expected > n.head(shard, h) {
		heard = h.greeted
	}
	return heard
}

// replaying reports whether a source was sending old batches when it was last heard. If it
// has stopped, it is most likely moving to another edge.
func (n *Node) replaying(shard history.Shard, h *held) bool {
	// Batches that were only slow to reach this edge are no replay: others have later ones,
	// or this edge read them on waking from a pause, before it became a holder again.
	late := sample.At(h.arrived.Add(-endedAfter - h.rhythm))
	return n.heard(shard, h).After(h.arrived) || h.arrived.After(h.since) && h.through != h.rested && h.through < late && n.head(shard, h) < late
}

// ended reports whether a cut should stop waiting for a source.
func (n *Node) ended(shard history.Shard, h *held) bool {
	return h.quiet > endedAfter+h.rhythm && (h.quiet > mostLag || !n.replaying(shard, h))
}

func (n *Node) declareSilence(shard history.Shard, h *held, at *round) {
	now, patience := at.carried, h.patience()
	if h.through == 0 && h.skipped == 0 && n.head(shard, h) == 0 || h.skipped <= h.through && h.arrived.Before(n.outage.ended) {
		patience = firstPatience
	}
	heard, replaying := n.heard(shard, h), n.replaying(shard, h)
	// The longer the farm was unsettled, the longer a gateway may need to find its way back.
	var unsettled time.Duration
	if h.skipped <= h.through {
		unsettled = min(now.Sub(heard), now.Sub(n.awaitedSince(shard, h))) - h.quiet
		patience = max(patience, min(h.patience()+unsettled-oneFailover, firstPatience))
	}
	if replaying {
		patience = max(patience, firstPatience)
	}
	// When most sources are behind, it is the farm that is slow, and none of them is left out.
	until := min(sample.At(now), at.usual) - sample.Time(mostLag)
	switch {
	case h.quiet > patience || h.skipped > h.through && now.Sub(heard) > patience:
		until = sample.At(now.Add(-h.patience()))
	case !at.settled || h.through == 0 || now.Sub(h.since) < mostLag || now.Sub(n.Mesh.Steady()) < mostLag:
		return
	}
	head := n.head(shard, h)
	span := sample.Span{From: max(head, h.skipped), To: until}
	if !h.arrived.After(h.since) { // What it got as a holder before says nothing of the time between.
		span.From = max(span.From, sample.At(h.since))
	}
	if span.Empty() {
		return
	}
	// As after a blackout, the time for which the farm was deaf counts only on the source's own word.
	if unsettled > firstPatience && h.rested != head {
		h.resumed = sample.At(now.Add(-h.quiet))
	}
	notice := Push{Shard: shard, Span: span, Through: head, Behind: h.resumed}
	if replaying {
		notice.Behind = max(h.resumed, sample.At(heard))
	}
	n.noteSkip(h, &notice)
	n.push(h, notice)
	for _, standby := range h.route.holders[1:] {
		n.Mesh.Send(standby, kindPush, mesh.OnBeat, func(dst []byte) []byte { return notice.append(dst, nil) })
	}
}

// awaitedSince returns when this edge became a holder or, if the holders before it could not
// declare a silence that was overdue, when that fell due. The farm has been unsettled since.
func (n *Node) awaitedSince(shard history.Shard, h *held) time.Time {
	if h.arrived.After(h.since) {
		return h.since
	}
	facts, head := n.Store.Facts(shard), n.head(shard, h)
	overdue := sample.Span{From: head + sample.Time(leastPatience), To: sample.At(h.since)}
	if head == 0 || overdue.Empty() || !facts.Watched.Covers(overdue) || facts.Skipped.Meets(sample.Span{From: head, To: sample.Forever}) {
		return h.since
	}
	return overdue.From.UTC()
}

// head is the end of a shard's data. If the source has sent nothing since this edge
// became a holder, that is the end of what the edge was filled with or has on disk.
func (n *Node) head(shard history.Shard, h *held) sample.Time {
	if h.arrived.After(h.since) || h.quiet < givenUpAfter {
		return max(h.through, n.Store.Facts(shard).Heard)
	}
	head := h.through
	for _, kind := range h.route.kinds {
		holes := n.Store.Lacks(shard, kind, sample.Spans{{To: sample.Forever}}, false)
		head = max(head, holes[len(holes)-1].From)
	}
	return head
}

// noteSilence lets a standby repeat the primary's skips to a task that replays. Any edge
// learns how far the source came: one that has been away may think that it has it all.
func (n *Node) noteSilence(p Push) {
	n.Store.Learn(p.Shard, history.Facts{Heard: p.Through})
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.held[p.Shard]; h != nil && h.route != nil && p.Span.To > h.skipped {
		n.noteSkip(h, &p)
	}
}

func (n *Node) noteSkip(h *held, notice *Push) {
	h.skipped = notice.Span.To
	silent := sample.Span{From: max(notice.Span.From, notice.Behind), To: notice.Span.To}
	n.Store.Learn(notice.Shard, history.Facts{Skipped: sample.Spans{}.Add(silent)})
}
