package edge

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
)

// aloneProblems tells people whom an edge does not hear while it can reach no other. They get no alerts from it.
func (e *Edge) aloneProblems() []string {
	table := e.table.Load()
	if table == nil || len(table.View.Edges) < 2 || len(e.mesh.Statuses()) > 1 || e.retired.Load() {
		return nil
	}
	problems := []string{"It can reach no other edge machine, so it acknowledges nothing, and hears only gateways that don't wait for an answer."}
	var unheard []string
	for _, turbine := range slices.Sorted(maps.Keys(table.Lanes)) {
		hasStopped := func(lane route.Lane) bool { return !e.hasRecentSamples(turbine, telling(table, lane)) }
		if table.Catalog.Farm(table.Farm).Turbine(turbine) != nil && slices.ContainsFunc(table.Lanes[turbine], hasStopped) {
			unheard = append(unheard, strconv.Itoa(turbine))
		}
	}
	if len(unheard) > 0 {
		problems = append(problems, "It gets nothing new from a gateway of these turbines, so their alerts may wait: "+strings.Join(unheard, ", ")+".")
	}
	return problems
}

// telling returns a lane's periodic kinds, if it has any. Even an old message is a sign of life for the others.
func telling(table *route.Table, lane route.Lane) sample.Kinds {
	periodic := slices.DeleteFunc(slices.Collect(lane.Kinds.All()), func(kind sample.KindID) bool { return table.Catalog.Kinds[kind].OnChange })
	return cmp.Or(sample.KindsOf(periodic...), lane.Kinds)
}

// hasRecentSamples goes by their own times, since a gateway that waits sends the same ones again and again.
func (e *Edge) hasRecentSamples(turbine int, kinds sample.Kinds) bool {
	recent := sample.Span{From: sample.Now() - 15*sample.Second, To: sample.Forever}
	entries := e.keeper.Local(log.Query{Turbine: turbine, Kinds: kinds, Span: recent}).Entries
	return slices.ContainsFunc(entries, func(entry log.Entry) bool { return entry.Flags&log.Carry == 0 && entry.Span.To > recent.From })
}
