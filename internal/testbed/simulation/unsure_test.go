package simulation

import (
	"slices"
	"sort"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Promise 6: a value that may be out of date says so. And no other does, so a mark on everything fails.

// checkUnsure wants a cause for each value that a record or its alert calls unsure.
func (a *audit) checkUnsure(rec *record) {
	marks := slices.Clone(rec.Unsure)
	for _, skip := range rec.Alert.Without {
		if skip.Unsure != "" {
			marks = append(marks, api.Unsure{
				Farm: rec.Alert.Farm, Turbine: skip.Turbine, Sensors: []api.Sensors{{Kind: skip.Kind, First: 1}},
				Span: api.Span{After: skip.Through - 1, Through: skip.Through}, Since: skip.After, Reason: skip.Unsure,
			})
		}
	}
	for _, u := range marks {
		for _, run := range u.Sensors {
			s := a.sent.sensors[api.Stream{Farm: u.Farm, Key: api.Key{Turbine: u.Turbine, Kind: run.Kind, Sensor: run.First}}]
			if s != nil && !a.mayBeUnsure(s, &u) {
				a.failIn(rec, "promise 6, marked", "calls turbine %d's %s unsure as %s, since %s and from %s to %s, with no such cause", u.Turbine, s.kind.Name,
					u.Reason, a.when(sample.Time(u.Since)), a.when(sample.Time(u.After)), a.when(sample.Time(u.Through)))
			}
		}
	}
}

func (a *audit) mayBeUnsure(s *sensor, u *api.Unsure) bool {
	g, since, span := s.gateway, sample.Time(u.Since), spanOf(u.Span)
	if records.Reason(u.Reason) == records.AliasUnconfirmed { // Only credentials from before records guess, as every certificate here is.
		return g.declared.quality == "" && s.cameAfterAGap(span)
	}
	reportedSince := slices.ContainsFunc(s.readings, func(x *reading) bool {
		return x.acked != 0 && min(x.taken, x.at) > since+clockTolerance && max(x.acked, x.at) < span.To-clockTolerance
	})
	if g.protocol == batch || !s.kind.OnChange || reportedSince && !g.hasWrongClock() {
		return false
	}
	switch records.Reason(u.Reason) {
	case records.GatewayPaused:
		return g.hasWrongClock() || g.hadPaused(since, span.From)
	case records.ConnectionLost: // A gateway finds that its edge has hung up only when it next sends.
		return g.ledToABirth(since, span.To) || g.stays.endedIn(sample.Span{From: since - clockTolerance, To: g.nextSend(span.From) + recovery})
	case records.OrderUnknown:
		return s.mayHaveComeOutOfOrder()
	case records.EdgeCrashed:
		if a.fewestEdges(g.farm, since) > 1 {
			return false
		}
		fallthrough
	case records.FarmRestarted:
		return since <= span.From && a.mayHaveStopped(g.farm).Meets(instant(since))
	}
	return false
}

// nextSend returns when a gateway first sent what it read after some time. With nothing to send, it is now.
func (g *gateway) nextSend(after sample.Time) sample.Time {
	next := sample.Now()
	for _, s := range slices.Concat(g.kinds...) {
		for _, x := range s.readings {
			if x.taken > after && x.sent != 0 {
				next = min(next, x.sent)
			}
		}
	}
	return next
}

// fewestEdges returns how few a farm may have had at some time.
func (a *audit) fewestEdges(farm int, at sample.Time) int {
	edges := a.edges
	for _, f := range a.faults {
		if f.farm == farm && f.is(retire) && a.origin+f.at <= at {
			edges--
		}
	}
	return edges
}

// mayHaveStopped returns the times that a farm may take for the start of a stop of all its edges. It knows only what they last wrote.
// So each span begins that long before the quorum went.
func (a *audit) mayHaveStopped(farm int) (spans sample.Spans) {
	stops := a.allAway(farm)
	for _, still := range stops.Union(a.mayLackQuorum(farm)) {
		if stops.Meets(still) {
			spans = spans.Add(sample.Span{From: still.From - a.unwritten(farm), To: still.To})
		}
	}
	return spans
}

// hadPaused reports whether the farm lacked the gateway's periodic samples of just after one time, at another. An edge may see only one in each second.
func (g *gateway) hadPaused(after, at sample.Time) bool {
	pause, hasSigns := sample.Span{From: after + second + beat, To: after + 2*second}, false
	for _, s := range slices.Concat(g.kinds...) {
		hasSigns = hasSigns || !s.kind.OnChange
		if !s.kind.OnChange && slices.ContainsFunc(s.in(pause), func(x *reading) bool { return x.acked != 0 && x.acked < at-clockTolerance }) {
			return false
		}
	}
	return hasSigns
}

// ledToABirth reports whether a bridge was sending its node's birth at one time, and had delivered nothing taken well after another.
// Nothing shows that it lost no message between those.
func (g *gateway) ledToABirth(since, at sample.Time) bool {
	i := slices.IndexFunc(g.births, func(birth sample.Span) bool { return birth.Has(at) })
	cameBetween := func(x *reading) bool {
		return x.taken > since+clockTolerance && x.acked != 0 && x.acked <= g.births[i].From
	}
	return i >= 0 && !slices.ContainsFunc(slices.Concat(g.kinds...), func(s *sensor) bool { return slices.ContainsFunc(s.readings, cameBetween) })
}

func TestChecksAllowAMarkBeforeABirthOnlyFromTheLastMessage(t *testing.T) {
	last := &sensor{readings: []*reading{{taken: 20 * second, acked: 21 * second}}}
	g := &gateway{kinds: [][]*sensor{{last}}, births: sample.Spans{{From: 30 * second, To: 31 * second}}}
	if !g.ledToABirth(20*second, 31*second) || g.ledToABirth(10*second, 31*second) || g.ledToABirth(20*second, 32*second) {
		t.Error("it must be allowed from the last message to the birth, and no further either way")
	}
}

// mayHaveComeOutOfOrder reports whether an edge may have read one of its changes after another value that is dated no earlier.
func (s *sensor) mayHaveComeOutOfOrder() bool {
	return slices.ContainsFunc(s.readings, func(x *reading) bool {
		read := slices.Max(append([]sample.Time{x.lastSent, x.acked}, x.readOnWaking...))
		return slices.ContainsFunc(s.readings, func(y *reading) bool {
			return y.sent != 0 && y.sent <= read && y.value != x.value && (y.stamp >= x.stamp || y.at >= x.at)
		})
	})
}

// checkOutdated wants a mark on each value that has long been wrong. With no periodic samples, nothing could show that.
func (a *audit) checkOutdated(rec *record) {
	const unseen = 5 * second // A pause that is too short to count, and a clock's error.
	for stream, samples := range rec.samples {
		s := a.sent.sensors[stream]
		if s == nil || !s.kind.OnChange || s.gateway.protocol == batch || len(s.gateway.kinds) == 1 || s.gateway.hasWrongClock() {
			continue
		}
		unknown, whole := rec.listed(stream), window(rec.Alert)
		for t := whole.From + second; t <= whole.To; t += second {
			n := sort.Search(len(samples), func(i int) bool { return sample.Time(samples[i].Time) > t })
			at := t - a.origin - sample.Time(stream.Turbine-1)*a.tapsApart
			isNear := slices.ContainsFunc(a.taps, func(change tap) bool { return distance(change.at, at) < unseen })
			isMarked := unknown.Meets(instant(t)) || slices.ContainsFunc(rec.Unsure, func(u api.Unsure) bool { return u.Covers(stream) && spanOf(u.Span).Has(t) })
			if n > 0 && float64(samples[n-1].Value) != a.tapAt(at) && !isNear && !isMarked {
				a.failIn(rec, "promise 6, outdated", "has turbine %d's switch as %v at %s with no mark, and it was %v", stream.Turbine, samples[n-1].Value, a.when(t), a.tapAt(at))
			}
		}
	}
}
