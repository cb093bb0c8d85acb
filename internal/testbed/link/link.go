// Package link stands in for a farm's satellite link, for demos, tests and measurements.
//
// A Link has one queue in each direction, shared by everything attached to it. UDP
// relays and tunnels between network namespaces are shaped packet by packet, with IP
// and UDP headers counted. TCP relays are shaped at byte level only: they share the
// rate and the delay but never see loss, so their timings are not measurements.
//
// A Link itself opens no socket, and also runs in virtual time.
package link

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

// Conditions are the state of a link. All but the cuts apply to both directions.
type Conditions struct {
	// Bits is the line rate, in bits a second. Lower it for a fade.
	Bits      float64       `json:"bits"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	// QueueBytes is what the modem holds. A packet that does not fit is dropped.
	QueueBytes int `json:"queue_bytes"`
	// Loss is the share of packets lost at random, after they have used the line.
	Loss float64 `json:"loss"`
	// Duplicate is the share of packets that arrive twice.
	Duplicate float64 `json:"duplicate"`
	// Jitter is the most that a packet is delayed further, at random. It reorders packets.
	Jitter time.Duration `json:"jitter_ns"`
	// Handovers, if set, make it the link to satellites that pass overhead.
	Handovers Handovers `json:"handovers"`
	// CutUp loses all that the farm sends, and CutDown all that it is sent. Both make an outage.
	CutUp   bool `json:"cut_up"`
	CutDown bool `json:"cut_down"`
}

// Standard returns the conditions that windsnap is measured under.
func Standard() Conditions {
	return Conditions{Bits: 4e6, RoundTrip: 600 * time.Millisecond, QueueBytes: 250_000, Loss: 0.005}
}

// within is false for NaN.
func within(v, low, high float64) bool { return v >= low && v <= high }

func (c Conditions) check() error {
	switch {
	case !within(c.Bits, 1e3, 1e10):
		return errors.New("the rate must be from 1 kbps to 10 Gbps")
	case !within(c.RoundTrip.Seconds(), 0, 10) || !within(c.Jitter.Seconds(), 0, 10):
		return errors.New("the round trip and the jitter must be from 0 to 10 s")
	case c.QueueBytes < mtu || c.QueueBytes > 1e8:
		return errors.New("the queue must hold from 1,500 bytes to 100 MB")
	case !within(c.Loss, 0, 1) || !within(c.Duplicate, 0, 1):
		return errors.New("the share of lost or doubled packets must be from 0 to 100%")
	}
	return c.checkHandovers()
}

// Stats count what has crossed since the start. Up is from the farm to headquarters.
type Stats struct {
	Up   Counts `json:"up"`
	Down Counts `json:"down"`
}

// Counts are the totals of one direction. Bytes include IP and UDP headers.
type Counts struct {
	// Packets and Bytes have used the line, whether or not they were then lost.
	Packets int64 `json:"packets"`
	Bytes   int64 `json:"bytes"`
	// LostPackets and LostBytes used the line, and fell to random loss or a cut.
	LostPackets int64 `json:"lost_packets"`
	LostBytes   int64 `json:"lost_bytes"`
	// DroppedPackets and DroppedBytes did not fit the queue, or were over 1,500 bytes.
	DroppedPackets int64 `json:"dropped_packets"`
	DroppedBytes   int64 `json:"dropped_bytes"`
	// ByteLevelBytes is the part of Bytes that TCP relays carried.
	ByteLevelBytes int64 `json:"byte_level_bytes"`
	// Busy is the time that the line spent sending.
	Busy time.Duration `json:"busy_ns"`
	// QueueBytes wait in the modem now, and PeakQueueBytes is the most that ever did.
	QueueBytes     int `json:"queue_bytes"`
	PeakQueueBytes int `json:"peak_queue_bytes"`
}

// Link is a pair of shaped directions. It is safe for concurrent use.
type Link struct {
	Up, Down *Shaper

	workers sync.WaitGroup

	mu         sync.Mutex
	conditions Conditions
	open       []io.Closer // What Close must close.
	closed     bool
}

// New starts a link. The seed fixes which packets are lost, and what each handover brings.
func New(c Conditions, seed uint64) (*Link, error) {
	l := &Link{Up: newShaper(seed, 0), Down: newShaper(seed, 1)}
	if err := l.Set(c); err != nil {
		return nil, err
	}
	l.workers.Go(l.Up.run)
	l.workers.Go(l.Down.run)
	return l, nil
}

// Set changes the conditions at once, also for packets that wait in the queues.
func (l *Link) Set(c Conditions) error {
	if err := c.check(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conditions = c
	l.Up.set(c, c.CutUp)
	l.Down.set(c, c.CutDown)
	return nil
}

// Conditions returns the conditions in force.
func (l *Link) Conditions() Conditions {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conditions
}

// Stats returns the totals so far.
func (l *Link) Stats() Stats { return Stats{Up: l.Up.stats(), Down: l.Down.stats()} }

// Close stops the link and all that is attached to it.
func (l *Link) Close() {
	l.mu.Lock()
	open, again := l.open, l.closed
	l.open, l.closed = nil, true
	l.mu.Unlock()
	if !again {
		close(l.Up.stop)
		close(l.Down.stop)
	}
	for _, c := range open {
		_ = c.Close()
	}
	l.workers.Wait()
}

// serve runs work in the background, and closes c when work or the link ends.
func (l *Link) serve(c io.Closer, work func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		_ = c.Close()
		return
	}
	l.open = append(l.open, c)
	l.workers.Go(func() {
		work()
		_ = c.Close()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.open = slices.DeleteFunc(l.open, func(o io.Closer) bool { return o == c })
	})
}
