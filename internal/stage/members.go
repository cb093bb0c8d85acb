package stage

import (
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Members is a set of the members behind one alert key, a bit each. It is not text.
type Members string

func (m Members) has(place int) bool { return place/8 < len(m) && m[place/8]&(1<<(place%8)) != 0 }

// roll is the roll call of a merge that shadows can't bound, such as a mean or a
// highest: which members have a value, and since when.
type roll struct {
	step  int // The step that merges, or len(Steps) for the detector.
	in    *stream
	since []sample.Time // By column of in. Forever while it is missing.
	keys  []rollKey     // By alert key.
}

type rollKey struct {
	columns    []int
	left, came sample.Time // When a member last did so.
}

// newRoll returns nil if the rule has no such merge.
func newRoll(t *Task, index map[plan.Key]int) *roll {
	step := t.cond.Merge()
	if step < 0 {
		return nil
	}
	in := t.input(step)
	r := &roll{step, in, filled(len(in.keys), sample.Forever), filled(len(index), rollKey{left: never, came: never})}
	for column, key := range in.keys {
		k := &r.keys[index[t.final(key)]]
		k.columns = append(k.columns, column)
	}
	return r
}

func (r *roll) call(t sample.Time) {
	for i := range r.keys {
		k := &r.keys[i]
		for _, column := range k.columns {
			switch is, was := known(r.in.latest(column, t)), r.since[column] != sample.Forever; {
			case is && !was:
				r.since[column], k.came = t, t
			case was && !is:
				r.since[column], k.left = sample.Forever, t
			}
		}
	}
}

// missing returns the members that a key lacks now.
func (r *roll) missing(key int) Members {
	if r == nil {
		return ""
	}
	var bits []byte
	for place, column := range r.keys[key].columns {
		if r.since[column] == sample.Forever {
			bits = append(bits, make([]byte, place/8+1-len(bits))...)
			bits[place/8] |= 1 << (place % 8)
		}
	}
	return Members(bits)
}

// lacks reports whether a member, other than the excused, has been missing after a time.
func (r *roll) lacks(key int, excused Members, after sample.Time) bool {
	if r == nil {
		return false
	}
	for place, column := range r.keys[key].columns {
		if r.since[column] > after && !excused.has(place) {
			return true
		}
	}
	return false
}

// doubts reports whether a key's value may meet a test only because its members changed.
func (r *roll) doubts(c *plan.Condition, test *plan.Test, key int, t sample.Time) bool {
	if r == nil {
		return false
	}
	left, came := c.Doubt(test)
	return t-r.keys[key].left < left || t-r.keys[key].came < came
}
