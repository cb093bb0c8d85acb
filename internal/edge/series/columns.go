package series

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A periodic sensor nearly always has one sample for each time, however late, often and out of order those have come. A read
// decodes such entries once, into a flat column for each sensor, and passes over the copies. That gives what a group would.
// Only a sensor with something to decide is unpacked for a group's methods, by itself, and in a buffer that the next takes over.

// columns is the samples of a periodic kind's field entries. It is part of a room, and nothing that a read returns points into it.
type columns struct {
	// group has no samples, only the shape and the entries' timings.
	group
	span sample.Span
	all  []sensorColumn
	// sources has what samples share besides their sensors, times and values. An entry has one or a few.
	sources  []logged
	unpacked []logged
}

type sensorColumn struct {
	samples []flatSample // By rising time.
	// untimely is when it was heard in the span, other than at its samples' times.
	untimely []sample.Time
	// resent has the whole seconds of which it has had a copy. If its times are rounded, that is another sample of that second.
	resent []sample.Time
}

type flatSample struct {
	at     sample.Time
	value  float64
	source uint32
	order  uint32 // Of arrival. It is that of the first copy.
}

// readFlat is Read. It reports false if only a group can tell what the entries say.
func (r *room) readFlat(entries []log.Entry, shape Shape, span sample.Span, heard bool) (Stretch, bool) {
	isOther := func(e log.Entry) bool { return (e.Form != log.Field || e.Flags != 0) && e.Kinds.Has(shape.Kind) }
	if shape.OnChange || span.Empty() || slices.ContainsFunc(entries, isOther) {
		return Stretch{}, false
	}
	own, wide := distinct(entries, shape.Kind, func(*log.Entry) bool { return true }), sample.Span{From: -sample.Forever, To: sample.Forever}
	if heard {
		wide = Around(shape, span)
	}
	c := &r.flat
	c.shape, c.span = shape, span
	for context := c.contextIn(own).Clip(wide); ; context = wide {
		if !c.decode(own, context, heard) {
			return Stretch{}, false
		}
		isWhole := !slices.ContainsFunc(own, func(e *log.Entry) bool { return bears(e, wide) && !bears(e, context) })
		if isWhole || !slices.ContainsFunc(c.all, c.mayHaveGap) {
			break
		}
	}
	out := Stretch{Span: span}
	if !c.judge(&out) {
		return Stretch{}, false
	}
	out.Runs = r.encodeFlat()
	if heard {
		r.hearFlat(&out)
	}
	return out, true
}

func bears(e *log.Entry, context sample.Span) bool { return !e.Span.Clip(context).Empty() }

// contextIn returns the span whose entries bear on the read, unless some sensor turns out to have a gap.
func (c *columns) contextIn(all []*log.Entry) sample.Span {
	margin := c.shape.margin()
	near := sample.Span{From: c.span.From - margin - 1, To: c.span.To + margin}
	var hull sample.Span
	anyLate, anyOnTime := false, false
	for _, e := range all {
		onTime := sample.Span{From: e.Arrived - records.OnTime - 1, To: e.Arrived + records.OnTime}
		anyOnTime = anyOnTime || bears(e, onTime)
		if bears(e, near) {
			hull, anyLate = hull.Hull(e.Span), anyLate || e.Span.Clip(onTime) != e.Span || e.Timing != ""
		}
	}
	switch {
	case hull.From > c.span.From || hull.To < c.span.To-margin:
		return sample.Span{From: -sample.Forever, To: sample.Forever}
	case anyLate && anyOnTime: // A later sample may prove their times, unless earlier ones show two runs of their clock.
		return sample.Span{From: near.From - (twoRunsAmong+4)*margin, To: sample.Forever}
	}
	return near
}

