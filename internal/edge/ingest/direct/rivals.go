package direct

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// freshFor is how long a status shows what its edge is doing now.
const freshFor = 600 * sample.Millisecond

// inHandFor is how long a writer's word stands that it has a message in hand. If it has died, the message must still be on disk within a second.
const inHandFor = 350 * sample.Millisecond

// rivals is what one edge knows of a device's other readers. The owner ranks first, then the standby, and then an edge that was lately one of those.
type rivals struct {
	isPlaced bool // This edge is the owner or the standby.
	// higher and lower say what any reader of such a rank does.
	higher, lower Status
	// isUnsure says that the owner or the standby has not answered lately. allSettled is of those two.
	isUnsure, allSettled bool
	isUnsureOfHigher     bool
	// lostTouch is when the last of the edges that have not answered lately did answer, or zero.
	lostTouch sample.Time
	// fresh has the statuses that have come lately, from edges that have the same sensors in their catalogues.
	fresh []Status
	// atWork has those of them that are a writer's, and no older than inHandFor.
	atWork []Status
	// older has the last of each other such edge.
	older []Status
	// hasStalled says that one of them has. vouched and unsettled are the latest of any.
	hasStalled         bool
	vouched, unsettled sample.Time
	// pendingFrom is where the work begins that some other writer has yet to finish, or sample.Forever.
	pendingFrom sample.Time
}

func (r *reader) rivals(now sample.Time) rivals {
	all, table := r.all, r.all.Table()
	placed := r.placed(table)
	own := slices.Index(placed, table.Self)
	v := rivals{isPlaced: own >= 0, allSettled: true, pendingFrom: sample.Forever}
	all.mu.Lock()
	defer all.mu.Unlock()
	v.unsettled = all.unsettled[r.ID]
	for edge, p := range all.peers {
		rank, s, isFresh := slices.Index(placed, edge), p.statuses[r.ID], now-p.asked <= freshFor
		if !isFresh {
			v.lostTouch = max(v.lostTouch, p.asked)
		}
		if !isFresh && s.Digest == r.digest {
			v.older = append(v.older, s)
		}
		if edge == table.Self || rank < 0 && !isFresh {
			continue
		}
		if rank >= 0 {
			v.isUnsure, v.allSettled = v.isUnsure || !isFresh, v.allSettled && s.Settled
		}
		side := &v.lower
		if rank >= 0 && (own < 0 || rank < own) || rank < 0 && own < 0 && edge < table.Self {
			side, v.isUnsureOfHigher = &v.higher, v.isUnsureOfHigher || !isFresh
		}
		side.Live, side.Settled, side.Writing = side.Live || s.Live, side.Settled || s.Settled, side.Writing || s.Writing
		v.hasStalled = v.hasStalled || isFresh && s.Stalled
		if isFresh && (s.Digest == r.digest || s.Digest == 0 && len(s.Kept) > 0) {
			if v.fresh = append(v.fresh, s); s.Writing && now-p.asked <= inHandFor {
				v.atWork = append(v.atWork, s)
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
	return v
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

// needsNoMore reports whether an edge reads all of a message's sensors that are not kept yet.
func (m *held) needsNoMore(s *Status) bool {
	return Set(s.Unread).minus(m.Unread).minus(m.keptShare) == ""
}

func (v *rivals) haveKept(m *held) bool {
	return slices.ContainsFunc(v.fresh, func(s Status) bool { return s.Kept.Covers(m.Span) && m.needsNoMore(&s) })
}

// haveInHand reports whether a message's time waits only for the disks. A second write would wait for the same.
func (v *rivals) haveInHand(m *held) bool {
	return slices.ContainsFunc(v.atWork, func(s Status) bool { return s.Read.Covers(m.Span) && m.needsNoMore(&s) })
}

// haveRead reports whether one of them has got all of a sensor's changes in a span. That one sees to it that the farm does.
// One that no longer answers counts if it had lived long enough for that.
func (v *rivals) haveRead(sensor int32, span sample.Span) bool {
	hasRead := func(beyond sample.Time) func(Status) bool {
		return func(s Status) bool {
			return !span.Empty() && !Set(s.Unread).Has(int(sensor)) && (s.Read.Covers(sample.Span{From: span.From, To: span.To + beyond}) || s.Kept.Covers(span))
		}
	}
	return slices.ContainsFunc(v.fresh, hasRead(0)) || slices.ContainsFunc(v.older, hasRead(2*copyAfter))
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
