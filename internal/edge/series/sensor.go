package series

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// logged is a reading, with its place in the order of arrival.
type logged struct {
	Reading
	arrived sample.Time
	entry   log.ID
	place   int32 // Within its section.
	// nudge is what its farm time needs to be later than that of the sample before.
	nudge int32
	// opens says that its message has an earlier time of its sensor just before it.
	opens bool
	// unread is for how many milliseconds after that arrival a change may still have been to come. See unread.go.
	unread int32
}

// at is the farm time at which the sample is served.
func (l *logged) at() sample.Time { return l.Farm() + sample.Time(l.nudge) }

func (l *logged) point() sample.Point {
	p := l.Reading.point()
	p.Time, p.Quality = l.at(), l.servedQuality()
	if !l.isUntimed() {
		p.Offset += sample.Time(l.nudge)
	}
	return p
}

func byArrival(a, b *logged) int {
	if a.arrived != b.arrived {
		return cmp.Compare(a.arrived, b.arrived)
	}
	return cmp.Or(cmp.Compare(a.entry.Taker, b.entry.Taker), cmp.Compare(a.entry.Number, b.entry.Number), cmp.Compare(a.place, b.place))
}

// cameWith reports whether two are of one message. Two primaries may log a twin's entry with different arrivals, and one is then a resend.
func (l *logged) cameWith(other *logged) bool {
	return l.entry == other.entry && l.arrived == other.arrived
}

