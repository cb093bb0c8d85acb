package sample

import "iter"

// Kinds is a set of kinds: a bit for each, with no zero bytes at the end, so equal sets are equal strings.
type Kinds string

// A set of up to usualKinds is put together on the stack.
const usualKinds = 512

// KindsOf makes a set.
func KindsOf(kinds ...KindID) Kinds {
	bits := make([]byte, 0, usualKinds/8)
	for _, kind := range kinds {
		for len(bits) <= int(kind/8) {
			bits = append(bits, 0)
		}
		bits[kind/8] |= 1 << (kind % 8)
	}
	return Kinds(bits)
}

// Has reports whether a kind is in the set.
func (s Kinds) Has(kind KindID) bool { return int(kind/8) < len(s) && s[kind/8]&(1<<(kind%8)) != 0 }

// Meets reports whether the sets share a kind.
func (s Kinds) Meets(o Kinds) bool {
	for i := range min(len(s), len(o)) {
		if s[i]&o[i] != 0 {
			return true
		}
	}
	return false
}

// Within reports whether every kind of the set is in o.
func (s Kinds) Within(o Kinds) bool {
	if len(s) > len(o) {
		return false
	}
	for i := range len(s) {
		if s[i]&^o[i] != 0 {
			return false
		}
	}
	return true
}

// And returns the kinds that are in both sets.
func (s Kinds) And(o Kinds) Kinds { return s.combine(o, func(a, b byte) byte { return a & b }) }

// Or returns the kinds that are in either set.
func (s Kinds) Or(o Kinds) Kinds { return s.combine(o, func(a, b byte) byte { return a | b }) }

// Minus returns the kinds that are not in o.
func (s Kinds) Minus(o Kinds) Kinds { return s.combine(o, func(a, b byte) byte { return a &^ b }) }

func (s Kinds) combine(o Kinds, op func(a, b byte) byte) Kinds {
	bits := append(make([]byte, 0, usualKinds/8), make([]byte, max(len(s), len(o)))...)
	copy(bits, s)
	for i := range bits {
		var other byte
		if i < len(o) {
			other = o[i]
		}
		bits[i] = op(bits[i], other)
	}
	for len(bits) > 0 && bits[len(bits)-1] == 0 {
		bits = bits[:len(bits)-1]
	}
	switch string(bits) {
	case string(s):
		return s
	case string(o):
		return o
	}
	return Kinds(bits)
}

// All ranges over the kinds in rising order.
func (s Kinds) All() iter.Seq[KindID] {
	return func(yield func(KindID) bool) {
		for kind := range 8 * len(s) {
			if s.Has(KindID(kind)) && !yield(KindID(kind)) {
				return
			}
		}
	}
}

// MarshalBinary lets a record hold the set, whose bytes are not text.
func (s Kinds) MarshalBinary() ([]byte, error) { return []byte(s), nil }

// UnmarshalBinary is the reverse of MarshalBinary.
func (s *Kinds) UnmarshalBinary(data []byte) error {
	*s = Kinds(data)
	return nil
}
