package series

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway may report a failure, and the return from it, with the time of the value in force. That time says nothing of when the
// quality changed. So such a report stays in the log as it was sent, and is served at the time when it came, with an offset.
// Which reports those are depends on the others, so it is worked out on reading.

// sentUnit is what the Status of a Dated change counts in.
const sentUnit = 10 * sample.Millisecond

// SetSent says that a change's source gave it out some time after its own.
func (r *Reading) SetSent(after sample.Time) {
	if r.ClearSent(); after/sentUnit <= math.MaxUint32 {
		r.Traits, r.Status = r.Traits|lastvalue.Dated, uint32(max(0, after+sentUnit-1)/sentUnit)
	}
}

// ClearSent undoes that.
func (r *Reading) ClearSent() { r.Traits, r.Status = r.Traits&^lastvalue.Dated, r.status() }

// Sent returns what SetSent was given, if it was called.
func (r *Reading) Sent() (after sample.Time, isDated bool) {
	return sample.Time(r.Status-r.status()) * sentUnit, r.Traits&lastvalue.Dated != 0
}

// IsDelayed reports whether a change is known to have been held up on its way, given when it arrived.
func (r *Reading) IsDelayed(arrived sample.Time) bool {
	after, isDated := r.Sent()
	return isDated && arrived-r.Farm()-after > records.OnTime
}

// delay is Sent, for a report that was.
func (l *logged) delay() (after sample.Time, isDelayed bool) {
	after, _ = l.Sent()
	return after, l.IsDelayed(l.arrived)
}

// status returns the OPC UA status code.
func (r *Reading) status() uint32 {
	if r.Traits&lastvalue.Dated != 0 {
		return 0
	}
	return r.Status
}

// IsGatewaysChange takes a reading of a report-on-change sensor. It reports whether a gateway sent that, with a time.
func (r *Reading) IsGatewaysChange() bool { return r.HasTime() && r.Session == 0 && !r.isWill() }

// came returns the farm time at which a report's source gave it out, as far as that is known.
func (l *logged) came() sample.Time {
	if after, isDelayed := l.delay(); isDelayed {
		return max(l.Farm(), min(l.Farm()+after, l.arrived))
	}
	return max(l.Farm(), l.arrived)
}

// mayHead reports whether a report with nothing to date it may be the start of the backlog that brought another.
func (l *logged) mayHead(other *logged) bool {
	_, isDelayed := l.delay()
	return !isDelayed && !l.isOfThePresent() && l.arrived-l.Farm() > records.OnTime && other.arrived-l.arrived <= AliveGap
}

func (l *logged) isUndatedHistory() bool {
	return l.Traits&lastvalue.Replayed != 0 && !l.IsDelayed(l.arrived)
}

// isOfThePresent reports whether it says what its source had as it arrived. A subscription's reports come in order.
func (l *logged) isOfThePresent() bool {
	return l.Traits&lastvalue.Replayed == 0 && !l.IsDelayed(l.arrived) && l.Traits&(lastvalue.Current|lastvalue.Subscribed) != 0
}

// repeat is a report with the time of an earlier one.
type repeat struct {
	*logged
	at sample.Time // When it counts.
	// isNew says that it is no resend, and wasSeen that an earlier report of its time said the same.
	isNew, wasSeen bool
	// isVague says that it is known to have come late, and not how late.
	isVague bool
	// rival counts before it, has another quality, and may have been given out later.
	rival *logged
}

// retiming is a sensor's samples, sorted out.
type retiming struct {
	dated   []logged // Those that count at their own times.
	repeats []repeat // By when they count.
	changes []repeat // Those of the repeats that change something.
	returns []repeat // Those of the changes that end a failure which had a time of its own.
}

// retiming takes a sensor that reports on change.
func (s *sensor) retiming() (r retiming) {
	resends := s.lastWords()
	for rest := s.kept; len(rest) > 0; {
		n := countThrough(rest, rest[0].Farm())
		r.sortOut(rest[:n], resends[countThrough(resends, rest[0].Farm()-1):countThrough(resends, rest[0].Farm())])
		rest = rest[n:]
	}
	slices.SortFunc(r.repeats, func(a, b repeat) int { return cmp.Or(cmp.Compare(a.at, b.at), byArrival(a.logged, b.logged)) })
	r.findChanges()
	return r
}

