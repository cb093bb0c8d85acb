package promise

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	// clockTolerance is how far from true time a gateway may let farm time be.
	clockTolerance = 2 * second
	// inFlight is how old a sample may be, and not yet delivered, when a connection breaks.
	inFlight = second
	// offSchedule is how far from its recorded times a fault may be that somebody else injects.
	offSchedule = 2 * second
)

// lasted returns the time for which a fault may have held.
func lasted(f record.Fault) sample.Span {
	if f.To.IsZero() {
		return sample.Span{From: sample.At(f.From) - doubt(f), To: sample.Forever}
	}
	return sample.Span{From: sample.At(f.From) - doubt(f), To: sample.At(f.To) + doubt(f)}
}

// begun returns when a fault had surely begun.
func begun(f record.Fault) sample.Time { return sample.At(f.From) + doubt(f) }

func doubt(f record.Fault) sample.Time {
	if f.Outside {
		return offSchedule
	}
	return 0
}

func losesMemory(f record.Fault) bool {
	return f.Type == story.Kill || f.Type == story.Wipe || f.Type == story.Blackout
}

// losesDisk reports whether what a fault's machines had is gone for good.
func losesDisk(f record.Fault) bool { return f.Type == story.Wipe || stopsMachine(f) && f.To.IsZero() }

// stopsMachine reports whether the others have to go on without a fault's machines.
func stopsMachine(f record.Fault) bool {
	return losesMemory(f) || f.Type == story.Pause || f.Type == story.CutOff
}

// costsAsMuchAsADeath reports whether a fault may delay alerts as a dead machine does. One that crawls excuses nothing else.
func costsAsMuchAsADeath(f record.Fault) bool { return stopsMachine(f) || f.Type == story.Crawl }

// isRationed reports whether a fault takes processor time away.
func isRationed(f record.Fault) bool {
	return f.Type == story.Starve || f.Type == story.Crawl || f.Type == story.Overload
}

// disconnects reports whether a fault parts its farm from headquarters.
func disconnects(f record.Fault) bool {
	return f.Type == story.LinkDown || f.Type == story.LinkOneWay || f.Type == story.Blackout
}

// struck reports whether a fault of some sort held on a farm at any time in a span.
func (c *checker) struck(farm int, span sample.Span, sort func(record.Fault) bool) bool {
	return slices.ContainsFunc(c.rec.Faults, func(f record.Fault) bool {
		return f.Farm == farm && sort(f) && !lasted(f).Clip(span).Empty()
	})
}

// twoDown returns the times at which at least two of a farm's machines had a fault of some sort.
func (c *checker) twoDown(farm int, sort func(record.Fault) bool) sample.Spans {
	return c.downAtOnce(farm, 2, sort)
}

// downAtOnce is twoDown for any number of machines.
func (c *checker) downAtOnce(farm, machines int, sort func(record.Fault) bool) sample.Spans {
	atLeast := make([]sample.Spans, machines+1)
	atLeast[0] = sample.Spans{{To: sample.Forever}}
	for _, f := range c.rec.Faults {
		if f.Farm != farm || !sort(f) {
			continue
		}
		for range f.Nodes {
			for n := machines; n > 0; n-- {
				atLeast[n] = atLeast[n].Union(atLeast[n-1].Clip(lasted(f)))
			}
		}
	}
	return atLeast[machines]
}

// scripted returns the times at which a turbine had events of some types, for a kind's sensors.
func (c *checker) scripted(g group, types ...sim.Type) (spans sample.Spans) {
	for _, e := range c.model.Turbine(g.farm, g.turbine).Events() {
		if slices.Contains(types, e.Type) && (e.Kind == "" || e.Kind == c.cat.Kinds[g.kind].Name) {
			spans = spans.Add(sample.Span{From: e.At - 1, To: e.At + e.For - 1})
		}
	}
	return spans
}

// heldBack returns the times whose samples a gateway sent only after an outage.
func (c *checker) heldBack(g group) (spans sample.Spans) {
	t := c.model.Turbine(g.farm, g.turbine)
	for _, outage := range c.scripted(g, sim.Outage) {
		spans = spans.Add(sample.Span{From: t.BatchEnd(outage.From+1) - sim.BatchEvery, To: outage.To})
	}
	return spans
}

// backAfter returns by when a farm had surely come back from a blackout: it had acknowledged a sample from after the cut.
func (c *checker) backAfter(f record.Fault) sample.Time {
	back := lasted(f).To + restart
	for _, log := range c.rec.Generators {
		for _, line := range log {
			at := sample.At(line.At)
			if line.Farm != f.Farm || at < lasted(f).To || at >= back {
				continue
			}
			for turbine, through := range line.Acknowledged {
				if sample.At(through) > begun(f)+inFlight && !c.clockWrong(f.Farm, turbine) {
					back = at
				}
			}
		}
	}
	return back
}

// undelivered returns the times whose samples may exist nowhere: the farm was down, and
// their gateway lost power before the farm had acknowledged them.
func (c *checker) undelivered(g group) sample.Spans { return c.backlog(g, sim.Reboot, sim.Death) }

// backlog returns the times whose samples a gateway still owed its farm after a blackout, when
// an event of some type stopped it.
func (c *checker) backlog(g group, stops ...sim.Type) (owed sample.Spans) {
	for _, off := range c.scripted(g, stops...) {
		afterBlackout := slices.ContainsFunc(c.rec.Faults, func(f record.Fault) bool {
			out := lasted(f)
			return f.Farm == g.farm && f.Type == story.Blackout && out.From-inFlight <= off.From && off.From <= out.To+restart
		})
		if !afterBlackout {
			continue
		}
		from := sample.At(c.rec.Start)
		if before := c.acknowledged[c.gatewayOf(g)].Clip(sample.Span{To: off.From}); len(before) > 0 {
			from = before[len(before)-1].To
		}
		owed = owed.Add(sample.Span{From: from, To: off.From})
	}
	return owed
}

// befell reports whether the script has an event of some type for a turbine. Zero is any of the farm.
func (c *checker) befell(farm, turbine int, what sim.Type) bool {
	return slices.ContainsFunc(c.rec.Script, func(e sim.Event) bool {
		return e.Type == what && e.Farm == farm && (e.Turbine == turbine || e.Turbine == 0 || turbine == 0)
	})
}

func (c *checker) clockWrong(farm, turbine int) bool { return c.befell(farm, turbine, sim.Clock) }
