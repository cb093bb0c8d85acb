package dating

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Changes are too rare to show a pace or a break, so they go by periodic samples. But a gateway may relay
// several devices, each with its own clock. So a change follows only a sensor whose offset the change before it had.

// Changes sets the offsets of a report-on-change sensor's samples, which are in the order in which they came.
// Its guides are periodic sensors of its gateway, and its kin the rest.
// It returns the offset for the next, and the first stamp that it is for. There must be a sample.
func Changes(samples []Sample, guides []Course, kin []records.SensorID, terms Terms) records.Clock {
	admin := records.LastAdminClock(terms.Clocks)
	settled := max(terms.Settled, admin.At)
	f := follower{sensor: terms.Sensor, guides: guides, kin: kin, clocks: terms.Clocks, admin: admin}
	var changes []*Sample
	originals := map[saying]*Sample{}
	for i := range samples {
		s := &samples[i]
		if originals[s.saying()] == nil && f.last != nil && s.Stamp == f.last.Stamp { // A change of quality may keep its value's stamp, and shows nothing of the clock.
			originals[s.saying()] = f.last
		}
		if originals[s.saying()] != nil {
			continue
		}
		if s.Arrived > settled {
			s.Offset, s.Unverified = f.date(s)
		}
		if f.last == nil || s.farm() >= f.last.farm() {
			f.last = s
		}
		originals[s.saying()], changes = s, append(changes, s)
	}
	// No offset may put a change after one that both its stamp and its arrival precede. Nor does a clock step within a burst.
	// But a backlog may come in any order, so the guides have the last word.
	for i := len(changes) - 2; i >= 0 && changes[i].Arrived > settled; i-- {
		s, next := changes[i], changes[i+1]
		provesMore := next.Offset < s.Offset && s.Offset < next.Offset/2 && next.Arrived-s.Arrived <= Tolerance
		if s.Stamp <= next.Stamp && (s.farm() > next.farm() || provesMore) && f.fit(s, next.Offset) >= f.fit(s, s.Offset) {
			s.Offset = next.Offset
		}
	}
	if len(guides) == 0 {
		markBeforeProofs(changes, settled)
	}
	for i := range samples {
		if s := &samples[i]; s.Arrived > settled {
			first := originals[s.saying()]
			s.Offset, s.Unverified = first.Offset, s == first && s.Unverified
		}
	}
	return f.next()
}

// markBeforeProofs marks the changes that seemed on time, just before another proved their clock fast.
func markBeforeProofs(changes []*Sample, settled sample.Time) {
	proved := sample.Forever
	for _, s := range slices.Backward(changes) {
		if InFuture(s.lag(), 0) {
			proved = s.Arrived
		} else if s.Arrived > settled && s.Offset == 0 && OnTime(s.lag(), 0) && proved-s.Arrived <= Tolerance {
			s.Unverified = true
		}
	}
}

// MayFollowLater reports whether the clock that Changes has returned only seems to be put right, which its guides may yet disprove.
func MayFollowLater(clock records.Clock, guides []Course) bool {
	return clock.Offset == doubtful && len(guides) > 0
}

// follower dates one sensor's changes, each by the one before.
type follower struct {
	sensor records.SensorID
	guides []Course
	kin    []records.SensorID
	clocks []records.Clock
	admin  records.Clock
	last   *Sample // Nil before the first.
}

// own returns the offset that the sensor has had.
func (f *follower) own() sample.Time {
	if f.last == nil || f.last.Arrived <= f.admin.At {
		return f.admin.Offset
	}
	return f.last.Offset
}

func (f *follower) date(s *Sample) (offset sample.Time, unverified bool) {
	switch own, beside := f.own(), f.beside(s); {
	case beside == nil, s.outlasts(beside):
	case !OnTime(s.lag(), own), beside.arrived == s.Arrived, agree(beside.offset, own):
		return beside.offset, beside.unverified
	case own == 0 && distance(beside.arrived, s.Arrived) <= sample.Second:
		return 0, true // A fast clock's backlog passes through the present.
	}
	if own := f.own(); own < 0 && OnTime(s.lag(), 0) && f.isStillFast(s, own) { // It lies in a gap of theirs.
		return own, false
	}
	offset = f.alone(s)
	return offset, offset == 0 && f.kinFoundFast(s)
}