func byTime(a, b logged) int {
	if a.Farm() != b.Farm() {
		return cmp.Compare(a.Farm(), b.Farm())
	}
	if a.Time != b.Time { // Their offsets differ.
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Or(cmp.Compare(b.polledIn(), a.polledIn()), byArrival(&a, &b))
}

// repeats reports whether two samples say the same of one time.
func repeats(a, b logged) bool {
	sameTime := a.Time == b.Time && a.Offset == b.Offset
	return sameTime && (a.HasTime() && b.HasTime() || a.Mode == Polled && b.Mode == Polled) &&
		a.Quality == b.Quality && math.Float64bits(a.Value) == math.Float64bits(b.Value)
}

// countThrough counts the readings of a sorted list that were sent with a time of t or less.
func countThrough(list []logged, t sample.Time) int {
	// A feed asks about the last few.
	lo := max(0, len(list)-4)
	if lo > 0 && list[lo-1].Farm() > t {
		lo = 0
	}
	return lo + sort.Search(len(list)-lo, func(i int) bool { return list[lo+i].Farm() > t })
}

// sensor holds what field gateways said of one sensor.
type sensor struct {
	period sample.Time // Zero if it reports on change.
	// kept are its samples, by time and then by arrival. Those from settled on have yet to be sorted in.
	kept    []logged
	settled int
	// resends are put aside, and not forgotten, since an entry that arrived before them may still be added.
	resends []logged
	bunch   bunch
	tie     *tie // Nil, or of the last time that a twin has sent twice.
	// hasRivals says that its samples may be of several sessions.
	hasRivals bool
	// sampledWithin is how far apart those see one change.
	sampledWithin sample.Time
	// The rest are for one that reports on change.
	value                lastvalue.Sensor
	hasWill, hasFailures bool
	// vague is where a value that is served as good may have failed already. So is hurried, unless signs of life would have shown a backlog.
	vague, hurried sample.Spans
}

// settle sorts in the samples that were appended, and puts the resends aside.
func (s *sensor) settle() {
	added, rising := sample.Span{From: sample.Forever}, true
	for i := s.settled; i < len(s.kept); i++ {
		added.From, added.To = min(added.From, s.kept[i].Farm()-1), max(added.To, s.kept[i].Farm())
		rising = rising && (i == 0 || s.kept[i].Farm() > s.kept[i-1].at())
	}
	if !rising {
		added.To += longestStep(s.period) + 2*NudgeRoom // No sample bears on one that is later than this.
		s.resolve(added)
	}
	s.settled = len(s.kept)
}

// resolve works out again which samples are kept in a span, which has all that are not settled.
func (s *sensor) resolve(span sample.Span) {
	settled, added := s.kept[:s.settled], s.kept[s.settled:]
	if s.comeLast(added) {
		s.kept = settled
		s.takeAll(slices.Clone(added))
		return
	}
	s.bunch = bunch{}
	from, to := countThrough(settled, span.From), countThrough(settled, span.To)
	asideFrom, asideTo := countThrough(s.resends, span.From), countThrough(s.resends, span.To)
	own := roomFor(len(s.kept))
	defer own.leave()
	own.unsorted = append(append(append(own.unsorted[:0], settled[from:to]...), s.resends[asideFrom:asideTo]...), added...)
	// Of the samples before the span, only the last bears on it.
	from, before := max(0, from-1), settled[max(0, from-1):from]
	part := &own.resolved
	*part = sensor{period: s.period, kept: append(part.kept[:0], before...), resends: part.resends[:0]}
	part.takeAll(own.unsorted)
	if to == len(settled) {
		s.tie = part.tie
	}
	s.kept, s.resends = slices.Replace(settled, from, to, part.kept...), slices.Replace(s.resends, asideFrom, asideTo, part.resends...)
}

// comeLast reports whether some samples follow all that are settled, in messages of their own. They then change nothing about those.
func (s *sensor) comeLast(added []logged) bool {
	if s.settled == 0 || len(added) == 0 || s.lacksTie(added) || s.needsRecount(added) {
		return false
	}
	first := slices.MinFunc(added, byTime)
	follows := func(list []logged) bool {
		return len(list) == 0 || byTime(list[len(list)-1], first) < 0 && list[len(list)-1].entry != first.entry
	}
	return follows(s.kept[:s.settled]) && follows(s.resends)
}

// takeAll takes samples that follow those kept.
func (s *sensor) takeAll(rest []logged) {
	slices.SortFunc(rest, byTime)
	rest = slices.CompactFunc(rest, func(a, b logged) bool { return byTime(a, b) == 0 })
	for len(rest) > 0 {
		one := rest[:lengthOf(rest, func(l *logged) bool { return l.Time == rest[0].Time && l.Offset == rest[0].Offset })]
		rest = rest[len(one):]
		for verdicts := s.count(one); len(one) > 0; {
			n := lengthOf(one, func(l *logged) bool { return l.cameWith(&one[0]) && l.legName() == one[0].legName() })
			s.take(one[:n], verdicts)
			if one = one[n:]; verdicts != nil {
				verdicts = verdicts[n:]
			}
		}
	}
}

// take keeps what is new among the samples that one message gave for one time. They are a resend
// as far as they repeat the latest at that time: "on, off" sent twice is one pulse, not two.
func (s *sensor) take(sent []logged, verdicts []verdict) {
	if n := len(s.kept); len(sent) == 1 && verdicts == nil && n > 0 && sent[0].HasTime() && sent[0].Farm() > s.kept[n-1].at() {
		s.kept = append(s.kept, sent[0])
		s.kept[n].nudge = 0
		return
	}
	isOneATime := sent[0].Mode == Again || sent[0].Mode == Polled && s.period != 0
	if n := len(s.kept); n > 0 && isOneATime && s.kept[n-1].Time == sent[0].Time {
		s.resends = append(s.resends, sent...)
		return
	}
	m := messageOf(sent, verdicts)
	if !sent[0].hasLeg() || len(m.said) == 0 {
		s.keep(sent, m.after(s.kept))
		return
	}
	fresh, leg := s.newOnLeg(m)
	if s.keep(sent, fresh); len(fresh) > 0 {
		leg.passed = len(s.keptAt(sent[0].Farm()))
	}
}

// keep puts aside the samples that are not among some fresh ones.
func (s *sensor) keep(sent, fresh []logged) {
	for _, l := range sent {
		if len(fresh) == 0 || l.place != fresh[0].place {
			s.resends = append(s.resends, l)
			continue
		}
		fresh = fresh[1:]
		if s.hasInEarlierRun(l) {
			s.resends = append(s.resends, l)
			continue
		}
		l.nudge = 0
		if n := len(s.kept); n > 0 {
			l.nudge = int32(max(0, s.kept[n-1].at()+1-l.Farm()))
		}
		s.kept = append(s.kept, l)
	}
}

// hasInEarlierRun reports whether a periodic sample repeats one that is no longer the latest at its time. Such a sensor
// has one sample for each time in each run of its clock, so a value doesn't return there, though its quality may.
// The exception is a gateway that rounds its times to seconds.
func (s *sensor) hasInEarlierRun(l logged) bool {
	before := countThrough(s.kept, l.Farm()-1)
	carriesOn := before > 0 && l.Farm()-s.kept[before-1].Farm() <= s.period*3/2
	mayBeRounded := l.MayBeRounded() && !carriesOn
	if s.period == 0 || mayBeRounded {
		return false
	}
	earlier := s.bunch.lastLike(s.kept[before:], &l)
	return earlier != nil && repeats(*earlier, l)
}

// within returns the range of kept that is served in a span.
func (s *sensor) within(span sample.Span) (lo, hi int) {
	return s.servedThrough(span.From), s.servedThrough(max(span.From, span.To))
}

func (s *sensor) servedThrough(t sample.Time) int {
	n := countThrough(s.kept, t)
	if n == 0 || s.kept[n-1].at() <= t {
		return n
	}
	return sort.Search(n, func(i int) bool { return s.kept[i].at() > t })
}

// newest returns the last time that a sample was sent with, or zero.
func (s *sensor) newest() sample.Time {
	if s.settled == 0 {
		return 0
	}
	return s.kept[s.settled-1].Farm()
}

// hasNone reports whether the sensor has surely had no sample at t. It may have forgotten those up to remembered.
func (s *sensor) hasNone(t, remembered sample.Time) bool {
	if t > s.newest() {
		return true
	}
	settled := s.kept[:s.settled]
	return t > remembered && countThrough(settled, t) == countThrough(settled, t-1)
}

// forget drops the samples that are older than a time, except for what is still in force then.
func (s *sensor) forget(t sample.Time) {
	if s.hasFailures {
		s.forgetFailures(t)
	} else if old := countThrough(s.kept, t); old > 1 {
		// The sample before the last shows the sensor's pace.
		t = s.kept[min(old-2, s.bearingOn(old-1))].Farm() - 1
		s.kept = s.kept[countThrough(s.kept, t):]
		s.resends = s.resends[countThrough(s.resends, t):]
		if len(s.kept) <= 2 && old > 8 { // It gets no more, and must not hold on to the room that a backlog took.
			s.kept = slices.Clone(s.kept)
		}
		s.settled = len(s.kept)
		s.hasRivals = s.hasRivals && hasSeveralSessions(s.kept)
	}
	// A gateway that polls may repeat one sample without end. But the count of a rounded second needs all of its own.
	mostResends := 1024
	if n := len(s.resends); n > mostResends && s.mayShare(&s.resends[n-1]) {
		mostResends = s.mostCounted() * int(1+(s.resends[n-1].Farm()-s.resends[0].Farm())/sample.Second)
	}
	if len(s.resends) > mostResends {
		last := s.resends[len(s.resends)-1]
		s.resends = append(slices.DeleteFunc(s.stepsOfLegs(sample.Span{To: sample.Forever}), func(l logged) bool { return byTime(l, last) == 0 }), last)
	}
}
