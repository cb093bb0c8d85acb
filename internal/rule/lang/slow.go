package lang

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// longestInterval bounds what a recording's sparsest column can ask of a rule.
const longestInterval = 7 * 24 * sample.Hour

// interval is the declared time between a kind's samples: zero if it reports on change.
func (c *checker) interval(kind sample.KindID) sample.Time {
	k := &c.cat.Kinds[kind]
	if k.OnChange || k.Hz <= 0 {
		return 0
	}
	return sample.Time(math.Round(min(1000/k.Hz, 1000*longestInterval.Seconds()))) * sample.Millisecond
}

// allowForSlowSensors keeps each value fresh for one and a half of its intervals.
func (c *checker) allowForSlowSensors() {
	lists := [][]plan.Sensors{c.plan.Read}
	for _, g := range c.plan.While {
		lists = append(lists, g.Sensors)
	}
	for _, s := range c.plan.Steps {
		lists = append(lists, s.Other)
	}
	for _, list := range lists {
		for i := range list {
			if stale := c.interval(list[i].Kind) * 3 / 2; stale > plan.Stale {
				list[i].Stale = stale
			}
		}
	}
}

// questionSilence asks about a silence that falls between any two samples of a slow sensor.
func (s *step) questionSilence(t plan.Test, at span) {
	slowest, fastest := sample.Time(0), sample.Forever
	for _, read := range s.plan.Read {
		slowest, fastest = max(slowest, s.interval(read.Kind)), min(fastest, s.interval(read.Kind))
	}
	if s.keyLevel() != "" {
		slowest = fastest // A group is silent only if all of it is.
	}
	if t.For > 0 && t.For <= slowest {
		s.ask(at, noFix, "A working sensor here reports only every %s, so it is silent for %s all the time. Is that what you meant?", lasting(slowest), lasting(t.For))
	}
}
