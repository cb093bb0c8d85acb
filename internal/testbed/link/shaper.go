package link

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	mtu = 1500
	// UDPHeaders is what IPv4 and UDP add to a datagram.
	UDPHeaders = 28
)

// Shaper is one direction of a link: a drop-tail queue, a line, and a delay.
//
// Departures are calculated and not timed, so a busy machine can deliver a packet
// late but never lowers the rate.
type Shaper struct {
	wake chan struct{}
	stop chan struct{}
	seed uint64

	mu     sync.Mutex
	c      Conditions
	cut    bool
	random *rand.Rand
	queue  []packet
	free   time.Time // When the line began on the head of the queue.
	flight []packet  // By due.
	counts Counts
}

type packet struct {
	size      int
	deliver   func()
	byteLevel bool
	due       time.Time
}

func newShaper(seed, stream uint64) *Shaper {
	return &Shaper{wake: make(chan struct{}, 1), stop: make(chan struct{}), seed: seed, random: rand.New(rand.NewPCG(seed, stream))}
}

// Send offers a packet whose size includes all headers. Each time that it arrives,
// deliver is called from the shaper's goroutine, and must not block.
func (s *Shaper) Send(size int, deliver func()) { s.offer(packet{size: size, deliver: deliver}) }

// offer reports whether the queue took p. A byte-level packet is refused during a
// cut or a handover, and is never lost once taken.
func (s *Shaper) offer(p packet) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.transmit(now)
	full := p.size > mtu || s.counts.QueueBytes+p.size > s.c.QueueBytes
	if p.byteLevel && (full || s.cut || s.c.at(s.seed, now).handingOver) {
		return false
	}
	if full {
		s.counts.DroppedPackets++
		s.counts.DroppedBytes += int64(p.size)
		return false
	}
	if len(s.queue) == 0 {
		s.free = now
		s.signal()
	}
	s.queue = append(s.queue, p)
	s.counts.QueueBytes += p.size
	s.counts.PeakQueueBytes = max(s.counts.PeakQueueBytes, s.counts.QueueBytes)
	return true
}

func (s *Shaper) set(c Conditions, cut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transmit(time.Now())
	s.c, s.cut = c, cut
	s.signal()
}

func (s *Shaper) stats() Counts {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transmit(time.Now())
	return s.counts
}

func (s *Shaper) signal() {
	chans.Signal(s.wake)
}

// airtime is how long the head of the queue takes on the line.
func (s *Shaper) airtime() time.Duration {
	return time.Duration(float64(s.queue[0].size) * 8e9 / s.c.at(s.seed, s.free).bits)
}

// transmit moves every packet that has left the line by now into flight.
func (s *Shaper) transmit(now time.Time) {
	for len(s.queue) > 0 {
		airtime := s.airtime()
		if s.free.Add(airtime).After(now) {
			return
		}
		p := s.queue[0]
		s.queue[0] = packet{}
		s.queue = s.queue[1:]
		s.free = s.free.Add(airtime)
		s.counts.QueueBytes -= p.size
		s.counts.Busy += airtime
		s.counts.Packets++
		s.counts.Bytes += int64(p.size)
		switch {
		case p.byteLevel:
			s.counts.ByteLevelBytes += int64(p.size)
			s.launch(p, 0)
		case s.cut || s.c.at(s.seed, s.free).handingOver || s.random.Float64() < s.c.Loss:
			s.counts.LostPackets++
			s.counts.LostBytes += int64(p.size)
		default:
			s.launch(p, s.c.Jitter)
			if s.random.Float64() < s.c.Duplicate {
				s.launch(p, s.c.Jitter)
			}
		}
	}
}

func (s *Shaper) launch(p packet, jitter time.Duration) {
	p.due = s.free.Add(s.c.at(s.seed, s.free).roundTrip/2 + time.Duration(s.random.Float64()*float64(jitter)))
	i := len(s.flight)
	for i > 0 && s.flight[i-1].due.After(p.due) {
		if p.byteLevel && s.flight[i-1].byteLevel { // A stream keeps its order when the delay shrinks.
			p.due = s.flight[i-1].due
			break
		}
		i--
	}
	s.flight = slices.Insert(s.flight, i, p)
}

// arrivals appends the packets that are due to out, and says when to look again.
func (s *Shaper) arrivals(out []packet) ([]packet, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.transmit(now)
	for len(s.flight) > 0 && !s.flight[0].due.After(now) {
		out = append(out, s.flight[0])
		s.flight[0] = packet{}
		s.flight = s.flight[1:]
	}
	wait := time.Hour
	if len(s.flight) > 0 {
		wait = s.flight[0].due.Sub(now)
	}
	if len(s.queue) > 0 {
		wait = min(wait, s.free.Add(s.airtime()+s.c.RoundTrip/2).Sub(now))
	}
	return out, wait
}

func (s *Shaper) run() {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var due []packet
	for {
		var wait time.Duration
		due, wait = s.arrivals(due[:0])
		timer.Reset(wait)
		for _, p := range due {
			p.deliver()
		}
		select {
		case <-timer.C:
		case <-s.wake:
		case <-s.stop:
			return
		}
	}
}
