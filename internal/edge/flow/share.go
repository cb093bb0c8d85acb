package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// findingsUnderWay bounds those that all edges together have proposed, and so what a lone alert can find ahead of it in the ledger.
const findingsUnderWay = 20_000

// mostFindings returns an edge's share of that. The rest follow in its next entry.
func mostFindings(table *route.Table) int { return findingsUnderWay / max(1, len(table.View.Edges)) }

// firstFindings returns up to some number of findings, in their order. Those of rules that have few come before a storm's.
func firstFindings(findings []state.Finding, most int) []state.Finding {
	if len(findings) <= most {
		return findings
	}
	ofLine := map[int]int{}
	for i := range findings {
		ofLine[findings[i].Slot.Line]++
	}
	room := most
	for _, count := range ofLine {
		if count <= records.StormAbove {
			room -= count
		}
	}
	return slices.DeleteFunc(findings, func(f state.Finding) bool {
		if ofLine[f.Slot.Line] <= records.StormAbove {
			return false
		}
		room--
		return room < 0
	})[:most]
}
