package sample

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// bitsOf is a set of the instants 1 to 63, as the model of Spans.
func bitsOf(spans ...Span) (set uint64) {
	for _, s := range spans {
		for t := s.From + 1; t <= s.To; t++ {
			set |= 1 << t
		}
	}
	return set
}

func TestSpansAgreeWithBitSets(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	span := func() Span {
		from := Time(rng.IntN(52))
		return Span{From: from, To: from + Time(rng.IntN(12))}
	}
	spans := func() (set Spans) {
		for range rng.IntN(6) {
			set = set.Add(span())
		}
		return set
	}
	for range 20_000 {
		a, b, s := spans(), spans(), span()
		before, x, y, z := slices.Clone(a), bitsOf(a...), bitsOf(b...), bitsOf(s)
		put := slices.Clone(a)
		put.Put(s)
		for name, c := range map[string]struct {
			got  Spans
			want uint64
		}{
			"Add": {a.Add(s), x | z}, "Union": {a.Union(b), x | y}, "Clip": {a.Clip(s), x & z},
			"Holes": {a.Holes(s), z &^ x}, "Minus": {a.Minus(b), x &^ y}, "Put": {put, x | z},
		} {
			tidy := true
			for i, part := range c.got {
				tidy = tidy && !part.Empty() && (i == 0 || c.got[i-1].To < part.From)
			}
			if bitsOf(c.got...) != c.want || !tidy {
				t.Fatalf("%s of %v with %v or %v gives %v", name, a, b, s, c.got)
			}
		}
		if a.Covers(s) != (z&^x == 0) || a.Meets(s) != (z&x != 0) || !slices.Equal(a, before) {
			t.Fatalf("%v and %v: covers %t, meets %t, and is now %v", before, s, a.Covers(s), a.Meets(s), a)
		}
	}
}
