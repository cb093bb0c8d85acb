package state

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An edge that is cut off shows alerts that only it has. If its disk is then lost, nothing that is left tells whether
// there were any. So the farm lists the time in which there may have been.

// unsharedFor is well over the time in which an alert leaves a machine that is in touch.
const unsharedFor = 10 * sample.Second

// Disk is when an edge's log was begun, and when that edge last reported.
type Disk struct{ Born, Heard sample.Time }

func (a *applier) noteDisk(r *Report) {
	if r.Born == 0 {
		return
	}
	if old, isKnown := a.Disks[r.Edge]; isKnown && old.Born != r.Born {
		a.loseOneDisk(old.Heard)
	}
	if a.Disks == nil {
		a.Disks = map[string]Disk{}
	}
	a.Disks[r.Edge] = Disk{Born: r.Born, Heard: a.now}
}

// retireDisk is for an edge that is about to leave the view. One that works has shared its alerts.
func (a *applier) retireDisk(edge string) {
	if disk, isKnown := a.Disks[edge]; isKnown && a.View.Edges[edge].Role == Down {
		a.loseOneDisk(disk.Heard)
	}
	delete(a.Disks, edge)
}

// noteLostLedger takes headquarters' word of what the farm's last ledger had told it.
func (a *applier) noteLostLedger(relay *records.Relay) {
	if relay.Heard != 0 {
		a.LostDisks, a.Outlasted = a.LostDisks.Union(relay.LostDisks), a.Outlasted.Union(relay.Outlasted)
		a.loseDisk(relay.Heard, a.Started)
	}
}

// loseOneDisk also notes when the others had a quorum, and a copy of all that was acknowledged, and so have judged that.
func (a *applier) loseOneDisk(heard sample.Time) {
	const most = 20
	judged := sample.Spans{}.Add(sample.Span{From: max(heard-unsharedFor, a.standstillsKeptFrom()), To: a.now}).Minus(a.LostDisks)
	if a.loseDisk(heard, a.now); a.logic < Logic5 || len(a.View.Edges) < 2 {
		return
	}
	for _, still := range a.Standstills {
		judged = judged.Minus(sample.Spans{still.Span})
	}
	a.Outlasted = a.Outlasted.Union(judged)
	a.Outlasted = a.Outlasted[max(0, len(a.Outlasted)-most):]
}

// loseDisk adds a span to LostDisks. Beyond a few, the oldest become one.
func (s *State) loseDisk(heard, until sample.Time) {
	const most = 10
	away := sample.Spans{}.Add(sample.Span{From: heard - unsharedFor, To: until})
	s.LostDisks, s.Outlasted = s.LostDisks.Union(away), s.Outlasted.Minus(away)
	if len(s.LostDisks) > most {
		s.LostDisks = s.LostDisks.Add(s.LostDisks[0].Hull(s.LostDisks[1]))
	}
}

// Predates reports whether an alert was raised under an earlier ledger, and this one lacks it.
// Only headquarters knows whether it has a snapshot id.
func (s *State) Predates(alert *records.Alert) bool {
	return alert.Raised < s.Started && s.Alerts[alert.ID()] == nil
}
