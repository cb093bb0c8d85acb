package enrolment

import (
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Only an edge that has no fellow may found its farm's ledger, or there would be two. After a
// restore the register may lack some, so the farm's own reports count too.

// fellows returns the address of each machine of a holder's group, and whether there may be others.
func fellows(state *access.State, fleet *model.Fleet, holder *access.Holder) (addresses map[string]string, unlisted bool) {
	addresses = state.Fellows(holder.Farm)
	farm := fleet.Farm(holder.Farm)
	if reported := farm.HealthAt >= fleet.Restored && (farm.LinkUp || fleet.Restored != 0); holder.Role != trust.Edge || !reported {
		return addresses, false
	}
	for _, edge := range farm.Health.Edges {
		revoked := state.IsRevoked(trust.Identity{Role: trust.Edge, Farm: holder.Farm, Name: edge.Name})
		switch {
		case revoked || state.FindHolder(holder.Farm, edge.Name) != nil:
		case edge.Addr == "":
			unlisted = true
		default:
			addresses[edge.Name] = edge.Addr
		}
	}
	return addresses, unlisted
}

// mayFound reports whether a holder that has just been admitted is known to be alone. succeeds
// says that it takes the place of a machine which nobody had revoked, and which so had a farm.
func mayFound(state *access.State, fleet *model.Fleet, holder *access.Holder, succeeds bool) bool {
	addresses, unlisted := fellows(state, fleet, holder)
	unheard := fleet.Farm(holder.Farm).HealthAt < fleet.Restored
	return len(addresses) == 1 && !unlisted && (!succeeds || !unheard)
}