// decode takes the samples of the entries that meet a span, and the hearings of all. Those are in order of arrival.
func (c *columns) decode(all []*log.Entry, context sample.Span, heard bool) bool {
	type placed struct {
		*log.Entry
		order uint32
	}
	list, size, hull := make([]placed, 0, len(all)), 0, sample.Span{}
	for _, e := range all {
		if bears(e, context) {
			list, size, hull = append(list, placed{e, uint32(size)}), size+len(e.Data), hull.Hull(e.Span)
		}
	}
	if size > math.MaxInt32 {
		return false
	}
	// In this order a backlog and the live samples beside it are only appended.
	slices.SortFunc(list, func(a, b placed) int {
		return cmp.Or(cmp.Compare(a.Span.From, b.Span.From), cmp.Compare(a.order, b.order))
	})
	c.reset(int(min(hull.Len()/max(1, c.shape.Period)+2, sample.Time(size/usualSize/max(1, c.shape.Sensors)))))
	for _, e := range list {
		if c.noteTiming(e.Entry); !c.add(e.Entry, e.order, heard && hasUntimelyIn(e.Entry, c.span)) {
			return false
		}
	}
	for _, e := range all {
		if heard && !bears(e, context) && hasUntimelyIn(e, c.span) {
			for r := range readingsOf(e, c.shape.Kind) {
				c.hear(r, e.Arrived)
			}
		}
	}
	return len(c.sources) > 0
}

// reset empties the columns, and has room for so many samples in each.
func (c *columns) reset(rows int) {
	c.sources, c.unverified = c.sources[:0], nil
	c.all = slices.Grow(c.all[:0], c.shape.Sensors)[:c.shape.Sensors]
	for i := range c.all {
		own := &c.all[i]
		*own = sensorColumn{samples: emptied(own.samples, rows), untimely: own.untimely[:0], resent: own.resent[:0]}
	}
}

func (c *columns) add(e *log.Entry, order uint32, hears bool) bool {
	for kind, section := range e.FieldSections {
		if kind != c.shape.Kind {
			continue
		}
		in := openBody(log.SectionBody(section))
		for isFirst := true; !in.done(); isFirst = false {
			isNew := isFirst || in.nextHasDetails()
			if in.next(); isNew && !c.addSource(e, &in.Reading) {
				return false
			}
			if hears {
				c.hear(&in.Reading, e.Arrived)
			}
			if int(in.Sensor) >= len(c.all) || c.shape.Rewired != "" && c.shape.Rewired.Outdate(&in.Reading) {
				continue
			}
			own, next := &c.all[in.Sensor], flatSample{in.Farm(), in.Value, uint32(len(c.sources) - 1), order}
			if order++; len(own.samples) == 0 || own.samples[len(own.samples)-1].at < next.at {
				own.samples = append(own.samples, next)
			} else if !c.insert(own, next) {
				return false
			}
		}
	}
	return true
}

// addSource takes a reading whose details may differ from the last one's. It reports whether it is a sample that fits a column.
func (c *columns) addSource(e *log.Entry, r *Reading) bool {
	source := logged{Reading: *r, arrived: e.Arrived, entry: e.ID}
	source.Sensor, source.Time, source.Value = 0, 0, 0
	if n := len(c.sources); n == 0 || c.sources[n-1] != source {
		c.sources = append(c.sources, source)
	}
	return (r.HasTime() || r.Mode == Polled) && r.isHeard()
}

// insert takes a sample that doesn't follow the column's last. It reports whether that is a copy, or has a place near the end.
func (c *columns) insert(own *sensorColumn, next flatSample) bool {
	const mostMoved = 256
	i := own.countThrough(next.at - 1)
	had := &own.samples[i]
	if had.at != next.at {
		own.samples = slices.Insert(own.samples, i, next)
		return len(own.samples)-i < mostMoved
	}
	first, second := &c.sources[had.source], &c.sources[next.source]
	if first.Mode == Polled && second.Mode == Polled && first.Offset == second.Offset { // A slot has one, whatever their values.
		if cmp.Or(cmp.Compare(first.polledIn(), second.polledIn()), cmp.Compare(next.order, had.order)) < 0 {
			*had = next
		}
		return true
	}
	isSame := math.Float64bits(had.value) == math.Float64bits(next.value) && first.Offset == second.Offset && first.Quality == second.Quality
	if !isSame || !first.HasTime() || !second.HasTime() {
		return false
	}
	if next.order < had.order {
		*had = next
	}
	if (next.at-first.Offset)%sample.Second != 0 {
		return true
	}
	own.resent = append(own.resent, next.at)
	return !first.hasLeg() && !second.hasLeg()
}

