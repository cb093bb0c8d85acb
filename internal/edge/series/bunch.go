package series

import (
	"math"

	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway whose clock has stopped, or that stamps a whole waveform with one time, sends a bunch of
// samples with that time. No work on one of them may grow with their number.

// bunch finds samples by their value, among those that a sensor has kept of one farm time.
type bunch struct {
	farm    sample.Time
	indexed int // How many of them places has.
	places  map[bunchKey]int32
}

type bunchKey struct {
	time  sample.Time
	value uint64
}

func keyOf(l *logged) bunchKey { return bunchKey{l.Time, math.Float64bits(l.Value)} }

// lastLike returns the last of a bunch that has a sample's source time and value, or nil.
// Between calls for one farm time, the bunch may only grow.
func (b *bunch) lastLike(kept []logged, l *logged) *logged {
	if len(kept) == 0 {
		return nil
	}
	if b.places == nil || b.farm != l.Farm() {
		*b = bunch{farm: l.Farm(), places: map[bunchKey]int32{}}
	}
	for ; b.indexed < len(kept); b.indexed++ {
		b.places[keyOf(&kept[b.indexed])] = int32(b.indexed)
	}
	place, found := b.places[keyOf(l)]
	if !found {
		return nil
	}
	return &kept[place]
}

// overlap returns the length of the longest start of said that repeats the end of kept, by the method of Knuth, Morris and Pratt.
func overlap(kept, said []logged) int {
	var few [8]int
	shorter := few[:2] // For each length of a match, the next shorter one that it implies.
	extend := func(matched int, next logged) int {
		for matched > 0 && !repeats(said[matched], next) {
			matched = shorter[matched]
		}
		if repeats(said[matched], next) {
			matched++
		}
		return matched
	}
	most := min(len(kept), len(said))
	for i := 1; i < most; i++ {
		shorter = append(shorter, extend(shorter[i], said[i]))
	}
	matched := 0
	for _, l := range kept[len(kept)-most:] {
		matched = extend(matched, l)
	}
	return matched
}
