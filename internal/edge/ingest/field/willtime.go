package field

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A will has no time of its own, and must come before all that its gateway reports on a later connection.

// longestClose is how long the network may hold up the end of a connection.
const longestClose = 5 * sample.Minute

// Lags that are no further apart than alike may be those of one clock.
const alike = sample.Second

// stamping is what a connection's samples show of the clock that dates them.
type stamping struct {
	// leastLag is how far that clock is behind at most. It was seen at a time, and shown says that a later message had it too.
	leastLag, seen sample.Time
	shown          bool
	fine           bool // Some time was not a whole second.
}

func (c *stamping) note(r *series.Reading, arrived sample.Time) {
	lag := arrived - r.Farm()
	c.fine = c.fine || r.Time%sample.Second != 0
	switch {
	case c.seen == 0 || lag < c.leastLag-alike:
		c.leastLag, c.seen, c.shown = lag, arrived, false
	case lag <= c.leastLag+alike:
		c.leastLag, c.shown = min(c.leastLag, lag), c.shown || arrived-c.seen >= steadyFor
	}
}

// noteStamps takes a part whose samples have their offsets.
func (s *Sender) noteStamps(p *Part) {
	if len(s.will) == 0 {
		return
	}
	for sensor, readings := range p.sensors() {
		c := &s.otherStamping
		if slices.ContainsFunc(s.will, func(one *willed) bool { return one.id == p.entry.ID && idOf(one.sensor) == sensor }) {
			c = &s.stamping
		}
		for i := range readings {
			if readings[i].HasTime() {
				c.note(&readings[i], s.heard)
			}
		}
	}
}

// byItsClock returns the earliest time that the connection's gateway would give to what it takes after a time.
func (s *Sender) byItsClock(t sample.Time) sample.Time {
	c := &s.stamping
	if c.seen == 0 {
		return t
	}
	// One old time may only be that of a value which has long been in force, unless the other sensors are just as far behind.
	others := &s.otherStamping
	isShared := others.shown && max(others.leastLag-c.leastLag, c.leastLag-others.leastLag) <= alike
	if c.leastLag <= tolerance || c.shown || isShared {
		t -= max(0, c.leastLag)
	}
	if !c.fine {
		t -= sample.Second
	}
	return t
}

// DateWill is for the write that is to have the will. It takes when the connection seems to have ended, and when its last packet came.
func (s *Sender) DateWill(ctx context.Context, w *Write, ended, heard sample.Time) {
	next := noReport
	if ended == w.Arrived { // The network may have held up the end.
		next = s.nextReport(ctx, w, heard)
	}
	ended = s.endWill(w, min(ended, next.arrived-1))
	w.untimed = min(s.byItsClock(ended+1), max(next.dated-1, s.byItsClock(heard)))
}

// report is a sample's times.
type report struct{ arrived, dated sample.Time }

var noReport = report{sample.Forever, sample.Forever}

// nextReport returns the first sample of the will's sensors on a connection that has taken this one's place, as far as the logs in reach show.
// That is one of the same gateway which has a will for them too, and has vouched for them since this one's last packet.
// Any other may be one that the gateway keeps beside this, and that has died with it.
func (s *Sender) nextReport(ctx context.Context, w *Write, heard sample.Time) report {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	kinds := map[int]sample.Kinds{}
	for _, one := range s.will {
		kinds[one.id] = kinds[one.id].Or(sample.KindsOf(one.sensor.Kind))
	}
	first := noReport
	span := sample.Span{From: max(s.byItsClock(heard), w.Arrived-longestClose), To: sample.Forever}
	for turbine, kinds := range kinds {
		entries := w.in.Sink.Gather(ctx, log.Query{Turbine: turbine, Kinds: kinds, Span: span})
		entries = slices.DeleteFunc(entries, func(e log.Entry) bool { return e.Form != log.Field || e.Flags != log.Changes || e.Arrived <= heard })
		for _, one := range s.will {
			if one.id == turbine {
				next := one.vouchedIn(entries, w.gateway())
				first = report{min(first.arrived, next.arrived), min(first.dated, next.dated)}
			}
		}
	}
	return first
}

// vouchedIn returns the report with which a gateway last vouched for the sensor in some entries, unless it has since said goodbye.
func (one *willed) vouchedIn(entries []log.Entry, gateway uint32) report {
	var affirmed, arrived, unbound sample.Time
	dated := map[sample.Time]sample.Time{} // The first sample's time, by arrival.
	for i := range entries {
		e := &entries[i]
		for kind, section := range e.FieldSections {
			for r := range series.Readings(log.SectionBody(section)) {
				switch {
				case kind != one.sensor.Kind || int(r.Sensor) != one.sensor.Index || r.Gateway != gateway:
				case r.IsSample():
					dated[e.Arrived] = min(cmp.Or(dated[e.Arrived], sample.Forever), r.Farm())
				case r.Mode == series.Unbind:
					unbound = max(unbound, r.Time)
				case r.Mode == series.Affirm && r.Value != series.Resumed && r.Time > affirmed:
					affirmed, arrived = r.Time, e.Arrived
				}
			}
		}
	}
	if unbound > affirmed || dated[arrived] == 0 {
		return noReport
	}
	return report{arrived, dated[arrived]}
}
