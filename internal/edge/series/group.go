package series

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Read returns what some entries say of a span. It takes them in any order, with repeats, and ignores
// those of other kinds. Give it all that the log has for Around(shape, span), by arrival too if heard
// is set: then a span read in parts has the same samples as one read whole.
// The stretch may share memory with the entries.
func Read(entries []log.Entry, shape Shape, span sample.Span, heard bool) Stretch {
	own := roomFor(samplesIn(entries))
	stretch, isFlat := own.readFlat(entries, shape, span, heard)
	if own.leave(); isFlat {
		return stretch
	}
	if !heard || shape.OnChange {
		return readAny(entries, shape, span, heard)
	}
	return readAny(bearingOn(entries, Around(shape, span)), shape, span, heard, untimelyIn(entries, shape, span)...)
}

// bearingOn leaves out the plain field entries that lie outside a span.
func bearingOn(entries []log.Entry, context sample.Span) []log.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e log.Entry) bool {
		return e.Form == log.Field && e.Flags == 0 && e.Span.Clip(context).Empty()
	})
}

// readAny is Read, with no short cut. It takes the hearings of entries that have been left out.
func readAny(entries []log.Entry, shape Shape, span sample.Span, heard bool, untimely ...cell) Stretch {
	room := roomFor(samplesIn(entries))
	defer room.leave()
	g := room.gather(entries, shape)
	for i := range untimely {
		if c := &untimely[i]; span.Has(c.at) {
			g.hearUntimely(int(c.sensor), c.at)
		}
	}
	return g.read(span, heard)
}

// Around returns the span whose entries bear on a span.
func Around(shape Shape, span sample.Span) sample.Span {
	back := shape.memory()
	return sample.Span{From: span.From - back, To: min(span.To+back+shape.reach(), sample.Forever)}
}

// memory is how long after its time a periodic sample, or a sign of life, can make a difference.
func (shape Shape) memory() sample.Time {
	if shape.OnChange {
		return shape.reach() + shortestPaceMemory + NudgeRoom
	}
	return shape.reach() + paceMemory(shape.Period) + NudgeRoom
}

// Latest returns each sensor's last sample, with a zero time if it has none.
func Latest(had []log.Entry, shape Shape) []sample.Point {
	g := gather(had, shape)
	latest := make([]sample.Point, shape.Sensors)
	for i := range g.sensors {
		if kept := g.sensors[i].served().kept; len(kept) > 0 {
			latest[i] = kept[len(kept)-1].point()
		}
	}
	var points []sample.Point
	for _, b := range g.batches {
		for r := range sample.Runs(b.runs) {
			row := r.Rows(r.Count-1, r.Count)
			for s := r.First; s < min(shape.Sensors, r.First+r.Sensors); s++ {
				points = row.AppendPoints(points[:0], s)
				if points[0].Time >= latest[s].Time {
					latest[s] = points[0]
				}
			}
		}
	}
	return latest
}

// group is what some entries say of one kind on one turbine. It doesn't depend on the order in which they were added.
type group struct {
	shape       Shape
	batches     batches
	sensors     []sensor // Nil until there is a field reading.
	origins     lastvalue.Lives
	reporters   []reporter
	clocks      map[lastvalue.Origin]*clock
	voided      map[log.ID]bool
	stalls      map[log.ID]sample.Span
	emptied     sample.Spans // Of the Void entries.
	vacancies   []vacancy
	refutations []refutation
	overtakings overtakings
	// hasStatuses says that some sample has had a status code, or a guess.
	hasStatuses bool
	// unverified has the end of each entry that dating has marked so.
	unverified map[log.ID]sample.Time
	// untimely has one for each sensor. It is nil until a sample is.
	untimely []untimely
	still    still

	doubtedThrough sample.Time // A feed's owner may set it.
	forgot         sample.Time // When forget last went through the sensors.
	// columns, unsure and moved are of the last span whose points were read.
	columns  [][]sample.Point
	silences []Silence // Of the last span that was read.
	unsure   records.Caveats
	moved    sample.Spans
	spare    [][]logged // Buffers for its sensors' samples.
}

func gather(entries []log.Entry, shape Shape) *group {
	g := &group{shape: shape}
	g.addAll(entries)
	return g
}

func (g *group) addAll(entries []log.Entry) {
	all := distinct(entries, g.shape.Kind, func(*log.Entry) bool { return true })
	if len(all) > 0 && all[0].Form == log.Batch {
		g.batches = slices.Grow(g.batches, len(all))
	}
	for _, e := range voidsFirst(all) {
		g.add(e)
	}
	g.settle()
}

// distinct returns one copy of each entry of a kind that passes a test, in order of arrival.
func distinct(entries []log.Entry, kind sample.KindID, test func(*log.Entry) bool) []*log.Entry {
	list := make([]*log.Entry, 0, len(entries))
	for i := range entries {
		if e := &entries[i]; e.Kinds.Has(kind) && test(e) {
			list = append(list, e)
		}
	}
	slices.SortFunc(list, func(a, b *log.Entry) int { return byArrival(arrivalOf(a), arrivalOf(b)) })
	return slices.CompactFunc(list, func(a, b *log.Entry) bool {
		named := a.ID != log.ID{}
		return named && a.ID == b.ID && a.Arrived == b.Arrived
	})
}

