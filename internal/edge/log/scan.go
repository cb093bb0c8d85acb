package log

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

func byStamp(a, b *record) int { return cmp.Compare(a.stamp, b.stamp) }

// Since ranges over the entries after a stamp, in order. Those from disk have no data.
func (l *Log) Since(after Stamp) iter.Seq2[Stamp, Entry] {
	return func(yield func(Stamp, Entry) bool) {
		for done, end := after, l.Last(); done < end; {
			list, through, err := l.headersAfter(done)
			if err != nil {
				continue
			}
			for _, r := range list {
				if r.stamp > done && !yield(r.stamp, r.Entry) {
					return
				}
			}
			done = through
		}
	}
}

// headersAfter returns the records of the first segment that ends after a stamp, and where it ends.
// It fails only with errSifted.
func (l *Log) headersAfter(after Stamp) (list []*record, through Stamp, err error) {
	l.mu.Lock()
	through = l.last
	var views []*view
	for _, s := range l.segments {
		if s.last > after {
			views, through = viewsOf(s), s.last
			break
		}
	}
	l.mu.Unlock()
	for _, v := range views {
		err := l.open(v)
		if errors.Is(err, errSifted) {
			return nil, 0, err
		}
		if err == nil {
			list = append(list, v.records...)
			v.close()
		}
	}
	slices.SortFunc(list, byStamp)
	return list, through, nil
}

// Export returns about limit bytes of the entries of some kinds from before a stamp, newest first, cut down
// to those kinds. A stamp of zero asks for the newest. next is the stamp for the next call, or zero at the end.
func (l *Log) Export(turbine int, kinds sample.Kinds, before Stamp, limit int) (entries []Entry, next Stamp) {
	before = cmp.Or(before, math.MaxInt64)
	for {
		v := l.viewBefore(turbine, kinds, before)
		if v == nil {
			return entries, 0
		}
		err := l.open(v)
		if errors.Is(err, errSifted) {
			continue
		}
		wanted := make([]sample.Kinds, len(v.records))
		for row, r := range v.records {
			if r.stamp < before {
				wanted[row] = both(r.Kinds, kinds)
			}
		}
		var loaded []*record
		if err == nil {
			loaded, _ = l.load(v, wanted)
			v.close()
		}
		for _, r := range slices.Backward(loaded) {
			e := r.Only(kinds)
			entries = append(entries, e)
			limit -= entryHeader + len(e.Data)
			if limit <= 0 {
				return entries, r.stamp
			}
		}
		before = v.segment.first
	}
}

// viewBefore returns the newest part that may have entries of some kinds from before a stamp, or nil.
func (l *Log) viewBefore(turbine int, kinds sample.Kinds, before Stamp) *view {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range slices.Backward(l.segments) {
		p := s.parts[turbine]
		if s.first < before && p != nil && p.Kinds.Meets(kinds) {
			return viewOf(s, p)
		}
	}
	return nil
}
