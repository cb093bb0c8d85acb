package simulation

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Promises 4 and 10: a record lacks only what the farm never had, or lost with every disk that had it
// or to a budget, and each reason is true. The reasons are the API's codes, from docs/snapshots.md.

// ofTheSource are the reasons that say that the farm never got the samples.
var ofTheSource = []string{"source_silent", "source_dropped", "source_restarted", "sequence_gap"}

func (a *audit) checkReasons(rec *record) {
	if isComplete := rec.Alert.State == api.Complete; isComplete != (len(rec.Missing) == 0) {
		a.failIn(rec, "promise 4, listed", "has %d things missing", len(rec.Missing))
	}
	for _, m := range rec.Missing {
		for _, stream := range streamsOf(m) {
			if promise, why := a.untrue(rec, a.asSilence(m), stream); why != "" {
				a.failIn(rec, promise, "lacks %v from %s as %s (%q, open %t), but %s", stream, a.relative(spanOf(m.Span)), m.Reason, m.Detail, m.Open, why)
			}
		}
	}
	a.checkSeals(rec)
	for _, earlier := range rec.unmended {
		a.checkIsNotHalfMoved(earlier)
	}
	for _, earlier := range rec.before {
		a.checkEarlierReasons(rec, earlier)
		if earlier.Alert.State == api.Complete {
			a.checkWasSurprised(earlier)
		}
	}
}

// misdated returns the farm times that its samples may have had, or have, if they came late from a fast clock that the farm had not yet measured.
func (s *sensor) misdated() (spans sample.Spans) {
	var first *reading // From the fast clock.
	for _, x := range s.readings {
		if !x.isFromFastClock() || x.acked == 0 {
			continue
		}
		first = cmp.Or(first, x)
		usual := s.gateway.every + second
		if x.taken <= first.taken+s.gateway.every { // Its first flush is a backlog too.
			usual = clockTolerance
		}
		if x.acked > x.taken+usual {
			spans = spans.Add(sample.Span{From: x.taken - clockTolerance, To: x.acked + clockTolerance})
		} else if len(spans) == 0 {
			return nil
		}
	}
	return spans
}

func streamsOf(m api.Missing) (streams []api.Stream) {
	for i := range m.Count {
		streams = append(streams, m.Stream)
		streams[i].Sensor += i
	}
	return streams
}

// untrue says why a reason is false once every fault has healed, or nothing if it is true.
func (a *audit) untrue(rec *record, m api.Missing, stream api.Stream) (promise, why string) {
	const falseReason = "promise 4, reason"
	span, from := spanOf(m.Span), a.sent.sensors[stream]
	switch m.Reason {
	case "hold_full":
		return falseReason, unless(isZero(a.holdMB), "that budget has room")
	case "outbox_full":
		return falseReason, unless(isZero(a.outboxMB), "that budget has room")
	case "no_quorum":
		return falseReason, unless(!a.hasQuorum(rec.Alert.Farm), "most of its farm's edges are running")
	case "value_mismatch":
		isUnjudged := a.unjudged[[2]int{rec.Alert.Farm, rec.Alert.Rule}].Meets(instant(sample.Time(rec.Alert.Time)))
		return falseReason, unless(isUnjudged && !m.Open && showsAnotherValue(rec.Picture), "the farm could have judged it again")
	case "cause_missing":
		return falseReason, unless(lacksCause(rec.Picture, m, false), "nothing that the rule had is missing before it")
	}
	if stream.Step > 0 {
		sourceStopped := slices.ContainsFunc(rec.Missing, func(o api.Missing) bool {
			return o.Stream.Step == 0 && (a.asSilence(o).Reason == m.Reason || o.Reason == "not_dated")
		})
		return falseReason, unless(m.Reason == "source_silent" && sourceStopped, "the farm has all that the step reads")
	}
	if from == nil { // A sensor that no gateway has.
		return falseReason, unless(m.Reason == "source_silent", "nothing was ever sent of it")
	}
	// A farm can't know that the disk of an edge which never returns is lost.
	isGone := m.Reason == "copies_lost" && !m.Open || m.Reason == "edges_away" && a.lacksAnEdge(stream.Farm)
	if isGone && a.wentWithItsDisks(stream, span) {
		return "", ""
	}
	if declaresStep(m, from.overlaps) || from.declaresRounding(m) {
		return "", ""
	}
	if x := from.keptIn(m, sample.Forever); x != nil {
		return "promise 10, lost", "a disk that took it survives: " + a.tell(x)
	}
	if m.Reason == "not_dated" && a.hasDeadGateway(stream.Farm) {
		return falseReason, a.unlessUndated(rec.Picture, m, stream, sample.Forever, sample.Now())
	}
	if m.Reason == "not_dated" {
		return falseReason, a.unlessWentBack(stream, span, sample.Forever)
	}
	if !slices.Contains(ofTheSource, m.Reason) {
		return falseReason, "no sample of that span was ever acknowledged"
	}
	return falseReason, a.untrueOfTheSource(m.Reason, from, span)
}

