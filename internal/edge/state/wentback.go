package state

import (
	"cmp"
	"math"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A new ledger, or one from disk images, would give out numbers that headquarters has had already, and that it therefore ignores.

// putBack is who has cleared an alert whose task can't follow it.
const putBack = "its farm was put back from disk images"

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
	if alert == nil {
		return
	}
	rev, isDisputed := ahead.Rev, false
	if ahead.Judged != nil {
		rev, isDisputed = ahead.Judged.Rev, ahead.Judged.Differs(alert.Judgement())
	}
	isOverruled := isDisputed && ahead.Judged.Overrules(alert.Judgement())
	if alert.Rev > rev && !isOverruled {
		return
	}
	isBehind := alert.Rev < rev || alert.Rev == rev && isDisputed
	if isBehind {
		a.revise(ahead.Alert, func(alert *Alert) { alert.Rev = rev })
	}
	if isOverruled {
		a.revise(ahead.Alert, func(alert *Alert) { alert.overrule(ahead.Judged) })
	}
	for _, deed := range ahead.Deeds {
		if isBehind || deed.By != "" { // Otherwise a recovery may only be one that is yet to be committed.
			a.act(deed)
		}
	}
	if isOverruled {
		a.takeFromTask(a.Alerts[ahead.Alert], ahead.Judged)
	}
}

// Overruled is what an alert's task goes on finding, since the samples that changed its judgement are lost.
type Overruled struct {
	Value float64
	// InStanding says that it finds an alert that is withdrawn, or the reverse.
	InStanding bool `cbor:",omitempty"`
}

// overrule takes a later judgement.
func (a *Alert) overrule(later *records.Judgement) {
	own := a.Judgement()
	overruled := *cmp.Or(a.Overruled, &Overruled{Value: own.Value})
	overruled.InStanding = overruled.InStanding || (own.Standing == records.Withdrawn) != (later.Standing == records.Withdrawn)
	a.Overruled = &overruled
	a.Value, a.Rejudged = later.Value, later.Rejudged
	if later.Standing == records.Provisional && own.Standing != records.Withdrawn {
		return
	}
	a.Standing, a.StandingReason = later.Standing, later.Reason
	if a.showEnd(); later.Standing == records.Withdrawn && a.Cleared == 0 {
		a.Cleared, a.ClearedBy, a.Unchecked = later.Cleared, withdrawal, false
	}
}

// isBeyondItsTask reports whether its task would withdraw it though it stands, or the reverse, for want of samples.
func (a *Alert) isBeyondItsTask() bool {
	return a.Overruled != nil && a.Overruled.InStanding
}

// valueOf returns a finding's value, unless that is just the one that has been overruled.
func (a *Alert) valueOf(f *Finding) float64 {
	if a.Overruled != nil && math.Float64bits(f.Value) == math.Float64bits(a.Overruled.Value) {
		return a.Value
	}
	return f.Value
}

// takeFromTask ends the episode of such an alert, as a clear by hand would. Otherwise that would hide its key's next fault, or never end.
func (a *applier) takeFromTask(alert *Alert, later *records.Judgement) {
	if !alert.isBeyondItsTask() || alert.Ended != 0 || alert.Stopped != 0 {
		return
	}
	at := max(alert.Time, min(cmp.Or(later.Cleared, a.now), a.now), a.now-backdateLimit)
	a.revise(alert.ID(), func(alert *Alert) {
		if alert.Stopped, alert.StoppedBy = at, putBack; alert.Cleared == 0 {
			alert.showEnd()
		}
	})
	if a.noteClear(a.Alerts[alert.ID()]); a.Tasks[alert.Slot] != nil {
		a.doubt(a.slotAt(alert, at), at)
	}
}
