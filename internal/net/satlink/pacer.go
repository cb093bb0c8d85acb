package satlink

import "time"

const (
	// credit is how far sending may catch up after a late wake-up or a rest.
	credit = 10 * time.Millisecond
	// Beyond a round trip's worth, at most slack of the rate and maxSlack bytes are in flight.
	slack    = 250 * time.Millisecond
	maxSlack = 2 << 20
	// The link may have faded unseen once it has not carried the full rate for proofLasts.
	// Bulk then starts with trial of the rate in flight, and doubles that each round trip
	// while the queue stays short.
	proofLasts = 2 * time.Second
	trial      = 150 * time.Millisecond
	// drainEvery is how often the modem's queue must be seen empty, or the least delay would creep up.
	drainEvery = 10 * time.Second

	// A packet takes about packetTime of the link at most, unless that would leave it under leastBody bytes.
	packetTime = 150 * time.Millisecond
	leastBody  = 400

	// A probe sends at probeGain times the rate. A short one, of 60 ms of the rate, can
	// pass on a shaper's allowance for bursts, so it only calls for a long one.
	probeGain  = 4
	shortProbe = 60 * time.Millisecond
	longProbe  = 240 * time.Millisecond
	// promisingGain is how much faster than the rate a probe must be carried, to call for a long one.
	promisingGain = 1.2
	// probeTime ends a probe that the data does not keep up with.
	probeTime = 150 * time.Millisecond
	// overshoot is the most queue that a misled probe should cause.
	overshoot = 300 * time.Millisecond

	// A rate under doubtful times the highest may be left over from a fade or a misread probe.
	// An idle sender tests it, after a pause that doubles from firstDoubt to lastDoubt.
	doubtful              = 0.7
	firstDoubt, lastDoubt = time.Second, 16 * time.Second
)

// pacer decides when packets may go. It sends at the gauge's rate, a little faster or
// slower to hold the modem's queue at targetQueue, and probes for more when there is a
// backlog and that queue is empty.
type pacer struct {
	gauge
	limit float64       // The owner's cap on the rate.
	sent  int64         // All bytes so far.
	free  time.Duration // When the next packet may go.

	drainedAt time.Duration
	holdBulk  time.Duration // Until when bulk rests, to drain the queue.

	probe     *probe
	promising bool // The next probe is a long one.

	testedAt, doubtPause time.Duration
}

type probe struct {
	start  point
	end    int64 // The bytes sent when it is over.
	before float64
	half   point // The first acknowledgement from its second half, and the last.
	last   point
}

func newPacer(roundTrip time.Duration, limit float64) pacer {
	if !(limit > 0) {
		limit = mostRate
	}
	return pacer{
		gauge: gauge{
			rate: startRate, highest: probeGain * startRate, slowSince: never,
			oneWay: recentLeast{never, never, 0}, twoWay: recentLeast{roundTrip, never, 0},
		},
		limit: max(limit, leastRate), promising: true, doubtPause: firstDoubt,
	}
}

func (p *pacer) usable() float64 { return min(p.rate, p.limit) }

// bodySize keeps packets short on a slow link, since nothing can overtake one that has begun.
func (p *pacer) bodySize() int {
	return min(max(int(p.usable()*packetTime.Seconds()), leastBody), maxBody)
}

// count records a packet, and returns the bytes sent so far.
func (p *pacer) count(size int) int64 {
	p.sent += int64(size)
	return p.sent
}

// allowedAt is when a class may next send. Only the pace holds urgent packets back.
func (p *pacer) allowedAt(class Class) time.Duration {
	window := p.rate*p.roundTrip().Seconds() + min(p.rate*slack.Seconds(), maxSlack)
	if p.probe != nil {
		window += min(float64(p.probe.end-p.probe.start.sent), maxSlack) / 2
	}
	if class == Bulk && p.latest.sentAt-p.provenAt > proofLasts {
		window = min(window, p.trialWindow())
	}
	window += 4 * maxDatagram
	switch {
	case class != Urgent && float64(p.sent-p.latest.sent) >= window:
		return never
	case class == Bulk:
		return max(p.free, p.holdBulk)
	}
	return p.free
}

func (p *pacer) trialWindow() float64 {
	first := p.rate * trial.Seconds()
	if p.queue > longQueue {
		return max(first, p.lately*(p.roundTrip()+slack).Seconds())
	}
	return first + 2*p.lately*p.roundTrip().Seconds()
}