// add takes an entry. Call settle before reading.
func (g *group) add(e *log.Entry) {
	switch {
	case !e.Kinds.Has(g.shape.Kind):
	case e.Flags&log.Void != 0:
		g.endStill()
		g.addVoid(e)
	case e.Form == log.Batch:
		g.addBatch(partOf(e))
	default:
		g.addField(e)
	}
}

func (g *group) addBatch(p part) {
	own := *p.Entry
	own.Data = p.data
	b := batchOf(&own, g.shape.Kind)
	g.batches = append(g.batches, b)
	g.hearUntimelyBatch(&b)
}

// addField returns the earliest time that the entry's readings speak of.
func (g *group) addField(e *log.Entry) sample.Time {
	earliest := sample.Forever
	if g.shape.OnChange && e.Flags == 0 {
		g.addSign(e, &Reading{Mode: Alive})
	}
	g.noteTiming(e)
	place, id := int32(0), e.ID
	lastSensor, lastTime := uint16(0), sample.Forever
	for kind, section := range e.FieldSections {
		if kind != g.shape.Kind {
			continue
		}
		if e.Flags&log.Carry != 0 {
			for l := range carried(log.SectionBody(section)) {
				g.addCarried(e, l)
			}
			continue
		}
		for r := range Readings(log.SectionBody(section)) {
			if g.shape.Rewired.Outdate(&r) {
				continue
			}
			switch r.Mode {
			case Named, Released:
				continue
			case takenBy:
				id.Taker = math.Float64bits(r.Value)
				continue
			case Alive:
				g.addSign(e, &r)
				continue
			}
			g.addReading(logged{Reading: r, arrived: e.Arrived, entry: id, place: place, opens: r.Sensor == lastSensor && r.Time > lastTime})
			place, lastSensor, lastTime = place+1, r.Sensor, r.Time
			earliest = min(earliest, g.bearsFrom(&r))
			if !r.IsSample() {
				continue
			}
			if at, isHeard := r.heardUntimely(e.Arrived); isHeard {
				g.hearUntimely(int(r.Sensor), at)
			}
			if g.shape.OnChange {
				g.addSign(e, &r)
			}
		}
	}
	return earliest
}

func (g *group) addReading(l logged) {
	g.endStill()
	g.noteReporter(&l)
	switch {
	case l.Mode == Stalled:
		g.addStall(l)
	case !l.IsSample():
		g.addNotice(&l)
	case int(l.Sensor) >= g.shape.Sensors: // The catalogue no longer has it.
	case g.isVoided(&l), g.overtakings != nil && g.overtakings.takeBack(&l.Reading):
		g.sensor(l.Sensor)
	default:
		s := g.sensor(l.Sensor)
		g.refute(&l)
		s.add(l)
		g.hasStatuses = g.hasStatuses || l.status() != 0 || l.Guess != 0
		if g.shape.OnChange {
			s.hasFailures = s.hasFailures || l.isFailure()
			s.addReport(&l)
		}
	}
}

func (g *group) sensor(index uint16) *sensor {
	if g.sensors == nil {
		g.sensors = make([]sensor, g.shape.Sensors)
		for i := range min(len(g.sensors), len(g.spare)) {
			g.sensors[i].kept = g.spare[i][:0]
		}
	}
	if !g.shape.OnChange {
		g.sensors[index].period = g.shape.Period
	} else {
		g.sensors[index].sampledWithin = longestStep(min(g.shape.Period, sample.Second))
	}
	return &g.sensors[index]
}

func (g *group) settle() {
	g.batches = g.batches.settled()
	for i := range g.sensors {
		g.sensors[i].settle()
	}
}

func (g *group) read(span sample.Span, heard bool) Stretch {
	out := Stretch{Span: span}
	if span.Empty() {
		return out
	}
	out.Caveats = g.batches.timings(span, g.shape.Sensors)
	if g.sensors == nil && !g.batches.overlap(span) && !g.mayBeRetold(span) {
		out.Runs, out.Holes = g.batches.join(span), g.batches.holes(span)
		if heard && g.anyUntimely(span) {
			out.Heard, out.HeardApart = g.batchHearings(span), true
		}
		return out
	}
	var points [][]sample.Point
	points, out.Holes = g.points(span)
	out.Runs, out.Silences, out.Rounded = g.pack(points), g.silences, g.roundedIn(span)
	out.Caveats, out.Emptied = slices.Concat(out.Caveats, g.timings(span), g.statuses(span), g.unsure).Joined(), g.moved
	if heard && !g.heardAsSent(span) {
		hearings := g.hearings(span)
		out.HeardApart = !slices.EqualFunc(points, hearings, isHeardAsServed)
		if out.HeardApart {
			out.Heard = g.pack(hearings)
		}
	}
	return out
}

func (g *group) pack(sensors [][]sample.Point) []byte {
	samples := 0
	for _, points := range sensors {
		samples += len(points)
	}
	room := roomFor(samples)
	defer room.leave()
	return room.pack(g.shape.Kind, sensors)
}

