package pubsub

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const copies = 2

// Routing says where every shard and task is. Each edge works it out from the
// ledger, so nobody sends subscriptions. It never changes. Correctness doesn't depend
// on edges agreeing: a task that misses a push fetches the span.
type Routing struct {
	View    state.View
	Member  state.Member // This process's own standing.
	Live    []string
	Catalog *catalog.Catalog
	Layout  history.Layout

	founder  bool // This process has been live since the farm could first take samples.
	afresh   bool // It has been live since the whole farm last restarted.
	farm     *catalog.Farm
	working  []string // Live and joining.
	routes   map[history.Shard]*route
	turbines map[int][]history.Shard
	sole     map[int]sample.KindID // By rule: the component that it reads, if it reads only one.
}

type route struct {
	// holders has the primary, the standby, and then any joining edge that will become one.
	holders []string
	live    int // How many of the holders are live.
	kinds   []sample.KindID
	subs    []subscription
	pace    mesh.Pace // Of its batches, on their way to the primary.
}

// subscription is the kinds of a shard that the tasks on one edge read.
type subscription struct {
	edge  string
	kinds []sample.KindID
}

// NewRouting places the farm's work on the view's edges that pass usable. It returns
// nil if there is no catalogue or no live edge.
func NewRouting(s *state.State, self string, boot uint64, usable func(edge string) bool) *Routing {
	unusable := func(edge string) bool { return !usable(edge) }
	r := &Routing{
		View: s.View, Member: s.View.Edges[self], Catalog: s.Catalog(),
		Live:    slices.DeleteFunc(s.View.With(state.Live), unusable),
		working: slices.DeleteFunc(s.View.With(state.Live, state.Joining), unusable),
		routes:  map[history.Shard]*route{}, turbines: map[int][]history.Shard{}, sole: map[int]sample.KindID{},
	}
	if r.Catalog == nil || len(r.Live) == 0 {
		return nil
	}
	if r.Member.Boot != boot {
		r.Member = state.Member{Role: state.Down}
	}
	r.founder = r.Member.Role == state.Live && r.Member.Since <= s.Started
	r.afresh = r.Member.Role == state.Live && r.Member.Since == s.Restarted
	r.Layout, r.farm = history.LayoutOf(r.Catalog), r.Catalog.Farm(s.Farm)
	for _, g := range s.AllGroups() {
		shard := r.Layout.Shard(g)
		if r.routes[shard] == nil {
			r.routes[shard], r.turbines[g.Turbine] = r.place(shard), append(r.turbines[g.Turbine], shard)
		}
		r.routes[shard].kinds = append(r.routes[shard].kinds, g.Kind)
	}
	r.subscribe(s)
	return r
}

// subscribe places each rule by what its latest version reads, and routes its input there.
func (r *Routing) subscribe(s *state.State) {
	placed, quickest := map[int]bool{}, mesh.OnBeat
	for _, w := range slices.Backward(s.WatchList()) {
		rule, cat := s.RuleOf(w.ID)
		causes, pace := rule.Plan.Causes(cat, s.Farm, plan.Key{}, w.Span, 0), paceOf(&rule.Plan.Condition)
		groups := causes.Groups(cat)
		apart := func(g sample.Group) bool { return r.Layout[g.Kind] != r.Layout[groups[0].Kind] }
		if !placed[rule.ID] && len(groups) > 0 && !slices.ContainsFunc(groups, apart) {
			r.sole[rule.ID] = r.Layout[groups[0].Kind]
		}
		placed[rule.ID] = true
		for _, g := range groups {
			rt := r.routes[r.Layout.Shard(g)]
			rt.pace, quickest = max(rt.pace, pace), max(quickest, pace)
			rt.subscribe(r.Owner(rule.ID, state.Slot(&rule.Plan.Condition, g.Turbine)), g.Kind)
		}
	}
	// The longer wait pays only if it lets the edges sleep from one beat to the next.
	for _, rt := range r.routes {
		if rt.pace == mesh.NextBeat && quickest > mesh.NextBeat {
			rt.pace = mesh.Soon
		}
	}
}

// paceOf lets the input of a slow rule wait for other messages, which saves most of what it
// costs: for 25 ms if the rule looks at a second or more, and for up to 100 ms if at ten.
func paceOf(c *plan.Condition) mesh.Pace {
	takes := func(least sample.Time) bool {
		return slices.ContainsFunc(c.Steps, func(s plan.Step) bool { return s.Window >= least }) ||
			!slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return t.For < least })
	}
	switch {
	case takes(10 * sample.Second):
		return mesh.NextBeat
	case takes(sample.Second):
		return mesh.Soon
	}
	return mesh.Now
}

func shardKey(shard history.Shard) uint64 { return uint64(shard.Turbine)<<16 | uint64(shard.Component) }

func (r *Routing) place(shard history.Shard) *route {
	top := func(edges []string) []string { return state.Rank(edges, shardKey(shard))[:min(copies, len(edges))] }
	placed := &route{holders: top(r.Live)}
	placed.live = len(placed.holders)
	if len(r.working) > len(r.Live) {
		for _, edge := range top(r.working) {
			if !slices.Contains(placed.holders, edge) {
				placed.holders = append(placed.holders, edge)
			}
		}
	}
	return placed
}

func (rt *route) subscribe(edge string, kind sample.KindID) {
	i := slices.IndexFunc(rt.subs, func(s subscription) bool { return s.edge == edge })
	if i < 0 {
		i, rt.subs = len(rt.subs), append(rt.subs, subscription{edge: edge})
	}
	if sub := &rt.subs[i]; !slices.Contains(sub.kinds, kind) {
		sub.kinds = append(sub.kinds, kind)
	}
}

// Owner returns the edge that runs a rule's tasks for a turbine, or with zero for the
// whole farm. A task that reads one shard runs on its primary, which saves a hop. A
// turbine's other tasks share an edge, and so share its pushes.
func (r *Routing) Owner(rule, turbine int) string {
	if turbine != 0 {
		if component, ok := r.sole[rule]; ok {
			return r.Primary(history.Shard{Turbine: turbine, Component: component})
		}
		return state.First(r.Live, 1<<48|uint64(turbine))
	}
	return state.First(r.Live, 2<<48|uint64(rule))
}

func (r *Routing) shardsOf(source ingest.Source) []history.Shard {
	return slices.DeleteFunc(slices.Clone(r.turbines[source.Turbine]), func(shard history.Shard) bool {
		return source.Components != nil && !slices.Contains(source.Components, r.Catalog.Kinds[shard.Component].Component)
	})
}

// Primary returns the edge that publishes a shard.
func (r *Routing) Primary(shard history.Shard) string { return state.First(r.Live, shardKey(shard)) }

// Rate returns the declared samples a second of some kinds of a turbine.
func (r *Routing) Rate(turbine int, kinds ...sample.KindID) float64 {
	t, rate := cmp.Or(r.farm.Turbine(turbine), &catalog.Turbine{}), 0.0
	for _, kind := range kinds {
		if int(kind) < len(r.Catalog.Kinds) {
			rate += r.Catalog.Hz(t, kind) * float64(r.Catalog.Kinds[kind].Count)
		}
	}
	return rate
}
