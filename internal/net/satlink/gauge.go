package satlink

import (
	"math"
	"time"
)

const (
	// Rates are in bytes a second, counted as on the line.
	startRate = 1.25e6 / 8
	leastRate = 8e3 / 8
	mostRate  = 10e9 / 8

	// targetQueue is how much the modem should hold while there is a backlog: enough
	// to keep the line busy, and little enough that an alert hardly waits.
	targetQueue = 50 * time.Millisecond
	longQueue   = targetQueue * 3 / 2
	emptyQueue  = 5 * time.Millisecond

	// longPath is the round trip from which these times hold in full.
	longPath = 150 * time.Millisecond

	recent = 500 * time.Millisecond
	// proof is how long the link must carry the rate, to show that it still has it.
	proof = 80 * time.Millisecond
)

// gauge estimates the link's rate, queue and loss from acknowledgements.
//
// The queue is a packet's one-way delay above the least of late, so the clocks' offset
// and the way back play no part. The rate rises to whatever the link is seen to have
// carried. It falls only when the link carried less than it was offered, which random
// loss and an idle sender never suggest.
type gauge struct {
	rate    float64
	highest float64 // That rate has ever been.
	queue   time.Duration
	oneWay  recentLeast
	twoWay  recentLeast
	points  []point // Of the last half second, and one before.
	latest  point

	level    point         // Since when the queue has been about what it is.
	lastTrip time.Duration // The latest round trip.

	lately   float64       // The rate that the link carried in the last half second.
	provenAt time.Duration // When it was last seen to carry most of rate.

	sharedUntil    time.Duration // Until when other connections may take some of the link.
	slowSince      time.Duration // Since when the link has looked slower than rate, or never.
	offered, short float64       // Fading sums of the bytes sent, and of those that did not arrive.
}

// point is what an acknowledgement tells about one packet.
type point struct {
	sentAt, arrival time.Duration // Each on its own end's clock.
	queue           time.Duration
	sent, received  int64 // All bytes up to this packet.
}

// carried is the bytes that the line took between two points. A few that were lost
// count too, since they used the line all the same.
func carried(from, to point) float64 {
	return min(float64(to.sent-from.sent), 1.06*float64(to.received-from.received))
}

// atLeast is a rate that the link must have, to have delivered to by when it did. A
// delay anywhere can only lower it.
func atLeast(from, to point) float64 {
	return carried(from, to) / max(to.sentAt-from.sentAt+to.queue, emptyQueue).Seconds()
}

// delivered is the rate of arrivals, which is the link's if it was never idle.
func delivered(from, to point) float64 {
	return carried(from, to) / max(to.arrival-from.arrival, time.Microsecond).Seconds()
}

func (g *gauge) roundTrip() time.Duration { return g.twoWay.least() }

// fitted shortens a time that suits a geostationary link, on a path whose acknowledgements come soon and often.
func (g *gauge) fitted(d time.Duration) time.Duration {
	share := max(g.roundTrip().Seconds()/longPath.Seconds(), 3*maxDatagram/g.rate/targetQueue.Seconds())
	return time.Duration(float64(d) * min(max(share, 0.3), 1))
}

// moment is a wait that is short beside the round trip.
func (g *gauge) moment() time.Duration { return max(g.roundTrip()/16, time.Millisecond) }

func (g *gauge) loss() float64 { return max(g.short, 0) / max(g.offered, 100*maxDatagram) }

func (g *gauge) setRate(rate float64) {
	g.rate = min(max(rate, leastRate), mostRate)
	g.highest = max(g.highest, g.rate)
}

func (g *gauge) measure(now, sentAt time.Duration, sent int64, a *ack) {
	g.oneWay.add(now, a.arrival-sentAt)
	g.lastTrip = max(now-sentAt-a.held, 0)
	g.twoWay.add(now, g.lastTrip)
	p := point{sentAt, a.arrival, a.arrival - sentAt - g.oneWay.least(), sent, a.bytes}
	before := g.latest
	g.latest = p
	if p.arrival-before.arrival > 2*heartbeat {
		g.points = nil // An outage says nothing of the rate or of random loss.
	} else if p.queue < 4*targetQueue { // Nor does a queue that overflows say anything of random loss.
		fresh := float64(p.sent - before.sent)
		fade := math.Exp(-fresh / (1000 * maxDatagram))
		g.offered = g.offered*fade + fresh
		g.short = g.short*fade + fresh - float64(p.received-before.received)
	}
	if n := len(g.points); n > 0 && p.arrival-g.points[n-1].arrival < 2*time.Millisecond {
		return
	}
	g.points = append(g.points, p)
	for len(g.points) > 1 && p.arrival-g.points[1].arrival >= recent {
		g.points = g.points[1:]
	}
	g.queue = p.queue
	for _, q := range g.since(50 * time.Millisecond)[1:] {
		g.queue = min(g.queue, q.queue)
	}
	if g.lately = g.over(recent); g.over(proof) >= 0.8*g.rate {
		g.provenAt = sentAt
	}
	g.judge(p)
	g.noticeLongerPath(now)
}

