package satlink

import "time"

// maxFlight bounds our memory of packets, if the peer talks but acknowledges nothing.
const maxFlight = 1 << 20

// flight remembers the packets that are neither acknowledged nor lost. Every packet
// has a new number: what a lost one held goes again in another.
type flight struct {
	first   uint32 // The number of packets[0].
	packets []sentPacket
	acked   uint32 // One more than the largest number acknowledged.
	ackedAt time.Duration
}

type sentPacket struct {
	at    time.Duration
	total int64  // Bytes put on the line, up to and with this packet.
	parts []part // Nil once they are acknowledged.
}

// number is that of the next packet.
func (f *flight) number() uint32 { return f.first + uint32(len(f.packets)) }

func (f *flight) add(now time.Duration, total int64, parts []part) {
	f.packets = append(f.packets, sentPacket{now, total, parts})
}

// settle tells q what has arrived and what is lost: a packet that is still missing
// when one sent more than reordering later has arrived. It returns the acknowledged
// packet if that is the newest so far.
func (f *flight) settle(a *ack, reordering time.Duration, q *sendQueue) (newest *sentPacket, err error) {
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
	for i := max(top-bitmapSize, 0); i <= top; i++ {
		if i == top || !a.missing.has(uint32(top-1-i)) {
			q.arrived(f.packets[i].parts)
			f.packets[i].parts = nil
		}
	}
	for f.first < f.acked {
		p := &f.packets[0]
		if p.parts != nil && f.ackedAt-p.at <= reordering && f.acked-f.first <= bitmapSize {
			break
		}
		q.lost(p.parts)
		p.parts = nil
		f.first, f.packets = f.first+1, f.packets[1:]
	}
	return newest, nil
}