// points returns each sensor's samples in a span, which are good until the next call, and the span's holes.
func (g *group) points(span sample.Span) ([][]sample.Point, []Hole) {
	if len(g.batches) == 0 {
		return g.fieldPoints(span)
	}
	wider := sample.Span{From: span.From - NudgeRoom, To: span.To}
	points, fieldHoles := g.fieldPoints(wider)
	for i, numbered := range g.batches.points(g.shape.batchesAround(span), g.shape.Sensors) {
		if g.shape.OnChange {
			numbered = withoutRetold(numbered)
			points[i] = withoutBatched(points[i], numbered)
		}
		merged := merge(append(numbered, points[i]...))
		points[i] = slices.DeleteFunc(merged, func(p sample.Point) bool { return !span.Has(p.Time) })
	}
	var holes []Hole
	for _, uncovered := range g.batches.holes(span) {
		for _, missing := range fieldHoles {
			hole := uncovered
			hole.Span, hole.Some, hole.Doubted = hole.Span.Clip(missing.Span), missing.Some, missing.Doubted
			if !hole.Span.Empty() {
				holes = append(holes, hole)
			}
		}
	}
	return points, holes
}

func (g *group) fieldPoints(span sample.Span) ([][]sample.Point, []Hole) {
	if g.columns == nil {
		g.columns = make([][]sample.Point, g.shape.Sensors)
	}
	var gaps, doubts sample.Spans
	g.unsure, g.moved, g.silences = nil, nil, nil
	for i := range g.columns {
		points, before := g.columns[i][:0], len(gaps)
		switch {
		case g.sensors == nil:
			gaps = append(gaps, span)
		case g.shape.OnChange:
			var v lastvalue.Verdict
			points, v = g.appendChanges(points, i, span)
			points = g.dropRestatedByBatches(points)
			gaps, doubts, g.unsure = append(gaps, v.Unknown...), doubts.Union(v.Doubted), append(g.unsure, v.Unsure...)
		default:
			points = g.sensors[i].appendPeriodic(points, span, g.shape.Period)
			gaps = g.sensors[i].appendGaps(gaps, span, &g.shape, i)
		}
		g.columns[i] = points
		if g.sensors != nil && len(g.sensors[i].kept) > 0 { // Anybody can see that the others are silent.
			g.silences = appendSilence(g.silences, i, gaps[before:])
			g.moved = g.moved.Add(g.sensors[i].spares(span))
		}
	}
	holes := g.markEmptied(holesOf(gaps, g.shape.Sensors))
	return g.columns, g.blameFarm(mark(holes, doubts, func(h *Hole) { h.Doubted = true }))
}

// dropRestatedByBatches ends a field value wherever a batch source speaks for the kind, and restates for itself.
func (g *group) dropRestatedByBatches(points []sample.Point) []sample.Point {
	if len(g.batches) == 0 {
		return points
	}
	return slices.DeleteFunc(points, func(p sample.Point) bool {
		return p.Quality&sample.Restated != 0 && slices.ContainsFunc(g.batches, func(b batch) bool { return b.span.Has(p.Time) })
	})
}

// holesOf turns the gaps of all of a group's sensors into its holes.
func holesOf(gaps sample.Spans, sensors int) []Hole {
	type edge struct {
		at     sample.Time
		change int
	}
	var edges []edge
	for _, gap := range gaps {
		edges = append(edges, edge{gap.From, 1}, edge{gap.To, -1})
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	var holes []Hole
	missing := 0
	for i := 0; i+1 < len(edges); i++ {
		missing += edges[i].change
		span := sample.Span{From: edges[i].at, To: edges[i+1].at}
		some, last := missing < sensors, len(holes)-1
		switch {
		case missing == 0 || span.Empty():
		case last >= 0 && holes[last].Span.To == span.From && holes[last].Some == some:
			holes[last].Span.To = span.To
		default:
			holes = append(holes, Hole{Span: span, Reason: records.SourceSilent, Open: true, Some: some})
		}
	}
	return holes
}

// forget drops what no longer bears on the time after t.
func (g *group) forget(t sample.Time) {
	needed := g.shape.batchesAround(sample.Span{From: t, To: t})
	g.batches = slices.DeleteFunc(g.batches, func(b batch) bool { return b.span.To <= needed.From })
	for i := range g.untimely {
		g.untimely[i].forget(t)
	}
	if !slices.ContainsFunc(g.untimely, func(u untimely) bool { return u.times != nil }) {
		g.untimely = nil
	}
	if t < g.forgot+sample.Second {
		return
	}
	g.forgot = t
	g.endStill()
	t -= g.shape.memory()
	maps.DeleteFunc(g.unverified, func(_ log.ID, end sample.Time) bool { return end < t })
	maps.DeleteFunc(g.stalls, func(_ log.ID, stall sample.Span) bool { return stall.To < t })
	g.overtakings.forget(t)
	if g.shape.OnChange {
		g.forgetNotices(t)
	}
	for i := range g.sensors {
		g.sensors[i].forget(t)
	}
}
