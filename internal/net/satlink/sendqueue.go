package satlink

import (
	"container/heap"
	"fmt"
	"math"
)

// messageCost is charged for each message besides its bytes, so that tiny ones are bounded too.
const messageCost = 256

// headOfClass is the rank of a message that has begun, and so can't be given a higher class.
const headOfClass = math.MinInt64

// sendQueue holds messages until the peer has all of them, and picks what goes next.
type sendQueue struct {
	waiting [classes]messageHeap // Those with something to send.
	bytes   [classes]int         // What they have to send.
	flying  map[*byte]*message   // By their first byte, those that have all left once, and may yet need sending again.
	held    int
	added   uint64
	started uint64

	keepsVitalApart bool // Vital messages share no packet with others, since a metered path may copy it.
}

type message struct {
	data     []byte
	class    Class
	vital    bool // A metered path carries it.
	rank     int64
	age      uint64
	id       uint64 // From 1, in the order of first sending, so that the peer's ids have few gaps.
	todo     []span // The last goes first.
	unsent   int
	inFlight int // Parts.
}

// part is a span of a message that one packet holds.
type part struct {
	message *message
	span
}

func (q *sendQueue) add(data []byte, class Class, rank int64) error {
	vital := class == Urgent || class&Cause != 0
	class &^= Cause
	switch {
	case class >= classes:
		return fmt.Errorf("unknown class %d", class)
	case len(data) > MaxMessage:
		return ErrTooLarge
	case q.held+len(data)+messageCost > MaxQueued:
		return ErrFull
	}
	q.held += len(data) + messageCost
	q.added++
	q.push(part{&message{data: data, class: class, vital: vital, rank: rank, age: q.added}, span{0, int64(len(data))}})
	return nil
}

func (q *sendQueue) push(p part) {
	m := p.message
	if len(m.todo) == 0 {
		heap.Push(&q.waiting[m.class], m)
	}
	m.todo = append(m.todo, p.span)
	m.unsent += p.size()
	q.bytes[m.class] += p.size()
}

func (q *sendQueue) has(class Class) bool { return len(q.waiting[class]) > 0 }

func (q *sendQueue) unsent() int { return q.bytes[Urgent] + q.bytes[Tail] + q.bytes[Bulk] }

func (q *sendQueue) ahead(class Class, rank int64) (bytes int) {
	for c := range Class(classes) {
		if c < class {
			bytes += q.bytes[c]
		} else if c == class {
			bytes += q.waiting[c].upTo(rank, 0)
		}
	}
	return bytes
}

// fill returns a body of at most room bytes. Classes never share a packet: repairs are
// as long as the packets that they cover, so a small urgent one must stay small.
func (q *sendQueue) fill(class Class, room int) (body []byte, parts []part) {
	body = make([]byte, 0, min(room, q.bytes[class]+maxFragmentHeader))
	for q.has(class) && room-len(body) > maxFragmentHeader {
		m := q.waiting[class][0]
		if q.keepsVitalApart && len(parts) > 0 && m.vital != parts[0].message.vital {
			break
		}
		if m.id == 0 {
			q.started++
			m.id = q.started
		}
		todo := &m.todo[len(m.todo)-1]
		f := fragment{class: class, id: m.id, size: len(m.data), offset: int(todo.from)}
		overhead := len(f.append(body)) - len(body) + 1 // The length may take a second byte.
		p := part{m, span{todo.from, min(todo.to, todo.from+int64(room-len(body)-overhead))}}
		f.data = m.data[p.from:p.to]
		body, parts = f.append(body), append(parts, p)
		m.inFlight++
		m.unsent -= p.size()
		q.bytes[class] -= p.size()
		if todo.from = p.to; todo.size() == 0 {
			m.todo = m.todo[:len(m.todo)-1]
		}
		if len(m.todo) == 0 {
			heap.Pop(&q.waiting[class])
			q.fly(m)
		}
	}
	return body, parts
}

func (q *sendQueue) fly(m *message) {
	if q.flying == nil {
		q.flying = map[*byte]*message{}
	}
	q.flying[firstByte(m.data)] = m
}

func (q *sendQueue) arrived(parts []part) {
	for _, p := range parts {
		m := p.message
		if m.inFlight--; m.inFlight == 0 && len(m.todo) == 0 {
			q.held -= len(m.data) + messageCost
			delete(q.flying, firstByte(m.data))
		}
	}
}

func (q *sendQueue) lost(parts []part) {
	for _, p := range parts {
		p.message.inFlight--
		q.push(p)
	}
}

// messageHeap is ordered by rank, then age.
type messageHeap []*message

// upTo sums the unsent bytes at that rank or lower, in the subtree at i.
func (h messageHeap) upTo(rank int64, i int) int {
	if i >= len(h) || h[i].rank > rank {
		return 0
	}
	return h[i].unsent + h.upTo(rank, 2*i+1) + h.upTo(rank, 2*i+2)
}

func (h messageHeap) Len() int      { return len(h) }
func (h messageHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h messageHeap) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].age < h[j].age
}
func (h *messageHeap) Push(m any) { *h = append(*h, m.(*message)) }
func (h *messageHeap) Pop() any {
	last := len(*h) - 1
	m := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return m
}
