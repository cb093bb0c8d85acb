package direct

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// freshFor is how long a status shows what its edge is doing now.
const freshFor = 600 * sample.Millisecond

// rivals is what one edge knows of a device's other readers. The owner ranks first, then the standby, and then an edge that was lately one of those.
type rivals struct {
	isPlaced bool // This edge is the owner or the standby.
	// higher and lower say what any reader of such a rank does.
	higher, lower Status
	// isUnsure says that the owner or the standby has not answered lately. allSettled is of those two.
	isUnsure, allSettled bool
	kept                 sample.Spans
	// hasStalled says that one of them has. vouched is when any of them last did.
	hasStalled bool
	vouched    sample.Time
	// pendingFrom is where the work begins that some other writer has yet to finish, or sample.Forever.
	pendingFrom sample.Time
}

func (all *Readers) rivalsOf(d *Device, now sample.Time) rivals {
	table := all.Table()
	placed := d.placed(table)
	own := slices.Index(placed, table.Self)
	v := rivals{isPlaced: own >= 0, allSettled: true, pendingFrom: sample.Forever}
	all.mu.Lock()
	defer all.mu.Unlock()
	for edge, p := range all.peers {
		rank, s, isFresh := slices.Index(placed, edge), p.statuses[d.ID], now-p.asked <= freshFor
		if edge == table.Self || rank < 0 && !isFresh {
			continue
		}
		if rank >= 0 {
			v.isUnsure, v.allSettled = v.isUnsure || !isFresh, v.allSettled && s.Settled
		}
		side := &v.lower
		if rank >= 0 && (own < 0 || rank < own) || rank < 0 && own < 0 && edge < table.Self {
			side = &v.higher
		}
		side.Live, side.Settled, side.Writing = side.Live || s.Live, side.Settled || s.Settled, side.Writing || s.Writing
		if isFresh {
			v.kept, v.hasStalled = v.kept.Union(s.Kept), v.hasStalled || s.Stalled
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
func (v *rivals) mayStart(leavesNoGap bool) bool {
	return !v.isUnsure && !v.shouldStop() && !v.lower.Writing && (leavesNoGap || !v.higher.Live && !v.lower.Settled)
}
