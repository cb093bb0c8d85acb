package codec

import "sync"

// room is the memory in which one block is coded. Blocks take turns with a few, so that coding leaves next to no garbage.
type room struct {
	ints   stack[int64]
	floats stack[float64]
	caches []map[int64]int64
	cached int // How many of those are in use.
	// These choose for a block's values, its times, and a column that is coded alone.
	ofValues, ofTimes, ofAlone chooser
	best, tried                trial
	written                    []byte
}

var rooms = sync.Pool{New: func() any { return new(room) }}

// leave gives the room to another block, unless a rare large one has stretched it.
func (r *room) leave() {
	const mostWords = 4 << 20
	if len(r.ints.all)+len(r.floats.all) <= mostWords {
		r.release(height{})
		rooms.Put(r)
	}
}

// height is how much of a room is in use.
type height struct{ ints, floats, cached int }

func (r *room) height() height { return height{r.ints.used, r.floats.used, r.cached} }

// release takes back all that was handed out above a height.
func (r *room) release(h height) { r.ints.used, r.floats.used, r.cached = h.ints, h.floats, h.cached }

// cache returns an empty map.
func (r *room) cache() map[int64]int64 {
	if r.cached == len(r.caches) {
		r.caches = append(r.caches, map[int64]int64{})
	}
	r.cached++
	clear(r.caches[r.cached-1])
	return r.caches[r.cached-1]
}

// stack hands out parts of one slice. If it outgrows that, the earlier parts stay where they are.
type stack[T any] struct {
	all  []T
	used int
}

// empty returns a slice with room for n.
func (s *stack[T]) empty(n int) []T {
	if s.used += n; s.used > len(s.all) {
		s.all = make([]T, s.used+s.used/2)
	}
	return s.all[s.used-n : s.used-n : s.used]
}

func (s *stack[T]) zeros(n int) []T {
	part := s.empty(n)[:n]
	clear(part)
	return part
}

func (s *stack[T]) clone(of []T) []T { return append(s.empty(len(of)), of...) }
