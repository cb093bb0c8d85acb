package dating

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// A sample with the stamp and value of an earlier one is a resend, and gets that one's offset. But a clock that has
// stepped back gives its stamps again, and a steady sensor then repeats its values too. The rest of the input may tell.

// leastChanges is how often a value must change within a few samples, for its sensor not to be steady.
const leastChanges = 4

// Fresh has, by arrival, the stamps around which a message is no resend, since it gives some sensor a new value for an old stamp.
type Fresh map[sample.Time]sample.Span

// Add takes one sensor's samples, in the order in which they came.
func (f Fresh) Add(samples []Sample) {
	twice := stampedTwice(samples)
	stamps, seen := map[sample.Time]bool{}, map[saying]bool{}
	for _, s := range samples {
		if !twice.Has(s.Stamp) {
			continue
		}
		if stamps[s.Stamp] && !seen[s.saying()] {
			f[s.Arrived] = f[s.Arrived].Hull(sample.Span{From: s.Stamp - Tolerance, To: s.Stamp + Tolerance})
		}
		stamps[s.Stamp], seen[s.saying()] = true, true
	}
}

func (f Fresh) has(s *Sample) bool { return !s.isResent && f[s.Arrived].Has(s.Stamp) }

func (f Fresh) hasAny(samples []Sample) bool {
	return slices.ContainsFunc(samples, func(s Sample) bool { return f.has(&s) })
}

type saying struct {
	stamp sample.Time
	says  uint64
}

func (s *Sample) saying() saying { return saying{s.Stamp, s.Says} }

// stampedTwice returns a span with every stamp that two samples have.
func stampedTwice(samples []Sample) (span sample.Span) {
	highest := -sample.Forever
	for _, s := range samples {
		if s.Stamp <= highest {
			span = span.Hull(instant(s.Stamp))
		}
		highest = max(highest, s.Stamp)
	}
	return span
}

// resends returns, for the place of each sample that seems to be one, the place of its original.
func resends(samples []Sample, step sample.Time, fresh Fresh, echoes Echoes) map[int]int {
	twice := stampedTwice(samples)
	if twice.Empty() {
		return nil
	}
	right := liveAsSent(samples, step)
	// Where a stamp has two values, each run has its own.
	values, differs := map[sample.Time]uint64{}, map[sample.Time]bool{}
	for _, s := range samples {
		if said, had := values[s.Stamp]; had && said != s.Says {
			differs[s.Stamp] = true
		} else if twice.Has(s.Stamp) {
			values[s.Stamp] = s.Says
		}
	}
	originals, seen := map[int]int{}, map[saying]int{}
	twins := map[saying]int{} // The other run's, where both happen to have one value.
	leadsOn := func(i int) bool { return i+1 < len(samples) && samples[i].leadsTo(&samples[i+1], step) }
	isOfAnotherRun := func(i int, first *Sample) bool {
		s := &samples[i]
		if _, followsResend := originals[i-1]; s.Arrived == first.Arrived {
			return fresh.has(s) || leadsOn(i-1) && !followsResend
		}
		putRight := InFuture(first.lag(), 0) && !InFuture(s.lag(), 0) && right.Meets(instant(s.Stamp))
		return putRight && !echoes.prove(s, fresh) || fresh.has(s) && !fresh.has(first)
	}
	isNewValue := func(s *Sample) bool {
		_, repeats := seen[s.saying()]
		return !repeats && values[s.Stamp] != s.Says && differs[s.Stamp]
	}
	// A run's first message may have only one sample of it.
	beginsRun := func(i int) bool {
		return !leadsOn(i-1) && !leadsOn(i) && isTakenUp(samples, i, step, isNewValue)
	}
	// Where stamps are rounded, one has many values in one run. A birth's then shows by coming just ahead of new samples that lead up to it.
	rounded := areRounded(samples)
	wasStatedAhead := func(first, i int) bool {
		if !rounded || samples[i].Arrived-samples[first].Arrived > Tolerance || !standsAlone(samples, first, step) {
			return false
		}
		for i--; i > first && samples[i].runsOnTo(&samples[i+1], step); i-- {
			if _, resent := originals[i]; !resent {
				return true
			}
		}
		return false
	}
	inSecondRun, echoesUntil, had := false, 0, history{samples: samples}
	for i, s := range samples {
		if !twice.Has(s.Stamp) {
			inSecondRun = false
			continue
		}
		first, repeats := seen[s.saying()]
		if twin, hasTwin := twins[s.saying()]; hasTwin && lieAmongOthers(samples, i, first, step) {
			first = twin
		}
		if repeats && !leadsOn(i-1) {
			echoesUntil = endOfEchoes(samples, i, seen, step)
			switch echoes := samples[i:echoesUntil]; {
			case !fresh.hasAny(echoes):
			case had.recurs(s.Stamp, samples[echoesUntil-1].Stamp):
				echoesUntil = i
			case len(differs) > 0: // Else its values may follow from its stamps.
				copies := samples[i:endOfCopy(samples, i, echoesUntil, first, step)]
				for j, isUnique := 0, had.isUnique(copies); j < len(copies) && isUnique; j++ {
					copies[j].isResent = true
				}
			}
		}
		// One message may hold both runs. A sample is of the same as those beside it.
		carriesOn := repeats && !differs[s.Stamp] && (inSecondRun && leadsOn(i-1) || leadsOn(i) && isNewValue(&samples[i+1]) || beginsRun(i))
		inSecondRun = carriesOn || isNewValue(&s)
		switch {
		case repeats && wasStatedAhead(first, i):
			originals[first], seen[s.saying()] = i, i
		case repeats && i >= echoesUntil && !s.isResent && !differs[s.Stamp] && lieAmongOthers(samples, i, first, step):
			twins[s.saying()], seen[s.saying()] = first, i
		case i < echoesUntil, repeats && s.isResent, repeats && !carriesOn && (differs[s.Stamp] || !isOfAnotherRun(i, &samples[first])):
			originals[i] = first
		case repeats && leadsOn(i-1) && wasSentAhead(samples, first, s.Arrived, step):
			originals[first], seen[s.saying()] = i, i
		default:
			seen[s.saying()] = i
		}
	}
	return originals
}

