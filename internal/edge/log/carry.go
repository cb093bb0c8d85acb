package log

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// sumsUp reports whether an entry is a Carry that has seen what this log had before it. Any other replaces nothing.
func (e *Entry) sumsUp() bool { return e.Flags&Carry != 0 && !e.Copied && !e.Belated }

// carry is what is always in memory of such an entry.
type carry struct {
	_     struct{} `cbor:",toarray"`
	Stamp Stamp
	At    sample.Time
	Kinds sample.Kinds
}

func carryOf(r *record) carry { return carry{Stamp: r.stamp, At: r.Span.To, Kinds: r.Kinds} }

// replaces reports whether the carry repeats all that an entry still had to say.
// One that came later may have an earlier time, and is not replaced.
func (c *carry) replaces(stamp Stamp, end sample.Time) bool { return stamp < c.Stamp && end <= c.At }

// carries are one turbine's, by rising stamp. A list is replaced or appended to, never changed.
type carries []carry

// after returns the index of the first carry after a stamp.
func (list carries) after(stamp Stamp) int {
	return sort.Search(len(list), func(i int) bool { return list[i].Stamp > stamp })
}

// until returns how long an entry that lasts is in force for a kind: up to the carry that replaces it, or for ever.
func (list carries) until(stamp Stamp, end sample.Time, kind sample.KindID) sample.Time {
	for _, c := range list[list.after(stamp):] {
		if c.Kinds.Has(kind) && c.replaces(stamp, end) {
			return c.At
		}
	}
	return sample.Forever
}

// reach returns the span in which a record says something of a kind.
func (list carries) reach(r *record, kind sample.KindID) sample.Span {
	span := r.extent()
	if r.lasts() {
		span.To = list.until(r.stamp, span.To, kind)
	}
	return span
}

// latest returns the last carry of each kind that is not after a time, cut down to those kinds.
func (list carries) latest(kinds sample.Kinds, at sample.Time) (found carries) {
	for _, c := range slices.Backward(list) {
		if kinds == "" {
			break
		}
		if c.At <= at && c.Kinds.Meets(kinds) {
			c.Kinds = c.Kinds.And(kinds)
			kinds = kinds.Minus(c.Kinds)
			found = append(found, c)
		}
	}
	return found
}

// inForce returns those of an entry's kinds for which none of the carries replaces it.
func (list carries) inForce(stamp Stamp, end sample.Time, kinds sample.Kinds) sample.Kinds {
	for _, c := range list {
		if !c.replaces(stamp, end) || !c.Kinds.Meets(kinds) {
			continue
		}
		if holds(c.Kinds, kinds) {
			return ""
		}
		kinds = kinds.Minus(c.Kinds)
	}
	return kinds
}
