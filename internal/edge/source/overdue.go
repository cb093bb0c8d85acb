package source

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// rollCall is what one periodic group's sensors have sent in the last second, and when each was heard before.
type rollCall struct {
	shape   series.Shape
	census  *series.Census
	sensors []hearing
	present int
}

// runRollCalls counts the periodic sensors that are sending, and finds those that have stopped. That takes decoding, so it is kept off the path of alerts.
func (s *Stages) runRollCalls(ctx context.Context) {
	calls := map[sample.Group]*rollCall{}
	for chans.Sleep(ctx, time.Second) {
		s.mu.Lock()
		entries, now := s.uncalled, time.Now()
		s.uncalled = nil
		periodic := s.channels(func(c *channel) bool { return !c.shape.OnChange })
		s.mu.Unlock()

		for _, c := range periodic {
			if calls[c.group] == nil || calls[c.group].shape != c.shape {
				calls[c.group] = &rollCall{shape: c.shape, sensors: make([]hearing, c.shape.Sensors)}
			}
			calls[c.group].census = series.NewCensus(c.shape)
		}
		maps.DeleteFunc(calls, func(_ sample.Group, call *rollCall) bool { return call.census == nil })
		callRoll(calls, entries)
		overdue := map[sample.Group][]int{}
		for g, call := range calls {
			if sensors := call.end(now); len(sensors) > 0 {
				overdue[g] = sensors
			}
		}

		s.mu.Lock()
		s.overdue = overdue
		for _, c := range periodic {
			c.present = calls[c.group].present
		}
		s.mu.Unlock()
	}
}

// callRoll reads no more of a group once all its sensors have shown.
func callRoll(calls map[sample.Group]*rollCall, entries []log.Entry) {
	for i := range slices.Backward(entries) {
		e := &entries[i]
		for kind, section := range e.Sections() {
			if call := calls[sample.Group{Turbine: e.Turbine, Kind: kind}]; call != nil && !call.census.Full() {
				call.census.Add(e, section)
			}
		}
	}
}

// end uses up the census, and returns the sensors that have stopped.
func (call *rollCall) end(now time.Time) (overdue []int) {
	call.present = 0
	for n := range call.sensors {
		if call.census.Has(n) {
			call.sensors[n].heard(now)
		}
		if call.sensors[n].hasStopped(now, call.shape.Period) {
			overdue = append(overdue, n)
		} else if now.Sub(call.sensors[n].last) <= time.Duration(reachOf(call.shape)) {
			call.present++
		}
	}
	call.census = nil
	return overdue
}
