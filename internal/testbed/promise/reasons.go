package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const (
	// history is how long an edge keeps samples in memory.
	history = 40 * second
	// startUp is how long after a fault's recorded end its new processes may not be running yet.
	startUp = 250 * sample.Millisecond
)

// reasonHolds reports whether the run's faults make the reason for some missing samples true.
// The last revision must also have all that could still be had.
func (c *checker) reasonHolds(a *alert, p *api.Picture, m *api.Missing) bool {
	span, farm := spanOf(m.Span), m.Stream.Farm
	// Until the run's end, or until the record was saved if a later one has replaced it.
	sofar := sample.Span{From: span.From, To: max(sample.At(c.rec.Ended), sample.Time(p.Alert.Saved))}
	replaced := p.Alert.Revision < a.picture.Alert.Revision
	if replaced {
		sofar.To = sample.Time(p.Alert.Saved)
	}
	atEnd := sample.Span{From: sofar.To - 1, To: sofar.To}
	bothCopiesLost := c.twoDown(farm, losesMemory).Meets(sofar)
	// An open story may end before its last alerts' data could cross.
	onItsWay := m.Open && (replaced || sofar.To < a.window().To+lastMoments) ||
		c.twoDown(farm, stopsMachine).Meets(atEnd) || c.struck(farm, atEnd, disconnects)

	if m.Stream.Step > 0 {
		causes := inputKinds(c.on(a.rule, a.Farm), a.Key)
		switch m.Reason {
		case "cause_missing":
			return slices.ContainsFunc(p.Missing, func(raw api.Missing) bool {
				return raw.Stream.Step == 0 && raw.Stream.Farm == farm && slices.Contains(causes, raw.Stream.Kind) && raw.After < m.Through
			})
		case "source_silent":
			// A rule that waits for its source calculates nothing after that source's last sample.
			return !clocked(c.on(a.rule, a.Farm)) && slices.ContainsFunc(causes, func(kind int) bool {
				g := group{a.Farm, a.Turbine, kind}
				return c.explains(c.silences(g, replaced), g, span)
			})
		case "marker_not_arrived":
			return onItsWay || bothCopiesLost
		}
		return false
	}

	g := groupOf(m.Stream)
	switch m.Reason {
	case "source_silent":
		return c.explains(c.silences(g, replaced).Union(c.scripted(g, sim.Gap)), g, span)
	case "source_restarted":
		return c.explains(c.scripted(g, sim.Reboot), g, span)
	case "sequence_gap":
		return c.explains(c.scripted(g, sim.Gap, sim.Silence), g, span)
	case "source_dropped":
		return c.droppedBatches()
	case "copies_lost":
		return bothCopiesLost || c.twoDown(farm, losesMemory).Meets(sample.Span{From: span.To - startUp, To: span.To})
	case "hold_full", "history_expired":
		return c.rec.Story.HoldMB != nil && slices.ContainsFunc(c.rec.Faults, func(f record.Fault) bool {
			// The samples must have left memory while the alert or its cut was held up.
			held := lasted(f)
			return (f.Farm == farm || f.Farm == a.Farm) && held.From < span.To+history && span.To+history < held.To+reconnect
		})
	case "not_arrived":
		return onItsWay
	case "farm_unreachable":
		return onItsWay && (c.struck(farm, sofar, disconnects) || c.twoDown(farm, stopsMachine).Meets(sofar))
	}
	// No scenario damages a disk or fills an outbox.
	return false
}

// silences returns the times for which a source sent no batch: for good, or else perhaps only so far.
func (c *checker) silences(g group, sofar bool) sample.Spans {
	down := c.scripted(g, sim.Silence, sim.Reboot, sim.Death).Add(sample.Span{From: 0, To: sample.At(c.rec.Start)})
	if sofar {
		for _, outage := range c.scripted(g, sim.Outage) {
			down = down.Add(sample.Span{From: outage.From - inFlight, To: outage.To})
		}
		down = down.Union(c.backlog(g.farm, g.turbine, sim.Outage))
	}
	return down
}

// explains reports whether every sample of a span was due while its source was down.
func (c *checker) explains(down sample.Spans, g group, span sample.Span) bool {
	// A source that goes down later also takes with it what it could not deliver.
	if down.Meets(sample.Span{From: span.From, To: sample.Forever}) {
		down = down.Union(c.undelivered(g.farm, g.turbine))
	}
	t := c.model.Turbine(g.farm, g.turbine)
	return !slices.ContainsFunc(down.Holes(span), func(s sample.Span) bool { return t.SampleAt(sample.KindID(g.kind), s.From+1) <= s.To })
}

func (c *checker) droppedBatches() bool {
	for _, log := range c.rec.Generators {
		if slices.ContainsFunc(log, func(line sim.Record) bool { return line.DroppedBatches > 0 }) {
			return true
		}
	}
	return false
}
