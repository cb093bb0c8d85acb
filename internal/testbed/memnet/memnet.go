// Package memnet is a network in memory, for tests in a testing/synctest bubble.
// It offers wire.Network and net.PacketConn, with partitions, one-way cuts, delay,
// loss and a rate limit. It starts no goroutine.
//
// Streams behave like TCP: what is sent into a cut arrives after the cut ends, and
// a loss costs a resend's delay. Packets are simply dropped.
package memnet

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
)

// Conditions describe one direction between two addresses.
type Conditions struct {
	Delay  time.Duration
	Jitter time.Duration // A random extra delay of up to this much.
	Loss   float64       // From 0 to 1.
	Bits   float64       // A second. Zero has no limit.
	Queue  time.Duration // A packet that would wait longer for its turn is dropped. Zero is 1 s.
}

// World is a set of hosts and the paths between them.
type World struct {
	mu      sync.Mutex
	rng     *rand.Rand
	hosts   map[string]*Host
	paths   map[[2]string]*path
	usual   *lane
	slow    map[string]*bottleneck // By address.
	changed signal
}

// lane is a bottleneck, which several paths may share.
type lane struct {
	Conditions
	free time.Time // When all that is queued has left.
}

type path struct {
	lane *lane     // Nil for the usual conditions.
	cut  time.Time // When it was cut. Zero if it is whole.
	// The longest that a stream on it goes unread, and is then read freely.
	stall, flow time.Duration
}

// New returns a world whose paths take 100 µs each way.
func New(seed uint64) *World {
	return &World{
		rng:   rand.New(rand.NewPCG(seed, 0)),
		hosts: map[string]*Host{},
		paths: map[[2]string]*path{},
		slow:  map[string]*bottleneck{},
		usual: &lane{Conditions: Conditions{Delay: 100 * time.Microsecond}},
	}
}

func (w *World) path(from, to string) *path {
	key := [2]string{from, to}
	if w.paths[key] == nil {
		w.paths[key] = &path{}
	}
	return w.paths[key]
}

// Set puts one direction under conditions.
func (w *World) Set(from, to string, c Conditions) { w.Share([]string{from}, []string{to}, c) }

// Share sends everything from some addresses to others through one bottleneck.
func (w *World) Share(from, to []string, c Conditions) {
	w.mu.Lock()
	defer w.mu.Unlock()
	shared := &lane{Conditions: c}
	for _, a := range from {
		for _, b := range to {
			w.path(a, b).lane = shared
		}
	}
}

// Starve makes each stream in one direction stall and flow by turns, as if its reader were
// short of processor time. Each turn is random, and lasts for stall or flow at most. Zeros end it.
func (w *World) Starve(from, to string, stall, flow time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.path(from, to)
	p.stall, p.flow = stall, flow
}

// Cut stops one direction until Mend or Heal.
func (w *World) Cut(from, to string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p := w.path(from, to); p.cut.IsZero() {
		p.cut = time.Now()
	}
}

// Partition cuts both directions between addresses on different sides.
func (w *World) Partition(sides ...[]string) {
	for i, side := range sides {
		for _, other := range sides[:i] {
			for _, a := range side {
				for _, b := range other {
					w.Cut(a, b)
					w.Cut(b, a)
				}
			}
		}
	}
}

// Mend ends the cut of one direction.
func (w *World) Mend(from, to string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.path(from, to).cut = time.Time{}
	w.changed.fire()
}

// Heal ends every cut. Conditions stay.
func (w *World) Heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.paths {
		p.cut = time.Time{}
	}
	w.changed.fire()
}

// transit books the sending of size bytes. It returns when they arrive, unless
// they are a packet that is lost.
func (w *World) transit(p *path, size int, packet bool) (at time.Time, lost bool) {
	l := p.lane
	if l == nil {
		l = w.usual
	}
	at = time.Now()
	if l.Bits > 0 {
		wait, limit := max(0, l.free.Sub(at)), l.Queue
		if limit == 0 {
			limit = time.Second
		}
		if packet && wait > limit {
			return at, true
		}
		at = at.Add(wait + time.Duration(float64(8*size)/l.Bits*float64(time.Second)))
		l.free = at
	}
	if l.Loss > 0 && w.rng.Float64() < l.Loss {
		if packet {
			return at, true
		}
		at = at.Add(200*time.Millisecond + 2*l.Delay)
	}
	if l.Jitter > 0 {
		at = at.Add(time.Duration(w.rng.Int64N(int64(l.Jitter))))
	}
	return at.Add(l.Delay), false
}

// signal wakes all who wait for a change. The world's mutex guards it.
type signal struct{ ch chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *signal) fire() {
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}

// await releases the mutex until s fires, a cut ends, or the first of the times
// that are not zero.
func (w *World) await(s *signal, at, deadline time.Time) error {
	if !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	if at.IsZero() || !deadline.IsZero() && deadline.Before(at) {
		at = deadline
	}
	var due <-chan time.Time
	if !at.IsZero() {
		timer := time.NewTimer(time.Until(at))
		defer timer.Stop()
		due = timer.C
	}
	fired, changed := s.next(), w.changed.next()
	w.mu.Unlock()
	defer w.mu.Lock()
	select {
	case <-fired:
	case <-changed:
	case <-due:
	}
	return nil
}

// Addr converts an address. One such as "10.0.0.1:7000" becomes a *net.UDPAddr.
func Addr(addr string) net.Addr {
	if ip, err := netip.ParseAddrPort(addr); err == nil {
		return net.UDPAddrFromAddrPort(ip)
	}
	return name(addr)
}

type name string

func (name) Network() string  { return "mem" }
func (n name) String() string { return string(n) }
