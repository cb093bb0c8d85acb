package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// turnover is the change of a total or a count, whose members may come and go.
//
// A shadow fills in both ends of the window alike, so that a member that lacks data at
// both drops out. But the least that the change could be has a member that left as low
// as it could be now, and one that came as high as it could have been then. So each
// shadow is moved outwards by the room of the members that came.
type turnover struct {
	*change
	total *take

	rolled    []*rolling // The steps since the total, on each member's room.
	then, now *stream    // Each member's room, as it counts at the window's start and at its end.
	pastRoom  delay
	came      []float64 // By key: how far to move the shadows. Unknown if the output is.

	pastShares delay // Empty unless the step comes straight after the total.
}

// newTurnover returns nil unless only rolling steps lie between a total or a count and step i.
func newTurnover(t *Task, i int, c *change) *turnover {
	first := i
	for first > 0 && t.cond.Steps[first-1].Op == plan.Rolling && t.cond.Steps[first-1].Group == "" {
		first--
	}
	if first == 0 || !t.cond.Steps[first-1].Adds() {
		return nil
	}
	total, between := t.steps[first-1].calculator.(*take), t.cond.Steps[first:i]
	members := t.before(first - 1)
	finals, own := make([]plan.Key, len(members)), make([][]int, len(members))
	for key, inputs := range total.inputs {
		for _, member := range inputs {
			finals[member], own[member] = total.out.keys[key], []int{member}
		}
	}
	newRoom := func() *stream {
		return &stream{keys: members, value: filled(len(members), unknown), gates: t.gatesOf(finals)}
	}
	total.shares, total.room = filled(len(members), unknown), newRoom()
	o := &turnover{
		change: c, total: total, then: total.room, now: total.room,
		pastRoom: newDelay(c.plan.Window, len(members)), came: make([]float64, len(c.in.keys)),
	}
	// A mean takes in a share of each member's room. Other functions may take in all of it.
	g := aggregate{fn: plan.Mean, form: sums}
	if slices.ContainsFunc(between, func(s plan.Step) bool { return s.Func != plan.Mean }) {
		g = aggregate{fn: plan.Max, form: highest}
	}
	for _, s := range between {
		r := newRolling(g, s.Window, own, o.then, newRoom())
		o.rolled, o.then = append(o.rolled, r), r.out
	}
	if g.fn == plan.Mean {
		o.now = o.then
	}
	if len(between) == 0 {
		o.pastShares = newDelay(c.plan.Window, len(members))
	}
	return o
}

func (o *turnover) calculate(t sample.Time) {
	o.change.calculate(t)
	for _, r := range o.rolled {
		r.calculate(t)
		r.out.publish(t)
	}
	if len(o.rolled) == 0 {
		o.compareLikeWithLike(t)
	}
	past := o.pastRoom.row(t)
	for key, members := range o.total.inputs {
		var came float64
		for _, m := range members {
			if lost := past[m] - o.now.value[m]; lost > 0 {
				came += lost
			}
		}
		if o.came[key] = inUnit(o.plan, came); !known(o.out.value[key]) {
			o.came[key] = unknown
		}
	}
	copy(past, o.then.value)
}

// compareLikeWithLike gives the change in the members that have data at both ends, if
// any has data at only one. A turbine that stops reporting is not a fall in power.
func (o *turnover) compareLikeWithLike(t sample.Time) {
	now, past := o.total.shares, o.pastShares.row(t)
	for key, members := range o.total.inputs {
		if !known(o.out.value[key]) || !slices.ContainsFunc(members, func(m int) bool { return known(now[m]) != known(past[m]) }) {
			continue
		}
		sum, some := 0.0, false
		for _, m := range members {
			if v := now[m] - past[m]; known(v) {
				sum, some = sum+v, true
			}
		}
		if o.out.value[key] = inUnit(o.plan, sum); !some {
			o.out.value[key] = unknown
		}
	}
	copy(past, now)
}

// idle leaves the members' rows as they are: no output reads one whose total is unknown.
func (o *turnover) idle(span sample.Span) {
	o.change.idle(span)
	for _, r := range o.rolled {
		r.idle(span)
	}
}

// turnoverShadow is the low or the high shadow of a turnover.
type turnoverShadow struct {
	*change
	of      *turnover
	outward float64 // -1 or 1.
}

func (s *turnoverShadow) calculate(t sample.Time) {
	s.change.calculate(t)
	for key, came := range s.of.came {
		s.out.value[key] += float64(s.outward * came)
	}
}
