package stage

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// CountSensors adds the sensors whose values the task judges. A rule that only tests silence watches a dead one too, and adds none.
func (t *Task) CountSensors(counts records.SensorCounts) {
	if !t.detector.judging {
		return
	}
	in := t.input(t.received)
	if t.relay != nil {
		in = cmp.Or(t.relay.members, in)
	}
	for column, key := range in.keys {
		one := records.SensorCount{All: 1}
		if !known(in.fresh(column, t.now)) {
			one.Unknown = 1
		}
		counts.Add(key.Turbine, one)
	}
}
