package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// PastBacklog is the arrivals for which a turbine's backlog was in doubt. No look may begin within it, also on an edge that has started since.
type PastBacklog struct {
	_        struct{} `cbor:",toarray"`
	Turbine  int
	Arrivals sample.Span
}

// notePastBacklogs remembers those whose doubts have run out, or which a report is about to end.
func (a *applier) notePastBacklogs(reported []Undated) {
	isOld := func(b PastBacklog) bool { return a.now-b.Arrivals.From > records.LongestDoubt }
	if slices.ContainsFunc(a.PastBacklogs, isOld) {
		a.PastBacklogs = slices.DeleteFunc(slices.Clone(a.PastBacklogs), isOld)
	}
	replacing := byHole(reported)
	for i := range a.Undated {
		old := &a.Undated[i]
		past := PastBacklog{Turbine: old.Group.Turbine, Arrivals: sample.Span{From: old.Settled, To: min(a.now, old.Until)}}
		ends := func(u *Undated) bool { return u.Backlog == "" || u.Settled != old.Settled }
		if old.Backlog != "" && !isOld(past) && (a.now >= old.Until || slices.ContainsFunc(replacing[old.hole()], ends)) && !slices.Contains(a.PastBacklogs, past) {
			a.PastBacklogs = append(slices.Clip(a.PastBacklogs), past)
		}
	}
}
