package keep

import "github.com/windsnap/windsnap/internal/edge/state"

// loneAudits is for how many audits a live edge remembers its lone strays: some minutes in touch with the ledger.
// A time would run out while the edge is cut off.
const loneAudits = 300

// loneStrays is the entries that found no second disk.
//
// A read takes one edge that is away for no loss, so it goes without these and doesn't know it. An edge can
// reach the ledger before the others can reach that edge. So it lists them again whenever it has become live.
type loneStrays struct {
	list       []state.Late
	auditsLeft int
	member     state.Member // This edge's standing at the last audit.
}

func (l *loneStrays) add(stray state.Late) {
	l.list, l.auditsLeft = AddLate(l.list, stray), loneAudits
}

// listAgain adds them to an audit's strays, if this edge has returned since the last audit.
func (l *loneStrays) listAgain(strays []state.Late, self state.Member) []state.Late {
	hasChanged := self != l.member
	l.member = self
	if self.Role != state.Live || len(l.list) == 0 {
		return strays
	}
	if hasChanged {
		for _, stray := range l.list {
			strays = AddLate(strays, stray)
		}
	}
	l.auditsLeft--
	if l.auditsLeft == 0 {
		l.list = nil
	}
	return strays
}
