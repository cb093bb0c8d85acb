package promise

import (
	"fmt"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// gateway is one of a turbine's gateways, counted from 0.
type gateway struct{ farm, turbine, number int }

func (c *checker) gatewayOf(g group) gateway {
	return gateway{g.farm, g.turbine, c.model.Wiring().Gateway(c.cat.Kinds[g.kind].Component)}
}

// readAcknowledgements works out from the generators' logs what each gateway was told is taken.
func (c *checker) readAcknowledgements() map[gateway]sample.Spans {
	taken, refused := map[gateway]sample.Spans{}, map[gateway]sample.Spans{}
	note := func(g gateway, through time.Time) {
		if through.IsZero() {
			return
		}
		// An acknowledgement covers all since the gateway started.
		span := sample.Span{From: sample.At(c.rec.Start), To: sample.At(through)}
		for _, off := range c.scripted(group{farm: g.farm, turbine: g.turbine}, sim.Reboot) {
			if off.To < span.To {
				span.From = max(span.From, off.To)
			}
		}
		taken[g] = taken[g].Add(span)
	}
	for _, log := range c.rec.Generators {
		for _, line := range log {
			if line.Type == sim.Rejected {
				g := gateway{line.Farm, line.Turbine, line.Gateway}
				refused[g] = refused[g].Add(sample.Span{From: sample.At(line.From), To: sample.At(line.Through)})
			}
			if len(line.Gateways) == 0 { // Else a turbine's figure may be another gateway's, from before a reboot.
				for turbine, through := range line.Acknowledged {
					note(gateway{line.Farm, turbine, 0}, through)
				}
			}
			for _, p := range line.Gateways {
				note(gateway{line.Farm, p.Turbine, p.Gateway}, p.Acknowledged)
			}
		}
	}
	for g, spans := range refused {
		taken[g] = taken[g].Minus(spans)
	}
	return taken
}

// checkKept checks that an alert's last revision lacks no sample that was acknowledged, and,
// if the alert stands, not the sample that raised it.
func (c *checker) checkKept(a *alert, p *api.Picture) {
	for _, m := range p.Missing {
		g, span := groupOf(m.Stream), spanOf(m.Span)
		if m.Stream.Step > 0 || !c.exists(m) || c.mayBeLost(a, &m) {
			continue
		}
		sent := c.model.Turbine(g.farm, g.turbine).Lost(sample.KindID(g.kind), span).Holes(span)
		taken := sent.Minus(sent.Minus(c.acknowledged[c.gatewayOf(g)]))
		for sensor := range m.Count {
			stream := g.stream(m.Stream.Sensor - 1 + sensor)
			for _, part := range taken {
				if c.timetable(stream).After(part.From) > part.To {
					continue
				}
				c.broken(AcknowledgedMeansKept, a, "ended without %v %s, which was acknowledged; the reason given is %s", stream, between(part), m.Reason)
				c.mu.Lock()
				c.lost[stream] = c.lost[stream].Add(part)
				c.mu.Unlock()
			}
		}
		raisedBySample := len(a.rule.plan.Steps) == 0 && a.Sensor > 0 && !c.on(a.rule, a.Farm).Silent()
		if raisedBySample && standingOf(&p.Alert) == api.Confirmed && span.Has(a.time()) && m.Covers(api.Stream{Farm: a.Farm, Key: a.Key}) {
			c.broken(AlertsAreRight, a, "is confirmed, and the sample that raised it was not kept")
		}
	}
}

// mayBeLost reports whether the promises let a record end without some acknowledged samples:
// their budget was set too low, two disks are gone, or the run ended before they could cross.
func (c *checker) mayBeLost(a *alert, m *api.Missing) bool {
	sinceTaken := sample.Span{From: sample.Time(m.After), To: sample.Forever}
	tooSoon := m.Open && sample.At(c.rec.Ended) < a.window().To+lastMoments
	gatewayGaveUp := m.Reason == "source_dropped" && c.droppedBatches()
	return c.rec.Story.HoldMB != nil || c.twoDown(m.Stream.Farm, losesDisk).Meets(sinceTaken) || tooSoon || c.isStillCrossing(a, m) || gatewayGaveUp
}

// lostSamples counts what checkKept has found.
func (c *checker) lostSamples() (count int64) {
	for stream, spans := range c.lost {
		times := c.timetable(stream)
		for _, span := range spans {
			for at := times.After(span.From); at <= span.To; at = times.After(at) {
				count++
			}
		}
	}
	return count
}

// checkRefusals checks that no gateway had samples refused for good. All that they send is well formed.
func (c *checker) checkRefusals() {
	for _, log := range c.rec.Generators {
		for _, line := range log {
			if line.Type == sim.Rejected {
				subject := fmt.Sprintf("gateway %d of turbine %d in farm %d", line.Gateway, line.Turbine, line.Farm)
				c.broken(AcknowledgedMeansKept, subject, "had well-formed samples refused at %s: %.200s", clock(sample.At(line.At)), line.Error)
			}
		}
	}
}