// countThrough counts the samples up to a time. A copy is mostly of the last few.
func (own *sensorColumn) countThrough(t sample.Time) int {
	lo, hi := len(own.samples), len(own.samples)
	for step := 1; lo > 0 && own.samples[lo-1].at > t; step *= 4 {
		lo, hi = max(0, lo-step), lo-1
	}
	return lo + sort.Search(hi-lo, func(i int) bool { return own.samples[lo+i].at > t })
}

func (own *sensorColumn) within(span sample.Span) []flatSample {
	return own.samples[own.countThrough(span.From):own.countThrough(span.To)]
}

func (c *columns) hear(r *Reading, arrived sample.Time) {
	at, isHeard := r.heardUntimely(arrived)
	if !isHeard || int(r.Sensor) >= len(c.all) || !c.span.Has(at) || c.shape.Rewired.Outdate(r) {
		return
	}
	if own := &c.all[r.Sensor]; len(own.untimely) == 0 || own.untimely[len(own.untimely)-1] != at {
		own.untimely = append(own.untimely, at)
	}
}

// mayHaveGap reports false if a sensor's steps show that it has every sample that is due in the span.
func (c *columns) mayHaveGap(own sensorColumn) bool {
	lo, hi := own.countThrough(c.span.From), own.countThrough(c.span.To)
	if lo == 0 {
		return true
	}
	longest, last := longestStep(c.shape.Period), own.samples[lo-1].at
	for _, s := range own.samples[lo:min(hi+1, len(own.samples))] {
		if s.at-last > longest {
			return true
		}
		last = s.at
	}
	return last < c.span.To && (slices.Contains(own.resent, last) || last+sample.Clearance(c.shape.Period) < c.span.To)
}

// mayBeRounded reports whether a resent sample is the last before a long step.
func (own *sensorColumn) mayBeRounded(period sample.Time) bool {
	return slices.ContainsFunc(own.resent, func(at sample.Time) bool { return own.countThrough(at) == own.countThrough(at+longestStep(period)) })
}

// mayHaveSpares reports whether some sample's neighbours leave no room for it.
func (own *sensorColumn) mayHaveSpares(period sample.Time) bool {
	for i := 2; i < len(own.samples); i++ {
		if own.samples[i].at-own.samples[i-2].at <= longestStep(period) {
			return true
		}
	}
	return false
}

// judge gives a stretch its holes and caveats. It reports false if some sensor's clock may have been rounded or have stepped back,
// or two edges have stamped its samples differently.
func (c *columns) judge(out *Stretch) bool {
	var gaps sample.Spans
	isOdd := func(l logged) bool { return l.Offset != 0 || l.Status != 0 || l.Guess != 0 || l.Mode == Polled }
	mayHaveRivals := hasSeveralSessions(c.sources)
	isPlain := len(c.unverified) == 0 && !slices.ContainsFunc(c.sources, isOdd)
	for i := range c.all {
		own, before := &c.all[i], len(gaps)
		mayHaveGap := c.mayHaveGap(*own)
		if mayHaveGap && own.mayBeRounded(c.shape.Period) || c.hasOverlaid(i) || mayHaveRivals && own.mayHaveSpares(c.shape.Period) {
			return false
		}
		if mayHaveGap {
			gaps = c.unpack(i, own.samples).appendGaps(gaps, c.span, &c.shape, i)
		}
		if len(own.samples) > 0 {
			out.Silences = appendSilence(out.Silences, i, gaps[before:])
		}
		if isPlain {
			out.Caveats = c.appendLate(out.Caveats, i)
		} else {
			s := c.unpack(i, own.samples)
			out.Caveats = c.appendStatuses(c.appendTimings(out.Caveats, s, i, c.span), s, i, c.span)
		}
	}
	out.Holes, out.Caveats = holesOf(gaps, c.shape.Sensors), out.Caveats.Joined()
	return true
}