// lacksCause reports whether a record lists a raw sample or an earlier step that some outputs may need. A source's silence
// or restart is no missing cause, since the rule saw the same. It counts only if its samples may be on their way.
func lacksCause(p *api.Picture, outputs api.Missing, mayBeOnTheirWay bool) bool {
	return slices.ContainsFunc(p.Missing, func(m api.Missing) bool {
		ruleSawIt := (m.Reason == "source_silent" || m.Reason == "farm_down" || m.Reason == "not_dated" || m.Reason == "source_restarted") && (!m.Open || !mayBeOnTheirWay)
		return m.Stream.Step < outputs.Stream.Step && m.After < outputs.Through && !ruleSawIt
	})
}

func showsAnotherValue(p *api.Picture) bool {
	given := p.Provenance.RecomputedValue
	return given != nil && *given != p.Alert.Value
}

// declaresStep reports whether a span is listed because a sensor has two runs of samples there. The record must still have both.
func declaresStep(m api.Missing, overlaps sample.Spans) bool {
	return m.Reason == "source_restarted" && overlaps.Covers(spanOf(m.Span))
}

func unless(isTrue bool, otherwise string) string {
	if isTrue {
		return ""
	}
	return otherwise
}

func isZero(budget *int64) bool { return budget != nil && *budget == 0 }

// keptIn returns a sample of a listed span that the farm had by some time, or nil.
// One run's gap in its numbers may lie over another run's samples. The record must have those, which checkKept sees to.
func (s *sensor) keptIn(m api.Missing, by sample.Time) *reading {
	span := spanOf(m.Span)
	for _, x := range s.in(span) {
		isOfAnotherRun := m.Reason == "sequence_gap" && s.overlaps.Meets(instant(x.at))
		if x.within(span) && !isOfAnotherRun && (x.acked != 0 && x.acked <= by || x.shown && by == sample.Forever) {
			return x
		}
	}
	return nil
}

// untrueOfTheSource checks a reason against the samples that were kept on either side of its span.
func (a *audit) untrueOfTheSource(reason string, s *sensor, span sample.Span) string {
	g := s.gateway
	if s.kind.OnChange {
		if reason == "source_silent" && g.leapt().Covers(span) {
			return ""
		}
		if g.wasInDoubt(span) || reason == "source_silent" && s.disowned(func(x *reading) sample.Time { return x.at }).Covers(span) {
			return ""
		}
		stopped := g.during(sim.Reboot, sim.Silence, sim.Death)
		if g.protocol != batch { // It has no heartbeat, so a gap in all its periodic samples is all that a stop would show.
			stopped = stopped.Union(g.during(sim.Gap))
		}
		first := slices.IndexFunc(s.readings, (*reading).kept)
		hadNoValue := first < 0 || span.From < s.readings[first].latest()
		// What a gateway had not had acknowledged when it stopped includes its word that nothing had changed.
		return unless(hadNoValue || stopped.Meets(sample.Span{From: span.From - 6*second, To: sample.Forever}), "its gateway never stopped")
	}
	var before *reading
	var broke, restarted, dropped bool
	for _, x := range s.readings {
		if !x.kept() {
			dropped = dropped || x.at <= span.To && x.latest() > span.From
			continue
		}
		isAround := x.latest() > span.From && (before == nil || before.at < span.To)
		if isAround && (before == nil || !x.follows(before)) {
			broke = true
			restarted = restarted || before != nil && (x.boot != before.boot || x.stamp-x.taken != before.stamp-before.taken)
		}
		before = x
	}
	hasEnded := before == nil || before.at < span.To
	switch {
	case !broke && !hasEnded:
		return "its source lost nothing there"
	case reason == "source_restarted":
		return unless(restarted, "its gateway neither restarted nor stepped its clock there")
	case reason == "source_dropped":
		return unless(dropped, "its gateway dropped nothing there")
	}
	return ""
}

// leapt returns the pauses that a step forward has left in a field gateway's periodic samples, where nothing showed that step.
// A right clock whose delay ends in a silence sends just the same.
func (g *gateway) leapt() (spans sample.Spans) {
	for _, s := range slices.Concat(g.kinds...) {
		for i := 1; i < len(s.readings) && g.isDatedByFarm() && !s.kind.OnChange; i++ {
			if last, x := s.readings[i-1], s.readings[i]; x.stamp-x.taken > last.stamp-last.taken && distance(x.at-x.stamp, last.at-last.stamp) <= milli {
				spans = spans.Add(sample.Span{From: last.at - second, To: x.at}) // An edge may see only one in each second.
			}
		}
	}
	return spans
}

// lacksAnEdge reports whether one of a farm's edges has stopped for good.
func (r *run) lacksAnEdge(farm int) bool {
	return slices.ContainsFunc(r.faults, func(f fault) bool { return f.farm == farm && f.is(kill, powerOff, wipe, oldDisk) && f.length == never })
}
