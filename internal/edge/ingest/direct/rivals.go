package direct

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// freshFor is how long a status shows what its edge is doing now.
const freshFor = 600 * sample.Millisecond

// inHandFor is how long a writer's word stands that it has a message in hand. If it has died, the message must still be on disk within a second.
const inHandFor = 350 * sample.Millisecond

// rivals is what one edge knows of a device's other readers. The owner ranks first, then the standby, then an edge that was lately one of those, and then the outdated readers.
type rivals struct {
	isPlaced bool // This edge is the owner or the standby.
	// higher and lower say what any reader of such a rank does.
	higher, lower Status
	// isUnsure says that the owner or the standby has not answered lately. allSettled and haveLivePlaced are of those two.
	isUnsure, allSettled, haveLivePlaced bool
	isUnsureOfHigher                     bool
	// lostTouch is when the last of the edges that have not answered lately did answer, or zero.
	lostTouch sample.Time
	// fresh has the statuses that have come lately, and that can be put in this reader's places.
	fresh []Status
	// atWork has those of them that are a writer's, and no older than inHandFor.
	atWork []Status
	// behind has those of the fresh ones that are left to write their messages, however late.
	behind []Status
	// older has the last of each other such edge.
	older []Status
	// hasStalled says that one of them has. vouched and unsettled are the latest of any.
	hasStalled         bool
	vouched, unsettled sample.Time
	// pendingFrom is where the work begins that some other writer has yet to finish, or sample.Forever.
	pendingFrom sample.Time
}

// rank orders a device's readers: the lower, the sooner one writes.
type rank struct {
	// imports is zero for an edge's latest reader, and counts its outdated ones from there. place is 0 for the owner, 1 for the standby, and else notPlaced.
	imports, place int
	edge           string
}

const notPlaced = 2

func (a rank) isAbove(b rank) bool {
	return cmp.Or(min(a.imports, 1)-min(b.imports, 1), a.place-b.place, cmp.Compare(a.edge, b.edge), a.imports-b.imports) < 0
}

func (a rank) isPlaced() bool { return a.imports == 0 && a.place != notPlaced }

