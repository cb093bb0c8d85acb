package satlink

import "time"

// This file shares a session's messages among its paths. All draw on one queue, each at its own pace.
// What one has drawn in a hurry, the others send too. A wrong guess here only sends something twice.

const (
	// downAfter is how long a path may go without a new acknowledgement. A heartbeat and its answer
	// take up to half a second between them, and a few may be lost.
	downAfter = 5 * heartbeat
	// lateAfter is how much longer than it should an acknowledgement may take, before other paths take over.
	lateAfter = 100 * time.Millisecond
)

// duty is what a path may carry besides heartbeats.
type duty uint8

const (
	carriesAll   duty = iota
	carriesVital      // Urgent messages and causes.
	carriesNothing
)

// load is the fragments in one packet, and in its copies on other paths. The first news of its fate settles it.
type load struct {
	body     []byte
	parts    []part // Nil once it is settled.
	carriers int    // The paths that have it in flight.
}

func (l *load) open() bool { return l != nil && l.parts != nil }

// settle passes the parts to sendQueue.arrived or sendQueue.lost, unless that is done.
func (l *load) settle(fate func([]part)) {
	if l.open() {
		fate(l.parts)
		l.body, l.parts = nil, nil
	}
}

func (p *path) isUp(now time.Duration) bool { return now < p.answeredAt+downAfter }

// lateAt is when the path will have kept us waiting too long for an acknowledgement.
func (p *path) lateAt() time.Duration {
	since := p.flight.awaitedSince()
	if since == never {
		return never
	}
	onTheLine := time.Duration(2 * maxDatagram / p.pacer.usable() * float64(time.Second))
	return since + p.pacer.roundTrip()*3/2 + p.pacer.queue + onTheLine + lateAfter
}

// unfitness orders the paths. Those with the least carry everything.
func (p *path) unfitness(now time.Duration) (n int) {
	switch {
	case !p.isUp(now):
		n = 4
	case now >= p.lateAt():
		n = 1
	}
	if p.metered {
		n += 2
	}
	return n
}

// assignDuties takes the work of failing paths to the others, and returns when to look again.
func (s *session) assignDuties(now time.Duration) (wakeAt time.Duration) {
	wakeAt = never
	if len(s.paths) == 1 {
		return wakeAt
	}
	least, answeredAt := s.paths[0].unfitness(now), s.paths[0].answeredAt
	for _, p := range s.paths[1:] {
		least, answeredAt = min(least, p.unfitness(now)), max(answeredAt, p.answeredAt)
	}
	if now >= answeredAt+3*silence { // Each end hears the other, but on different paths.
		s.fail(ErrSilent)
	}
	for _, p := range s.paths {
		failsAt := min(p.lateAt(), p.answeredAt+downAfter)
		switch {
		case p.unfitness(now) == least:
			p.duty = carriesAll
		case p.metered && now < failsAt:
			p.duty = carriesVital
		default:
			p.duty, p.copies = carriesNothing, [classes][]*load{}
			p.flight.abandon(now-3*silence, &s.queue)
			if p.isUp(now) { // It may only be changing satellites.
				p.pingAt = min(p.pingAt, now+lateAfter/2)
			}
		}
		if now < failsAt {
			wakeAt = min(wakeAt, failsAt)
		}
	}
	return wakeAt
}

func (p *path) mayCarry(m *message) bool {
	return p.duty == carriesAll || p.duty == carriesVital && m.vital
}

// hasLoad reports whether takeLoad has something to return.
func (p *path) hasLoad(class Class) bool {
	copies, q := &p.copies[class], &p.session.queue
	for len(*copies) > 0 && !(*copies)[0].open() {
		*copies = (*copies)[1:]
	}
	return len(*copies) > 0 || q.has(class) && p.mayCarry(q.waiting[class][0]) && (class != Bulk || !p.isOutrun())
}

// isOutrun reports whether a shorter path would deliver all that waits before this one could deliver any.
func (p *path) isOutrun() bool {
	for _, other := range p.session.paths {
		lead := (p.pacer.roundTrip() - other.pacer.roundTrip()) / 2
		if other.duty == carriesAll && float64(p.session.queue.unsent()) < lead.Seconds()*other.pacer.usable() {
			return true
		}
	}
	return false
}

// takeLoad returns a copy that is owed, or else at most room bytes from the queue.
func (p *path) takeLoad(class Class, room int) *load {
	if copies := p.copies[class]; len(copies) > 0 {
		p.copies[class] = copies[1:]
		copies[0].carriers++
		return copies[0]
	}
	l := &load{carriers: 1}
	l.body, l.parts = p.session.queue.fill(class, room)
	for _, other := range p.session.paths {
		if other != p && class != Bulk && other.mayCarry(l.parts[0].message) {
			other.copies[class] = append(other.copies[class], l)
		}
	}
	return l
}

// rate returns the bytes a second of the paths that carry everything.
func (s *session) rate() (sum float64) {
	for _, p := range s.paths {
		if p.duty == carriesAll {
			sum += p.pacer.usable()
		}
	}
	return sum
}
