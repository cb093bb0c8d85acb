package simulation

import (
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Promise 4 for the revisions that a later one has replaced: each reason was true when it was saved,
// or as shortly before that as word takes to get from the farm.

func (a *audit) checkEarlierReasons(rec, earlier *record) {
	for _, m := range earlier.Missing {
		for _, stream := range streamsOf(m) {
			if why := a.wasUntrue(earlier, a.asSilence(m), stream); why != "" {
				a.failIn(rec, "promise 4, earlier reason", "lacked %v from %s as %s (open %t) in revision %d, saved at %s, but %s",
					stream, a.relative(spanOf(m.Span)), m.Reason, m.Open, earlier.Alert.Revision, a.when(sample.Time(earlier.Alert.Saved)), why)
			}
		}
	}
}

// wasUntrue says why a reason in an earlier revision was false, or nothing if it was true.
func (a *audit) wasUntrue(earlier *record, m api.Missing, stream api.Stream) string {
	p := earlier.Picture
	span, saved := spanOf(m.Span), sample.Time(p.Alert.Saved)
	lately, faults := a.lately(stream.Farm, span, saved)
	had := func(kinds ...faultKind) bool {
		return slices.ContainsFunc(faults, func(f fault) bool { return f.farm == stream.Farm && f.is(kinds...) })
	}
	switch m.Reason {
	case "source_silent", "source_dropped", "source_restarted", "sequence_gap":
		return a.wasNotTheSource(earlier, m, stream, max(lately.From, sample.Time(p.Alert.Raised)-second))
	case "edges_away", "no_quorum":
		return unless(had(hurts...), "no edge had been in trouble since "+a.when(lately.From))
	case "copies_lost":
		return unless(!m.Open && a.wentWithItsDisks(stream, span), "no two disks were lost")
	case "cause_missing":
		return unless(lacksCause(p, m, true), "no cause was missing")
	case "hold_full", "outbox_full":
		_, why := a.untrue(&record{Picture: p}, m, stream)
		return why
	case "not_arrived":
		return unless(len(faults) > 0 || saved < window(p.Alert).To+a.lagOfGateways() || a.mayAwaitDates(stream, saved), "nothing had held it up")
	case "not_dated":
		return a.unlessUndated(p, m, stream, saved, lately.From)
	case "farm_unreachable":
		return unless(slices.ContainsFunc(faults, fault.mayBreakALink), "its link was up")
	case "digest_mismatch":
		return unless(had(suppressMarkers) || a.traffic.harm != nil, "nothing had harmed a piece or its markers")
	case "marker_not_arrived":
		awaitsNewSeal := m.Open && strings.HasPrefix(m.Detail, "Input has come late") && a.hadLateInput(p)
		return unless(had(suppressMarkers) || stream.Step > 0 && (len(faults) > 0 || awaitsNewSeal), "nothing had held up a marker")
	case "seal_mismatch":
		return unless(m.Open && lacksCause(p, m, true) && (len(faults) > 0 || a.hadLateInput(p)), "no samples that it lists could have been on their way")
	case "value_mismatch":
		return unless(showsAnotherValue(p) && (len(faults) > 0 || a.hadLateInput(p)), "it shows no other value that late input could give")
	}
	return "no story causes that"
}

// lately returns the time in which a farm may have said the last that headquarters knew of a span at some
// moment, and the faults of that time. A farm looks less often as a gap ages, and faults hold up its word.
func (r *run) lately(farm int, gap sample.Span, at sample.Time) (sample.Span, []fault) {
	span := sample.Span{From: at - 10*second - max(0, at-gap.To)/10, To: at}
	for {
		faults := slices.DeleteFunc(slices.Clone(r.faults), func(f fault) bool {
			isOnItsWay := f.farm == 0 || f.farm == farm
			holdsUp := f.mayBreakALink() || f.is(stallRule, stallChannels, suppressMarkers)
			return !isOnItsWay || !holdsUp || r.felt(f).Clip(span).Empty()
		})
		from := span.From
		for _, f := range faults {
			if f.length != never {
				from = min(from, r.felt(f).From-10*second)
			}
		}
		if from == span.From {
			return span, faults
		}
		span.From = from
	}
}

// felt is the time of a fault and of the recovery from it.
func (r *run) felt(f fault) sample.Span {
	return sample.Span{From: r.origin + f.at - 1, To: r.origin + f.at + f.length + recovery}
}

func (f fault) mayBreakALink() bool {
	return f.is(hurts...) || f.is(linkDown, linkDeaf, linkMute, linkFade, linkLoss)
}

// wasNotTheSource wants no source blamed for a sample that the farm had acknowledged by some time.
func (a *audit) wasNotTheSource(earlier *record, m api.Missing, stream api.Stream, by sample.Time) string {
	from := a.sent.sensors[stream]
	if from == nil || declaresStep(m, from.overlaps) || from.declaresRounding(m) {
		return ""
	}
	if x := from.keptIn(m, by); x != nil && !declaresStep(m, a.overlapsIn(earlier, from)) {
		return "the farm had " + a.tell(x)
	}
	return ""
}

// mayAwaitDates reports whether a stream's own field gateway had so lately had a mishap, or the backlog of a blackout, that its times may still be unproved.
func (r *run) mayAwaitDates(stream api.Stream, at sample.Time) bool {
	const longestWait = 2*minute + 10*second
	from := r.sent.sensors[stream]
	if from == nil || from.gateway.protocol == batch {
		return false
	}
	const proving = 30 * second // A sensor is live for 15 s first, and word of that takes its time.
	wasBacklog := func(x *reading) bool { return x.taken < at && x.acked > at-proving && !x.isPrompt() }
	if r.allAway(stream.Farm).Meets(sample.Span{From: at - longestWait, To: at}) && slices.ContainsFunc(from.readings, wasBacklog) {
		return true
	}
	// A leapt backlog's samples move as it ends, however long it has taken.
	endsIt := func(x *reading) bool { return x.isPrompt() && x.acked > at-proving && x.acked <= at+clockTolerance }
	hasLeapt := func(e sim.Event) bool { return e.Type == sim.Clock && e.At < at }
	if slices.ContainsFunc(from.gateway.events, hasLeapt) && slices.ContainsFunc(from.readings, wasBacklog) && slices.ContainsFunc(from.readings, endsIt) {
		return true
	}
	return slices.ContainsFunc(r.allMishaps(), func(m mishap) bool {
		isItsTurbines := m.Farm == stream.Farm && (m.Turbine == 0 || m.Turbine == stream.Turbine)
		isItsGateways := m.gateway == 0 && !from.gateway.steady || from.gateway.addr == gatewayAddr(stream.Farm, stream.Turbine, m.gateway)
		since := at - r.origin - m.At
		return isItsTurbines && isItsGateways && m.Type != badQuality && since > 0 && since-longestWait-r.unseenFor(m) < m.For
	})
}

// unseenFor returns how long after a mishap's end its farm had no edge to see that. A wait for dates begins only then.
func (r *run) unseenFor(m mishap) sample.Time {
	ended := r.origin + m.At + m.For%never
	for _, away := range r.allAway(m.Farm) {
		if away.Has(ended) && away.To-r.origin < never {
			return away.To - ended
		}
	}
	return 0
}

// lagOfGateways is how long after a window's end a healthy farm may still be waiting for its gateways.
func (r *run) lagOfGateways() (lag sample.Time) {
	for _, h := range r.habits() {
		lag = max(lag, h.every)
	}
	return lag + replay
}

// hadLateInput reports whether a sample that a record's rule reads was sent over a second after its time,
// or was the first after a step back, came before the record was saved, and has been moved to that time.
func (a *audit) hadLateInput(p *api.Picture) bool {
	causes := p.Raw[0]
	return slices.ContainsFunc(a.sensorsOf(causes), func(s *sensor) bool {
		var before *reading
		return slices.ContainsFunc(s.in(spanOf(causes.Span)), func(x *reading) bool {
			wasMoved := before != nil && s.gateway.isDatedByFarm() && x.isAfterAStepBack(before) && x.sent <= sample.Time(p.Alert.Saved)
			before = x
			return x.sent > x.at+second || wasMoved || x.wasMoved
		})
	})
}

// isAfterAStepBack goes by the clock's error, since no stamp goes back at a step within a longer pause.
func (x *reading) isAfterAStepBack(before *reading) bool {
	return x.stamp-x.taken < before.stamp-before.taken-clockTolerance
}