// lastWords returns the resends that their own messages don't take back at once.
func (s *sensor) lastWords() []logged {
	if len(s.resends) == 0 {
		return nil
	}
	type moment struct {
		entry log.ID
		came  sample.Time
	}
	last := map[moment]int32{}
	for _, list := range [...][]logged{s.kept, s.resends} {
		for i := range list {
			m := moment{list[i].entry, list[i].came()}
			last[m] = max(last[m], list[i].place)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.resends), func(l logged) bool {
		return !l.IsGatewaysChange() || l.place < last[moment{l.entry, l.came()}] || s.isOvertakenCopy(l)
	})
}

// sortOut takes the samples and the resends of one time.
func (r *retiming) sortOut(kept, resends []logged) {
	if len(kept) == 1 && len(resends) == 0 {
		r.dated = append(r.dated, kept[0])
		return
	}
	var run []repeat
	for i := range kept {
		if l := &kept[i]; l.IsGatewaysChange() {
			run = append(run, repeat{logged: l, isNew: true})
		} else {
			r.dated = append(r.dated, *l)
		}
	}
	for i := range resends {
		run = append(run, repeat{logged: &resends[i]})
	}
	run = inOrderSent(run)
	hasChanged := false
	for i, one := range run {
		if hasChanged = hasChanged || one.Quality != run[0].Quality; i == 0 || one.isNew && !hasChanged && one.says() != run[i-1].says() {
			r.dated = append(r.dated, *one.logged)
		} else {
			r.repeats = append(r.repeats, one)
		}
	}
}

// inOrderSent puts the reports of one time in order, and says when each counts. They go by arrival, but for those of a backlog.
// It leaves out further copies of the message in which the change first came.
func inOrderSent(arrived []repeat) (run []repeat) {
	slices.SortFunc(arrived, func(a, b repeat) int { return byArrival(a.logged, b.logged) })
	isMixed := slices.ContainsFunc(arrived, func(one repeat) bool { return one.Quality != arrived[0].Quality })
	for i, one := range arrived {
		one.at, one.isVague = one.came(), one.isUndatedHistory()
		after, isDelayed := one.delay()
		goesBefore := func(other *repeat) bool {
			return isDelayed && (isMixed || other.says() == one.says()) && !other.mayHead(one.logged) && (other.at > one.at+AliveGap || one.precedes(other.logged))
		}
		place := len(run)
		for place > 0 && goesBefore(&run[place-1]) {
			place--
		}
		if isCopy := isDelayed && after == 0 && place > 0 && one.says() == run[0].says() && arrived[i-1].entry != one.entry; !isCopy {
			run = slices.Insert(run, place, one)
		}
	}
	for i := len(run) - 2; i >= 0; i-- {
		if one, next := &run[i], run[i+1].at; one.mayHead(run[i+1].logged) && one.at > next {
			one.at, one.isVague = next, one.isVague || one.at-next > records.OnTime
		}
	}
	if isMixed {
		findRivals(run)
	}
	seen := map[uint64]bool{}
	for i := range run {
		if run[i].wasSeen, seen[run[i].says()] = seen[run[i].says()], true; i > 1 { // The first counts at its own time.
			run[i].at = max(run[i].at, run[i-1].at)
		}
	}
	putOffUnread(run)
	return run
}

// findChanges goes through the repeats, each against the sample that is in force when it counts.
func (r *retiming) findChanges() {
	var inForce, lastDated *logged
	var lastGood sample.Time
	rest := r.dated
	for _, one := range r.repeats {
		for ; len(rest) > 0 && rest[0].Farm() <= one.at; rest = rest[1:] {
			if l := &rest[0]; !l.isWill() {
				if inForce, lastDated = l, l; l.Quality == 0 {
					lastGood = l.Farm()
				}
			}
		}
		switch {
		case inForce == nil:
		case one.Farm() >= inForce.Farm():
			if one.Quality != inForce.Quality || one.isNew && !repeats(*one.logged, *inForce) {
				r.changes, inForce = append(r.changes, one), one.logged
			}
		case inForce.Quality != 0 && one.Farm() >= lastGood && one.mayEndFailure(lastDated):
			r.changes, inForce = append(r.changes, one), one.logged
			r.returns = append(r.returns, one)
		case one.isNew:
			r.placeBeforeNext(one)
		}
	}
	slices.SortStableFunc(r.changes, func(a, b repeat) int { return cmp.Compare(a.at, b.at) })
}

