package satlink

import (
	"slices"
	"sort"
)

// span is the integers from from, and before to.
type span struct{ from, to int64 }

func (s span) size() int { return int(s.to - s.from) }

// spanSet is sorted, and no two of its spans touch.
type spanSet []span

func (set spanSet) covers(s span) bool {
	i := sort.Search(len(set), func(i int) bool { return set[i].to >= s.to })
	return i < len(set) && set[i].from <= s.from
}

func (set *spanSet) add(s span) {
	old := *set
	i := sort.Search(len(old), func(i int) bool { return old[i].to >= s.from })
	j := i
	for ; j < len(old) && old[j].from <= s.to; j++ {
		s = span{min(s.from, old[j].from), max(s.to, old[j].to)}
	}
	*set = slices.Replace(old, i, j, s)
}
