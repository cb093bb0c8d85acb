package simulation

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Promise 6, by true times. A farm has some choice in dating the samples of a field gateway whose clock is wrong. So the checks
// first read from its logs which times it has chosen, and want each within 2 s of the true one, or marked. All other checks then
// want exactly the alerts and records that those times give, and truealerts_test.go compares these with the alerts of the true times.

// nearEnough is how far from its true time a sample may be with no mark. The farm can't see how long it took to come.
const nearEnough = clockTolerance + beat

func distance(a, b sample.Time) sample.Time { return max(a-b, b-a) }

func (g *gateway) hasWrongClock() bool {
	return slices.ContainsFunc(g.events, func(e sim.Event) bool { return e.Type == sim.Clock })
}

// isDatedByFarm reports whether it is a field gateway whose clock is wrong at some time.
func (g *gateway) isDatedByFarm() bool {
	return g.protocol != batch && !g.untimed && g.hasWrongClock()
}

// dates is what a farm's logs have of one kind.
type dates struct {
	series.Stretch
	entries []log.Entry // Those of its changes.
}

// arrivalOf returns when a reading first came, or zero, and whether the log has had it well away from its time.
func (d *dates) arrivalOf(x *reading) (first sample.Time, wasMoved bool) {
	for _, e := range d.entries {
		for _, section := range e.FieldSections {
			for r := range series.Readings(log.SectionBody(section)) {
				if r.IsSample() && int(r.Sensor) == x.sensor.Sensor-1 && r.Time == x.stamp {
					first, wasMoved = min(cmp.Or(first, never), e.Arrived), wasMoved || distance(r.Farm(), x.at) > second
				}
			}
		}
	}
	return first, wasMoved
}

// readDates returns all that the farms' logs have of the sensors that they must date.
func (r *run) readDates() map[*sensor]*dates {
	all := map[*sensor]*dates{}
	span := sample.Span{From: r.dataFrom - 3*sample.Hour, To: sample.Now() + minute}
	for _, g := range r.sent.gateways {
		running := slices.DeleteFunc(slices.Clone(r.groups[g.farm].machines), func(m *machine) bool { return m.process == nil || m.retiring })
		if len(running) == 0 {
			continue
		}
		if g.readFirstComings(running[0]); !g.isDatedByFarm() {
			continue
		}
		for _, sensors := range g.kinds {
			kind := sensors[0].kind
			entries := running[0].process.edge.Inputs().Sink.Gather(r.ctx, log.Query{Turbine: g.turbine, Kinds: sample.KindsOf(kind.ID), Span: span})
			stretch := series.Read(entries, series.Shape{Kind: kind.ID, Sensors: kind.Count, Period: g.period(kind), OnChange: kind.OnChange}, span, false)
			for _, s := range sensors {
				all[s] = &dates{stretch, slices.DeleteFunc(slices.Clone(entries), func(e log.Entry) bool { return e.Flags != log.Changes })}
			}
		}
	}
	return all
}

func (g *gateway) period(kind *catalog.Kind) sample.Time {
	if kind.OnChange {
		return second
	}
	return g.model.Step(kind.ID)
}

// takeDates gives each reading the time that the farm has given it, and checks that.
func (a *audit) takeDates(all map[*sensor]*dates) {
	for _, g := range a.sent.gateways {
		for _, s := range slices.Concat(g.kinds...) {
			if stretch, ok := all[s]; ok {
				s.refile(a.dateReadings(s, stretch))
			}
		}
	}
}