// lieAmongOthers reports whether two samples of one stamp have other values just before or after them, each in its own message.
// They are then of two runs, whatever their own values.
func lieAmongOthers(samples []Sample, a, b int, step sample.Time) bool {
	const reach = 3 // A few in a row may be the same by chance.
	for _, side := range []int{-1, 1} {
		hasNeighbour := func(i int) bool {
			from, to := min(i, i+side), max(i, i+side)
			return from >= 0 && to < len(samples) && samples[from].leadsTo(&samples[to], step)
		}
		for n := 0; n < reach && hasNeighbour(a+n*side) && hasNeighbour(b+n*side); n++ {
			one, other := &samples[a+(n+1)*side], &samples[b+(n+1)*side]
			if one.Stamp == other.Stamp && one.Says != other.Says {
				return true
			}
		}
	}
	return false
}

// isTakenUp reports whether the next message has the stamp after a sample's, in one that passes a test.
func isTakenUp(samples []Sample, i int, step sample.Time, passes func(*Sample) bool) bool {
	later := samples[i:]
	later = later[sort.Search(len(later), func(n int) bool { return later[n].Arrived > samples[i].Arrived }):]
	for n := 0; n < len(later) && later[n].Arrived == later[0].Arrived; n++ {
		if pause := later[n].Stamp - samples[i].Stamp; pause > 0 && pause <= step*3/2 && passes(&later[n]) {
			return true
		}
	}
	return false
}

// endOfEchoes returns how far a piece that begins at some place repeats one earlier run, if its value changes too often there for a steady sensor.
func endOfEchoes(samples []Sample, start int, seen map[saying]int, step sample.Time) int {
	end, changes := start+1, 0
	for ; end < len(samples) && samples[end-1].leadsTo(&samples[end], step); end++ {
		original, repeats := seen[samples[end].saying()]
		if !repeats || samples[original].Arrived < samples[seen[samples[end-1].saying()]].Arrived-sample.Second {
			break
		}
		if original != seen[samples[end-1].saying()]+1 && lieAmongOthers(samples, end, original, step) {
			break // That is of another run.
		}
		if samples[end].Says != samples[end-1].Says {
			changes++
		}
	}
	if changes < leastChanges {
		return start
	}
	return end
}

// leadsTo reports whether another follows it in one message.
func (s *Sample) leadsTo(next *Sample, step sample.Time) bool {
	return s.Arrived == next.Arrived && followsOn(s.Stamp+1, next.Stamp, step)
}

