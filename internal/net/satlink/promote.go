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

func (q *sendQueue) promote(data []byte, class Class, rank int64) {
	isIt := func(m *message) bool { return len(data) > 0 && len(m.data) > 0 && &m.data[0] == &data[0] }
	for was := range Class(classes) {
		i := slices.IndexFunc(q.waiting[was], isIt)
		if i < 0 {
			continue
		}
		m := heap.Remove(&q.waiting[was], i).(*message)
		m.rank, m.vital = min(m.rank, rank), m.vital || class&Cause != 0
		if m.id == 0 { // All its fragments must name one class.
			m.class = min(was, class&^Cause)
		}
		q.bytes[was] -= m.unsent
		q.bytes[m.class] += m.unsent
		heap.Push(&q.waiting[m.class], m)
		return
	}
}
