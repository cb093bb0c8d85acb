package satlink

import (
	"container/heap"
	"slices"
)

func (c *conn) Promote(msg []byte, class Class, rank int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.queue.promote(msg, class, rank)
	offer(c.wake, struct{}{})
}

func (c *conn) Waits(msg []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.session.queue.waiting[:], func(h messageHeap) bool { return h.find(msg) >= 0 })
}

// find returns the index of the message that was sent from a very slice, or -1.
func (h messageHeap) find(data []byte) int {
	return slices.IndexFunc(h, func(m *message) bool { return len(data) > 0 && firstByte(m.data) == &data[0] })
}

func firstByte(data []byte) *byte {
	if len(data) == 0 {
		return nil
	}
	return &data[0]
}

func (m *message) promote(class Class, rank int64) {
	m.rank, m.vital = min(m.rank, rank), m.vital || class&Cause != 0
	if m.id == 0 { // All its fragments must name one class.
		m.class = min(m.class, class&^Cause)
	} else if class&^Cause < m.class {
		m.rank = headOfClass
	}
}

func (q *sendQueue) promote(data []byte, class Class, rank int64) {
	for was := range Class(classes) {
		i := q.waiting[was].find(data)
		if i < 0 {
			continue
		}
		m := heap.Remove(&q.waiting[was], i).(*message)
		m.promote(class, rank)
		q.bytes[was] -= m.unsent
		q.bytes[m.class] += m.unsent
		heap.Push(&q.waiting[m.class], m)
		return
	}
	if m := q.flying[firstByte(data)]; m != nil && len(data) > 0 {
		m.promote(class, rank)
	}
}
