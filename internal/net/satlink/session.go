package satlink

import (
	"errors"
	"fmt"
	"math"
	"time"
)

const (
	// silence is how long the peer may go unheard before it counts as gone. In a one-way
	// cut the deaf end times out, and tells the other.
	silence = 3 * time.Second
	// heartbeat is the longest gap between our packets.
	heartbeat = 250 * time.Millisecond
	// A packet with a body is acknowledged within ackDelay, or with ackEvery-1 others.
	ackDelay = 25 * time.Millisecond
	ackEvery = 8
	// slowHandshake is longer than one takes over a satellite, unless the link is slow or a hello was lost.
	slowHandshake = time.Second

	never = time.Duration(math.MaxInt64)
)

var (
	errPeerClosed     = errors.New("the other end closed the link")
	errPeerDeaf       = fmt.Errorf("%w: it has not heard this end for 3 s", ErrSilent)
	errUnacknowledged = errors.New("the other end does not acknowledge what it is sent")
	errWornOut        = errors.New("the connection has used up its packet numbers")
)

// session is the protocol of an established connection. It does no I/O and reads no
// clock: times are durations since it began.
type session struct {
	id        uint32
	seal      *keyChain
	open      *keyChain
	err       error // Why it ended.
	queue     sendQueue
	flight    flight
	pacer     pacer
	protector [classes]protector
	peerFull  bool
	sounds    bool // This end may send padding.
	padding   int  // Bytes that may still be sent only to find the rate.

	heardAt     time.Duration // When the peer was last heard.
	heartbeatAt time.Duration
	pingAt      time.Duration // When to ask for the acknowledgement that shows a lost last packet.

	arrivals arrivals
	inbox    inbox
	unacked  int
	ackAt    time.Duration
}

func newSession(id uint32, write, read *key, roundTrip time.Duration, opts Options) *session {
	return &session{
		id: id, seal: newKeyChain(write), open: newKeyChain(read), pacer: newPacer(roundTrip, opts.MaxBits/8),
		heardAt: roundTrip, pingAt: never, ackAt: never,
	}
}

// sound fills the next probe with padding where data is lacking, so that the rate is
// known before the first burst needs it.
func (s *session) sound() { s.sounds, s.padding = true, s.pacer.probeSize() }

// pads reports whether padding may go now. A slow handshake may mean a slow link, on which a copy of a lost
// finish would wait behind a probe for longer than the connection lasts. So that probe waits until the peer has answered.
func (s *session) pads() bool {
	return s.padding > 0 && (s.heard() || s.pacer.roundTrip() < slowHandshake)
}

func (s *session) heard() bool { return s.arrivals.bytes > 0 }

func (s *session) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// receive takes a data datagram, and reports whether it is genuine and the newest.
func (s *session) receive(now time.Duration, datagram []byte) (newest bool) {
	number, plain, ok := s.open.open(datagram)
	if !ok || s.err != nil || s.arrivals.seen(number) {
		return false
	}
	s.heardAt = max(s.heardAt, now)
	newest = !s.heard() || number > s.arrivals.largest
	if err := s.accept(now, number, len(datagram)+ipHeaders, plain); err != nil {
		s.fail(err)
	}
	return newest
}

func (s *session) accept(now time.Duration, number uint32, size int, plain []byte) error {
	p, err := parsePacket(plain)
	if err != nil {
		return err
	}
	if p.content == contentClose {
		if len(p.body) > 0 {
			return errPeerDeaf
		}
		return errPeerClosed
	}
	bodies, err := s.arrivals.add(now, number, size, &p)
	if err != nil {
		return err
	}
	for _, body := range bodies {
		if err := s.inbox.add(body); err != nil {
			return err
		}
	}
	if number == s.arrivals.largest {
		s.peerFull = p.full
	}
	if len(p.body) > 0 {
		s.unacked++
		s.ackAt = min(s.ackAt, now+min(ackDelay, s.pacer.reordering()))
	}
	if p.hurry || s.unacked >= ackEvery {
		s.ackAt = now
	}
	if p.ack == nil {
		return nil
	}
	newest, err := s.flight.settle(p.ack, s.pacer.reordering(), &s.queue)
	if newest != nil {
		s.pacer.observe(now, newest.at, newest.total, p.ack)
	}
	return err
}

