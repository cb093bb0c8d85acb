package field

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A will has no time of its own, and must come before all that its gateway reports on a later connection.

// longestClose is how long the network may hold up the end of a connection.
const longestClose = 5 * sample.Minute

// stamping is what a connection's samples show of the clock that dates them.
type stamping struct {
	// leastLag is how far that clock is behind at most. It was seen at a time, and shown says that a later message had it too.
	leastLag, seen sample.Time
	shown          bool
	fine           bool // Some time was not a whole second.
}

func (c *stamping) note(r *series.Reading, arrived sample.Time) {
	const alike = sample.Second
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
	for _, readings := range p.readings {
		for i := range readings {
			if readings[i].HasTime() {
				s.stamping.note(&readings[i], s.heard)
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
	if c.leastLag <= tolerance || c.shown { // One old time may only be that of a value which has long been in force.
		t -= max(0, c.leastLag)
	}
	if !c.fine {
		t -= sample.Second
	}
	return t
}

// DateWill is for the write that is to have the will. It takes when the connection seems to have ended, and when its last packet came.
func (s *Sender) DateWill(ctx context.Context, w *Write, ended, heard sample.Time) {
	next := report{sample.Forever, sample.Forever}
	if ended == w.Arrived { // The network may have held up the end.
		next = s.nextReport(ctx, w, heard)
	}
	ended = s.endWill(w, min(ended, next.arrived-1))
	w.untimed = min(s.byItsClock(ended+1), next.dated-1)
}

// report is a sample's times.
type report struct{ arrived, dated sample.Time }

// nextReport returns the gateway's first of the will's sensors since this connection's last packet, as far as the logs in reach show.
func (s *Sender) nextReport(ctx context.Context, w *Write, heard sample.Time) report {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	kinds := map[int]sample.Kinds{}
	for _, one := range s.will {
		kinds[one.id] = kinds[one.id].Or(sample.KindsOf(one.sensor.Kind))
	}
	first := report{sample.Forever, sample.Forever}
	span := sample.Span{From: max(s.byItsClock(heard), w.Arrived-longestClose), To: sample.Forever}
	for turbine, kinds := range kinds {
		for _, e := range w.in.Sink.Gather(ctx, log.Query{Turbine: turbine, Kinds: kinds, Span: span}) {
			if e.Form != log.Field || e.Flags != log.Changes || e.Arrived <= heard {
				continue
			}
			if dated := s.firstWilled(&e, w.gateway(), span.From, heard); dated != sample.Forever {
				first = report{min(first.arrived, e.Arrived), min(first.dated, dated)}
			}
		}
	}
	return first
}

// firstWilled returns the time of an entry's first sample that a gateway sent of the will's sensors, or sample.Forever.
// It counts those that are dated after one time by the gateway, or after another by the farm.
func (s *Sender) firstWilled(e *log.Entry, gateway uint32, byGateway, byFarm sample.Time) sample.Time {
	first := sample.Forever
	for kind, section := range e.FieldSections {
		for r := range series.Readings(log.SectionBody(section)) {
			isOf := func(one *willed) bool {
				return one.id == e.Turbine && one.sensor.Kind == kind && one.sensor.Index == int(r.Sensor)
			}
			isLater := r.HasTime() && r.Farm() > byGateway || r.IsSample() && r.Farm() > byFarm
			if isLater && r.Gateway == gateway && slices.ContainsFunc(s.will, isOf) {
				first = min(first, r.Farm())
			}
		}
	}
	return first
}
