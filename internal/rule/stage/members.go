package stage

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Members is a set of the members behind one alert key, a bit each. It is not text.
type Members string

func (m Members) has(place int) bool { return place/8 < len(m) && m[place/8]&(1<<(place%8)) != 0 }

// with adds a member that comes after all the others.
func (m Members) with(place int) Members {
	bits := append([]byte(m), make([]byte, place/8+1-len(m))...)
	bits[place/8] |= 1 << (place % 8)
	return Members(bits)
}

// MembersOf lists the members behind an alert key, by their places in Members.
func MembersOf(c *plan.Condition, cat *catalog.Catalog, farm int, key plan.Key) []plan.Key {
	step := c.Merge()
	if step < 0 {
		return nil
	}
	l := newLayout(c, cat, farm, PartitionOf(c, cat, key), everyKey)
	return slices.DeleteFunc(slices.Clone(l.before(step)), func(member plan.Key) bool { return l.final(member) != key })
}

// Among returns the members that an episode may end without, once its key has others
// than it had: those that it lacked, and those that are new.
func (m Members) Among(had, has []plan.Key) (excused Members) {
	for place, member := range has {
		if was, found := slices.BinarySearchFunc(had, member, compareKeys); !found || m.has(was) {
			excused = excused.with(place)
		}
	}
	return excused
}

// missing returns the members that a key lacks at t.
func (d *detector) missing(key int, t sample.Time) (absent Members) {
	if !d.grouped {
		return d.roll.missing(key)
	}
	for place, column := range d.members[key] {
		if d.current(column, t) == 0 {
			absent = absent.with(place)
		}
	}
	return absent
}

// lacks reports whether a member, other than the excused, has been missing within some time before t.
// Where the tests see each member, only t counts: one that has returned starts its own timers afresh.
func (d *detector) lacks(key int, excused Members, t, within sample.Time) bool {
	if !d.grouped {
		return d.roll.lacks(key, excused, t-within)
	}
	for place, column := range d.members[key] {
		if !excused.has(place) && d.current(column, t) == 0 {
			return true
		}
	}
	return false
}

// leftAtFault reports whether a member of a group was not back within the clear time. To go missing is not to recover.
func (d *detector) leftAtFault(key int, t sample.Time) bool {
	return d.grouped && slices.ContainsFunc(d.members[key], func(column int) bool { return t-d.instances[column].stirred <= d.cond.Clear.For })
}

// roll is the roll call of a merge that shadows can't bound, such as a mean or a
// highest: which members have a value, and since when.
type roll struct {
	cond  *plan.Condition
	step  int // The step that merges.
	in    *stream
	since []sample.Time // By column of in. Forever while it is missing.
	keys  []rollKey     // By alert key.

	wait     sample.Time // The longest that a test doubts a jump.
	merge    *take       // Nil if the size of a jump says nothing about the tested value.
	was, now []float64   // By column: its value at the last call, and at this one.
	values   []float64
}

type rollKey struct {
	columns []int
	jumps   []jump // Those of the last wait.
}

// jump is how far members moved a merge at one output, by leaving and by coming.
type jump struct {
	at         sample.Time
	left, came float64
	allLeft    bool
	drift      plan.Drift // Of those that left.
	gone       Members    // Those that were missing before.
}

// newRoll returns nil if the rule has no such merge.
func newRoll(t *Task, index map[plan.Key]int) *roll {
	step := t.cond.Merge()
	if step < 0 {
		return nil
	}
	merge, _ := t.steps[step].calculator.(*take)
	return rollOf(t.cond, t.input(step), merge, len(index), func(member plan.Key) int { return index[t.final(member)] })
}

// rollOf takes the stream that a rule's Merge reads, that step if it is a take, and which of so many alert keys each member is behind.
func rollOf(c *plan.Condition, in *stream, merge *take, keys int, keyOf func(plan.Key) int) *roll {
	r := &roll{
		cond: c, step: c.Merge(), in: in, since: filled(len(in.keys), sample.Forever), keys: make([]rollKey, keys),
		was: filled(len(in.keys), unknown), now: filled(len(in.keys), unknown),
	}
	for column, key := range in.keys {
		k := &r.keys[keyOf(key)]
		k.columns = append(k.columns, column)
	}
	for i := range c.Tests {
		left, _ := c.Doubt(&c.Tests[i])
		r.wait = max(r.wait, left)
	}
	if r.wait > 0 && jumpsCarry(c, r.step) {
		r.merge = merge
	}
	return r
}

