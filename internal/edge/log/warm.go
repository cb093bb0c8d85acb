package log

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// A tail file has a turbine's kinds side by side, so to read one of them costs a good part of reading all. After a restart,
// or for a picture of the past, all of a lane's channels ask for the same parts. Those are then read once, and kept a while.
// Batches stay squeezed there. Where each sensor has its own run, they would take six times the room.

const (
	// A part is read whole for its warmAt'th reader. It is forgotten warmFor after its last.
	warmAt, warmFor       = 3, 10 * time.Second
	warmBytes, mostShares = 128 << 20, 8
	// recordSize is about what a record takes beyond its encoding.
	recordSize = 128
)

// warmParts is those that have lately been read from their files.
type warmParts struct {
	mu     sync.Mutex
	byPart map[*part]*warmPart
	size   int64
}

type warmPart struct {
	readers int // Since a share was last begun.
	usedAt  time.Time
	shares  []*share
	headers []*record // Of all its records, with no data, or nil.
	size    int64
}

// share is a part's records that speak for some kinds. The turbine's other lanes may be far larger, and not in demand.
type share struct {
	// loaded is closed once the rest is set. It has all the part's records of kinds, which are none if some are damaged.
	loaded  chan struct{}
	kinds   sample.Kinds
	records []*record
}

// warmUp gives a view whole records of some kinds, if those are in demand.
func (l *Log) warmUp(v *view, kinds sample.Kinds) {
	if v.records != nil || !v.segment.inTail {
		return
	}
	kinds = both(kinds, v.part.Kinds)
	for tried := 0; ; tried++ {
		w, s, mustLoad := l.warm.next(v.part, tried)
		if s == nil {
			return
		}
		if mustLoad {
			s.kinds, s.records = l.readWhole(v.segment, v.part, kinds)
			l.warm.keep(v.part, w, s)
		}
		if <-s.loaded; holds(s.kinds, kinds) {
			v.records, v.isWarm = s.records, true
			return
		}
		if mustLoad {
			return
		}
	}
}

// warmHeaders gives a view records that may have no data. Each of a lane's channels has the other edges look at those.
func (l *Log) warmHeaders(v *view) {
	if v.records != nil {
		return
	}
	all := &l.warm
	all.mu.Lock()
	w := all.use(v.part)
	headers := w.headers
	if all.mu.Unlock(); headers == nil {
		own := &view{segment: v.segment, part: v.part}
		if l.open(own) != nil {
			return
		}
		own.close()
		headers = own.records
		all.mu.Lock()
		if w.headers == nil {
			w.headers = headers
			all.grow(v.part, w, headers)
		}
		all.mu.Unlock()
	}
	v.records = headers
}

// use needs all.mu held.
func (all *warmParts) use(p *part) *warmPart {
	if all.byPart == nil {
		all.byPart = map[*part]*warmPart{}
	}
	w := all.byPart[p]
	if w == nil {
		w = new(warmPart)
		all.byPart[p] = w
	}
	w.usedAt = time.Now()
	return w
}

// next returns a part's share that follows some, or a new one that the caller must load, or nil if it is too soon for that.
func (all *warmParts) next(p *part, tried int) (w *warmPart, s *share, mustLoad bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if w = all.use(p); tried < len(w.shares) {
		return w, w.shares[tried], false
	}
	if w.readers++; w.readers < warmAt || len(w.shares) == mostShares {
		return w, nil, false
	}
	s = &share{loaded: make(chan struct{})}
	w.readers, w.shares = 0, append(w.shares, s)
	return w, s, true
}

// readWhole returns a part's records that speak for some kinds or for any that go with those, and all the kinds for which no other does. It returns none unless it can read them all.
func (l *Log) readWhole(s *segment, p *part, kinds sample.Kinds) (sample.Kinds, []*record) {
	v := &view{segment: s, part: p, isWarm: true}
	if l.open(v) != nil {
		return "", nil
	}
	defer v.close()
	lane, others := kinds, sample.Kinds("")
	for _, r := range v.records {
		if r.Kinds.Meets(kinds) {
			lane = with(lane, r.Kinds)
		}
	}
	wanted := make([]sample.Kinds, len(v.records))
	for row, r := range v.records {
		if r.Kinds.Meets(lane) {
			wanted[row] = r.Kinds
		} else {
			others = with(others, r.Kinds)
		}
	}
	loaded, damaged := l.load(v, wanted)
	if slices.ContainsFunc(damaged, func(kinds sample.Kinds) bool { return kinds != "" }) {
		return "", nil
	}
	for _, r := range loaded {
		if r.Form == Field {
			r.sections = new(atomic.Pointer[[]section])
		}
	}
	return p.Kinds.Minus(others), loaded
}

// appendUnsqueezed appends the runs of some kinds of a share's batch.
func (r *record) appendUnsqueezed(runs []byte, kinds sample.Kinds) []byte {
	rest := r.Data
	for b := range bundlesOf(r) {
		if b.meets(kinds) {
			runs = unsqueeze(runs, rest[:b.Size], kinds.Has)
		}
		if b.meets(r.Kinds) {
			rest = rest[b.Size:]
		}
	}
	return runs
}

// keep ends a share's loading.
func (all *warmParts) keep(p *part, w *warmPart, s *share) {
	all.mu.Lock()
	defer all.mu.Unlock()
	defer close(s.loaded)
	all.grow(p, w, s.records)
}

// grow counts some more of a part's records, and makes room for them by forgetting those that have gone unused for longest.
// The caller holds all.mu.
func (all *warmParts) grow(p *part, w *warmPart, more []*record) {
	size := int64(0)
	for _, r := range more {
		size += recordSize + r.size() + int64(len(r.bundles))
	}
	if all.byPart[p] == w {
		w.size, all.size = w.size+size, all.size+size
	}
	if all.size <= warmBytes {
		return
	}
	var kept []*warmPart
	for _, other := range all.byPart {
		if other.size > 0 {
			kept = append(kept, other)
		}
	}
	slices.SortFunc(kept, func(a, b *warmPart) int { return a.usedAt.Compare(b.usedAt) })
	all.forgetThrough(kept[len(kept)/4].usedAt)
}

func (all *warmParts) forgetOld() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forgetThrough(time.Now().Add(-warmFor))
}

// forgetThrough needs all.mu held.
func (all *warmParts) forgetThrough(usedAt time.Time) {
	for p, w := range all.byPart {
		if !w.usedAt.After(usedAt) {
			all.size -= w.size
			delete(all.byPart, p)
		}
	}
}
