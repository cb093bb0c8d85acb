package promise

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// history is how long an edge keeps samples in memory.
const history = 40 * second

// lastWritten is the longest that a farm's ledger and logs may have written nothing, when it stops.
const lastWritten = 6 * second

// dark returns the times at which a farm may have been down, each with the moments that it may not have written.
func (c *checker) dark(farm int) (dark sample.Spans) {
	down := c.twoDown(farm, stopsMachine)
	for _, f := range c.rec.Faults {
		if c.rec.Story.Edges == 1 && f.Farm == farm && stopsMachine(f) {
			down = down.Add(lasted(f))
		}
	}
	for _, span := range down {
		dark = dark.Add(sample.Span{From: span.From - lastWritten, To: min(span.To, sample.Forever-lastWritten) + lastWritten})
	}
	return dark
}

// stoodAt returns when a record had to be true: at the run's end, or when it was saved if a later one has replaced it.
func (c *checker) stoodAt(a *alert, p *api.Picture) sample.Time {
	if p.Alert.Revision < a.picture.Alert.Revision {
		return sample.Time(p.Alert.Saved)
	}
	return max(sample.At(c.rec.Ended), sample.Time(p.Alert.Saved))
}

// reasonHolds reports whether the run's faults make the reason for some missing samples true.
// The last revision must also have all that could still be had.
func (c *checker) reasonHolds(a *alert, p *api.Picture, m *api.Missing) bool {
	span, farm := spanOf(m.Span), m.Stream.Farm
	sofar, replaced := sample.Span{From: span.From, To: c.stoodAt(a, p)}, p.Alert.Revision < a.picture.Alert.Revision
	atEnd := sample.Span{From: sofar.To - 1, To: sofar.To}
	bothCopiesLost := c.twoDown(farm, losesDisk).Meets(sofar)
	// An open story may end before its last alerts' data could cross.
	onItsWay := m.Open && (replaced || sofar.To < a.window().To+lastMoments) ||
		c.twoDown(farm, stopsMachine).Meets(atEnd) || c.struck(farm, atEnd, disconnects)

	if m.Reason == "value_mismatch" { // The farm was still judging late input.
		given := p.Provenance.RecomputedValue
		return replaced && given != nil && *given != p.Alert.Value
	}
	if m.Stream.Step > 0 {
		causes := inputKinds(c.on(a.rule, a.Farm), a.Key)
		lacked := slices.DeleteFunc(slices.Clone(p.Missing), func(raw api.Missing) bool {
			return raw.Stream.Step != 0 || raw.Stream.Farm != farm || !slices.Contains(causes, raw.Stream.Kind) || raw.After >= m.Through
		})
		isSilence := func(raw api.Missing) bool { return raw.Reason == "source_silent" || raw.Reason == "farm_down" }
		switch m.Reason {
		case "cause_missing": // The rule saw a silence too, so that alone takes no cause away.
			followsAStep := slices.ContainsFunc(p.Missing, func(step api.Missing) bool { return 0 < step.Stream.Step && step.Stream.Step < m.Stream.Step })
			return slices.ContainsFunc(lacked, func(raw api.Missing) bool { return followsAStep || !isSilence(raw) })
		case "seal_mismatch": // The seal has overtaken the samples of a source that is back.
			return m.Open && onItsWay && isAllThatIsSealed(p, m) && slices.ContainsFunc(lacked, func(raw api.Missing) bool {
				isRead := raw.Stream.Turbine == a.Turbine || c.on(a.rule, a.Farm).AcrossTurbines()
				return raw.Open && isSilence(raw) && isRead && c.cameLate(groupOf(raw.Stream), sample.Span{From: sample.Time(raw.After), To: min(sample.Time(raw.Through), span.To)}, sofar.To)
			})
		case "source_silent":
			// A rule that waits for its source calculates nothing after that source's last sample.
			return !clocked(c.on(a.rule, a.Farm)) && slices.ContainsFunc(causes, func(kind int) bool {
				g := group{a.Farm, a.Turbine, kind}
				return c.explains(c.silences(g, replaced, m.Open), g.stream(0), c.cat.Kinds[kind].Count, span)
			})
		case "marker_not_arrived":
			return onItsWay || bothCopiesLost
		}
		return false
	}

	g := groupOf(m.Stream)
	explainedBy := func(down sample.Spans) bool { return c.explains(down, m.Stream, m.Count, span) }
	switch m.Reason {
	case "source_silent":
		return explainedBy(c.silences(g, replaced, m.Open).Union(c.scripted(g, sim.Gap)))
	case "farm_down":
		around := sample.Span{From: listedSince(p, m), To: span.To + lastWritten}
		isDown := c.twoDown(farm, stopsMachine).Meets(around) || c.rec.Story.Edges == 1 && c.struck(farm, around, stopsMachine)
		return isDown && explainedBy(c.dark(farm)) && explainedBy(c.silences(g, replaced, m.Open).Union(c.scripted(g, sim.Gap)))
	case "source_restarted":
		return explainedBy(c.scripted(g, sim.Reboot))
	case "sequence_gap":
		if c.protocol(g) != sim.Batch { // Nothing shows that a field gateway has restarted.
			return explainedBy(c.scripted(g, sim.Gap, sim.Silence, sim.Reboot))
		}
		return explainedBy(c.scripted(g, sim.Gap, sim.Silence))
	case "source_dropped":
		return c.droppedBatches()
	case "edges_away":
		return m.Open && (c.twoDown(farm, stopsMachine).Meets(sofar) || c.awayAfterWipe(farm, span, sofar)) && onItsWay
	case "copies_lost":
		return !m.Open && bothCopiesLost
	case "hold_full", "history_expired":
		return c.rec.Story.HoldMB != nil && slices.ContainsFunc(c.rec.Faults, func(f record.Fault) bool {
			// The samples must have left memory while the alert or its cut was held up.
			held := lasted(f)
			return (f.Farm == farm || f.Farm == a.Farm) && held.From < span.To+history && span.To+history < held.To+reconnect
		})
	case "not_dated":
		return c.isUndated(p, m, sofar.To)
	case "not_arrived":
		return onItsWay || c.isStillCrossing(a, m)
	case "no_quorum":
		return onItsWay && c.downAtOnce(farm, (c.rec.Story.Edges+1)/2, stopsMachine).Meets(sofar)
	case "farm_unreachable":
		return onItsWay && (c.struck(farm, sofar, disconnects) || c.mayHaveNoVoice(farm, sofar.To))
	}
	// No scenario damages a disk or fills an outbox.
	return false
}

