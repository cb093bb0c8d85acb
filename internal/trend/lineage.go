package trend

import "slices"

// Only a row that takes account of another may have fewer samples than that. A higher version doesn't show this,
// since an edge from a disk image goes on from an old row. So each row lists those that it comes from.

// mostEarlier bounds that list. The oldest go first.
const mostEarlier = 64

// Follow makes the row a revision of another, which may be the zero one.
func (r *Row) Follow(old *Row) {
	r.Base, r.Earlier = old.Version, nil
	r.addEarlier(old.Base)
	r.addEarlier(old.Earlier...)
}

// Join gives the row the next version, which takes account of another row too. Its base stays.
func (r *Row) Join(other *Row) {
	r.addEarlier(r.Version, other.Version, other.Base)
	r.addEarlier(other.Earlier...)
	r.Version++
}

// Knows reports whether the row takes account of the one with some version.
func (r *Row) Knows(version uint64) bool {
	return version == r.Base || slices.Contains(r.Earlier, version)
}

func (r *Row) addEarlier(versions ...uint64) {
	all := slices.DeleteFunc(slices.Concat(r.Earlier, versions), func(v uint64) bool { return v == 0 || v == r.Base })
	slices.Sort(all)
	slices.Reverse(all)
	all = slices.Compact(all)
	r.Earlier = all[:min(len(all), mostEarlier)]
}
