package mqtt

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Data that no unbroken run of numbers ties to a birth waits for the next. The farm may have missed one in between, so a metric
// is read only if its alias stands for the same in the births on either side. A dead device has no next. Its data is read by
// its last, if a bdSeq that came later shows that its node had not restarted.

var (
	errOtherAliases = errors.New("data that came before its birth was dropped, since its alias has another meaning in that birth than in the last")
	errPayloadGone  = errors.New("data that waited for its birth is no longer in the edges' logs")
)

// sortAsSent goes by timestamps if all have their own, and else by arrival.
func sortAsSent(list []entry) {
	areStamped := !slices.ContainsFunc(list, func(e entry) bool { return !e.IsStamped && e.Type != nodeDeath })
	slices.SortFunc(list, func(a, b entry) int { return cmp.Compare(a.Came, b.Came) })
	for rest := list; areStamped && len(rest) > 0; {
		// A will's timestamp is its connection's, and a clock may step.
		n := 1
		for n < len(rest) && rest[n].Type != nodeDeath && rest[0].Type != nodeDeath && rest[n].Stamp > rest[n-1].Stamp-mostOvertaken {
			n++
		}
		slices.SortStableFunc(rest[:n], func(a, b entry) int { return cmp.Compare(a.Stamp, b.Stamp) })
		rest = rest[n:]
	}
}

// settlement is one reading of what a node has parked.
type settlement struct {
	*desk
	slips   []entry // As sent.
	births  map[string][]*parkedBirth
	byStamp map[string][]*parkedBirth // Those that have one.
	kin     map[string][]*parkedBirth
	isWhole bool // No edge that is away can have more.
	isLeft  bool // No more messages seem to come under its key.
	// isOthers says that they come to another edge. Only that one can tell that a device's last values still hold.
	isOthers bool
	// gaps counts, for each slip, the places before it where a message may be missing.
	gaps     []int
	payloads *payloads
	runs     map[string]*run // By device.
	trust    faith
	done     map[uint64]bool // Whether each was refused.
	isCut    bool            // Something has to be tried again.
	// allEvents has the births and deaths among the slips, and eventsAt their places.
	allEvents []*entry
	eventsAt  []int
}

// run is one device's data between two births.
type run struct {
	*device      // Nil if it has to wait.
	name         string
	before, next *parkedBirth
	// rivals are the births that it may lie between by timestamps alone. They differ from those if a clock has stepped, or something has come very late.
	rivals   []*parkedBirth
	isByLast bool        // Only trust ties it to the one before.
	newest   sample.Time // Of its samples so far, or zero.
	gaps     int         // Before the slip that had those.
	came     sample.Time // That slip's.
}

// settle reads the data that births and deaths have made readable.
func (n *edgeNode) settle(d *desk) {
	s := &settlement{desk: d, byStamp: map[string][]*parkedBirth{}, runs: map[string]*run{}, done: map[uint64]bool{}}
	n.mu.Lock()
	last := n.book.last
	s.trust, s.isLeft = n.trust(d.w), d.w.Arrived-n.book.lastLogged > inFlight
	s.isOthers = n.stood == 0 && !s.isLeft
	if b := &n.book; b.isDue && (b.lastEvent != 0 || s.trust != untrusted) {
		for _, e := range b.entries {
			s.slips = append(s.slips, *e)
		}
	}
	s.isWhole, n.book.isDue = n.book.isWhole, false
	n.mu.Unlock()
	now := d.w.Arrived
	if !slices.ContainsFunc(s.slips, func(e entry) bool { return e.Waits && !e.isRead }) {
		return
	}
	sortAsSent(s.slips)
	s.readBirths()
	s.readKin()
	s.countGaps()
	s.payloads, d.w.Paced = newPayloads(n.key, s.slips), true
	for i := range s.slips {
		if e := &s.slips[i]; e.waits(now) {
			s.take(i)
		} else {
			s.isCut = s.isCut || e.Waits && !e.isRead
		}
	}
	n.mu.Lock()
	for name, r := range s.runs {
		if own := n.devices[name]; own != nil && s.leadsOn(r) {
			own.last = r.device
		} else {
			s.end(r)
		}
	}
	n.mu.Unlock()
	d.commit()

	n.mu.Lock()
	defer n.mu.Unlock()
	for name, r := range s.runs {
		if r.isByLast {
			n.book.isDue = n.book.isDue || last.tables[name] == nil // More may have been parked meanwhile.
			last.tables[name] = r.device
		}
	}
	if n.book.isDue = n.book.isDue || s.isCut || d.err != nil; d.err == nil {
		for id, isRefused := range s.done {
			n.book.finish(id, isRefused)
			n.book.shelf.reopen()
		}
	}
}