// jumpsCarry reports whether a jump in a step's output can move the tested value by no
// more than its own size, or the rate of that.
func jumpsCarry(c *plan.Condition, step int) bool {
	changes := 0
	for _, s := range c.Steps[step+1:] {
		if s.Op == plan.Change || s.Op == plan.Rate {
			changes++
		} else if s.Op != plan.Rolling || s.Group != "" {
			return false
		}
	}
	return changes <= 1 && testGroup(c) == ""
}

func (r *roll) call(t sample.Time) {
	r.was, r.now = r.now, r.was
	for i := range r.keys {
		k := &r.keys[i]
		var left, came, some bool
		for _, column := range k.columns {
			r.now[column] = r.in.latest(column, t)
			switch is, was := known(r.now[column]), known(r.was[column]); {
			case is && !was:
				r.since[column], came = t, true
			case was && !is:
				r.since[column], left = sample.Forever, true
			}
			some = some || known(r.now[column])
		}
		if r.wait == 0 || !left && !came {
			continue
		}
		j := jump{at: t, allLeft: !some, drift: r.drift(k.columns, r.was, r.now)}
		for place, column := range k.columns {
			if !known(r.was[column]) {
				j.gone = j.gone.with(place)
			}
		}
		if j.drift != (plan.Drift{}) {
			j.left = r.moved(k.columns, r.was, r.now)
		}
		if r.drift(k.columns, r.now, r.was) != (plan.Drift{}) {
			j.came = r.moved(k.columns, r.now, r.was)
		}
		k.jumps = append(slices.DeleteFunc(k.jumps, func(j jump) bool { return t-j.at >= r.wait }), j)
	}
}

// drift returns how the tested value can move for the members that are known in one row, and not in another.
func (r *roll) drift(columns []int, from, to []float64) (drift plan.Drift) {
	loses, keeps := map[plan.Key]bool{}, map[plan.Key]bool{}
	for _, column := range columns {
		turbine := plan.Key{Feeder: r.in.keys[column].Feeder, Turbine: r.in.keys[column].Turbine}
		if known(to[column]) {
			keeps[turbine] = true
		} else if known(from[column]) {
			loses[turbine] = true
		}
	}
	var some, whole bool
	for turbine := range loses {
		some, whole = some || keeps[turbine], whole || !keeps[turbine]
	}
	if some {
		drift = r.cond.Drift(false)
	}
	if whole {
		drift = drift.Or(r.cond.Drift(true))
	}
	return drift
}

// moved returns how far the merge of some values is from that of the members that are
// known in other too. It is infinite if there is no telling.
func (r *roll) moved(columns []int, values, other []float64) float64 {
	mergeKnownIn := func(row []float64) float64 {
		r.values = r.values[:0]
		for _, column := range columns {
			if known(values[column]) && known(row[column]) {
				r.values = append(r.values, values[column])
			}
		}
		return r.merge.merge(r.values)
	}
	if r.merge != nil {
		if size := math.Abs(mergeKnownIn(values) - mergeKnownIn(other)); known(size) {
			return size
		}
	}
	return math.Inf(1)
}

// missing returns the members that a key lacks now.
func (r *roll) missing(key int) (absent Members) {
	if r == nil {
		return ""
	}
	for place, column := range r.keys[key].columns {
		if r.since[column] == sample.Forever {
			absent = absent.with(place)
		}
	}
	return absent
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

// doubt returns how much too high, and how much too low, a key's value may be as a test sees it,
// only because members left or came.
func (r *roll) doubt(test *plan.Test, key int, t sample.Time) (over, under float64) {
	if r == nil || len(r.keys[key].jumps) == 0 {
		return 0, 0
	}
	left, came := r.cond.Doubt(test)
	isChange := came > 0 // A step in the merge then shows both ways in turn.
	for _, j := range r.keys[key].jumps {
		// When all leave at once, as at a closed gate, the merge has no value. Nothing is in doubt once those are back.
		lasts := t-j.at < left && (!j.allLeft || r.lacks(key, j.gone, t))
		if lasts && (j.drift.Up || isChange) {
			over += j.left
		}
		if lasts && (j.drift.Down || isChange) {
			under += j.left
		}
		if t-j.at < came {
			over, under = over+j.came, under+j.came
		}
	}
	for i := r.step; i < len(r.cond.Steps); i++ {
		over, under = inUnit(&r.cond.Steps[i], over), inUnit(&r.cond.Steps[i], under)
	}
	return over, under
}
