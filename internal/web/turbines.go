package web

import (
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
)

// farmOfNames returns the farm that the first of some turbines' names is on, or zero if that doesn't single one out.
// At a farm, it is always that one.
func (s *Server) farmOfNames(cat *catalog.Catalog, names ...string) int {
	if s.Farm != 0 || len(names) == 0 {
		return s.Farm
	}
	if farms := cat.Names().FarmsWith(names[0]); len(farms) == 1 {
		return farms[0]
	}
	return 0
}

// typedTurbine returns the turbine of a farm that a person means by a number or a name.
func typedTurbine(names *catalog.Names, farm int, name string) (*catalog.Turbine, error) {
	name = strings.TrimSpace(name)
	if turbine := names.Typed(farm, name); turbine != nil {
		return turbine, nil
	}
	if elsewhere := names.FarmsWith(name); len(elsewhere) > 0 {
		return nil, notFound("farm %d has no turbine %q: that is on %s", farm, name, api.Numbered("farm", elsewhere))
	}
	return nil, notFound("farm %d has no turbine %.40q", farm, name)
}