// outlasts reports whether a change came at its own stamp, and after the last of a fast clock's piece's chain. That clock may have been put right.
func (s *Sample) outlasts(p *piece) bool {
	isLater := func(other *piece) bool { return other.arrived >= s.Arrived }
	return p.offset < 0 && OnTime(s.lag(), 0) && s.Arrived-p.arrived > Tolerance && !slices.ContainsFunc(p.chain.pieces, isLater)
}

// isStillFast reports whether a guide's next run after a change proves its clock to be as fast as before.
func (f *follower) isStillFast(s *Sample, offset sample.Time) bool {
	return slices.ContainsFunc(f.guides, func(g Course) bool {
		i := slices.IndexFunc(g.runs, func(r run) bool { return r[len(r)-1].arrived > s.Arrived })
		return i >= 0 && f.shares(&g) && agree(g.runs[i].offset(), offset) && InFuture(g.runs[i].leastLag(), 0)
	})
}

// kinFoundFast reports whether the clock of another of the gateway's switches has proved fast since the change before one.
func (f *follower) kinFoundFast(s *Sample) bool {
	since := sample.Span{From: max(f.admin.At, cmp.Or(f.last, &Sample{}).Arrived-1), To: s.Arrived}
	return slices.ContainsFunc(f.clocks, func(c records.Clock) bool { return c.IsFast() && since.Has(c.At) && slices.ContainsFunc(f.kin, c.Has) })
}

// alone returns the offset of a change that no periodic sample speaks for.
func (f *follower) alone(s *Sample) sample.Time {
	own, lag := f.own(), s.lag()
	if OnTime(lag, own) {
		return own
	}
	if len(f.guides) == 0 && s.Offset > FarBack && (OnTime(lag, s.Offset) || f.last == nil && !InFuture(lag, s.Offset)) {
		return s.Offset // Its taker has read the source's clock.
	}
	for _, g := range f.guides {
		for _, r := range g.runs {
			if OnTime(lag, r.offset()) {
				return r.offset()
			}
		}
	}
	if len(f.guides) == 0 && f.followsHeartbeats(s) {
		return s.Offset
	}
	if c := records.LastClock(f.clocks, f.sensor, s.Stamp); len(f.guides) == 0 && f.cameJustBefore(s, c) {
		return c.Offset
	}
	const longestOvertaken = sample.Minute
	mayBeDelayed := !InFuture(lag, own) && (f.last == nil || s.Stamp+own >= f.last.farm()-longestOvertaken)
	switch {
	case OnTime(lag, 0) && mayBeDelayed && own > -longestOvertaken:
		return doubtful
	case OnTime(lag, 0):
		return 0
	case mayBeDelayed:
		return own
	case !InFuture(lag, f.admin.Offset):
		return f.admin.Offset
	}
	return Shared(f.clocks, s.Arrived-max(s.Stamp, s.Newest)) // Its own stamp may be that of a value which has long been steady.
}

// followsHeartbeats reports whether a change has the offset of a step back that the ledger has. With no periodic samples, only heartbeats can have shown that.
func (f *follower) followsHeartbeats(s *Sample) bool {
	return s.Offset > f.own()+Tolerance && slices.ContainsFunc(f.clocks, func(c records.Clock) bool { return c.Offset > 0 && c.Offset == s.Offset && c.At > f.admin.At })
}

// StepProvedWithin is how soon after a change heartbeats must have proved a step back, for it to follow that. Its gateway may change edges meanwhile.
const StepProvedWithin = 30 * sample.Second

