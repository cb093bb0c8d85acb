package web

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func (s *Server) node(c *serve.Call) (any, error) {
	node := api.Node{Role: "edge", Farm: s.Farm, Name: s.Node.Name, Now: api.Time(sample.Now()), Faults: s.Faults, You: c.Who}
	if s.HQ != nil {
		node.Role, node.Policy = "hq", s.HQ.Policy().Version
	}
	if config, err := s.Config(); err == nil {
		node.Config, node.Catalog = config.Version, config.Catalog.Version
	}
	return node, nil
}

func (s *Server) fleet(c *serve.Call) (any, error) {
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	return s.Costly(func(*serve.Call) (any, error) { return s.explainFleet(c.Context(), fleet) })(c)
}

// explainFleet is describeFleet with the outages.
func (s *Server) explainFleet(ctx context.Context, fleet model.Fleet) (out api.Fleet, err error) {
	if out = s.describeFleet(fleet); out.Problem == "" { // Otherwise this machine's alerts may be old.
		err = s.noteMessengers(ctx, out.Farms)
	}
	s.noteSiteCertificate(&out)
	s.noteOutages(&out, &fleet)
	return out, err
}

func (s *Server) describeFleet(fleet model.Fleet) api.Fleet {
	out := api.Fleet{Now: api.Time(sample.Now()), HQ: machinesOf(fleet.HQ), BackedUp: api.Time(fleet.BackedUp), Upgrade: fleet.Upgrade, Farms: []api.Farm{}}
	if err := s.Backend.Ready(); err != nil {
		out.Problem = err.Error()
	}
	config, err := s.Config()
	if err != nil {
		config = &records.Config{Catalog: &catalog.Catalog{}}
	}
	cat, shelves := config.Catalog, records.Shelves(s.Backend.Shelves()).InForce(sample.Now())
	out.Config = config.Version
	farms := slices.Clone(s.Farms(cat))
	// A farm that the catalogue doesn't have yet is shown too: that is when it is being installed.
	for _, f := range fleet.Farms {
		if !slices.ContainsFunc(farms, func(known catalog.Farm) bool { return known.ID == f.ID }) {
			farms = append(farms, catalog.Farm{ID: f.ID})
		}
	}
	for _, farm := range farms {
		f := fleet.Farm(farm.ID)
		one := api.Farm{
			ID: farm.ID, Name: farm.Name, Turbines: farm.TurbineCount(),
			LinkUp: f.LinkUp, LastContact: api.Time(f.LastContact), Config: f.Config,
			Epoch: f.Health.Epoch, OpenCuts: f.Health.OpenCuts, BacklogBytes: f.Health.BacklogBytes,
			Oldest: api.Time(f.Health.Oldest), LinkBits: f.Health.LinkBits, Edges: machinesOf(f.Health.Edges),
			ReceivedBytes: f.ReceivedBytes, LogFrom: api.Time(alerts.LogFrom(&f.Health)), SensorsDue: sensorsOf(cat, &farm),
			SilentTurbines: f.Health.Silent, Troubles: troublesOf(f.Health.Troubles), Counted: f.IsCounted(s.HQ != nil),
			Headroom: headroomOf(&f.Health), Behind: behindOf(&f.Health),
		}
		if f.LinkUp {
			one.Links = linksOf(f.Health.Links)
		}
		if s.diagnose(&one, &f.Health, f.Behind); out.Config > 0 {
			s.noteUnwatched(&one, config, shelves, &farm, &f)
		}
		out.Farms = append(out.Farms, one)
	}
	return out
}

func linksOf(all []records.LinkHealth) (out []api.FarmLink) {
	for _, l := range all {
		out = append(out, api.FarmLink{Name: l.Name, Up: l.Up, Metered: l.Metered, Bits: l.Bits, RoundTrip: l.RoundTrip.Seconds()})
	}
	return out
}

func machinesOf(all []records.EdgeHealth) []api.Machine {
	out := make([]api.Machine, len(all))
	for i, e := range all {
		out[i] = api.Machine{
			Name: e.Name, State: e.State, Leader: e.Leader, Release: e.Release, Since: api.Time(e.Since),
			ClockOffset: e.Clock.Seconds(), HorizonLag: e.HorizonLag.Seconds(), MemoryBytes: e.MemoryBytes,
			HoldBytes: e.HoldBytes, HoldBudget: e.HoldBudget, OutboxBytes: e.OutboxBytes, OutboxBudget: e.OutboxBudget,
			SensorsSeen: e.SensorsSeen, SensorsDue: e.SensorsDue, Spare: spareOf(&e), Problems: e.Problems,
		}
	}
	return out
}

func (s *Server) retire(c *serve.Call) (any, error) {
	name, p := c.PathValue("name"), c.Params()
	loseData := p.Choice("lose_data", "true", "false") == "true"
	if err := p.Done(); err != nil {
		return nil, err
	}
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	group := fleet.HQ
	if s.HQ == nil {
		group = fleet.Farm(s.Farm).Health.Edges
	}
	if !slices.ContainsFunc(group, func(m records.EdgeHealth) bool { return m.Name == name }) {
		return nil, serve.NotFound("%s has no fellow machine %q: an edge is retired at its own farm's address", s.Node.Name, name)
	}
	if err := s.Backend.Retire(c.Context(), name, loseData); err != nil {
		return nil, err
	}
	s.Audit(c, "retired machine %s", name)
	return nil, nil
}

func (s *Server) inject(c *serve.Call) (any, error) {
	injector, ok := s.Backend.(model.Injector)
	if !ok || !s.Faults {
		return nil, serve.Forbidden("this machine takes no faults: only an edge does, with faults = true in its settings")
	}
	var f api.Fault
	if err := c.Read(&f); err != nil {
		return nil, err
	}
	needs := map[string]struct {
		what  string
		given bool
	}{
		api.FaultStallRule:       {"a rule", f.Rule > 0},
		api.FaultStallChannels:   {"a component", f.Component != ""},
		api.FaultSuppressMarkers: {"a turbine and a component", f.Turbine > 0 && f.Component != ""},
		api.FaultSlowDisk:        {"a delay_s of up to 60", f.DelaySeconds > 0 && f.DelaySeconds <= 60},
	}
	switch need, known := needs[f.Type]; {
	case !known:
		return nil, serve.BadRequest("%q is not a type of fault", f.Type)
	case !need.given:
		return nil, serve.BadRequest("%s needs %s", f.Type, need.what)
	case f.Seconds <= 0 || f.Seconds > 3600:
		return nil, serve.BadRequest("a fault lasts for more than 0 and up to 3600 seconds")
	}
	// The entry comes first, since a slow disk would hold it up.
	s.Audit(c, "asked for the fault %s for %g s", f.Type, f.Seconds)
	return nil, injector.Inject(c.Context(), f)
}
