package serve

import (
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Config returns the configuration, or says why there is none.
func (s *Core) Config() (*records.Config, error) {
	if config := s.Backend.Config(); config != nil && config.Catalog != nil {
		return config, nil
	}
	return nil, Unavailable("this machine has not yet had the catalogue and rules from headquarters")
}

// Farms returns the farms that this machine speaks for.
func (s *Core) Farms(cat *catalog.Catalog) []catalog.Farm {
	if s.Farm == 0 {
		return cat.Farms
	}
	if own := cat.Farm(s.Farm); own != nil {
		return []catalog.Farm{*own}
	}
	return nil
}

// FindFarm checks a farm's number. Zero stands for the only one that this machine knows.
func (s *Core) FindFarm(config *records.Config, farm int) (int, error) {
	if farm == 0 && len(s.Farms(config.Catalog)) != 1 {
		return 0, BadRequest("say which farm")
	}
	return s.FindTurbine(config, farm, 0)
}

func RuleIn(config *records.Config, id int) *records.Rule {
	if i := slices.IndexFunc(config.Rules, func(r records.Rule) bool { return r.ID == id }); i >= 0 {
		return &config.Rules[i]
	}
	return nil
}

// FindTurbine checks a farm and a turbine, which may be zero, and returns the farm.
// That may be left out where there is only one.
func (s *Core) FindTurbine(config *records.Config, farm, turbine int) (int, error) {
	if farms := s.Farms(config.Catalog); farm == 0 && len(farms) == 1 {
		farm = farms[0].ID
	}
	switch known := config.Catalog.Farm(farm); {
	case farm == 0:
		return 0, BadRequest("say which farm's turbine %d", turbine)
	case s.Farm != 0 && farm != s.Farm:
		return 0, BadRequest("this is farm %d: ask headquarters about farm %d", s.Farm, farm)
	case known == nil:
		return 0, NotFound("there is no farm %d", farm)
	case turbine != 0 && known.Turbine(turbine) == nil:
		return 0, NotFound("farm %d has no turbine %d", farm, turbine)
	}
	return farm, nil
}

func (s *Core) Scope(a *model.Alert) (*assemble.Scope, error) {
	rule, cat := s.Backend.RuleOf(&a.Alert)
	if a.ByHand != nil && cat == nil {
		return nil, NotFound("%s does not have version %d of the catalogue, which the snapshot was asked for by", s.Node.Name, a.ByHand.Catalog)
	}
	if rule == nil || cat == nil {
		return nil, NotFound("%s no longer has version %d of rule %d, which raised the alert: ask headquarters", s.Node.Name, a.Version, a.Rule)
	}
	return s.Visible.Scope(assemble.NewScope(&a.Alert, rule.At(a.Farm), cat))
}

// FarmOfNames returns the farm that the first of some turbines' names is on, or zero if that doesn't single one out.
// At a farm, it is always that one.
func (s *Core) FarmOfNames(cat *catalog.Catalog, names ...string) int {
	if s.Farm != 0 || len(names) == 0 {
		return s.Farm
	}
	if farms := cat.Names().FarmsWith(names[0]); len(farms) == 1 {
		return farms[0]
	}
	return 0
}

// TypedTurbine returns the turbine of a farm that a person means by a number or a name.
func TypedTurbine(names *catalog.Names, farm int, name string) (*catalog.Turbine, error) {
	name = strings.TrimSpace(name)
	if turbine := names.Typed(farm, name); turbine != nil {
		return turbine, nil
	}
	if elsewhere := names.FarmsWith(name); len(elsewhere) > 0 {
		return nil, NotFound("farm %d has no turbine %q: that is on %s", farm, name, api.Numbered("farm", elsewhere))
	}
	return nil, NotFound("farm %d has no turbine %.40q", farm, name)
}
