package codec

import "math"

// trial is what a counting coder has added up, in order. No choice but an error's own cost depends on the bell,
// so other bells are tried on this, and not on the column again.
type trial []term

// term is some bits. Those of an error come with its place in a bell.
type term struct {
	bits, first, width float64
	bin                int32
	isError            bool
}

// with returns the bits that it would have taken with a bell.
func (t trial) with(b *bell) (bits float64) {
	const unit = math.MaxUint64 >> bellBits
	for i := range t {
		if !t[i].isError {
			bits += t[i].bits
			continue
		}
		low, high := b.bounds(t[i].first, t[i].width, int(t[i].bin))
		bits += bitsOf(unit * (high - low))
	}
	return bits
}

// bitsOf returns what a part of the whole range costs.
func bitsOf(part uint64) float64 { return log2(math.MaxUint64 / float64(part)) }

// chooseErrors tries the ways to code errors on the start of the column, one choice at a time.
func (ch *chooser) chooseErrors(s *style, column []int64, repeats float64) {
	r := ch.room
	defer r.release(r.height())
	start := r.ints.clone(column[:min(len(column), 1200)])
	surprise, cache := r.floats.zeros(len(start)), r.cache()
	cost := func(candidate style) float64 {
		copied := *ch.columns
		copied.style, copied.cache = candidate, cache
		clear(cache)
		c := &coder{mode: counting, width: math.MaxUint64, isTrial: true, trial: r.tried[:0]}
		copied.codeRows(c, start, ch.positions, surprise)
		r.tried = c.trial
		return c.bits
	}
	least := cost(*s) - 6
	r.best, r.tried = r.tried, r.best
	before := *s // It has lost, if it is another.
	try := func(change func(*style)) bool {
		candidate := *s
		if change(&candidate); candidate.bell < 0 || candidate.bell >= len(bells) || candidate.memory < 0 || candidate.memory >= len(memories) || candidate == before {
			return false
		}
		var bits float64
		if candidate.bell != s.bell {
			bits = r.best.with(bells[candidate.bell])
		} else if bits = cost(candidate); bits < least {
			r.best, r.tried = r.tried, r.best
		}
		if !(bits < least) {
			return false
		}
		before, *s, least = *s, candidate, bits
		return true
	}
	if repeats > someRepeats || s.repeats {
		try(func(s *style) { s.repeats = !s.repeats })
	}
	if len(start) < 30 {
		return
	}
	for _, step := range []int{1, -1} {
		for try(func(s *style) { s.bell += step }) {
		}
		for try(func(s *style) { s.memory += step }) {
		}
	}
}
