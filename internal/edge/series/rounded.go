package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway may round a fast sensor's times to seconds. A value can then return within one time, which looks just like a copy.
// Nor need a copy follow its original at once: a gateway resends several messages, and an edge that it has left delivers them later.
// But the declared rate says how many samples a second has. So each leg's samples of one second are counted:
//
//   - If they are just so many, a message that begins as the last one ended is new.
//   - If there are as many without all that look like copies, those are copies. If they are several in a row, one fewer will do.
//   - A leg that has them all gives their order: the first, unless only a later one shows where the second begins.
//   - A leg with a new name may be another's sequel, and is not counted, unless it says again what another has said.
//   - Otherwise the count proves nothing. A resend is then a message that repeats the latest samples, or begins the second again.

// mostCounted bounds that work, which is done again for each message. It leaves room for two legs, two runs and resends.
// More are of a clock that has stopped.
func (s *sensor) mostCounted() int { return max(1024, 8*s.perSecond()) }

// verdict is what the count says of a sample.
type verdict uint8

const (
	uncounted verdict = iota
	isOwn
	isCopy
	isNoSequel // Only that is known of its leg.
)

func sharesSeconds(period sample.Time) bool { return period != 0 && period <= sample.Second/2 }

// perSecond returns how many samples fill a rounded time, or zero if they are too few to share one.
func (s *sensor) perSecond() int {
	if !sharesSeconds(s.period) {
		return 0
	}
	return int((sample.Second + s.period*99/100) / s.period)
}

// mayShare reports whether a sample may have others of its run at its time.
func (s *sensor) mayShare(l *logged) bool {
	return l.MayBeRounded() && l.HasTime() && s.perSecond() > 0
}

// mayGetMore reports whether a kept sample's time is a rounded one, as it or the one before shows. More of that time would be served
// just after it. So nothing beyond it may be given as whole, or their lack would show as no hole.
func (s *sensor) mayGetMore(i int) bool {
	return s.mayShare(&s.kept[i]) && (s.shares(i) || i > 0 && s.mayShare(&s.kept[i-1]) && s.shares(i-1))
}

// shares reports whether a kept sample has its time in common with the one before, or with much of a second's samples of its own value.
func (s *sensor) shares(i int) bool {
	l := &s.kept[i]
	if i > 0 && l.nudge > 0 && l.Time == s.kept[i-1].Time {
		return true
	}
	return countThrough(s.resends, l.Farm())-countThrough(s.resends, l.Farm()-1) >= s.perSecond()/2
}

func isOfBirth(l logged) bool { return l.Mode == Last }

func hasNewName(l logged) bool { return l.leg()&unsettledLeg != 0 }

// needsRecount reports whether some samples that follow the settled ones may change what the count says of those.
func (s *sensor) needsRecount(added []logged) bool {
	last := &s.kept[s.settled-1]
	if s.perSecond() == 0 || !slices.ContainsFunc(added, func(l logged) bool { return l.Farm() == last.Farm() }) {
		return false
	}
	kept, resends := s.kept[countThrough(s.kept[:s.settled], last.Farm()-1):], s.resends[countThrough(s.resends, last.Farm()-1):]
	all := len(kept) + len(resends) // Those added are among the first.
	if !s.mayShare(last) {
		return all-len(added) <= s.mostCounted() && (slices.ContainsFunc(kept, isOfBirth) || slices.ContainsFunc(resends, isOfBirth))
	}
	isOdd := func(l logged) bool { return isOfBirth(l) || hasNewName(l) }
	return all-len(added) <= s.mostCounted() && (all >= s.perSecond() || slices.ContainsFunc(kept, isOdd) || slices.ContainsFunc(resends, isOdd))
}

