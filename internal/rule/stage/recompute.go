package stage

import (
	"sort"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Recompute gives, by step, what a live task's Outputs gave for an alert key over
// each step's Span of window. It calls read for the encoded runs of groups in
// plan's Causes, and ignores any samples outside those.
func Recompute(c *plan.Condition, cat *catalog.Catalog, farm int, key plan.Key, window sample.Span,
	dataFrom sample.Time, read func(sample.Group) []byte, skips []records.Skip,
) [][]Stream {
	if len(c.LiveSteps()) == 0 {
		return nil
	}
	t := newTask(keyLayout(c, cat, farm, key), max(window.From-c.LookBack(), dataFrom))
	for _, s := range skips {
		t.Skip(s)
	}
	for _, group := range t.Inputs() {
		for run := range sample.Runs(read(group)) {
			t.Feed(group.Turbine, run)
		}
	}
	t.run(window.To)
	out := make([][]Stream, len(c.Steps))
	for step := range out {
		out[step] = t.Outputs(key, step, Span(c, step, window))
	}
	return out
}

// Raw is the Step of an Input that is a sensor.
const Raw = -1

// Role is what a step uses an input for.
type Role string

// The roles.
const (
	Value   Role = "value"   // Its own value, or a member of its group.
	Partner Role = "partner" // The second sensor of a pair.
	Peer    Role = "peer"    // Another turbine's value.
	While   Role = "while"   // A sensor of "only while". It decides what counts, and adds nothing.
)

// Input is a stream from which an instance of a step is calculated.
type Input struct {
	Step int // An earlier step, or Raw.
	Key  plan.Key
	Role Role

	back    sample.Time // An output at t consumes the samples in (t-back, t],
	earlier int         // and the one before them, unless there are 1 to this many.
}

const always, onlyIfNone, unlessOne = 0, int(^uint(0) >> 1), 1

// Consumed lists the inputs of one Stream: the instance key of Steps[step]. Their
// Range gives the samples behind each of its points.
func Consumed(c *plan.Condition, cat *catalog.Catalog, farm, step int, key plan.Key) []Input {
	l, s := keyLayout(c, cat, farm, key), &c.Steps[step]
	level, before := &l.levels[step], l.before(step)
	column, ok := sort.Find(len(level.keys), func(i int) int { return compareKeys(key, level.keys[i]) })
	if !ok {
		return nil
	}
	back, earlier := s.Window, always
	switch {
	case s.Op == plan.Rolling && !s.Holds:
		earlier = onlyIfNone
	case !onTicks(s) && preferenceOf(s) == farthest:
		back, earlier = level.period, unlessOne
	case !onTicks(s):
		back, earlier = level.period, onlyIfNone
	}
	var out []Input
	for _, i := range level.inputs[column] {
		role := Value
		if s.Peers != "" && before[i] != key {
			role = Peer
		}
		out = append(out, Input{step - 1, before[i], role, back, earlier})
	}
	if (s.Op == plan.Change || s.Op == plan.Rate) && step > 0 && c.Steps[step-1].Adds() {
		total, members := &l.levels[step-1], l.before(step-1)
		back += total.period
		for _, i := range total.inputs[column] {
			out = append(out, Input{step - 2, members[i], Value, back, always})
		}
	}
	if s.Curves != nil {
		for _, sensor := range l.sensors(key.Turbine, s.Other) {
			out = append(out, Input{Raw, sensor, Partner, s.OtherWindow, always})
		}
	} else if partner, ok := l.partner(key, s.Other); ok {
		out = append(out, Input{Step: Raw, Key: partner, Role: Partner})
	}
	if step > 0 && s.Window == 0 {
		return out // The earlier step's outputs are unknown wherever the gate is closed.
	}
	for _, turbine := range l.turbinesOf(key) {
		for _, g := range c.While {
			for _, sensor := range l.sensors(turbine, g.Sensors) {
				out = append(out, Input{Raw, sensor, While, back + g.For + g.Within, always})
			}
		}
	}
	return out
}

// Range returns the part of an input's points that the output at t consumed, so
// that the first and last give its sequence range. Leave out of points any that
// the task skipped. The result is empty if the input had nothing to give.
func (in *Input) Range(points []sample.Point, t sample.Time) []sample.Point {
	through := func(t sample.Time) int {
		return sort.Search(len(points), func(i int) bool { return points[i].Time > t })
	}
	lo, hi := through(t-in.back), through(t)
	if n := hi - lo; lo > 0 && (n == 0 || n > in.earlier) {
		lo--
	}
	return points[lo:hi]
}