// mayEndFailure reports whether a report gives a good value again, after a failure, and is known to be no resend. Its first copy may only have been held up.
func (one *repeat) mayEndFailure(failure *logged) bool {
	_, isDelayed := one.delay()
	return one.Quality == 0 && one.wasSeen && (isDelayed || one.isOfThePresent() && byArrival(failure, one.logged) < 0)
}

// placeBeforeNext takes a change of quality that came after the time of the sensor's next sample.
// If it arrived after that too, it may only be a resend, or the word of a reader that has missed that sample.
func (r *retiming) placeBeforeNext(one repeat) {
	next := &r.dated[countThrough(r.dated, one.Farm())]
	hasReturned := slices.ContainsFunc(r.returns, func(other repeat) bool { return other.Farm() == one.Farm() })
	if _, isDelayed := one.delay(); hasReturned || !isDelayed && byArrival(next, one.logged) < 0 && (one.wasSeen || one.isOfThePresent()) {
		return
	}
	one.at = max(one.Farm(), next.Farm()-sample.Millisecond)
	r.changes = append(r.changes, one)
}

// retimed returns a report-on-change sensor, to be read only, with each change of quality at the time when it came.
// It also returns the instants at which fewer entries may have put one.
func (s *sensor) retimed() (_ *sensor, moved sample.Spans) {
	if !s.hasFailures {
		return s, nil
	}
	r := s.retiming()
	if len(r.repeats) == 0 {
		return s, nil
	}
	served := &sensor{value: s.value, hasWill: s.hasWill, hasRivals: s.hasRivals, sampledWithin: s.sampledWithin, vague: r.unordered()}
	serve := func(l logged) {
		if l.nudge = 0; len(served.kept) > 0 {
			l.nudge = int32(max(0, served.kept[len(served.kept)-1].at()+1-l.Farm()))
		}
		served.kept = append(served.kept, l)
	}
	rest := r.dated
	for i, one := range r.changes {
		for ; len(rest) > 0 && rest[0].Farm() <= one.at; rest = rest[1:] {
			serve(rest[0])
		}
		l, before := *one.logged, &served.kept[len(served.kept)-1]
		if l.says() == before.says() && l.Time == before.Time {
			continue
		}
		switch good := (sample.Span{From: before.at(), To: one.at - 1}); {
		case before.Quality != 0:
		case one.isVague || r.provesHistory(one):
			served.vague = served.vague.Add(good)
		case i+1 < len(r.changes) && one.isHurriedBy(r.changes[i+1]):
			served.hurried = served.hurried.Add(good)
		}
		if one.unread != 0 {
			served.vague = served.vague.Add(sample.Span{From: one.arrived, To: one.at - 1})
		}
		l.Offset = one.at - l.Time
		serve(l)
	}
	for _, l := range rest {
		serve(l)
	}
	for _, one := range r.repeats {
		alone := max(one.came(), one.woke())
		if isServed := countThrough(served.kept, alone-1) < countThrough(served.kept, alone); one.isNew && !isServed {
			moved = moved.Add(sample.Span{From: alone - 1, To: alone})
		}
	}
	return served, moved
}

