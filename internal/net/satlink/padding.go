package satlink

import (
	"sync"
	"time"
)

// Padding may take one part in paddingShare of a link's time at its highest rate, which is 1 kB a second
// up to 5 Mbps. A probe is padded only while that is at most paddingAhead overdrawn.
const (
	paddingShare = 640
	paddingAhead = time.Minute
)

// Padding is the budget that pays for the padding of all the connections that share it. A machine that is short
// of time misreads its probes and loses its connections, and would else pad without end.
// The zero value is a full budget. It is safe for concurrent use.
type Padding struct {
	mu     sync.Mutex
	paidAt map[string]time.Time // By the link's name: when all so far is paid for.
}

func (b *Padding) allows(link string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.paidAt[link].After(time.Now().Add(paddingAhead))
}

// charge takes some of a link's time from the budget, or gives it back if it is negative.
func (b *Padding) charge(link string, cost time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.paidAt == nil {
		b.paidAt = map[string]time.Time{}
	}
	from := time.Now()
	if b.paidAt[link].After(from) {
		from = b.paidAt[link]
	}
	b.paidAt[link] = from.Add(cost * paddingShare)
}

// sounding is the padding of a path's latest probe.
type sounding struct {
	left    int           // Bytes that may still be sent.
	cost    time.Duration // Of those that were.
	doubted float64       // The rate that it tests. Zero for a connection's first.
}

// sound fills the next probe with padding where data is lacking, so that the rate is
// known before the first burst needs it.
func (p *path) sound() {
	if p.sounds = true; p.budget.allows(p.name) {
		p.padding = sounding{left: p.pacer.probeSize()}
	}
}

// soundAgain tests a doubtful rate while there is nothing else to send.
func (p *path) soundAgain(now time.Duration) {
	if probe := p.pacer.probe; probe != nil && now > probe.start.sentAt+probeTime {
		p.padding.left = 0 // What a probe had no time for would measure nothing.
	}
	// A probe that finds a faster link is free. Few can follow one another, and only traffic lowers the rate again.
	if p.padding.doubted > 0 && p.pacer.rate > promisingGain*p.padding.doubted {
		p.budget.charge(p.name, -p.padding.cost)
		p.padding = sounding{}
	}
	if p.session.queue.unsent() == 0 && p.pacer.doubts(now) && p.budget.allows(p.name) {
		p.pacer.tests(now)
		p.padding = sounding{left: p.pacer.probeSize(), doubted: p.pacer.rate}
	}
}

// pads reports whether padding may go now. A slow handshake may mean a slow link, on which a copy of a lost
// finish would wait behind a probe for longer than the connection lasts. So that probe waits until the peer has answered.
func (p *path) pads() bool {
	return p.padding.left > 0 && p.duty == carriesAll && (p.heard() || p.pacer.roundTrip() < slowHandshake)
}

// pad returns a packet's worth, and pays for it.
func (p *path) pad() []byte {
	size := p.pacer.bodySize()
	cost := time.Duration(float64(size) / p.pacer.highest * float64(time.Second))
	p.padding.cost += cost
	p.budget.charge(p.name, cost)
	return make([]byte, size)
}