// dateReadings returns the readings that the farm has.
func (a *audit) dateReadings(s *sensor, stretch *dates) map[*reading]bool {
	var points []sample.Point
	for r := range sample.Runs(stretch.Runs) {
		points = r.AppendPoints(points, s.Sensor-1)
	}
	dated, faulted := map[*reading]bool{}, false
	for _, p := range slices.DeleteFunc(points, func(p sample.Point) bool { return p.Quality&sample.Restated != 0 }) {
		twins := slices.DeleteFunc(slices.Clone(a.byStamp(s)[p.Time-p.Offset]), func(x *reading) bool {
			return x.sent == 0 || float64(x.value) != float64(float32(p.Value)) || x.keptQuality() != uint8(p.Quality)
		})
		if len(twins) == 0 {
			continue // The check of a record finds one that was never sent.
		}
		x, wrong := twins[0], "twice: the farm has it again"
		if twins = slices.DeleteFunc(twins, func(x *reading) bool { return dated[x] }); len(twins) > 0 {
			x = slices.MinFunc(twins, func(a, b *reading) int { return cmp.Compare(distance(a.taken, p.Time), distance(b.taken, p.Time)) })
			dated[x], x.isLogged, x.at = true, true, p.Time
			x.logged, x.wasMoved = stretch.arrivalOf(x)
			x.marked = slices.ContainsFunc(stretch.Caveats, func(c records.Caveat) bool {
				return c.Timing.IsDoubtful() && c.Has(s.Sensor-1) && c.Span.Has(p.Time)
			})
			wrong = x.whyNotAt(p.Time, x.marked)
		}
		if wrong != "" && !faulted && x.taken < a.horizon {
			faulted = true
			a.fail("promise 6, %s, at %s: %s", wrong, a.when(p.Time), a.tell(x))
		}
	}
	return dated
}

// whyNotAt says what is wrong with a time for a reading, or nothing. A mark doesn't excuse a time that the farm could know to be wrong.
func (x *reading) whyNotAt(at sample.Time, marked bool) string {
	const fromTheFuture = 5 * second // As far as docs/ingest.md lets farm time be ahead.
	switch {
	case !x.needsAMark(at):
		return ""
	case !marked:
		return "unmarked: it is dated over 2 s from its true time"
	case x.sensor.hasOnlyChanges() && max(x.sent, x.acked)-x.stamp > clockTolerance && x.hasAFormerOffset(at):
		return "" // A clock that was put right gives the same late change as one that is still fast, behind a longer delay.
	case x.cameAtItsStamp() && distance(at, x.stamp) <= milli:
		return "" // A clock that has been put right since its last change gives the same input.
	case x.tookItsTwinsPlace(at):
		return "" // The same messages in the other order give the same input.
	case at < min(x.stamp, x.taken) || x.acked != 0 && at > x.acked+fromTheFuture:
		return "shifted: it is moved away from its true time"
	case at > x.taken+x.sensor.leastLateness(x)+clockTolerance+second:
		return "misdated: others prove its clock faster"
	}
	return ""
}

// needsAMark reports whether a record or alert must say that a time for it may be wrong.
func (x *reading) needsAMark(at sample.Time) bool {
	return distance(at, x.taken) > nearEnough && (at != x.stamp || !x.passesForRight())
}

// arrived returns the log's word for that, if it lies between the sending and the acknowledgement, and else when it was sent.
func (x *reading) arrived() sample.Time {
	if x.logged < x.sent || x.logged > cmp.Or(x.acked, never) {
		return x.sent
	}
	return x.logged
}

// cameAtItsStamp reports whether a change did, from a gateway with no periodic samples.
func (x *reading) cameAtItsStamp() bool {
	return x.sensor.hasOnlyChanges() && distance(x.arrived(), x.stamp) <= clockTolerance
}

// passesForRight reports whether nothing had shown such a change's clock to be fast. That is the input of a right clock that is heard in time.
func (x *reading) passesForRight() bool {
	return x.cameAtItsStamp() && !x.wasShownFast(x.arrived())
}

// wasShownFast reports whether, by some time, the farm had acknowledged a sample of its clock well before that one's stamp.
func (x *reading) wasShownFast(by sample.Time) bool {
	return slices.ContainsFunc(x.sensor.readings, func(y *reading) bool {
		return y.stamp-y.taken == x.stamp-x.taken && y.acked != 0 && y.acked <= by && y.stamp > y.acked+clockTolerance
	})
}

// tookItsTwinsPlace reports whether its stamp was also shown at some time, on the other side of a step back.
func (x *reading) tookItsTwinsPlace(at sample.Time) bool {
	return slices.ContainsFunc(x.sensor.readings, func(y *reading) bool {
		// The newest of a backlog are prompt, and are shuffled with the rest all the same.
		wasInBacklog := !x.isPrompt() || x.sensor.gateway.backlog == anyOrder && y.sent > x.taken-clockTolerance
		return y.stamp-y.taken != x.stamp-x.taken && distance(y.stamp, x.stamp) <= beat && distance(y.taken, at) <= nearEnough &&
			at <= cmp.Or(x.acked, never)+clockTolerance && (at > x.taken || wasInBacklog && !y.isPrompt())
	})
}

