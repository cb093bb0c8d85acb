package log

import "github.com/windsnap/windsnap/internal/sample"

// holds reports whether all of some kinds are in a set.
func holds(set, some sample.Kinds) bool {
	if len(some) > len(set) {
		return false
	}
	for i := range len(some) {
		if some[i]&^set[i] != 0 {
			return false
		}
	}
	return true
}

// with is have.Or(more), without allocating when there is nothing new.
func with(have, more sample.Kinds) sample.Kinds {
	if holds(have, more) {
		return have
	}
	return have.Or(more)
}

// both is a.And(b), without allocating when one set holds the other or they don't meet.
func both(a, b sample.Kinds) sample.Kinds {
	switch {
	case !a.Meets(b):
		return ""
	case holds(a, b):
		return b
	case holds(b, a):
		return a
	}
	return a.And(b)
}