// withFailures takes what a sensor keeps of the samples up to a time, and returns it with just the repeats that bear on later times.
// Those are the last word, the last two changes of quality, the last return, and all that are yet to count. A return needs the last good sample too.
func (s *sensor) withFailures(said []logged, t sample.Time) []logged {
	if !s.hasFailures {
		return said
	}
	r := s.retiming()
	isRepeat := map[placeInLog]bool{}
	for _, one := range r.repeats {
		isRepeat[one.placeInLog()] = true
	}
	said = slices.DeleteFunc(said, func(l logged) bool { return isRepeat[l.placeInLog()] })
	dated := r.dated[:countThrough(r.dated, t)]
	from := t
	for _, l := range slices.Backward(dated) {
		if from = l.Farm(); l.Quality == 0 && !l.isWill() {
			said = append(said, l)
			break
		}
	}
	// keepLast adds so many of those that had counted by then, and all later ones.
	keepLast := func(count int, list []repeat) {
		for _, one := range slices.Backward(list) {
			if count > 0 && from <= one.Farm() && one.Farm() <= t {
				first := dated[countThrough(dated, one.Farm()-1)]
				if one.rival != nil {
					said = append(said, *one.rival)
				}
				if said = append(said, first, *one.logged); one.at <= t-AliveGap {
					count--
				}
			}
		}
	}
	keepLast(1, r.repeats)
	keepLast(2, r.changes)
	keepLast(1, r.returns)
	keepLast(1, slices.DeleteFunc(r.repeats, func(one repeat) bool { return one.Quality != 0 || one.wasSeen }))
	slices.SortFunc(said, byTime)
	return slices.CompactFunc(said, func(a, b logged) bool { return byTime(a, b) == 0 })
}

// placeInLog names a sample.
type placeInLog struct {
	entry   log.ID
	arrived sample.Time
	place   int32
}

func (l *logged) placeInLog() placeInLog { return placeInLog{l.entry, l.arrived, l.place} }

// forgetFailures is forget for a sensor that has had some.
func (s *sensor) forgetFailures(t sample.Time) {
	all := s.withFailures(s.lastSaid(t), t)
	if old := countThrough(s.kept, t); len(all) > 0 && old > 1 && s.kept[old-2].Farm() < all[len(all)-1].Farm() {
		all = append(all, s.kept[countThrough(s.kept, s.kept[old-2].Farm()-1)]) // As forget keeps the sample before the last.
	}
	all = slices.Concat(all, s.kept[countThrough(s.kept, t):], s.resends[countThrough(s.resends, t):])
	s.kept, s.resends, s.bunch, s.tie = nil, nil, bunch{}, nil
	s.takeAll(all)
	s.settled, s.hasFailures = len(s.kept), slices.ContainsFunc(s.kept, func(l logged) bool { return l.isFailure() })
}

func (r *Reading) isFailure() bool { return r.Quality != 0 && r.Session == 0 }

// retimedBy returns the time on which an entry that has been added may bear beyond a window around its own span.
// It takes how many changes of quality there were before.
func (g *group) retimedBy(e *log.Entry, window sample.Span, had int) (span sample.Span) {
	if !g.shape.OnChange || !isNews(e) {
		return span
	}
	hasChanged := g.countRetimed() != had
	for i := range g.sensors {
		r := g.sensors[i].retiming()
		isDated := slices.ContainsFunc(r.dated, func(l logged) bool { return l.entry == e.ID })
		for j, one := range r.repeats {
			isOwn := one.entry == e.ID
			isOvertaken := isOwn && slices.ContainsFunc(r.repeats[j+1:], func(later repeat) bool { return later.isNew })
			switch {
			case isOvertaken, isOwn && one.isVague, isOwn && (one.rival != nil || j > 0 && r.repeats[j-1].rival != nil), isOwn && hasChanged && !one.isOfThePresent(): // A change may belong before a sample that lies beyond the window.
				return sample.Span{From: e.Span.From, To: sample.Forever}
			case isOwn && one.unread != 0 && one.isNew, isDated && one.isNew && one.at > window.To:
				span = span.Hull(sample.Span{From: e.Span.From, To: sample.Forever})
			case (isOwn || isDated) && one.at > window.To:
				span = span.Hull(sample.Span{From: one.at - records.OnTime, To: sample.Forever})
			}
		}
	}
	return span
}

func (g *group) countRetimed() (count int) {
	for i := range g.sensors {
		if s := &g.sensors[i]; s.hasFailures {
			count += len(s.retiming().changes)
		}
	}
	return count
}