// hasAFormerOffset reports whether a time is before its stamp by no more than its clock had once been fast.
func (x *reading) hasAFormerOffset(at sample.Time) bool {
	return at < x.taken && slices.ContainsFunc(x.sensor.readings, func(y *reading) bool {
		return y.taken < x.taken && y.isFromFastClock() && x.stamp-at <= y.stamp-y.taken
	})
}

// hasOnlyChanges reports whether its gateway sends no periodic samples.
func (s *sensor) hasOnlyChanges() bool { return s.kind.OnChange && len(s.gateway.kinds) == 1 }

// leastLateness is the shortest time that a sample from a reading's clock took to be acknowledged, of those that came before it
// or just after it. By that much, nothing proves the clock fast: a delay that shrinks later looks like a clock that drifts.
// With no periodic samples, a later change proves nothing of an earlier one, since the clock may have stepped between them.
func (s *sensor) leastLateness(of *reading) sample.Time {
	least := never
	for _, x := range s.readings {
		bearsOnIt := !s.hasOnlyChanges() || x.taken <= of.taken
		if bearsOnIt && x.stamp-x.taken == of.stamp-of.taken && x.acked != 0 && x.acked <= of.sent+second {
			least = min(least, x.acked-x.taken)
		}
	}
	return least
}

// refile sorts the readings by their new times. One that the farm lacks gets the offset of the last that it has from the same clock, or the first.
func (s *sensor) refile(dated map[*reading]bool) {
	all := slices.SortedStableFunc(slices.Values(s.readings), func(a, b *reading) int { return cmp.Or(cmp.Compare(a.taken, b.taken), cmp.Compare(a.seq, b.seq)) })
	offsets := map[sample.Time]sample.Time{} // By the clock's error.
	twins := map[twin]sample.Time{}
	for _, x := range slices.Backward(all) {
		if dated[x] {
			offsets[x.stamp-x.taken], twins[x.twin()] = x.at-x.stamp, x.at
		}
	}
	s.readings, s.overlaps = nil, nil
	for _, x := range all {
		if offset, known := offsets[x.stamp-x.taken]; known && !dated[x] {
			x.at = x.stamp + offset
		}
		offsets[x.stamp-x.taken] = x.at - x.stamp
		if at, ok := twins[x.twin()]; ok && !dated[x] && distance(at, x.at) < milli { // It is just like a resend, so it counts once.
			x.at = at
		}
		s.insert(x)
	}
}

// timingOf returns the word that a record has for a sample, and how far inside that word's span it lies.
func (rec *record) timingOf(s *api.Sample) (word string, depth sample.Time) {
	word = rec.Timing
	for i := range rec.Timings {
		if t := &rec.Timings[i]; spanOf(t.Span).Has(sample.Time(s.Time)) && t.Covers(s.Stream) {
			word, depth = t.Timing, sample.Time(min(s.Time-t.After, t.Through-s.Time))
		}
	}
	return word, depth
}

// checkTiming wants the word that a record has for a sample to be true, and no doubt cast on a right clock that was heard in time.
func (a *audit) checkTiming(rec *record, s *api.Sample, x *reading) {
	g := x.sensor.gateway
	word, depth := rec.timingOf(s)
	marked := records.Timing(word).IsDoubtful()
	isPrompt := g.protocol == batch || x.acked != 0 && x.acked <= x.taken+clockTolerance
	hasRightClock := !g.untimed && !g.hasWrongClock()
	switch {
	case x.needsAMark(sample.Time(s.Time)) && !marked, g.untimed != (word == api.Arrival),
		word == api.AsSent && distance(sample.Time(s.Offset), 0) >= milli, word == api.NotRecorded:
		a.failIn(rec, "promise 6, unmarked", "calls %s a sample at %s: %s", word, a.when(sample.Time(s.Time)), a.tell(x))
	case marked && hasRightClock && isPrompt && depth > second: // docs/api.md lets a span be a second wider.
		a.failIn(rec, "promise 6, marked", "calls %s a sample that came in time from a right clock: %s", word, a.tell(x))
	}
}