// pace makes room for a packet with a body.
func (p *pacer) pace(now time.Duration, size int, class Class) {
	// The queue is seen a round trip late, so correcting it over two does not swing.
	gain := 1 + float64(p.fitted(targetQueue)-p.queue)/float64(max(2*p.roundTrip(), p.fitted(time.Second)))
	switch {
	case p.probing(now):
		gain = probeGain
	case class == Bulk:
		gain = max(gain, 0.7)
	default:
		gain = max(gain, 1)
	}
	p.advance(now, size, p.rate*gain)
}

// charge makes room for an acknowledgement or heartbeat. Those never wait, so they
// must not push data back without end.
func (p *pacer) charge(now time.Duration, size int) {
	if p.free < now+heartbeat {
		p.advance(now, size, p.rate)
	}
}

func (p *pacer) advance(now time.Duration, size int, rate float64) {
	p.free = max(p.free, now-credit) + time.Duration(float64(size)/min(rate, p.limit)*1e9)
}

func (p *pacer) probeSize() int {
	if p.rate >= p.limit {
		return 0
	}
	length := shortProbe
	if p.promising {
		length = longProbe
	}
	return max(int(p.rate*length.Seconds()), 4*maxBody)
}

// doubts reports whether an idle sender should probe now.
// Otherwise a storm's alerts would be the first to find that the link is faster.
func (p *pacer) doubts(now time.Duration) bool {
	if p.rate >= doubtful*p.highest || p.promising {
		p.doubtPause = firstDoubt
	}
	return p.rate < doubtful*p.highest && p.probe == nil && p.queue < 2*emptyQueue && now >= p.testedAt+p.doubtPause
}

// tests notes that it does.
func (p *pacer) tests(now time.Duration) {
	p.testedAt, p.doubtPause = now, min(2*p.doubtPause, lastDoubt)
}

// offer says that a packet is about to go from a backlog of that many bytes.
func (p *pacer) offer(now time.Duration, backlog int) {
	if size := p.probeSize(); p.probe == nil && size > 0 && p.queue < 2*emptyQueue && backlog >= 4*maxBody {
		p.probe = &probe{start: point{sentAt: now, sent: p.sent}, end: p.sent + int64(size), before: p.rate}
		p.probe.follow(p.latest)
	}
}

func (p *pacer) probing(now time.Duration) bool {
	if p.probe == nil {
		return false
	}
	if now > p.probe.start.sentAt+probeTime {
		p.probe.end = min(p.probe.end, p.sent)
	}
	return p.sent < p.probe.end
}

// observe takes the acknowledgement of a packet newer than any acknowledged before.
func (p *pacer) observe(now, sentAt time.Duration, sent int64, a *ack) {
	p.measure(now, sentAt, sent, a)
	if p.latest.queue < emptyQueue {
		p.drainedAt = now
	} else if now-p.drainedAt >= drainEvery {
		p.drainedAt, p.holdBulk = now, max(p.holdBulk, max(now, p.free)+min(p.queue, 3*targetQueue)+2*credit)
	}
	if p.probe == nil {
		return
	}
	if p.latest.sentAt > p.probe.start.sentAt+probeTime {
		p.probe.end = min(p.probe.end, p.latest.sent-1)
	}
	if p.probe.follow(p.latest); p.latest.sent >= p.probe.end {
		p.conclude()
	}
}

func (b *probe) follow(p point) {
	switch {
	case p.sent <= b.start.sent:
		b.start.received = p.received + b.start.sent - p.sent
	case p.sent < b.end+maxDatagram && p.sentAt <= b.start.sentAt+probeTime:
		if b.last = p; b.half.sent == 0 && 2*p.sent >= b.start.sent+b.end {
			b.half = p
		}
	}
}

func (p *pacer) conclude() {
	b := p.probe
	p.probe = nil
	if b.last.sent == 0 {
		return
	}
	rate := atLeast(b.start, b.last)
	if b.half.sent != 0 && b.last.sent-b.half.sent > 4*maxDatagram {
		rate = min(rate, 1.1*delivered(b.half, b.last)) // By now any allowance for bursts is spent.
	}
	if p.promising && float64(b.last.sent-b.start.sent) >= b.before*longProbe.Seconds()/3 && p.rate >= b.before {
		// A rate that is too high fills the queue for a round trip, so new ground is taken in steps.
		step := p.rate * (1 + overshoot.Seconds()/max(p.roundTrip(), time.Millisecond).Seconds())
		p.setRate(max(p.rate, min(rate, max(step, p.highest))))
	}
	p.promising = rate > promisingGain*b.before
}