func (r *reader) rivals(now sample.Time) rivals {
	all, table := r.all, r.all.Table()
	placed := r.placed(table)
	rankOf := func(edge string, imports int) rank {
		if place := slices.Index(placed, edge); place >= 0 {
			return rank{imports, place, edge}
		}
		return rank{imports, notPlaced, edge}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	own := rankOf(table.Self, 1+slices.Index(all.outdated[r.ID], r))
	v := rivals{isPlaced: own.isPlaced(), allSettled: true, pendingFrom: sample.Forever, unsettled: all.unsettled[r.ID]}
	add := func(other rank, s Status, asked sample.Time) {
		s, isOutdated := r.inTermsOf(s)
		// An owner that has time makes up for a slow edge, whose lane it has been given. None waits for one that has gone.
		s.Behind = asked == now && (s.Behind && other.isAbove(own) || s.Live && all.load.isBusy())
		isPlaced := other.isPlaced()
		if isOutdated {
			other.imports, v.allSettled = max(other.imports, 1), v.allSettled && !isPlaced
		}
		v.add(&s, s.Digest == r.digest, isPlaced, other.isAbove(own), asked, now)
	}
	for edge, p := range all.peers {
		asked := p.asked
		if (p.statuses[r.ID].Behind || all.load.isBusy()) && p.isInReach && asked > all.load.woke() {
			asked = now // Answers are slow, and the mesh fails a call to an edge that has gone.
		}
		if now-asked > freshFor {
			v.lostTouch = max(v.lostTouch, asked)
		}
		if edge != table.Self {
			add(rankOf(edge, 0), p.statuses[r.ID], asked)
		}
		for i, s := range p.statuses[r.ID].Outdated {
			add(rankOf(edge, 1+i), s, asked)
		}
	}
	if latest := all.readers[r.ID]; own.imports > 0 && latest != nil {
		add(rankOf(table.Self, 0), latest.status(), now)
	} else if own.imports > 0 {
		add(rankOf(table.Self, 0), Status{}, now)
	}
	for i, other := range all.outdated[r.ID] {
		if other != r {
			add(rankOf(table.Self, 1+i), other.status(), now)
		}
	}
	for _, s := range all.relieved[r.ID] {
		add(rankOf(table.Self, 1+len(all.outdated[r.ID])), s, now)
	}
	return v
}

// lead is for polls, of which the later view's stands. Edges that are parted poll in one view until the farm has dropped some.
// So an edge that hears only most others polls as in the next view, and one that doesn't as in the last.
func (r *reader) lead() int {
	if r.Protocol != catalog.Modbus || r.isPast {
		return 0
	}
	return r.standing()
}

// standing is 0 while its edge hears all that the farm counts on, 1 if it hears most of the farm's, and else -1.
func (r *reader) standing() int {
	table, isHealthy, now := r.all.Table(), r.all.Inputs.Sink.Healthy(), sample.Now()
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	heard, standing := 0, 0
	for edge, member := range table.View.Edges {
		if p := r.all.peers[edge]; edge == table.Self || p != nil && now-p.asked <= inHandFor {
			heard++
		} else if member.Role != state.Down {
			standing = 1
		}
	}
	if !isHealthy || 2*heard <= len(table.View.Edges) {
		return -1
	}
	return standing
}

// add takes another reader's status, which goes by the same places if it is alike.
func (v *rivals) add(s *Status, isAlike, isPlaced, isHigher bool, asked, now sample.Time) {
	isFresh := now-asked <= freshFor
	if !isFresh && isAlike {
		v.older = append(v.older, *s)
	}
	if !isPlaced && !isFresh {
		return
	}
	if isPlaced {
		v.isUnsure, v.allSettled, v.haveLivePlaced = v.isUnsure || !isFresh, v.allSettled && s.Settled, v.haveLivePlaced || isFresh && s.Live
	}
	side := &v.lower
	if isHigher {
		side, v.isUnsureOfHigher = &v.higher, v.isUnsureOfHigher || !isFresh
	}
	side.Live, side.Settled, side.Writing = side.Live || s.Live, side.Settled || s.Settled, side.Writing || s.Writing
	side.Vouching = side.Vouching || s.Vouching
	v.hasStalled = v.hasStalled || isFresh && s.Stalled
	if isFresh && (isAlike || s.Digest == 0 && len(s.Kept) > 0) {
		if v.fresh = append(v.fresh, *s); s.Writing && now-asked <= inHandFor {
			v.atWork = append(v.atWork, *s)
		}
		if s.Behind && (s.Writing || isHigher) {
			v.behind = append(v.behind, *s)
		}
	}
	if s.Unsettled <= now {
		v.unsettled = max(v.unsettled, s.Unsettled)
	}
	if s.Vouched <= now { // Else its clock is ahead, and the farm does not go by it yet.
		v.vouched = max(v.vouched, s.Vouched)
	}
	if n := len(s.Kept); s.Writing && n > 0 {
		v.pendingFrom = min(v.pendingFrom, s.Kept[n-1].To)
	} else if s.Writing {
		v.pendingFrom = -sample.Forever
	}
}

// shouldStop is for a reader that is writing.
func (v *rivals) shouldStop() bool { return !v.isUnsure && (v.higher.Settled || v.higher.Writing) }

// mayStart is for one that is not. A lower writer stops when it hears that this one has settled.
// One that can go on from the last writer with no gap comes before any that can't, whatever their ranks.
// A lower reader that doesn't answer stops nobody.
func (v *rivals) mayStart(leavesNoGap bool) bool {
	return !v.isUnsureOfHigher && !v.higher.Settled && !v.higher.Writing && !v.lower.Writing && (leavesNoGap || !v.higher.Live && !v.lower.Settled)
}

func (v *rivals) areConnected() bool { return v.higher.Live || v.lower.Live || v.hasStalled }

func (v *rivals) haveWriter() bool {
	return slices.ContainsFunc(v.fresh, func(s Status) bool { return s.Writing })
}

// leftOver returns the sensors that a writer does not read.
func (v *rivals) leftOver() (unread Set) {
	for _, s := range v.fresh {
		if s.Writing {
			unread = max(unread, Set(s.Unread)) // There are two only for a moment, and either's will do.
		}
	}
	return unread
}

// MeasureAhead sets Ahead, for readings that go by the clock of the span.
func (m *Message) MeasureAhead() {
	for i := range m.Readings {
		m.Ahead = max(m.Ahead, m.Readings[i].Time-m.Span.To)
	}
}

// reach is the time that another edge must have read, to have all that a message has.
func (m *Message) reach() sample.Span { return sample.Span{From: m.Span.From, To: m.Span.To + m.Ahead} }

// needsNoMore reports whether an edge reads all of a message's sensors that are not kept yet.
func (m *held) needsNoMore(s *Status) bool {
	return Set(s.Unread).minus(m.Unread).minus(m.keptShare) == ""
}

func (v *rivals) haveKept(m *held) bool {
	return slices.ContainsFunc(v.fresh, func(s Status) bool { return s.Kept.Covers(m.reach()) && m.needsNoMore(&s) })
}

// haveInHand reports whether a message's time waits only for the disks. A second write would wait for the same.
func (v *rivals) haveInHand(m *held) bool {
	return slices.ContainsFunc(v.atWork, func(s Status) bool { return s.Read.Covers(m.reach()) && m.needsNoMore(&s) })
}

// havePassed reports whether a writer has got beyond a message's time.
func (v *rivals) havePassed(m *held) bool {
	return slices.ContainsFunc(v.fresh, func(s Status) bool { return s.Writing && s.Through >= m.reach().To })
}

// haveMissed is for a message that they have passed. The farm waits only a moment for what they lack, and must judge that time again if it comes later.
func (v *rivals) haveMissed(m *held) bool {
	return !slices.ContainsFunc(v.fresh, func(s Status) bool { return s.Writing && s.Read.Covers(m.reach()) })
}

// willKeep reports whether one that is behind has yet to keep a message's end, and is not known to have missed that.
// The message stays held, so anything that only it has is written afterwards.
func (v *rivals) willKeep(m *held) bool {
	return slices.ContainsFunc(v.behind, func(s Status) bool {
		unbroken := s.Through
		if n := len(s.Read); n > 0 && s.Read[n-1].To >= s.Through {
			unbroken = s.Read[n-1].From
		}
		return max(unbroken, s.Secured) < m.reach().To && m.needsNoMore(&s)
	})
}

// haveRead reports whether they have got all of a sensor's changes in a span. They see to it that the farm does.
// One that no longer answers counts if it had lived long enough for that.
func (v *rivals) haveRead(sensor int32, span sample.Span) bool {
	hadRead := func(s Status) bool {
		return !Set(s.Unread).Has(int(sensor)) && (s.watched().Covers(sample.Span{From: span.From, To: span.To + 2*copyAfter}) || s.Kept.Covers(span))
	}
	read, _ := readBy(v.fresh, sensor)
	return !span.Empty() && (read.Covers(span) || slices.ContainsFunc(v.older, hadRead))
}

// readThrough returns how far they have read a sensor and kept that, or zero if none is reading it.
func (v *rivals) readThrough(sensor int) (through sample.Time) {
	for _, s := range v.fresh {
		if s.Live && !Set(s.Unread).Has(sensor) {
			from := s.Through
			if n := len(s.Read); n > 0 {
				from = s.Read[n-1].From
			}
			through = max(through, min(s.Through, max(s.Secured, from)))
		}
	}
	return through
}

// readBefore returns for how long one of them had missed nothing, of any sensor, by some time.
func (v *rivals) readBefore(t sample.Time) (longest sample.Time) {
	for _, s := range v.fresh {
		for _, span := range s.Read {
			if len(s.Unread) == 0 && span.Has(t) {
				longest = max(longest, t-span.From)
			}
		}
	}
	return longest
}

// areBefore reports whether one that is live has yet to get the message that has some time.
func (v *rivals) areBefore(t sample.Time) bool {
	return slices.ContainsFunc(v.fresh, func(s Status) bool { return s.Live && s.Through < t })
}
