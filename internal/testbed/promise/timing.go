package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// The promised limits.
const (
	recordWithin = 5 * sample.Minute
	alertWithin  = second
	failover     = 2 * second
	linkTakeover = 3 * second // When the machine that held the link is all that fails.
)

// What the link and the faults themselves cost, which is not snapshot work.
const (
	queueBits  = 250_000 * 8
	laggardFor = 2 * second  // A rule that runs on the clock waits for late data.
	catchUp    = 2 * second  // After a stall.
	reconnect  = 10 * second // A gateway or a farm's uplink, after its connection broke.
	restart    = 15 * second // A whole farm, after its power is back.
)

// batch names one batch of a turbine by its end.
type batch struct {
	farm, turbine int
	end           sample.Time
}

// sentBatches returns when the batches that hold anomalies were sent.
func sentBatches(rec *record.Run) map[batch]sample.Time {
	sent := map[batch]sample.Time{}
	for _, log := range rec.Generators {
		for _, line := range log {
			if line.Type == sim.Sent {
				sent[batch{line.Farm, line.Turbine, sample.At(line.Through)}] = sample.At(line.At)
			}
		}
	}
	return sent
}

// checkEnd checks that an alert has a record within five minutes of itself or of the link's return.
func (c *checker) checkEnd(a *alert) {
	from, ended := sample.At(a.sightings[0].At), sample.At(c.rec.Ended)
	if i := slices.IndexFunc(a.sightings, func(s *record.Sighting) bool { return s.Farm == 0 && saved(&s.Alert) }); i >= 0 {
		ended = sample.At(a.sightings[i].At)
	}
	for _, f := range c.rec.Faults {
		if out := lasted(f); f.Farm == a.Farm && disconnects(f) && out.From < from+recordWithin {
			from = max(from, out.To)
		}
	}
	if ended-from > recordWithin {
		c.broken(EveryAlertEnds, a, "had no record at headquarters for %.1f s after %s", (ended - from).Seconds(), clock(from))
	}
}

// raisable returns when the last batch that an alert needs was sent, and when the farm could first raise it.
func (c *checker) raisable(a *alert) (sent, due sample.Time) {
	r := c.on(a.rule, a.Farm)
	key := a.Key
	if r.AcrossTurbines() {
		key = api.Key{}
	}
	for _, id := range r.Turbines(key) {
		end := c.model.Turbine(a.Farm, id).BatchEnd(a.time())
		sent = max(sent, end, c.sent[batch{a.Farm, id, end}])
	}
	due = max(sent, sample.At(a.rule.InForce))
	if clocked(r) {
		due += laggardFor
	}
	for _, id := range r.Turbines(key) {
		for _, outage := range c.scripted(group{a.Farm, id, a.Kind}, sim.Outage) {
			heldUp := outage.From < sent+inFlight && due < outage.To+reconnect
			if heldUp && (!clocked(r) || r.AcrossTurbines() && !r.OnlySilent() && c.needsBacklog(a)) {
				due = outage.To + reconnect
			}
		}
	}
	if within := c.rec.Story.BacklogWithin; within > 0 {
		due = max(due, c.awaitedReturn(a)+within)
	}
	for _, f := range c.rec.Faults {
		span := lasted(f)
		if f.Farm != a.Farm || span.From > due+alertWithin {
			continue
		}
		switch {
		case f.Type == story.Blackout:
			due = max(due, span.To+restart)
		case f.Type == story.Starve:
			due = max(due, fedAgain(f, a, sent))
		case f.Type == story.Overload:
			due = max(due, c.relieved(f, a))
		case costsAsMuchAsADeath(f):
			due = max(due, begun(f)+failover-alertWithin)
		case f.Type == story.StallRule && f.Rule == a.rule.Name,
			f.Type == story.StallChannels && slices.ContainsFunc(inputKinds(r, api.Key{}), func(kind int) bool { return c.cat.Kinds[kind].Component == f.Component }):
			due = max(due, span.To+catchUp)
		}
	}
	return sent, due
}

// checkLatency checks that an alert was at most a second late, at the farm and then across the link.
func (c *checker) checkLatency(a *alert) {
	sent, due := c.raisable(a)
	shown, ended := sample.At(a.sightings[0].At), sample.At(c.rec.Ended)
	if shown > due+alertWithin {
		c.broken(AlertingComesFirst, a, "was first shown %.3f s after its batch was sent; the limit is %.3f s", (shown - sent).Seconds(), (due + alertWithin - sent).Seconds())
	}
	if a.AtFarm.IsZero() && shown < ended-lastMoments {
		c.broken(AlertsAreRight, a, "was never shown at its farm")
	}

	leaves, oneWay := shown, sample.Time(c.rec.Story.Site(a.Farm).Link.RoundTrip/2)
	for _, f := range c.rec.Faults {
		span := lasted(f)
		if f.Farm != a.Farm && f.Farm != 0 || span.From > leaves+oneWay+alertWithin {
			continue
		}
		switch {
		case f.Type == story.Blackout:
			leaves = max(leaves, span.To+restart)
		case disconnects(f):
			leaves = max(leaves, span.To+reconnect)
		case f.Type == story.Starve:
			leaves = max(leaves, fedAgain(f, a, sent))
		case f.Type == story.Overload:
			leaves = max(leaves, c.relieved(f, a))
		case costsAsMuchAsADeath(f) && f.Machine == story.Plain:
			// It has no part in the link, but may have been the only one to show the alert.
			if a.sightings[0].Node == f.Nodes[0] {
				leaves = max(leaves, begun(f)+failover)
			}
		case costsAsMuchAsADeath(f) && c.isOnlyTrouble(f, a.Farm):
			leaves = max(leaves, begun(f)+linkTakeover)
		case costsAsMuchAsADeath(f):
			leaves = max(leaves, begun(f)+reconnect)
		case f.Type == story.LinkFade:
			// The queue fills for a round trip or so before the sender can know, and then drains.
			leaves = max(leaves, begun(f)+2*sample.Time(queueBits/(f.Value*1e6)*float64(second)))
		}
	}
	arrived := ended
	if !a.AtHQ.IsZero() {
		arrived = sample.At(a.AtHQ)
	}
	if limit := leaves + oneWay + alertWithin; arrived > limit {
		c.broken(AlertingComesFirst, a, "took %.3f s from its farm to headquarters; the limit is %.3f s", (arrived - shown).Seconds(), (limit - shown).Seconds())
	}
}

// isOnlyTrouble reports whether a machine that fails has fellows to take over, and no other fault is near.
func (c *checker) isOnlyTrouble(f record.Fault, farm int) bool {
	near := sample.Span{From: begun(f) - reconnect, To: begun(f) + reconnect}
	machines := 0
	for _, other := range c.rec.Faults {
		if (other.Farm == 0 || other.Farm == farm) && !lasted(other).Clip(near).Empty() {
			machines += max(len(other.Nodes), 1)
		}
	}
	site := c.rec.Story.Site(farm)
	return machines == 1 && site.Link.Bits >= 500e3 && (f.Farm == 0 && c.rec.Story.HQ >= 3 || f.Farm != 0 && site.Edges >= 3)
}
