package source

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// rollCall is what one periodic group's sensors have sent in the last second, and when each was heard before.
type rollCall struct {
	census  *series.Census
	arrived sample.Time // The earliest arrival in the census.
	sensors []hearing
	present int   // How many are sending.
	overdue []int // Those that have stopped. The slice is replaced, never changed.
}

// callRoll counts the periodic sensors that are sending, and finds those that have stopped.
// It reads no more of a group once all its sensors have shown.
func (l *lane) callRoll(now time.Time) {
	for _, c := range l.all {
		if !c.shape.OnChange && c.roll.census == nil {
			present := c.shape.Present()
			c.roll = rollCall{census: series.NewCensus(present), sensors: make([]hearing, present.Sensors)}
		}
		c.roll.arrived = sample.Forever
	}
	for _, e := range slices.Backward(l.uncalled) {
		for kind, section := range e.Sections() {
			if c := l.channel(kind); c != nil && c.roll.census != nil && !c.roll.census.Full() {
				c.roll.census.Add(e, section)
				c.roll.arrived = min(c.roll.arrived, e.Arrived)
			}
		}
	}
	l.uncalled = slices.Delete(l.uncalled, 0, len(l.uncalled))
	for _, c := range l.all {
		if c.roll.census != nil {
			c.roll.end(now, c.shape)
		}
	}
}

// end uses up the census.
func (call *rollCall) end(now time.Time, shape series.Shape) {
	call.present, call.overdue = 0, nil
	for n := range call.sensors {
		switch sensor := &call.sensors[n]; {
		case call.census.Has(n):
			sensor.heard(now)
			sensor.arrived = call.arrived
			call.present++
		case sensor.hasStopped(now, shape.Period):
			call.overdue = append(call.overdue, n)
		case now.Sub(sensor.last) <= time.Duration(reachOf(shape)):
			call.present++
		}
	}
	call.census.Reset()
}