// count takes all samples of one time, in order of arrival. It returns a verdict for each, or nil.
func (s *sensor) count(all []logged) []verdict {
	if len(all) < 2 || len(all) > s.mostCounted() || s.perSecond() == 0 {
		return nil
	}
	if !s.mayShare(&all[0]) {
		return birthsOutOfTurn(all)
	}
	verdicts, isShared := make([]verdict, len(all)), !isSteady(all)
	var legs [][]int // The places of each one's samples.
	for i, l := range all {
		leg := slices.IndexFunc(legs, func(places []int) bool { return all[places[0]].legName() == l.legName() })
		switch {
		case !isOfBirth(l) && leg < 0:
			legs = append(legs, []int{i})
		case !isOfBirth(l):
			legs[leg] = append(legs[leg], i)
		case isShared && slices.ContainsFunc(all, func(sent logged) bool { return !isOfBirth(sent) && repeats(sent, l) }):
			verdicts[i] = isCopy // A birth states its sample out of turn.
		}
	}
	var whole, exact []int // A leg that has the whole second, and one that has just that.
	sentBy := make([][]logged, len(legs))
	for leg, places := range legs {
		for _, i := range places {
			sentBy[leg] = append(sentBy[leg], all[i])
		}
	}
	for leg, places := range legs {
		var start []logged
		sent := sentBy[leg]
		if first := all[legs[0][0]]; !sent[0].opens && !repeats(first, sent[0]) { // A primary may have logged a time's first sample only once. See WithoutRepeats.
			start = []logged{first}
		}
		var counted []verdict
		if !mayBeSequel(sentBy[:leg], sent, s.perSecond()) {
			counted = countLeg(start, sent, s.perSecond())
			for _, i := range places {
				verdicts[i] = isNoSequel
			}
		}
		for i, v := range counted {
			verdicts[places[i]] = v
		}
		isOneShort := len(sent) == s.perSecond()-1 && exact == nil && verdicts[places[0]] == isNoSequel // Jitter gives that.
		if (counted != nil && len(sent) == s.perSecond() || isOneShort) && start == nil && sent[0].opens {
			exact = places
		}
		if counted == nil {
			for _, i := range resentStarts(sent) {
				verdicts[places[i]] = isCopy
			}
		} else if start == nil && (whole == nil || sent[0].opens && !all[whole[0]].opens && !sayTheSame(all, verdicts, whole, places)) {
			whole = places
		}
	}
	// A leg that has resent some out of turn, and still has too many, may have resent more.
	isMuddled := func(places []int) bool {
		own := len(withoutCopies(places, verdicts))
		return exact != nil && s.perSecond() < own && own < len(places) && !slices.ContainsFunc(places, func(i int) bool {
			return !slices.ContainsFunc(exact, func(j int) bool { return repeats(all[i], all[j]) })
		})
	}
	if whole != nil && isMuddled(whole) {
		whole = exact
	}
	for _, places := range legs {
		if whole != nil && places[0] != whole[0] && (hasEach(all, verdicts, whole, places) || isMuddled(places)) {
			for _, i := range places {
				verdicts[i] = isCopy
			}
		}
	}
	return verdicts
}

// birthsOutOfTurn is count for a time that is no whole second. Two samples there may be of two runs, so it takes three in one message to show that it is shared.
func birthsOutOfTurn(all []logged) (verdicts []verdict) {
	if !slices.ContainsFunc(all, isOfBirth) {
		return nil
	}
	var said []logged
	for rest := all; len(rest) > 0; {
		sent := rest[:lengthOf(rest, func(l *logged) bool { return l.cameWith(&rest[0]) })]
		rest = rest[len(sent):]
		said = slices.CompactFunc(slices.DeleteFunc(append(said[:0], sent...), isOfBirth), repeats)
		for i := 0; i < len(all) && len(said) > 2; i++ {
			if isOfBirth(all[i]) && indexOfRun(said, all[i:i+1]) >= 0 {
				if verdicts == nil {
					verdicts = make([]verdict, len(all))
				}
				verdicts[i] = isCopy
			}
		}
	}
	return verdicts
}

// mayBeSequel reports whether a leg may be one of the earlier ones, which goes on under a new name. It is not if it has two of
// another's values or more, and keeps to those as far as both go. But samples that make just a whole second together are all new.
func mayBeSequel(earlier [][]logged, sent []logged, full int) bool {
	if len(earlier) == 0 || !slices.ContainsFunc(sent, hasNewName) {
		return false
	}
	own := withoutResends(sent)
	return len(own) < 2 || !slices.ContainsFunc(earlier, func(other []logged) bool {
		if other[0].opens && len(other)+len(sent) == full {
			return false
		}
		other = withoutResends(other)
		return overlap(other, own) > 1 || indexOfRun(other, own) >= 0
	})
}