// parkedBirths returns each device's that the logs have, as they came.
func (d *desk) parkedBirths() (births map[string][]*parkedBirth, isWhole bool) {
	return d.birthsUnder(sample.Span{To: sample.Forever}, d.n.key)
}

func (d *desk) birthsUnder(logged sample.Span, keys ...uint64) (births map[string][]*parkedBirth, isWhole bool) {
	births, isWhole = map[string][]*parkedBirth{}, true
	for _, key := range keys {
		isWhole = d.w.EachParked(d.ctx, key, log.ParkedBirths, logged, func(_ *log.Entry, record []byte) {
			b := unmarshal[parkedBirth](record)
			births[b.Slip.Device] = append(births[b.Slip.Device], &b)
		}) && isWhole
	}
	for device, list := range births {
		slices.SortFunc(list, func(a, b *parkedBirth) int { return cmp.Compare(a.Slip.Came, b.Slip.Came) })
		births[device] = slices.CompactFunc(list, func(a, b *parkedBirth) bool { return a.Slip.id() == b.Slip.id() })
	}
	return births, isWhole
}

func (s *settlement) readBirths() {
	births, isWhole := s.parkedBirths()
	s.births, s.isWhole = births, s.isWhole && isWhole
	for device := range births {
		stamped := slices.DeleteFunc(slices.Clone(s.births[device]), func(b *parkedBirth) bool { return !b.Slip.IsStamped })
		slices.SortStableFunc(stamped, func(a, b *parkedBirth) int { return cmp.Compare(a.Slip.Stamp, b.Slip.Stamp) })
		s.byStamp[device] = stamped
	}
}

// countGaps takes a message for the last before an NBIRTH if that came on a connection which was open by then.
func (s *settlement) countGaps() {
	s.gaps = make([]int, len(s.slips)+1)
	for i := range s.slips {
		e, isFollowed := &s.slips[i], false
		for j := i - 1; j >= max(0, i-halfRound) && e.IsStamped && s.slips[j].Stamp == e.Stamp; j-- {
			isFollowed = isFollowed || s.slips[j].Seq == e.Seq+1
		}
		isLast := true
		for j := i + 1; j < min(len(s.slips), i+halfRound) && !isFollowed; j++ {
			next := &s.slips[j]
			if next.Type == nodeBirth {
				isFollowed = isLast && next.Connected <= e.Came
				break
			}
			isFollowed = next.Seq == e.Seq+1 && next.Type != nodeDeath
			isLast = isLast && (next.Hash == e.Hash || e.Seq-next.Seq < halfRound && next.IsStamped && next.Stamp == e.Stamp)
		}
		if s.gaps[i+1] = s.gaps[i]; !isFollowed && e.Type != nodeBirth {
			s.gaps[i+1]++
		}
	}
}

// take reads a slip's message, if it can.
func (s *settlement) take(i int) {
	e := &s.slips[i]
	r := s.runOf(i)
	if r.device == nil {
		return
	}
	m, isGone := s.payloads.message(s.ctx, s.w, &e.slip)
	if m == nil {
		if s.isCut = s.isCut || !isGone; isGone {
			s.w.Malformed(noPacket, errPayloadGone)
			s.done[e.id()] = true
		}
		r.gaps = -1
		return
	}
	// Only all the logs can show that no birth will do. A dead device's next may yet name what its last can't.
	how := reading{isConfirmed: !r.isByLast, isAgain: true, isInOrder: true, mayWait: !s.isWhole || r.next == nil, undeclared: errOtherAliases}
	if r.isByLast {
		how.last, how.trust = r.device, s.trust
	}
	got := r.read(s.hand, m, how)
	if r.gaps != s.gaps[i] && r.newest != 0 && r.newest < got.sent {
		r.doubt(s.hand, field.LostAfter, r.newest)
	}
	if got.isBroken && e.Stamp != 0 { // The gap for which it waited may have been filled since.
		r.doubt(s.hand, field.LostAfter, e.Stamp-sample.Millisecond)
	}
	if r.newest, r.gaps, r.came = max(r.newest, got.sent), s.gaps[i], e.Came; got.waits || got.isBroken {
		r.gaps = -1
	}
	if !got.waits {
		s.done[e.id()] = got.isBroken
	}
	s.makeRoom()
	s.w.Paced = true
}