// next returns a datagram to send now, built in buf, or else when to ask again. Once
// the session has failed, it returns the datagram that says so.
func (s *session) next(now time.Duration, buf []byte) (datagram []byte, wakeAt time.Duration) {
	if now >= s.heardAt+silence {
		s.fail(ErrSilent)
	}
	if s.err != nil {
		p := packet{content: contentClose}
		if errors.Is(s.err, ErrSilent) {
			p.body = []byte{1}
		}
		return s.emit(now, buf, &p, nil), never
	}
	if s.sounds && s.queue.unsent() == 0 && s.pacer.doubts(now) {
		s.sound()
	}
	wakeAt = min(s.heardAt+silence, s.heartbeatAt, s.ackAt, s.pingAt)
	for class := range Class(classes) {
		at := max(s.wantedAt(class), s.allowedAt(class))
		if at <= now {
			if datagram := s.nextOf(now, buf, class); datagram != nil {
				return datagram, now
			}
			at = max(s.wantedAt(class), now)
		}
		wakeAt = min(wakeAt, at)
	}
	if now < min(s.heartbeatAt, s.ackAt, s.pingAt) {
		return nil, wakeAt
	}
	p := packet{ack: s.takeAck(now), hurry: now >= s.pingAt}
	if p.hurry {
		s.pingAt = never
	}
	return s.emit(now, buf, &p, nil), now
}

// dueAck returns an acknowledgement if one should go now.
func (s *session) dueAck(now time.Duration) []byte {
	if now < s.ackAt || s.err != nil {
		return nil
	}
	return s.emit(now, make([]byte, 0, 96), &packet{ack: s.takeAck(now)}, nil)
}

func (s *session) takeAck(now time.Duration) *ack {
	s.unacked, s.ackAt = 0, never
	if !s.heard() {
		return nil
	}
	return s.arrivals.ack(now)
}

// wantedAt is when a class next has something to send.
func (s *session) wantedAt(class Class) time.Duration {
	if s.queue.has(class) || class == Bulk && s.pads() {
		return 0
	}
	return s.protector[class].dueAt(class, s.pacer.roundTrip(), true)
}

// allowedAt is when a class may next send.
func (s *session) allowedAt(class Class) time.Duration {
	if s.peerFull && class != Urgent {
		return never
	}
	return s.pacer.allowedAt(class)
}

// nextOf returns nil if all that the class wanted to repair has become too old.
func (s *session) nextOf(now time.Duration, buf []byte, class Class) []byte {
	var (
		p     packet
		parts []part
		guard = &s.protector[class]
	)
	guard.forget(now-s.pacer.roundTrip(), s.flight.number())
	if now >= guard.dueAt(class, s.pacer.roundTrip(), !s.queue.has(class)) {
		p.body = guard.repair(class, s.pacer.loss())
	}
	switch {
	case p.body != nil:
		p.content = contentRepair
	case s.queue.has(class):
		room := s.pacer.bodySize()
		if s.unacked > 0 {
			p.ack = s.takeAck(now)
			room -= len(p.ack.append(buf[:0]))
		}
		s.pacer.offer(now, s.queue.unsent()+s.padding)
		p.content = contentFragments
		p.body, parts = s.queue.fill(class, room)
		guard.cover(now, s.flight.number(), p.body)
		s.pingAt = now + 2*s.pacer.reordering()
	case class == Bulk && s.pads():
		s.pacer.offer(now, s.padding)
		p.body = make([]byte, s.pacer.bodySize())
	default:
		return nil
	}
	s.padding = max(s.padding-len(p.body), 0)
	p.hurry = s.pacer.probing(now)
	datagram := s.emit(now, buf, &p, parts)
	s.pacer.pace(now, len(datagram)+ipHeaders, class)
	return datagram
}

func (s *session) emit(now time.Duration, buf []byte, p *packet, parts []part) []byte {
	p.full = s.inbox.full()
	datagram := s.seal.seal(buf, s.id, s.flight.number(), p)
	size := len(datagram) + ipHeaders
	s.flight.add(now, s.pacer.count(size), parts)
	if len(p.body) == 0 {
		s.pacer.charge(now, size)
	}
	if p.ack != nil || !s.heard() {
		s.heartbeatAt = now + heartbeat
	}
	if s.flight.number() >= math.MaxUint32-arrivalWindow {
		s.fail(errWornOut)
	}
	if len(s.flight.packets) > maxFlight {
		s.fail(errUnacknowledged)
	}
	return datagram
}
