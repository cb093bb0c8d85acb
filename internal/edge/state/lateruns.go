package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A backlog is ambiguous only if a steady delay follows it. Its lane may have moved by then, so the ledger keeps where it began.

// ComparedWithin is how long a delay has lasted when it has surely been compared, and its backlog with it.
const ComparedWithin = 4 * compareEvery

// LateRun says that all of some kinds' samples have come late, from some time on. From is zero if that has ended.
type LateRun struct {
	Turbine int
	Kinds   sample.Kinds
	From    sample.Time
}

// LateRuns has those that go on, by turbine.
type LateRuns map[int][]LateRun

// ByGroup returns where each begins.
func (runs LateRuns) ByGroup() map[sample.Group]sample.Time {
	from := map[sample.Group]sample.Time{}
	for turbine, list := range runs {
		for _, run := range list {
			for kind := range run.Kinds.All() {
				from[sample.Group{Turbine: turbine, Kind: kind}] = run.From
			}
		}
	}
	return from
}

// AppendLateRun takes a lane's groups in a row, and adds those of which the ledger knows otherwise. Runs that begin within a second share a place.
func AppendLateRun(list []LateRun, g sample.Group, known, from sample.Time) []LateRun {
	if known <= from && from <= known+sample.Second {
		return list
	}
	kinds := sample.KindsOf(g.Kind)
	for i := len(list) - 1; i >= 0 && list[i].Turbine == g.Turbine; i-- {
		if run := &list[i]; max(run.From-from, from-run.From) <= sample.Second {
			run.Kinds, run.From = run.Kinds.Or(kinds), min(run.From, from)
			return list
		}
	}
	return append(list, LateRun{Turbine: g.Turbine, Kinds: kinds, From: from})
}

func (a *applier) noteLateRuns(list []LateRun) {
	for _, run := range list {
		kept := slices.Clone(a.LateRuns[run.Turbine])
		for i := range kept {
			kept[i].Kinds = kept[i].Kinds.Minus(run.Kinds)
		}
		kept = slices.DeleteFunc(append(kept, run), func(r LateRun) bool { return r.From == 0 || r.Kinds == "" })
		if delete(a.LateRuns, run.Turbine); len(kept) == 0 {
			continue
		}
		if a.LateRuns == nil {
			a.LateRuns = LateRuns{}
		}
		a.LateRuns[run.Turbine] = kept
	}
}