// runsOnTo is leadsTo for rounded stamps: the other may have the same.
func (s *Sample) runsOnTo(next *Sample, step sample.Time) bool {
	return s.Arrived == next.Arrived && followsOn(s.Stamp, next.Stamp, step)
}

// standsAlone reports whether a sample with a rounded stamp has none beside it in its message.
func standsAlone(samples []Sample, i int, step sample.Time) bool {
	return (i == 0 || !samples[i-1].runsOnTo(&samples[i], step)) && !samples[i].runsOnTo(&samples[i+1], step)
}

// wasSentAhead reports whether a sample came alone after a pause, just before a later message, or leaps ahead within that.
// A gateway states its latest value so on connecting.
func wasSentAhead(samples []Sample, i int, message, step sample.Time) bool {
	came := samples[i].Arrived
	if came == message {
		return (i == 0 || samples[i].Stamp-samples[i-1].Stamp > step*3/2) && samples[i+1].Stamp < samples[i].Stamp
	}
	return message-came <= Tolerance && samples[i+1].Arrived > came && (i == 0 || came-samples[i-1].Arrived > steadyWithin)
}

// liveAsSent returns the stamps with which a sensor was live and on time, if all its samples count.
func liveAsSent(samples []Sample, step sample.Time) (stamps sample.Spans) {
	pieces, _ := cut(samples, step, -sample.Forever, func(int) bool { return true })
	for all := beats(pieces); len(all) > 0; all = all[1:] {
		if p := all[0]; OnTime(p.lag(), 0) && steadyFrom(all, step).held >= liveAfter {
			stamps.Put(sample.Span{From: p.first - steadyWithin, To: p.last + liveAfter})
		}
	}
	return stamps
}

// dateResends gives each the offset of its original, unless it came just when a clock that had stepped back would have sent it
// and may be a steady sensor's, or its message is no resend, and another run lacks just that.
func (c *Course) dateResends(samples []Sample, originals map[int]int, fresh Fresh, settled sample.Time) {
	if len(originals) == 0 {
		return
	}
	isResend := func(i int) bool {
		_, resent := originals[i]
		return resent && samples[i].Arrived > settled
	}
	var paces []*piece
	filled := slices.Clone(c.unstacked)
	for _, r := range c.runs {
		for _, p := range r {
			filled.Put(sample.Span{From: p.first + p.offset - c.step*2/3, To: p.last + p.offset + c.step*2/3})
		}
		if i := slices.IndexFunc(r, func(p *piece) bool { return p.live }); i >= 0 && (len(paces) == 0 || paces[len(paces)-1].offset != r.offset()) {
			paces = append(paces, r[i])
		}
	}
	pieces, pieceOf := cut(samples, c.step, settled, isResend)
	for i := range samples {
		if !isResend(i) {
			continue
		}
		s, first := &samples[i], &samples[originals[i]]
		s.Offset, s.Unverified = first.Offset, first.Unverified
		message := &pieces[pieceOf[i]]
		for _, r := range c.runs {
			before, after := instant(message.first+r.offset()-c.step), instant(message.last+r.offset()+c.step)
			isAmongUnstacked := filled.Meets(before) && filled.Meets(after) && (c.unstacked.Meets(before) || c.unstacked.Meets(after))
			isWithin := fresh.has(s) && !agree(r.offset(), first.Offset) && (r.under(0).Has(s.Stamp) || isAmongUnstacked)
			if isWithin && !filled.Meets(sample.Span{From: message.first + r.offset() - 1, To: message.last + r.offset()}) {
				s.Offset, s.Unverified = r.offset(), true
			}
		}
		if c.terms.Echoes.prove(s, fresh) {
			continue
		}
		for _, pace := range paces {
			steppedBack := pace.arrived > first.Arrived && pace.offset > first.Offset+Tolerance && !filled.Meets(instant(s.Stamp+pace.offset))
			if steppedBack && s.Arrived != first.Arrived && distance(message.lag(), pace.lag()) <= steadyWithin && !c.hasMostOf(message, pace.offset) {
				s.Offset, s.Unverified = pace.offset, s.Arrived < pace.arrived-liveAfter
			}
		}
	}
	keepWithMessage(samples, c.step, isResend, filled)
	if areRounded(samples) {
		keepWithSecond(samples, originals, isResend)
		keepWithCopies(samples, isResend)
	}
}

