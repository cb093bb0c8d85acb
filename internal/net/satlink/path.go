package satlink

import (
	"math"
	"time"
)

// path is a session's way over one link. It has its own keys, packet numbers, pace and repairs.
type path struct {
	session *session
	name    string
	metered bool

	id        uint32
	seal      *keyChain
	open      *keyChain
	flight    flight
	pacer     pacer
	protector [classes]protector
	copies    [classes][]*load // What other paths have sent, and this one should too.
	duty      duty
	peerFull  bool
	sounds    bool // This end may send padding.
	padding   sounding
	budget    *Padding

	answeredAt  time.Duration // When the peer last acknowledged something new.
	heartbeatAt time.Duration
	pingAt      time.Duration // When to ask for the acknowledgement that shows a lost last packet.

	arrivals arrivals
	unacked  int
	ackAt    time.Duration
}

func (p *path) heard() bool { return p.arrivals.bytes > 0 }

// reordering is how far one packet may overtake another without that counting as loss: a little more than any lately has.
func (p *path) reordering() time.Duration {
	return max(p.pacer.moment(), min(-p.flight.overtaking.least()*9/8, heartbeat))
}

// receive takes a data datagram, and reports whether it is genuine and the newest.
func (p *path) receive(now time.Duration, datagram []byte) (newest bool) {
	s := p.session
	number, plain, ok := p.open.open(datagram)
	if !ok || s.err != nil || p.arrivals.seen(number) {
		return false
	}
	s.heardAt = max(s.heardAt, now)
	newest = !p.heard() || number > p.arrivals.largest
	if err := p.accept(now, number, len(datagram)+ipHeaders, plain); err != nil {
		s.fail(err)
	}
	return newest
}

func (p *path) accept(now time.Duration, number uint32, size int, plain []byte) error {
	in, err := parsePacket(plain)
	if err != nil {
		return err
	}
	if in.content == contentClose {
		if len(in.body) > 0 {
			return errPeerDeaf
		}
		return errPeerClosed
	}
	bodies, err := p.arrivals.add(now, number, size, &in)
	if err != nil {
		return err
	}
	for _, body := range bodies {
		if err := p.session.inbox.add(body); err != nil {
			return err
		}
	}
	if number == p.arrivals.largest {
		p.peerFull = in.full
	}
	if len(in.body) > 0 {
		p.unacked++
		p.ackAt = min(p.ackAt, now+min(ackDelay, p.pacer.moment()))
	}
	if in.hurry || p.unacked >= ackEvery {
		p.ackAt = now
	}
	if in.ack == nil {
		return nil
	}
	newest, err := p.flight.settle(now, in.ack, p.reordering(), &p.session.queue)
	if newest != nil {
		p.answeredAt = max(p.answeredAt, now)
		p.pacer.observe(now, newest.at, newest.total, in.ack)
	}
	return err
}

// next returns a datagram to send now, built in buf, or else when to ask again.
func (p *path) next(now time.Duration, buf []byte) (datagram []byte, wakeAt time.Duration) {
	if p.sounds && p.duty == carriesAll {
		p.soundAgain(now)
	}
	wakeAt = min(p.heartbeatAt, p.ackAt, p.pingAt)
	for class := range Class(classes) {
		at := max(p.wantedAt(class), p.allowedAt(class))
		if at <= now {
			if datagram := p.nextOf(now, buf, class); datagram != nil {
				return datagram, now
			}
			at = max(p.wantedAt(class), now)
		}
		wakeAt = min(wakeAt, at)
	}
	if now < min(p.heartbeatAt, p.ackAt, p.pingAt) {
		return nil, wakeAt
	}
	out := packet{ack: p.takeAck(now), hurry: now >= p.pingAt}
	if out.hurry {
		p.pingAt = never
		// On a short path, a heartbeat would find the end of a handover several round trips late.
		if again := max(p.pacer.roundTrip()/2, ackDelay); again < heartbeat/2 && p.flight.awaitedSince() != never && p.isUp(now) {
			p.pingAt = now + again
		}
	}
	return p.emit(now, buf, &out, nil), now
}

// dueAck returns an acknowledgement if one should go now.
func (p *path) dueAck(now time.Duration) []byte {
	if now < p.ackAt || p.session.err != nil {
		return nil
	}
	return p.emit(now, make([]byte, 0, 96), &packet{ack: p.takeAck(now)}, nil)
}

func (p *path) takeAck(now time.Duration) *ack {
	p.unacked, p.ackAt = 0, never
	if !p.heard() {
		return nil
	}
	return p.arrivals.ack(now)
}

// wantedAt is when a class next has something to send.
func (p *path) wantedAt(class Class) time.Duration {
	if p.hasLoad(class) || class == Bulk && p.pads() {
		return 0
	}
	return p.protector[class].dueAt(class, p.pacer.roundTrip(), true)
}

// allowedAt is when a class may next send.
func (p *path) allowedAt(class Class) time.Duration {
	if p.duty == carriesNothing || p.peerFull && class != Urgent {
		return never
	}
	return p.pacer.allowedAt(class)
}

// nextOf returns nil if all that the class wanted to repair has become too old.
func (p *path) nextOf(now time.Duration, buf []byte, class Class) []byte {
	var (
		out     packet
		carried *load
		guard   = &p.protector[class]
		waits   = p.hasLoad(class)
	)
	guard.forget(now-p.pacer.roundTrip(), p.flight.number())
	if now >= guard.dueAt(class, p.pacer.roundTrip(), !waits) {
		out.body = guard.repair(class, p.pacer.loss())
	}
	switch {
	case out.body != nil:
		out.content = contentRepair
	case waits:
		room := p.pacer.bodySize()
		if p.unacked > 0 && len(p.copies[class]) == 0 { // A copy may fill the packet.
			out.ack = p.takeAck(now)
			room -= len(out.ack.append(buf[:0]))
		}
		p.pacer.offer(now, p.session.queue.unsent()+p.padding.left)
		carried = p.takeLoad(class, room)
		out.content, out.body = contentFragments, carried.body
		guard.cover(now, p.flight.number(), out.body)
		p.pingAt = now + p.reordering() + p.pacer.moment()
	case class == Bulk && p.pads():
		p.pacer.offer(now, p.padding.left)
		out.body = p.pad()
	default:
		return nil
	}
	p.padding.left = max(p.padding.left-len(out.body), 0)
	out.hurry = p.pacer.probing(now)
	datagram := p.emit(now, buf, &out, carried)
	p.pacer.pace(now, len(datagram)+ipHeaders, class)
	return datagram
}

func (p *path) emit(now time.Duration, buf []byte, out *packet, carried *load) []byte {
	out.full = p.session.inbox.full()
	datagram := p.seal.seal(buf, p.id, p.flight.number(), out)
	size := len(datagram) + ipHeaders
	p.flight.add(sentPacket{at: now, total: p.pacer.count(size), load: carried, asks: len(out.body) > 0}, out.content)
	if len(out.body) == 0 {
		p.pacer.charge(now, size)
	}
	if out.ack != nil || !p.heard() {
		p.heartbeatAt = now + heartbeat
	}
	// A peer that has missed a whole key's packets could not read the next ones.
	if n := p.flight.number(); n >= math.MaxUint32-arrivalWindow || n-p.flight.acked >= keyLife {
		p.session.fail(errWornOut)
	}
	if len(p.flight.packets) > maxFlight {
		p.session.fail(errUnacknowledged)
	}
	return datagram
}