// noticeLongerPath takes a queue for part of the path, if it stays level while the link is offered much less
// than its rate and delivers it. Our own queue would shrink, and that of other traffic would move or overflow.
func (g *gauge) noticeLongerPath(now time.Duration) {
	from, to := g.level, g.latest
	if to.queue = g.queue; g.queue < g.fitted(longQueue) || (g.queue-from.queue).Abs() > emptyQueue {
		g.level = to
		return
	}
	if to.sentAt-from.sentAt < g.fitted(2*time.Second) {
		return
	}
	g.level = to
	offered := float64(to.sent - from.sent)
	if offered < 0.93*g.rate*(to.sentAt-from.sentAt).Seconds() && carried(from, to) >= offered {
		oneWay := g.oneWay.least() + g.queue
		g.oneWay, g.twoWay = recentLeast{oneWay, never, now}, recentLeast{g.lastTrip, never, now}
		g.points, g.queue = nil, 0
	}
}

// over returns the rate that the link carried in the last span of arrivals.
func (g *gauge) over(span time.Duration) float64 {
	from := g.since(span)[0]
	return carried(from, g.latest) / max(g.latest.arrival-from.arrival, span).Seconds()
}

// since returns the points of the last span of arrivals, and the one before them.
func (g *gauge) since(span time.Duration) []point {
	last := len(g.points) - 1
	i := last
	for i > 0 && g.points[last].arrival-g.points[i].arrival < span {
		i--
	}
	return g.points[i:]
}

func (g *gauge) judge(p point) {
	oldest := g.points[0]
	if p.arrival-oldest.arrival < 250*time.Millisecond {
		g.slowSince = never
		return
	}
	rate, slow := g.queued(g.since(250 * time.Millisecond))
	if offered := float64(p.sent - oldest.sent); !slow && offered > 40*maxDatagram && carried(oldest, p) < 0.85*offered {
		rate, slow = delivered(oldest, p), true // A link with hardly any queue drops the excess.
	}
	if !slow {
		g.slowSince = never
		if p.queue < g.fitted(longQueue) {
			g.setRate(max(g.rate, atLeast(oldest, p)))
		}
		return
	}
	if oldest.sentAt < g.sharedUntil {
		g.slowSince = never
		return
	}
	// A receiver that stalled for a moment looks slow too, but catches up at once.
	if g.slowSince = min(g.slowSince, p.arrival); p.arrival-g.slowSince >= 60*time.Millisecond {
		g.setRate(min(g.rate, rate))
	}
}

// queued reports whether these points show a long queue that our own sending made
// grow, and the rate at which it drained.
func (g *gauge) queued(points []point) (rate float64, slow bool) {
	from, to := points[0], points[len(points)-1]
	for i, p := range points[1:] {
		if p.sentAt > points[i].sentAt+points[i].queue {
			return 0, false // The line may have been idle.
		}
	}
	rate = delivered(from, to)
	offered := float64(to.sent-from.sent) / max(to.sentAt-from.sentAt, time.Microsecond).Seconds()
	// Once we have slowed down, a queue that grows slowly is someone else's.
	grew := rate < 0.85*offered || rate < 0.98*offered && offered > 0.85*g.rate
	return rate, grew && to.queue > g.fitted(longQueue) && rate < 0.97*g.rate
}

// recentLeast is the least value of the last 15 to 30 seconds.
type recentLeast struct {
	current, previous time.Duration
	since             time.Duration
}

func (r *recentLeast) least() time.Duration { return min(r.current, r.previous) }

func (r *recentLeast) add(now, v time.Duration) {
	if now-r.since >= 15*time.Second {
		*r = recentLeast{v, r.current, now}
	}
	r.current = min(r.current, v)
}