// keepWithCopies is for a seeming resend that is alone in its message. It goes with its copy on a twin's other leg,
// if that has been found to be of a second run, and both came when that run would have sent them.
func keepWithCopies(samples []Sample, isResend func(int) bool) {
	late := map[saying][]*Sample{}
	for i := range samples {
		if s := &samples[i]; isResend(i) && !OnTime(s.lag(), s.Offset) && i+1 < len(samples) && standsAlone(samples, i, sample.Second) {
			late[s.saying()] = append(late[s.saying()], s)
		}
	}
	for i := 0; i < len(samples) && len(late) > 0; i++ {
		other := &samples[i]
		for _, s := range late[other.saying()] {
			if OnTime(other.lag(), other.Offset) && OnTime(s.lag(), other.Offset) {
				s.Offset, s.Unverified = other.Offset, other.Unverified
			}
		}
	}
}

// keepWithSecond is keepWithMessage for rounded stamps. Each has many values, so two runs often share one, and its hole doesn't show.
// Among those of its message within a second of it, a seeming resend goes with the one that was new last: no copy of an earlier run has that.
func keepWithSecond(samples []Sample, originals map[int]int, isResend func(int) bool) {
	newAt := func(i int) sample.Time {
		if first, resent := originals[i]; resent {
			i = first
		}
		return samples[i].Arrived
	}
	for from, to := 0, 0; from < len(samples); from = to {
		for to++; to < len(samples) && samples[to-1].runsOnTo(&samples[to], sample.Second); {
			to++
		}
		if !slices.ContainsFunc(samples[from:to], func(s Sample) bool { return !agree(s.Offset, samples[from].Offset) }) {
			continue
		}
		latest := map[sample.Time]int{} // By stamp.
		for i := from; i < to; i++ {
			for _, near := range []sample.Time{-sample.Second, 0, sample.Second} {
				if j, found := latest[samples[i].Stamp+near]; !found || newAt(i) > newAt(j) {
					latest[samples[i].Stamp+near] = i
				}
			}
		}
		for i := from; i < to; i++ {
			if s, j := &samples[i], latest[samples[i].Stamp]; isResend(i) && newAt(j) > newAt(i) && !agree(s.Offset, samples[j].Offset) {
				s.Offset, s.Unverified = samples[j].Offset, samples[j].Unverified
			}
		}
	}
}

// keepWithMessage dates the samples that only happen to have the values of their twins from another run. They seem to be resends,
// but that parts them from the samples beside them in their message, and leaves a hole among those.
func keepWithMessage(samples []Sample, step sample.Time, isResend func(int) bool, filled sample.Spans) {
	type part struct {
		from, to int
		hasNew   bool
	}
	var parts []part // Each is of one message and offset.
	for i := range samples {
		if i == 0 || !samples[i-1].leadsTo(&samples[i], step) || !agree(samples[i-1].Offset, samples[i].Offset) {
			parts = append(parts, part{from: i})
		}
		p := &parts[len(parts)-1]
		p.to, p.hasNew = i+1, p.hasNew || !isResend(i)
	}
	join := func(own, other part, beside Sample) {
		there := sample.Span{From: samples[own.from].Stamp + beside.Offset - 1, To: samples[own.to-1].Stamp + beside.Offset}
		if own.hasNew || samples[own.from].isResent || !other.hasNew && other.to-other.from <= own.to-own.from || filled.Meets(there) {
			return
		}
		for i := own.from; i < own.to; i++ {
			samples[i].Offset, samples[i].Unverified = beside.Offset, beside.Unverified
		}
	}
	for n := 1; n < len(parts); n++ {
		if last, next := &samples[parts[n].from-1], &samples[parts[n].from]; last.leadsTo(next, step) {
			join(parts[n], parts[n-1], *last)
			join(parts[n-1], parts[n], *next)
		}
	}
}

// hasMostOf reports whether most of a piece's stamps came after it, with other values, from the clock that has some offset. It is then not of that clock.
func (c *Course) hasMostOf(p *piece, offset sample.Time) bool {
	var stamps sample.Spans
	own := sample.Span{From: p.first - c.step, To: p.last}
	for _, r := range c.runs {
		if r.offset() != offset || r.under(0).Clip(own).Empty() {
			continue
		}
		for _, other := range r {
			if other.arrived > p.arrived {
				stamps.Put(sample.Span{From: other.first - c.step, To: other.last}.Clip(own))
			}
		}
	}
	return !hasRoom(stamps, own)
}
