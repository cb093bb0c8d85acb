package mqtt

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A node's clerk is a goroutine that runs for as long as the logs may have something of it that is unread. Word from
// another edge only makes it look sooner. Several edges' clerks may read one message, which then counts as a resend.

const (
	lookEvery = sample.Second
	// markEvery is how often a busy node's Through is moved on.
	markEvery = 30 * sample.Second
	// tellAfter is how long data waits before health says so, and its node is asked for a birth whatever the reason.
	tellAfter = 3 * sample.Second
)

// bell wakes a clerk. Take its lock after the node's.
type bell struct {
	rung chan struct{}

	mu                 sync.Mutex
	isRunning, hasWork bool
	since              sample.Time
}

// wake has the clerk read at once what was logged since a time. With sample.Forever, it only makes sure that one runs.
func (n *edgeNode) wake(since sample.Time) {
	b := &n.bell
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasWork {
		b.hasWork, b.since = true, since
	}
	if b.since = min(b.since, since); !b.isRunning {
		b.isRunning = true
		n.all.startClerk(n)
	} else if since != sample.Forever {
		chans.Signal(b.rung)
	}
}

func (b *bell) answer() (since sample.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	since, b.since, b.hasWork = b.since, sample.Forever, false
	return since
}

// mayStop reports whether nobody has rung since the last answer. The next to ring then starts another clerk.
func (b *bell) mayStop() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isRunning = b.hasWork
	return !b.hasWork
}

func (n *edgeNode) keepBook(ctx context.Context) {
	for ctx.Err() == nil {
		if n.look(ctx, n.bell.answer()) && n.bell.mayStop() {
			return
		}
		select {
		case <-ctx.Done():
		case <-n.bell.rung:
		case <-time.After(time.Duration(lookEvery)):
		}
	}
}

// desk is a clerk's write.
type desk struct {
	hand
	ctx context.Context
	n   *edgeNode
	err error // The first of any commit.
}

// commit waits for the write's disks, and begins another. Call it without the node's lock.
func (d *desk) commit() {
	d.err = cmp.Or(d.err, d.w.Start(d.ctx)())
	d.w = d.w.Next()
}

func (d *desk) makeRoom() {
	if d.w.Len() >= field.HalfFull {
		d.commit()
	}
}

// look reports whether there is no more to do.
func (n *edgeNode) look(ctx context.Context, since sample.Time) (isDone bool) {
	w, err := n.all.inputs.NewWrite(protocol, n.Who)
	if err != nil || n.all.inputs.IsOutdated() {
		return false
	}
	w.OnLeg(n.Client)
	defer n.leaveBacklog()
	isReadElsewhere := n.readBook(ctx, w, since)
	d := &desk{hand: hand{&sparkplug{all: n.all}, w.Next(), noPacket}, ctx: ctx, n: n}
	n.followParked(d, isReadElsewhere)
	isUnweighed := n.weighParked(d)
	isUnweighed = n.weighLogged(d) || isUnweighed
	n.watchKin(d)
	n.settle(d)
	n.goOn(d.hand)
	n.goOnAfterAbsence(d.hand)

	n.mu.Lock()
	b, now := &n.book, d.w.Arrived
	n.carryOnLater(d.hand)
	if len(n.held) == 0 {
		b.shelve(now)
	}
	oldest := b.prune(now)
	news := b.unmarked
	if through := min(oldest-1, now-keepSlips); b.isWhole && b.through < b.lastWaiting && (through >= b.lastWaiting || through > b.through+markEvery) {
		news.Through = through
	}
	if len(news.Read)+len(news.Refused) > 0 || news.Through != 0 {
		d.w.Park(n.key, log.ParkedMarks, records.Marshal(news))
	}
	isAwaited := n.watchOwn(now)
	n.tell(d.w, oldest)
	n.mu.Unlock()

	d.commit()
	n.mu.Lock()
	defer n.mu.Unlock()
	if d.err == nil {
		b.unmarked.Read, b.unmarked.Refused, b.through = b.unmarked.Read[len(news.Read):], b.unmarked.Refused[len(news.Refused):], max(b.through, news.Through)
	}
	return d.err == nil && b.isWhole && !b.shelf.isStale && b.through >= b.lastWaiting && !isAwaited && !isUnweighed && len(n.order.gaps)+len(b.offered)+len(b.unmarked.Read)+len(b.unmarked.Refused)+len(n.later) == 0
}

