package log

import (
	"cmp"
	"errors"
	"iter"
	"slices"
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
