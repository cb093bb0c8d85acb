package model

import (
	"maps"

	"github.com/windsnap/windsnap/internal/sample"
)

// A listener takes about a second over a storm of 60,000, so other alerts' events overtake that. Each alert's own stay in order.

// stormEvents is how many events of one rule on one farm, within a second, make a storm.
const stormEvents = 64

type farmRule struct{ farm, rule int }

// burst is what a feed has lately had of a farmRule.
type burst struct {
	began  sample.Time
	events int
	last   uint64 // The number of the last.
	// through is the latest time of an alert that has had an event in a storm.
	through sample.Time
}

// bursts tells lone events from a storm's.
type bursts map[farmRule]*burst

// isLone takes in the feed's next event. If it reports true, it did so for all earlier events of that alert that the feed still has.
func (all bursts) isLone(e *Event, now sample.Time) bool {
	if e.n%feedSize == 0 {
		maps.DeleteFunc(all, func(_ farmRule, b *burst) bool { return e.n-b.last > feedSize })
	}
	of := farmRule{e.Alert.Farm, e.Alert.Rule}
	b := all[of]
	if b == nil {
		b = &burst{}
		all[of] = b
	}
	if now-b.began > sample.Second || now < b.began {
		b.began, b.events = now, 0
	}
	if b.events, b.last = b.events+1, e.n; b.events > stormEvents {
		b.through = max(b.through, e.Alert.Time)
	}
	return e.Alert.Time > b.through
}
