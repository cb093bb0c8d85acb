package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// ways says which stages read a group for one version of a rule. Without a prefix, that is its task alone.
type ways struct {
	prefix *stage.Prefix
	raw    []sample.KindID // Those that the merging task reads too.
}

// waysOf finds the ways of a rule's markers. A prefix that no task has any more runs nowhere, so the rule is then sealed as one task.
func waysOf(alert *unsealed, table *route.Table) *ways {
	condition := &alert.rule.Plan.Condition
	prefix := stage.Split(condition, alert.catalog, alert.farm)
	if prefix == nil {
		return &ways{}
	}
	for _, turbine := range condition.Watched(alert.catalog, alert.farm) {
		if table.Stages[route.StageID{Prefix: prefix.ID, Turbine: turbine}] == nil {
			return &ways{}
		}
	}
	return &ways{prefix: prefix, raw: prefix.RawKinds(condition, len(condition.Steps))}
}

// appendMarks adds what a group's channel owes for one alert.
func (w *ways) appendMarks(marks []mark, m Mark, g sample.Group, table *route.Table) []mark {
	owner := reader{edge: table.SealerOf(m.Slot)}
	if w.prefix == nil {
		return append(marks, mark{Mark: m, to: owner})
	}
	m.Prefix = w.prefix.ID
	if slices.Contains(w.raw, g.Kind) {
		marks = append(marks, mark{Mark: m, to: owner})
	}
	leading := table.Stages[route.StageID{Prefix: m.Prefix, Turbine: g.Turbine}]
	if slices.Contains(leading.Inputs, g) {
		marks = append(marks, mark{Mark: m, to: reader{edge: leading.Edge, prefix: true}})
	}
	return marks
}
