package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An edge that reads a turbine makes samples of a value that its server says is steady. A change may then be published so late
// that some of those lie after it. A void takes them back, whichever edge made them, and whether they come before it or after.

// MostOvertaken is how far back a change can do so. One that lags by more is of a slow clock, and is moved.
const MostOvertaken = slowestKept

// overtaken is the mode of such a void. It has the change's sensor, source time, value and quality.
const overtaken Mode = 66

// Age is for a sample that an edge has made: how many milliseconds after the time of the reading that it repeats. It is zero for any other.
type Age uint32

// AgeOf takes that difference. Those that are too great to matter get one age, so that the log has them in few bytes.
func AgeOf(since sample.Time) Age {
	return Age(min(max(1, since/sample.Millisecond), MostOvertaken/sample.Millisecond))
}

// Covers reports whether a time lies between a made sample's own and that of the reading that it repeats.
func (age Age) Covers(made, t sample.Time) bool {
	return made-sample.Time(age)*sample.Millisecond < t && t <= made
}

// Age takes a periodic sample.
func (r *Reading) Age() Age {
	if r.Session == 0 || r.Gateway != 0 {
		return 0
	}
	return Age(r.Source)
}

// VoidOvertaken returns the entry that voids what a change has overtaken, within a span of farm time.
func VoidOvertaken(turbine int, kind sample.KindID, change Reading, span sample.Span, arrived sample.Time) log.Entry {
	change.Mode = overtaken
	return log.Entry{
		Turbine: turbine, Form: log.Field, Flags: log.Void, Arrived: arrived, Span: span,
		Kinds: sample.KindsOf(kind), Data: log.AppendSection(nil, kind, AppendReadings(nil, []Reading{change})),
	}
}

// overtaking is a change, with the span of its void.
type overtaking struct {
	Reading
	span sample.Span
}

// overtakings are by sensor.
type overtakings map[uint16][]overtaking

// add takes any entry.
func (all *overtakings) add(e *log.Entry, kind sample.KindID) {
	if e.Flags != log.Void {
		return
	}
	for r := range readingsOf(e, kind) {
		if r.Mode != overtaken {
			return
		}
		if *all == nil {
			*all = overtakings{}
		}
		(*all)[r.Sensor] = append((*all)[r.Sensor], overtaking{*r, e.Span})
	}
}

// takeBack reports whether they void a sample.
func (all overtakings) takeBack(r *Reading) bool {
	return r.Age() != 0 && slices.ContainsFunc(all[r.Sensor], func(change overtaking) bool {
		return r.Age().Covers(r.Time, change.Time) && r.says() != change.says() && change.span.Has(r.Farm())
	})
}

// forget drops those whose spans end before a time.
func (all overtakings) forget(t sample.Time) {
	for sensor, list := range all {
		if all[sensor] = slices.DeleteFunc(list, func(change overtaking) bool { return change.span.To < t }); len(all[sensor]) == 0 {
			delete(all, sensor)
		}
	}
}

// Made returns, by sensor, the made samples that stand among some entries.
func Made(had []log.Entry, shape Shape) [][]Reading {
	made := make([][]Reading, shape.Sensors)
	for i, s := range gather(had, shape).sensors {
		for _, l := range s.kept {
			if l.Age() != 0 {
				made[i] = append(made[i], l.Reading)
			}
		}
	}
	return made
}

// rewind takes any entry. After such a void, a sensor's times go on from its change, and have not stepped back.
func (w *Watch) rewind(e *log.Entry) {
	if e.Flags != log.Void {
		return
	}
	for kind := range e.Kinds.All() {
		for r := range readingsOf(e, kind) {
			for i := range w.sensors {
				if source := &w.sensors[i]; r.Mode == overtaken && source.Period != 0 && source.Sensor == records.SensorOf(kind, r.Sensor) {
					source.Recall(r.sent(r.Farm()))
				}
			}
		}
	}
}