// cameJustBefore reports whether a change fits a step back that was proved just after it came. The clock may be nil.
func (f *follower) cameJustBefore(s *Sample, c *records.Clock) bool {
	isStep := c != nil && !c.ForAll() && c.Offset > max(0, f.own())+Tolerance && c.At > f.admin.At
	return isStep && s.Arrived <= c.At && c.At-s.Arrived <= StepProvedWithin && OnTime(s.lag(), c.Offset)
}

// beside returns the piece of the sensor's clock that spans a change's stamp, or nil. After a step back two may. Then it is
// the one that came nearer, or else the first that keeps the changes in order.
func (f *follower) beside(s *Sample) (best *piece) {
	rank := func(p *piece) []sample.Time {
		var reverses sample.Time
		if f.last != nil && s.Stamp+p.offset < f.last.farm() {
			reverses = 1
		}
		outside := max(0, p.first-s.Stamp, s.Stamp-p.last) / steadyWithin * steadyWithin
		return []sample.Time{distance(p.arrived, s.Arrived) + outside, reverses, p.offset}
	}
	for i := range f.guides {
		g := &f.guides[i]
		if !f.shares(g) {
			continue
		}
		for _, r := range g.runs {
			for _, p := range r.around(s.Stamp) {
				spans := s.Stamp >= p.first-longestPause(g.step) && s.Stamp <= p.last+longestPause(g.step)
				// With no earlier change, only their coming together shows that the two have one clock.
				isOfClock := f.last != nil || distance(p.arrived, s.Arrived) <= Tolerance
				if spans && isOfClock && !InFuture(s.lag(), p.offset) && (best == nil || slices.Compare(rank(p), rank(best)) < 0) {
					best = p
				}
			}
		}
	}
	return best
}

// fit is how well the guides bear out an offset for a change.
type fit uint8

const (
	notShown  fit = iota
	shown         // A guide's clock has had its stamp under that offset.
	shownWith     // That came in the same message.
)

func (f *follower) fit(s *Sample, offset sample.Time) (best fit) {
	cameWith := func(p *piece) bool { return p.arrived == s.Arrived && p.first <= s.Stamp && s.Stamp <= p.last }
	for i := range f.guides {
		for _, r := range f.guides[i].runs {
			switch {
			case !agree(r.offset(), offset) || !r.under(0).Has(s.Stamp):
			case slices.ContainsFunc(r.around(s.Stamp), cameWith):
				return shownWith
			default:
				best = shown
			}
		}
	}
	return best
}

// around returns the pieces on either side of a stamp.
func (r run) around(stamp sample.Time) run {
	i := sort.Search(len(r), func(i int) bool { return r[i].last >= stamp })
	return r[max(0, i-1):min(len(r), i+1)]
}

// shares reports whether a guide had the sensor's offset at its last change.
func (f *follower) shares(g *Course) bool {
	if f.last == nil || len(g.runs) == 0 {
		return true
	}
	at, own := f.last.farm(), f.own()
	if !slices.ContainsFunc(g.runs, func(r run) bool { return r.span().From <= at+Tolerance }) {
		return agree(g.terms.offsetBy(f.last.Arrived), own) || agree(g.runs[0].offset(), own)
	}
	for i, r := range g.runs {
		lasts := i+1 == len(g.runs) || at-Tolerance <= max(r.span().To, g.runs[i+1].span().From)
		if r.span().From <= at+Tolerance && lasts && agree(r.offset(), own) {
			return true
		}
	}
	return false
}

// next returns the clock for the changes to come. They follow a guide's step back at once: if that is wrong, their stamps will show it.
func (f *follower) next() records.Clock {
	own := f.own()
	if f.last.Arrived <= f.admin.At {
		return records.Clock{From: f.admin.From, Offset: own}
	}
	next := records.Clock{From: f.last.Stamp, Offset: own}
	for i := range f.guides {
		c, found := f.guides[i].Clock()
		if found && c.Offset > own+Tolerance && f.shares(&f.guides[i]) {
			// A gateway that polls repeats the last change, which keeps its offset.
			next = records.Clock{From: max(c.From, f.last.Stamp+1), Offset: c.Offset}
		}
	}
	return next
}
