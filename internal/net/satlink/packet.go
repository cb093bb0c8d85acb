package satlink

import (
	"encoding/binary"
	"errors"
	"time"
)

const (
	version = 1

	// maxDatagram makes a 1,400-byte IPv4 packet, which passes the usual tunnels whole.
	maxDatagram = 1372
	// ipHeaders is what IPv4 and UDP add on the line.
	ipHeaders = 28

	headerSize     = 5 // Version and kind, and the connection's id.
	dataHeaderSize = headerSize + 4
	tagSize        = 16
	// maxBody leaves room for the flags, and for the header of a repair as long as the body.
	maxBody           = maxDatagram - dataHeaderSize - tagSize - 1 - maxRepairHeader
	maxRepairHeader   = 4 + 2*binary.MaxVarintLen64 + 2
	maxFragmentHeader = 1 + binary.MaxVarintLen64 + 4 + 4 + 2
)

// kind is the type of a datagram.
type kind uint8

const (
	kindRefusal kind = iota // The same in every version.
	kindHello
	kindAnswer
	kindFinish
	kindData
)

var errMalformed = errors.New("the other end sent a malformed packet")

// header starts every datagram, in clear.
type header struct {
	version uint8
	kind    kind
	id      uint32
}

func appendHeader(b []byte, k kind, id uint32) []byte {
	return binary.BigEndian.AppendUint32(append(b, version<<4|byte(k)), id)
}

func parseHeader(datagram []byte) (h header, ok bool) {
	if len(datagram) < headerSize {
		return h, false
	}
	return header{datagram[0] >> 4, kind(datagram[0] & 15), binary.BigEndian.Uint32(datagram[1:])}, true
}

// content is the type of a packet's body.
type content uint8

const (
	contentNone content = iota // Any body is padding.
	contentFragments
	contentRepair
	contentClose // With a body if the sender has stopped hearing us.
)

const (
	flagAck = 4 << iota
	flagHurry
	flagFull
	contentMask = 3
)

// packet is the plain text of a data datagram.
type packet struct {
	content content
	hurry   bool // Asks for an acknowledgement at once.
	full    bool // The sender's reader is behind, so only urgent messages should come.
	ack     *ack
	body    []byte
}

// ack describes what has arrived, as it stood when packet number largest did.
type ack struct {
	largest uint32
	missing bitmap        // Bit i is packet largest-1-i.
	arrival time.Duration // When largest arrived, on the receiver's clock.
	held    time.Duration // From then until this was sent.
	bytes   int64         // All that had arrived, counted as on the line.
}

const bitmapSize = 128

type bitmap [2]uint64

func (m *bitmap) set(i uint32)      { m[i/64] |= 1 << (i % 64) }
func (m *bitmap) has(i uint32) bool { return i < bitmapSize && m[i/64]&(1<<(i%64)) != 0 }

func appendUvarints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func (a *ack) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, a.largest)
	return appendUvarints(b, a.missing[0], a.missing[1], uint64(a.arrival.Microseconds()), uint64(a.held.Microseconds()), uint64(a.bytes))
}

func (p *packet) append(b []byte) []byte {
	at := len(b)
	b = append(b, byte(p.content))
	if p.hurry {
		b[at] |= flagHurry
	}
	if p.full {
		b[at] |= flagFull
	}
	if p.ack != nil {
		b[at] |= flagAck
		b = p.ack.append(b)
	}
	return append(b, p.body...)
}

func parsePacket(b []byte) (packet, error) {
	const limit = 1 << 51 // Keeps sums of times from overflowing.
	r := reader{b: b}
	flags := r.fixed(1)
	p := packet{content: content(flags & contentMask), hurry: flags&flagHurry != 0, full: flags&flagFull != 0}
	if flags&flagAck != 0 {
		p.ack = &ack{
			largest: r.fixed(4), missing: r.bitmap(),
			arrival: time.Duration(r.uvarint(limit)) * time.Microsecond,
			held:    time.Duration(r.uvarint(limit)) * time.Microsecond,
			bytes:   int64(r.uvarint(limit)),
		}
	}
	p.body = r.b
	return p, r.err
}

// fragment is a part of a message. A body holds any number, and then perhaps zeros.
type fragment struct {
	class        Class
	id           uint64
	size, offset int // Of the whole message, and of data within it.
	data         []byte
}

func (f fragment) append(b []byte) []byte {
	b = appendUvarints(append(b, byte(f.class)+1), f.id, uint64(f.size), uint64(f.offset), uint64(len(f.data)))
	return append(b, f.data...)
}

// parseFragment returns the first fragment of body and the rest, which is empty at the end.
func parseFragment(body []byte) (f fragment, rest []byte, err error) {
	r := reader{b: body}
	f = fragment{class: Class(r.fixed(1) - 1), id: r.uvarint(1 << 62), size: int(r.uvarint(MaxMessage)), offset: int(r.uvarint(MaxMessage))}
	f.data = r.take(int(r.uvarint(maxBody)))
	if f.class >= classes || f.offset+len(f.data) > f.size {
		return f, nil, errMalformed
	}
	if len(r.b) > 0 && r.b[0] != 0 {
		rest = r.b
	}
	return f, rest, r.err
}

// repair is one Reed-Solomon parity shard over the bodies of earlier packets.
type repair struct {
	block block
	index int
	shard []byte
}

// block names the packets that a set of repairs covers.
type block struct {
	first   uint32
	members bitmap // Bit i is packet first+i.
	repairs int
}

func (p repair) append(b []byte) []byte {
	b = appendUvarints(binary.BigEndian.AppendUint32(b, p.block.first), p.block.members[:]...)
	return append(append(b, byte(p.block.repairs), byte(p.index)), p.shard...)
}

func parseRepair(body []byte) (repair, error) {
	r := reader{b: body}
	p := repair{block: block{first: r.fixed(4), members: r.bitmap(), repairs: int(r.fixed(1))}, index: int(r.fixed(1))}
	p.shard = r.b
	if !p.block.members.has(0) || p.block.repairs > maxRepairs || p.index >= p.block.repairs || len(p.shard) == 0 {
		return p, errMalformed
	}
	return p, r.err
}

// reader returns zeros once it has met an error.
type reader struct {
	b   []byte
	err error
}

func (r *reader) take(n int) []byte {
	if n > len(r.b) {
		r.b, r.err = nil, errMalformed
		return nil
	}
	out := r.b[:n]
	r.b = r.b[n:]
	return out
}

func (r *reader) fixed(size int) (v uint32) {
	for _, b := range r.take(size) {
		v = v<<8 | uint32(b)
	}
	return v
}

func (r *reader) uvarint(limit uint64) uint64 {
	v, n := binary.Uvarint(r.b)
	if n <= 0 || v > limit {
		r.b, r.err = nil, errMalformed
		return 0
	}
	r.b = r.b[n:]
	return v
}

func (r *reader) bitmap() bitmap { return bitmap{r.uvarint(1<<64 - 1), r.uvarint(1<<64 - 1)} }