// appendLate is group.appendTimings, for samples that have no offset and are of one run of their clock.
func (c *columns) appendLate(list records.Caveats, index int) records.Caveats {
	own, reach := &c.all[index], c.shape.reach()
	samples, lo, hi := own.samples, own.countThrough(c.span.From), own.countThrough(c.span.To)
	arrived := func(i int) sample.Time { return c.sources[samples[i].source].arrived }
	isOnTime := func(i int) bool { return max(arrived(i)-samples[i].at, samples[i].at-arrived(i)) <= records.OnTime }
	leadsOn := func(i int) bool {
		return i+1 < len(samples) && arrived(i+1) >= arrived(i)-records.OnTime && samples[i+1].at-samples[i].at <= c.shape.Period+records.OnTime
	}
	last := hi - 1
	for last >= 0 && !isOnTime(last) && leadsOn(last) {
		last++
	}
	late, proved := records.Caveat{First: index, Count: 1, Timing: records.Unverified}, false
	for i := last; i >= max(0, lo-1); i-- {
		if proved = isOnTime(i) || proved && leadsOn(i); proved || i >= hi {
			continue
		}
		held, lag := sample.Span{From: samples[i].at - 1, To: samples[i].at - 1 + reach}, max(0, arrived(i)-samples[i].at)
		if i+1 < len(samples) {
			held.To = min(held.To, samples[i+1].at-1)
		}
		switch held = held.Clip(c.span); {
		case held.Empty():
		case held.To == late.Span.From:
			late.Span.From, late.LeastLag, late.Lag = held.From, min(late.LeastLag, lag), max(late.Lag, lag)
		default:
			list = list.Append(late)
			late.Span, late.LeastLag, late.Lag = held, lag, lag
		}
	}
	return list.Append(late)
}

// unpack returns some samples of a sensor as a group would have them. That is good until the next.
func (c *columns) unpack(index int, samples []flatSample) *sensor {
	c.unpacked = emptied(c.unpacked, len(samples))[:len(samples)]
	for i, s := range samples {
		l := &c.unpacked[i]
		*l = c.sources[s.source]
		l.Sensor, l.Time, l.Value, l.place = uint16(index), s.at-l.Offset, s.value, int32(s.order)
	}
	return &sensor{period: c.shape.Period, kept: c.unpacked, settled: len(samples)}
}

// hasOverlaid reports whether some sample of a sensor came over a time that earlier arrivals had filled.
func (c *columns) hasOverlaid(index int) bool {
	samples := c.all[index].samples
	for next := 1; next < len(samples); next++ {
		if samples[next].order > samples[next-1].order {
			continue
		}
		from := max(0, next-2*neighbours)
		near := c.unpack(index, samples[from:min(next+neighbours, len(samples))])
		for i := max(0, next-neighbours); i < next; i++ {
			if near.overlaid(i-from, near.period) != nil {
				return true
			}
		}
	}
	return false
}

// encodeFlat returns the columns' samples in the span, and leaves their times in the served frame.
func (r *room) encodeFlat() []byte {
	c, served := &r.flat, &r.served
	count := 0
	for i := range c.all {
		count += len(c.all[i].within(c.span))
	}
	served.reset()
	served.offset, served.times, served.values = c.sources[0].Offset, emptied(served.times, count), emptied(served.values, count)
	for i := range c.all {
		for _, s := range c.all[i].within(c.span) {
			served.times, served.values = append(served.times, s.at), append(served.values, s.value)
		}
		served.ends = append(served.ends, uint32(len(served.times)))
	}
	if !slices.ContainsFunc(c.sources, func(l logged) bool { return l.Quality != 0 || l.Offset != served.offset }) {
		served.wide = slices.ContainsFunc(served.values, sample.IsWide)
		return served.encode(c.shape.Kind, r)
	}
	points := r.emptyColumns(len(c.all))
	for i := range points {
		for _, s := range c.all[i].within(c.span) {
			source := &c.sources[s.source]
			points[i] = append(points[i], sample.Point{Time: s.at, Offset: source.Offset, Value: s.value, Quality: source.servedQuality(), Incarnation: sample.Unnumbered})
		}
	}
	return r.pack(c.shape.Kind, points)
}

// hearFlat follows encodeFlat, and gives a stretch what group.hearings would.
func (r *room) hearFlat(out *Stretch) {
	c := &r.flat
	r.heard.reset()
	for i := range c.all {
		for _, s := range c.all[i].within(c.span) {
			if timelyFor(c.sources[s.source].arrived).Has(s.at) {
				r.heard.times = append(r.heard.times, s.at)
			}
		}
		r.heard.endHearings(c.all[i].untimely)
	}
	if out.HeardApart = !slices.Equal(r.served.ends, r.heard.ends) || !slices.Equal(r.served.times, r.heard.times); out.HeardApart {
		out.Heard = r.heard.encodeHearings(c.shape.Kind, r)
	}
}