// listedSince returns when a record begins to give a line's reason for all of its sensors, with no break until that line.
func listedSince(p *api.Picture, m *api.Missing) sample.Time {
	for i := range p.Missing {
		before := &p.Missing[i]
		hasAll := before.Stream.Step == 0 && groupOf(before.Stream) == groupOf(m.Stream) &&
			before.Stream.Sensor <= m.Stream.Sensor && m.Stream.Sensor+m.Count <= before.Stream.Sensor+before.Count
		if before.Through == m.After && before.After < m.After && before.Reason == m.Reason && hasAll {
			return listedSince(p, before)
		}
	}
	return sample.Time(m.After)
}

// isAllThatIsSealed reports whether a step is listed as missing for just the span that its checksum is of.
func isAllThatIsSealed(p *api.Picture, m *api.Missing) bool {
	return slices.ContainsFunc(p.Derived, func(d api.Derived) bool {
		return d.Stream == m.Stream && m.After == d.After && slices.ContainsFunc(p.Provenance.Seals, func(s api.Seal) bool {
			return s.Step == m.Stream.Step && m.Through == min(s.Through, d.Through)
		})
	})
}

// cameLate reports whether some of a span's samples waited for the end of an outage, which was over by some time.
func (c *checker) cameLate(g group, span sample.Span, by sample.Time) bool {
	return slices.ContainsFunc(c.scripted(g, sim.Outage), func(outage sample.Span) bool {
		owed := c.backlog(g, sim.Outage).Clip(sample.Span{To: outage.From}).Add(sample.Span{From: c.unansweredFrom(g, outage), To: outage.To})
		return outage.To < by && owed.Meets(span)
	})
}

// unledAfter is how long an edge is without a leader before it tells headquarters so.
const unledAfter = 30 * second

// mayHaveNoVoice reports whether, with its link up, no edge may be speaking for a farm at some time:
// all were lately down, or the time in which two were has only just begun or ended.
func (c *checker) mayHaveNoVoice(farm int, at sample.Time) bool {
	lately := sample.Span{From: at - unledAfter - reconnect, To: at}
	return c.downAtOnce(farm, c.rec.Story.Edges, stopsMachine).Meets(lately) ||
		slices.ContainsFunc(c.twoDown(farm, stopsMachine), func(down sample.Span) bool { return lately.Has(down.From) || lately.Has(down.To) })
}