// runOf returns the run that a slip is in.
func (s *settlement) runOf(i int) *run {
	e := &s.slips[i]
	births := s.births[e.Device]
	at := len(births)
	for at > 0 && !e.isAfter(&births[at-1].Slip) {
		at--
	}
	if at == 0 {
		at = placeAfterStep(e, births)
	}
	r := &run{name: e.Device, rivals: s.rivalsOf(e)}
	if at > 0 {
		r.before = births[at-1]
	}
	if at < len(births) {
		r.next = births[at]
	}
	s.kinAround(e, r)
	last := s.runs[e.Device]
	if last != nil && last.before == r.before && last.next == r.next && slices.Equal(last.rivals, r.rivals) {
		if last.device == nil || r.next != nil || last.isByLast || s.hasDied(i, r.before) {
			return last
		}
	}
	if last != nil {
		s.end(last)
	}
	switch s.runs[e.Device] = r; {
	case r.next != nil:
		r.device = s.between(r.before, r.next)
	case s.hasDied(i, r.before):
		r.device = s.lastBorn(e.Device, r.before)
	case s.trust != untrusted && s.isOthers:
		s.isCut = true
	case s.trust != untrusted:
		r.device, r.isByLast = s.lastBorn(e.Device, r.before), true
	}
	for _, rival := range r.rivals {
		if r.device != nil && !r.isByLast && rival != r.before && rival != r.next {
			r.keepSharedWith(s.born(rival))
		}
	}
	return r
}

// placeAfterStep is for a slip whose timestamp is before all of its device's births. If the first is the first ever, it can't be read so.
// If it came well after that, the clock may have gone back. Unless the next birth shows otherwise, this counts the births that came before it.
func placeAfterStep(e *entry, births []*parkedBirth) int {
	at := sort.Search(len(births), func(i int) bool { return births[i].Slip.Came > e.Came })
	if at == 0 || births[0].Before != nil || births[0].Digest != 0 {
		return 0
	}
	last := births[at-1]
	back := last.Slip.Stamp - e.Stamp
	if back+e.Came-last.Slip.Came <= reorderPatience {
		return 0
	}
	if at < len(births) {
		lag := func(b *parkedBirth) sample.Time { return b.Slip.Came - b.Slip.Stamp }
		if next := births[at]; next.isCopyOf(last) || lag(next)-lag(last) < max(back, reorderPatience) {
			return 0
		}
	}
	return at
}

// rivalsOf counts each birth that has the slip's own timestamp, or that of the one before.
func (s *settlement) rivalsOf(e *entry) []*parkedBirth {
	if !e.IsStamped {
		return nil
	}
	births := s.byStamp[e.Device]
	since := func(t sample.Time) int {
		return sort.Search(len(births), func(i int) bool { return births[i].Slip.Stamp >= t })
	}
	from, to := since(e.Stamp), since(e.Stamp+1)
	if from > 0 && (from == to || births[from-1].BdSeq == births[from].BdSeq) {
		from = since(births[from-1].Slip.Stamp)
	}
	return births[from:min(to+1, len(births))]
}

// keepSharedWith drops the aliases that stand for something else in another birth, or nothing.
func (d *device) keepSharedWith(other *device) {
	maps.DeleteFunc(d.byAlias, func(alias uint64, m *declared) bool {
		return other.byAlias[alias] == nil || other.byAlias[alias].meaning() != m.meaning()
	})
	for name, m := range d.byName {
		if was := other.byName[name]; was == nil || was.meaning() != m.meaning() {
			m.members = nil
		}
	}
}

// leadsOn reports whether a run with no next birth is followed, with no gap, by the messages that the node is being given here.
// Call it under the node's lock.
func (s *settlement) leadsOn(r *run) bool {
	o, newest := &s.n.order, len(s.slips)-1
	isLater := func(g *gap) bool { return g.next.Came > r.came }
	return r.isByLast && !s.n.born && o.newest != 0 && o.lost == 0 && !slices.ContainsFunc(o.gaps, isLater) &&
		r.gaps == s.gaps[newest] && s.slips[newest].isOwn && s.slips[newest].Came >= o.began && !s.hasEnded(r)
}