// withoutResends returns what a leg's messages say, as far as none repeats the latest.
func withoutResends(sent []logged) (said []logged) {
	for len(sent) > 0 {
		n := lengthOf(sent, func(l *logged) bool { return l.cameWith(&sent[0]) })
		said, sent = append(said, messageOf(sent[:n], nil).after(said)...), sent[n:]
	}
	return said
}

// resentStarts returns the places of a leg's samples that begin their second again. A message that comes to it from an earlier time has its start.
func resentStarts(sent []logged) (places []int) {
	for i := 1; i < len(sent); i++ {
		for n := 0; sent[i].opens && n < i && i+n < len(sent) && sent[i+n].cameWith(&sent[i]) && repeats(sent[n], sent[i+n]); n++ {
			places = append(places, i+n)
		}
	}
	return places
}

// withoutCopies returns the rest of some places.
func withoutCopies(places []int, verdicts []verdict) []int {
	return slices.DeleteFunc(slices.Clone(places), func(i int) bool { return verdicts[i] == isCopy })
}

// sayTheSame reports whether two legs have the same samples in the same order.
func sayTheSame(all []logged, verdicts []verdict, one, other []int) bool {
	return slices.EqualFunc(withoutCopies(one, verdicts), withoutCopies(other, verdicts), func(i, j int) bool { return repeats(all[i], all[j]) })
}

// firstCopy returns the first to come of a kept sample and its copies. That is another only where the leg that gives a second's order has lagged.
func (s *sensor) firstCopy(l *logged) *logged {
	if !l.hasLeg() || !s.mayShare(l) {
		return l
	}
	returns := 0 // So many copies are of its value's earlier turns, which may be of another run of the clock.
	for i := countThrough(s.kept, l.Farm()-1); byTime(s.kept[i], *l) < 0; i++ {
		if repeats(s.kept[i], *l) && s.kept[i].legName() == l.legName() {
			returns++
		}
	}
	wasSame := false
	for i := countThrough(s.resends, l.Farm()-1); i < len(s.resends) && byTime(s.resends[i], *l) < 0; i++ {
		other := &s.resends[i]
		if other.legName() == l.legName() {
			continue
		}
		isSame := repeats(*other, *l)
		if isSame && !wasSame {
			if returns == 0 {
				return other
			}
			returns--
		}
		wasSame = isSame
	}
	return l
}

// hasEach reports whether one leg has each sample of another, as often. The other may lack some, or have resent some out of turn.
func hasEach(all []logged, verdicts []verdict, one, other []int) bool {
	left := withoutCopies(one, verdicts)
	for _, i := range withoutCopies(other, verdicts) {
		at := slices.IndexFunc(left, func(j int) bool { return repeats(all[i], all[j]) })
		if at < 0 {
			return false
		}
		left = slices.Delete(left, at, at+1)
	}
	return true
}

// countLeg is count for what one leg has sent after some start.
func countLeg(start, sent []logged, full int) []verdict {
	if len(start)+len(sent) < full {
		return nil
	}
	verdicts := slices.Repeat([]verdict{isOwn}, len(sent))
	if len(start)+len(sent) == full {
		return verdicts
	}
	own, passed := start, map[uint64]int{} // How many of its own each edge has got past.
	steady, hasResend, hasLoneCopy := 0, false, false
	for i := 0; i < len(sent); {
		taker, fresh := sent[i].entry.Taker, 0
		copies := lengthOf(sent[i:], func(l *logged) bool { return l.cameWith(&sent[i]) })
		said, from := sent[i:i+copies], passed[taker]
		if sent[i].opens || !isSteady(said) { // Else it may be a sensor's one sample too many.
			from = 0
		}
		if len(own) >= full && beginsAnotherRun(own, sent[i:], full) {
			own, copies, fresh = append(own, said...), 0, copies
			passed[taker] = len(own)
		} else if at := indexOfRun(own[from:], said); at >= 0 {
			passed[taker] = max(passed[taker], from+at+copies)
		} else {
			copies = resentOf(own, sent[i:][:lengthOf(sent[i:], func(l *logged) bool { return l.entry.Taker == taker })])
			for sent[i].opens && copies < min(len(own), len(said)) && slices.EqualFunc(own[:copies+1], said[:copies+1], repeats) {
				copies++ // A resend of the second's start may go on with new samples.
			}
			last := &sent[i+max(0, copies-1)]
			fresh = lengthOf(sent[i+copies:], func(l *logged) bool { return l.cameWith(last) })
			if hasResend = hasResend || copies > 0; copies == 0 && len(own) > 0 {
				steady += overlap(own, sent[i:i+fresh])
			}
			own = append(own, sent[i+copies:][:fresh]...)
			passed[taker] = len(own)
		}
		copy(verdicts[i:], slices.Repeat([]verdict{isCopy}, copies))
		i, hasLoneCopy = i+copies+fresh, hasLoneCopy || copies == 1
	}
	if len(start)+len(sent) > full+1 && !hasLoneCopy { // Jitter explains one too few, and not so many too many.
		full--
	}
	if len(own) < full || hasResend && len(own)-steady < full { // A gateway that resends may have resent those too.
		return nil
	}
	return verdicts
}

