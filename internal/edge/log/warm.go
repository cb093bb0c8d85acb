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

const (
	// A part is read whole for its warmAt'th reader. It is forgotten warmFor after its last.
	warmAt, warmFor = 3, 10 * time.Second
	warmBytes       = 128 << 20
)

// warmParts is those that have lately been read from their files.
type warmParts struct {
	mu     sync.Mutex
	byPart map[*part]*warmPart
	size   int64
}

type warmPart struct {
	readers int
	usedAt  time.Time
	// loaded is nil until it is being read whole. It is closed once records are set, which stay nil if some are damaged.
	loaded  chan struct{}
	records []*record
	size    int64
}

// warmUp gives a view whole records, if its part is in demand.
func (l *Log) warmUp(v *view) {
	if v.records != nil || !v.segment.inTail {
		return
	}
	w, loaded, mustLoad := l.warm.note(v.part)
	if mustLoad {
		l.warm.keep(v.part, w, l.readWhole(v.segment, v.part))
	}
	if loaded != nil {
		<-loaded
		v.records = w.records
	}
}

func (all *warmParts) note(p *part) (w *warmPart, loaded <-chan struct{}, mustLoad bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byPart == nil {
		all.byPart = map[*part]*warmPart{}
	}
	if w = all.byPart[p]; w == nil {
		w = new(warmPart)
		all.byPart[p] = w
	}
	w.readers, w.usedAt = w.readers+1, time.Now()
	if mustLoad = w.readers == warmAt; mustLoad {
		w.loaded = make(chan struct{})
	}
	return w, w.loaded, mustLoad
}

// readWhole returns nil unless it can read all of a part.
func (l *Log) readWhole(s *segment, p *part) []*record {
	v := &view{segment: s, part: p}
	if l.open(v) != nil {
		return nil
	}
	defer v.close()
	wanted := make([]sample.Kinds, len(v.records))
	for row, r := range v.records {
		wanted[row] = r.Kinds
	}
	loaded, damaged := l.load(v, wanted)
	if slices.ContainsFunc(damaged, func(kinds sample.Kinds) bool { return kinds != "" }) {
		return nil
	}
	for _, r := range loaded {
		r.sections = new(atomic.Pointer[[]section])
	}
	return loaded
}

// keep ends a part's loading, and makes room for it by forgetting those that have gone unused for longest.
func (all *warmParts) keep(p *part, w *warmPart, records []*record) {
	size := int64(0)
	for _, r := range records {
		size += r.size()
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	defer close(w.loaded)
	if w.records = records; all.byPart[p] == w {
		w.size, all.size = size, all.size+size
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
