package state

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A new ledger, or one from disk images, would give out numbers that headquarters has had already, and that it therefore ignores.

// Era is when the farm last went back, and the ledger's index as it heard of that.
type Era struct {
	Began sample.Time
	Index uint64
}

// Edition returns a piece's as headquarters gets it. An era's count on from its start in milliseconds, which outrun any ledger's entries.
func (e Era) Edition(index uint64) uint64 {
	if index < e.Index {
		return index
	}
	return index + uint64(e.Began/sample.Millisecond)
}

func (a *applier) beginEra(at sample.Time) {
	if a.logic >= Logic5 && at > a.Era.Began {
		a.Era = Era{at, a.Index}
	}
}

// catchUp gives an alert what headquarters has had of it from the farm, if the ledger has lost that.
func (a *applier) catchUp(ahead records.Ahead) {
	alert := a.Alerts[ahead.Alert]
	if alert == nil || alert.Rev > ahead.Rev {
		return
	}
	isBehind := alert.Rev < ahead.Rev
	if isBehind {
		a.revise(ahead.Alert, func(alert *Alert) { alert.Rev = ahead.Rev })
	}
	for _, deed := range ahead.Deeds {
		if isBehind || deed.By != "" { // Otherwise a recovery may only be one that is yet to be committed.
			a.act(deed)
		}
	}
}