// beginsAnotherRun takes a whole second, and what its leg has sent since. It reports whether that has the second's start, and goes on with
// more new values than a sensor's one too many. The clock has then stepped back, and a start that repeats the first run's is no resend.
func beginsAnotherRun(whole, next []logged, full int) bool {
	if !next[0].opens {
		return false
	}
	news := 0
	for i, l := range next[:min(len(next), full)] {
		if i > 0 && l.opens {
			break
		}
		if !slices.ContainsFunc(whole, func(had logged) bool { return repeats(had, l) }) {
			news++
		}
	}
	return news > 1
}

// resentOf returns how many of the next samples repeat the last. A steady value shows no resend.
func resentOf(last, next []logged) int {
	if n := overlap(last, next); !isSteady(next[:n]) {
		return n
	}
	return 0
}

func isSteady(list []logged) bool {
	return !slices.ContainsFunc(list, func(l logged) bool { return !repeats(l, list[0]) })
}

// lengthOf counts those at the start of a list that pass a test.
func lengthOf[T any](list []T, passes func(*T) bool) (n int) {
	for n < len(list) && passes(&list[n]) {
		n++
	}
	return n
}

// indexOfRun returns where a list first has all of a run, or -1.
func indexOfRun(list, run []logged) int {
	for i := range len(list) - len(run) + 1 {
		if slices.EqualFunc(list[i:i+len(run)], run, repeats) {
			return i
		}
	}
	return -1
}

// message is what one entry says of one sensor and time, on one leg.
type message struct {
	said       []logged // Without the copies that the count has found, and with a steady value once.
	isCounted  bool
	isNoSequel bool
}

// messageOf takes its samples, and their verdicts if they have any.
func messageOf(sent []logged, verdicts []verdict) message {
	m := message{said: sent}
	if verdicts != nil {
		m = message{isCounted: slices.Contains(verdicts[:len(sent)], isOwn)}
		m.isNoSequel = m.isCounted || slices.Contains(verdicts[:len(sent)], isNoSequel)
		for i, l := range sent {
			if verdicts[i] != isCopy {
				m.said = append(m.said, l)
			}
		}
	}
	if len(m.said) > 1 {
		m.said = slices.CompactFunc(slices.Clone(m.said), repeats)
	}
	return m
}

// after returns what it adds to the samples before it.
func (m message) after(before []logged) []logged {
	n := overlap(before, m.said)
	if m.isCounted && n < len(m.said) { // A whole resend may make up for what a leg has yet to send.
		n = overlap(before[max(0, len(before)-1):], m.said)
	}
	return m.said[n:]
}

// roundedIn returns the parts of a span that lie beside a time of a sensor whose times are rounded.
func (g *group) roundedIn(span sample.Span) (rounded sample.Spans) {
	for i := range g.sensors {
		s := &g.sensors[i]
		from, to := countThrough(s.kept, span.From-g.shape.reach()), countThrough(s.kept, min(span.To+g.shape.reach(), sample.Forever))
		near := s.kept[from:to]
		if lengthOf(near, s.mayShare) < len(near) {
			continue
		}
		for from < to && !s.shares(from) {
			from++
		}
		if from == to {
			continue
		}
		for _, l := range near {
			rounded.Put(sample.Span{From: l.Farm() - sample.Clearance(s.period), To: l.Farm() + sample.Clearance(s.period)})
		}
	}
	return rounded.Clip(span)
}
