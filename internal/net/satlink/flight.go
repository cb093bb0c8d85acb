package satlink

import "time"

// maxFlight bounds our memory of packets, if the peer talks but acknowledges nothing.
const maxFlight = 1 << 20

// flight remembers the packets that are neither acknowledged nor lost, and those that an acknowledgement
// may still tell of. Every packet
// has a new number: what a lost one held goes again in another.
type flight struct {
	first   uint32 // The number of packets[0].
	packets []sentPacket
	acked   uint32 // One more than the largest number acknowledged.
	ackedAt time.Duration
	repairs int // Sent so far.
	// overtaking has, negated, how much later a packet was sent than one that it passed on the way.
	overtaking recentLeast
}

type sentPacket struct {
	at    time.Duration
	total int64 // Bytes put on the line, up to and with this packet.
	load  *load
	asks  bool // The peer should acknowledge it promptly.

	repairs  int // Sent up to and with it.
	arrived  bool
	passedBy time.Duration // How much later the last packet was sent that arrived without it.
}

// number is that of the next packet.
func (f *flight) number() uint32 { return f.first + uint32(len(f.packets)) }

func (f *flight) add(p sentPacket, holds content) {
	if holds == contentRepair {
		f.repairs++
	}
	p.repairs = f.repairs
	f.packets = append(f.packets, p)
}

// awaitedSince is when the oldest packet was sent that asks for an acknowledgement, of those after the last to have one.
func (f *flight) awaitedSince() time.Duration {
	for _, p := range f.packets[max(f.acked, f.first)-f.first:] {
		if p.asks {
			return p.at
		}
	}
	return never
}

// abandon gives back to q what no other path has in flight, and forgets the packets sent before some time.
func (f *flight) abandon(before time.Duration, q *sendQueue) {
	for i, p := range f.packets {
		if p.load.open() {
			if p.load.carriers--; p.load.carriers == 0 {
				p.load.settle(q.lost)
			}
		}
		f.packets[i].load = nil
	}
	for len(f.packets) > 0 && f.packets[0].at < before {
		f.first, f.packets = f.first+1, f.packets[1:]
	}
}

// settle tells q what has arrived and what is lost: a packet that is still missing
// when one sent more than reordering later has arrived. It returns the acknowledged
// packet if that is the newest so far.
func (f *flight) settle(now time.Duration, a *ack, reordering time.Duration, q *sendQueue) (newest *sentPacket, err error) {
	if a.largest >= f.number() {
		return nil, errMalformed
	}
	if a.largest < f.first {
		return nil, nil
	}
	top := int(a.largest - f.first)
	if a.largest >= f.acked {
		p := f.packets[top]
		newest, f.acked, f.ackedAt = &p, a.largest+1, p.at
	}
	last := f.packets[top]
	var overtaken time.Duration
	for i := max(top-bitmapSize, 0); i <= top; i++ {
		switch p := &f.packets[i]; {
		case p.arrived:
		case i < top && a.missing.has(uint32(top-1-i)):
			p.passedBy = max(p.passedBy, last.at-p.at)
		default:
			p.arrived = true
			p.load.settle(q.arrived)
			if p.repairs == last.repairs { // It can't have been lost and rebuilt.
				overtaken = max(overtaken, p.passedBy)
			}
		}
	}
	f.overtaking.add(now, -overtaken)
	for f.acked-f.first > bitmapSize {
		f.packets[0].load.settle(q.lost)
		f.first, f.packets = f.first+1, f.packets[1:]
	}
	for i := 0; f.ackedAt-f.packets[i].at > reordering; i++ {
		f.packets[i].load.settle(q.lost)
	}
	return newest, nil
}