// followParked gives the node what has come to other edges, or before its birth, or on a connection that has since proved to count.
func (n *edgeNode) followParked(d *desk, isReadElsewhere bool) {
	n.mu.Lock()
	birth := n.newerBirth()
	if birth != nil && n.born || isReadElsewhere && !n.born && !n.isElsewhere {
		n.yield(d.hand, birth)
	}
	followed, next := n.birth, n.takeOffered(d.w.Arrived)
	n.mu.Unlock()

	from := newPayloads(n.key, next)
	for i := range next {
		if next[i].isRead && next[i].isData() {
			next[i].Waits = false
		}
		m, isGone := from.message(d.ctx, d.w, &next[i].slip)
		n.mu.Lock()
		switch d.came = next[i].Came + birthsApart; {
		case !n.born || n.birth != followed || isGone:
		case m == nil:
			n.book.offer(next[i].id())
		case m.Type == nodeDeath:
			n.bury(d.hand, m)
		default:
			n.isDisorderly, n.stood = true, max(n.stood, m.Came)
			if n.follow(d.hand, m); m.Type == deviceDeath {
				n.noteRead(d.hand, m)
			}
		}
		n.mu.Unlock()
		d.makeRoom()
	}
	n.mu.Lock()
	n.doubtGaps(d.hand, n.patience())
	n.noteTrust(d.hand)
	n.mu.Unlock()
	d.commit()
}

// newerBirth returns an NBIRTH that another edge has had since this one's, or nil.
func (n *edgeNode) newerBirth() *slip {
	for _, e := range n.book.offered {
		if e.Type == nodeBirth && !e.isOwn && e.Came > n.birth.Came && !e.isOvertakenBy(&n.birth) {
			return &e.slip
		}
	}
	return nil
}

// takeOffered returns those that the node is to follow now, in the order in which they were sent.
func (n *edgeNode) takeOffered(now sample.Time) (next []entry) {
	if len(n.book.offered) == 0 {
		return nil
	}
	// If the clock has gone back since an earlier NBIRTH, what followed that one would seem to follow this.
	former := sample.Forever
	for _, e := range n.book.entries {
		if e.Type == nodeBirth && e.Came < n.birth.Came && e.Stamp > n.birth.Stamp {
			former = min(former, e.Stamp)
		}
	}
	isOfFormer := func(e *entry) bool { return e.Came < n.birth.Came && e.Stamp >= former }
	n.book.offered = slices.DeleteFunc(n.book.offered, func(e *entry) bool {
		switch {
		case !n.born || e.Type == nodeBirth:
		case e.Type == nodeDeath && e.Came <= n.birth.Came, e.Type != nodeDeath && !e.isAfter(&n.birth), isOfFormer(e):
		case e.Type != nodeDeath && e.Connected >= n.stood:
			return now-e.Logged > keepSlips
		default:
			next = append(next, *e)
		}
		return true
	})
	sortAsSent(next)
	return next
}

// watchOwn looks at what this edge has parked for another. It reports whether some of that has yet to be read.
func (n *edgeNode) watchOwn(now sample.Time) (isAwaited bool) {
	since := sample.Forever
	for _, e := range n.book.entries {
		if !e.isOwn || e.isRead || e.Type == nodeBirth || e.Type == nodeDeath {
			continue
		}
		if isOverdue := now-e.Logged > tellAfter; isOverdue && e.Came > n.birth.Came && (e.waits(now) || n.isElsewhere && e.Logged > n.yielded && now-e.Logged < inFlight) {
			n.needed, n.isElsewhere = n.needed || len(n.order.gaps) == 0 && !n.isDead, false
		} else if !isOverdue && !n.born {
			since = min(since, e.Logged)
		}
	}
	if since != sample.Forever && now-max(since, n.book.retold) >= lookEvery {
		n.book.retold = now
		n.all.inputs.Sink.TellParked(n.key, since) // The first word may have been lost.
	}
	return since != sample.Forever
}

// tell gives the edge what waits, for its health and its log's pins.
func (n *edgeNode) tell(w *field.Write, oldest sample.Time) {
	byTurbine := map[int]*records.Refusal{}
	count := func(turbine, messages int, last sample.Time) {
		r := byTurbine[turbine]
		if r == nil {
			r = &records.Refusal{Refused: records.Refused{Protocol: protocol, Gateway: n.Who.Name, Reason: field.AwaitsBirth, Turbine: turbine, Tag: n.name()}}
			r.Example = n.whyWaiting(oldest) + w.AliasAdvice()
			byTurbine[turbine] = r
		}
		r.Count, r.Last = r.Count+messages, max(r.Last, last)
	}
	for _, e := range n.book.entries {
		if e.waits(w.Arrived) && e.Logged >= oldest && w.Arrived-oldest >= tellAfter {
			count(e.Turbine, 1, e.Logged)
		}
	}
	for key, p := range n.book.shelf.piles {
		count(key.turbine, max(p.count, 1), p.logged.To)
	}
	waiting := field.Waiting{Since: oldest}
	for _, r := range byTurbine {
		waiting.Messages = append(waiting.Messages, *r)
	}
	w.SetWaiting(n.key, waiting)
}

func (n *edgeNode) whyWaiting(since sample.Time) string {
	return fmt.Sprintf("data of Sparkplug node %.80q is kept, and has waited for a birth since %s UTC, and no rule sees it until then: "+
		"have gateway %q relay the node's NCMD topic, or restart the node", n.name(), since.UTC().Format(time.DateTime), n.Who.Name)
}
