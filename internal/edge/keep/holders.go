package keep

import "github.com/windsnap/windsnap/internal/sample"

// CanKeep reports whether some kinds of a turbine have two working disks, or the one of a farm of one edge.
// If so, an entry that is not yet acknowledged is only waiting its turn.
func (k *Keeper) CanKeep(turbine int, kinds sample.Kinds) bool {
	table := k.table.Load()
	if table == nil {
		return false
	}
	statuses := k.Mesh.Statuses()
	for _, lane := range table.Lanes[turbine] {
		lacksSecond := lane.Standby == "" && len(table.View.Edges) > 1
		if lane.Kinds.Meets(kinds) && (lacksSecond || statuses[lane.Primary].Stalled || statuses[lane.Standby].Stalled) {
			return false
		}
	}
	return true
}