// hasEnded reports whether anything has died or been born since a run's last slip.
func (s *settlement) hasEnded(r *run) bool {
	return slices.ContainsFunc(s.events(0), func(e *entry) bool { return e.Came > r.came && (e.Device == "" || e.Device == r.name) })
}

// end doubts a run's last values, unless no message is missing from there to its birth.
func (s *settlement) end(r *run) {
	if r.device == nil || r.newest == 0 {
		return
	}
	if r.next != nil {
		if at := slices.IndexFunc(s.slips, func(e entry) bool { return e.id() == r.next.Slip.id() }); at >= 0 && s.gapsBefore(at) == r.gaps {
			return
		}
	}
	r.doubt(s.hand, field.LostAfter, r.newest)
}

// gapsBefore is for a birth. After its node's, no device has data until its own.
func (s *settlement) gapsBefore(at int) int {
	for i := at; i >= 0 && s.slips[i].isBirth(); i-- {
		if s.slips[i].Type == nodeBirth {
			return s.gaps[i]
		}
	}
	return s.gaps[at]
}

// hasDied reports whether a slip's device has died since, in the session of its last birth.
func (s *settlement) hasDied(i int, before *parkedBirth) bool {
	e, isDead := &s.slips[i], false
	bdSeq := uint64(noBdSeq)
	if before != nil {
		bdSeq = before.BdSeq
	} else if last := lastBirth(s.w.Declared(s.n.source(e.Device))); last.Aliases != nil {
		bdSeq = last.BdSeq
	}
	for _, later := range s.events(i) {
		isDead = isDead || later.Type == nodeDeath || later.Type == deviceDeath && later.Device == e.Device
		if isDead && later.BdSeq == bdSeq && (later.Type == nodeDeath || later.Type == nodeBirth) {
			return bdSeq != noBdSeq
		}
	}
	return false
}

// events returns the births and deaths after a slip.
func (s *settlement) events(i int) []*entry {
	if s.eventsAt == nil {
		for at := range s.slips {
			if e := &s.slips[at]; !e.isData() {
				s.eventsAt, s.allEvents = append(s.eventsAt, at), append(s.allEvents, e)
			}
		}
	}
	from, _ := slices.BinarySearch(s.eventsAt, i)
	return s.allEvents[from:]
}

// born returns the device that a birth declares.
func (d *desk) born(b *parkedBirth) *device {
	born := d.n.blank(d.w, b.Slip.Device)
	m, _ := parseMessage(b.Payload) // It has been parsed before.
	_ = born.declareAll(&m)         // Its refusals have been told.
	born.imply(b.Implied)
	return born
}

// between returns the device of a birth, with only the aliases that the one before has too. That may be nil.
func (s *settlement) between(before, next *parkedBirth) *device {
	d := s.born(next)
	noted := lastBirth(next.Before).Aliases
	var was *device
	if before != nil {
		was = s.born(before)
	}
	isSame := was == nil && noted == nil && next.Digest == d.digest()
	agrees := func(alias uint64, m *declared) bool {
		isNoted := noted[alias].Meaning == m.meaning()
		if was == nil {
			return isSame || isNoted || noted == nil && s.trust == fixed
		}
		// An edge that is away may have a birth in between, of which only the ledger tells.
		return was.byAlias[alias] != nil && was.byAlias[alias].meaning() == m.meaning() && (s.isWhole || noted == nil || isNoted)
	}
	maps.DeleteFunc(d.byAlias, func(alias uint64, m *declared) bool { return !agrees(alias, m) })
	for name, m := range d.byName {
		if d.byAlias[m.alias] != m && (was == nil || was.byName[name] == nil || was.byName[name].meaning() != m.meaning()) {
			m.members = nil
		}
	}
	return d
}

// lastBorn returns a device as its last birth had it. The logs may no longer have that.
func (s *settlement) lastBorn(name string, last *parkedBirth) *device {
	d := s.n.rostered(s.w, name)
	switch {
	case last != nil && d == nil:
		d = s.born(last)
		s.w.Declare(s.n.rosterName(name), d.roster())
	case last != nil:
		d = s.born(last)
	case d == nil:
		d = s.n.summarised(s.w, name)
	}
	return d
}