// lookAgain is the longest that a farm leaves an open gap without looking at it.
const lookAgain = 30 * second

// awayAfterWipe reports whether one copy of a span may have gone with a disk, and another edge was away when the farm
// can last have spoken of it: shortly before the record was saved, or before the link that was then down.
func (c *checker) awayAfterWipe(farm int, span, sofar sample.Span) bool {
	spoken := sample.Span{From: sofar.To - lookAgain - reconnect, To: sofar.To}
	for _, f := range slices.Backward(c.rec.Faults) {
		if f.Farm == farm && disconnects(f) && !lasted(f).Clip(spoken).Empty() {
			spoken.From = min(spoken.From, lasted(f).From-lookAgain)
		}
	}
	return slices.ContainsFunc(c.rec.Faults, func(wipe record.Fault) bool {
		since := spoken.Clip(sample.Span{From: lasted(wipe).From, To: sample.Forever})
		isOther := func(f record.Fault) bool { return stopsMachine(f) && !slices.Equal(f.Nodes, wipe.Nodes) }
		return wipe.Type == story.Wipe && wipe.Farm == farm && span.From < lasted(wipe).From && c.struck(farm, since, isOther)
	})
}

// silences returns the times for which a source sent no batch: for good, or else perhaps only so far.
// A farm can't know what a gateway had yet to send when it was cut off, so beyond the last moment a record must leave that open.
func (c *checker) silences(g group, sofar, isOpen bool) sample.Spans {
	down := c.scripted(g, sim.Silence, sim.Reboot, sim.Death).Add(sample.Span{From: 0, To: sample.At(c.rec.Start)})
	if sofar {
		for _, outage := range c.scripted(g, sim.Outage) {
			from := c.unansweredFrom(g, outage)
			if !isOpen {
				from = max(from, outage.From-inFlight)
			}
			down = down.Add(sample.Span{From: from, To: outage.To})
		}
		down = down.Union(c.backlog(g, sim.Outage))
	}
	return down
}

// unansweredFrom returns how far a group's gateway had been acknowledged when it was cut off.
// It allows for what may be in flight if the gateway logged nothing in the outage, or its clock is wrong.
func (c *checker) unansweredFrom(g group, outage sample.Span) sample.Time {
	for _, through := range c.answersIn(g, outage) {
		if !c.clockWrong(g.farm, g.turbine) {
			return min(through, outage.From)
		}
	}
	return outage.From - inFlight
}

// answersIn ranges over the lines that a group's gateway logged in a span: their times, and how far it had been acknowledged.
func (c *checker) answersIn(g group, span sample.Span) iter.Seq2[sample.Time, sample.Time] {
	own := c.gatewayOf(g)
	return func(yield func(at, through sample.Time) bool) {
		for _, log := range c.rec.Generators {
			for _, line := range log {
				if line.Farm != g.farm || !span.Has(sample.At(line.At)) {
					continue
				}
				through := line.Acknowledged[g.turbine]
				for _, p := range line.Gateways {
					if (gateway{line.Farm, p.Turbine, p.Gateway}) == own {
						through = p.Acknowledged
					}
				}
				if !through.IsZero() && !yield(sample.At(line.At), sample.At(through)) {
					return
				}
			}
		}
	}
}

// explains reports whether every sample of some adjacent sensors in a span was due while their source was down.
func (c *checker) explains(down sample.Spans, first api.Stream, sensors int, span sample.Span) bool {
	g := groupOf(first)
	// A source that goes down later also takes with it what it could not deliver.
	if down.Meets(sample.Span{From: span.From, To: sample.Forever}) {
		down = down.Union(c.undelivered(g))
	}
	// A switch that never changes has no sample due, and yet its source was up.
	if c.cat.Kinds[g.kind].OnChange && !down.Meets(span) {
		return false
	}
	for sensor := range sensors {
		times := c.timetable(g.stream(first.Sensor - 1 + sensor))
		if slices.ContainsFunc(down.Holes(span), func(s sample.Span) bool { return times.After(s.From) <= s.To }) {
			return false
		}
	}
	return true
}

func (c *checker) droppedBatches() bool {
	for _, log := range c.rec.Generators {
		if slices.ContainsFunc(log, func(line sim.Record) bool { return line.DroppedBatches > 0 }) {
			return true
		}
	}
	return false
}
