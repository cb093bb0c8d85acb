package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// maxLanes bounds a turbine's lanes. Further gateways share the first.
const maxLanes = 8

// Lane is the kinds of a turbine that one gateway sends: the unit of placement.
// The first lane of a turbine also has every kind that no gateway has claimed.
type Lane struct {
	Gateway string
	Kinds   sample.Kinds
	// Order ranks all the farm's edges. A lane whose primary fails goes to the first that works. The first other one is its standby.
	Order []string
	// Primary is a live edge, and As its standing. Both have been so since the ledger index Since.
	Primary string
	As      Member
	Since   uint64
}

// Claim says which kinds of a turbine a gateway sends. The first claim to a kind stands.
type Claim struct {
	Turbine int
	Gateway string
	Kinds   sample.Kinds
}

// LaneOf returns the index of the lane that has a kind.
func LaneOf(lanes []Lane, kind sample.KindID) int {
	return max(0, slices.IndexFunc(lanes, func(l Lane) bool { return l.Kinds.Has(kind) }))
}

// Pick returns the first two edges of an order that pass a test. Either may be "".
func Pick(order []string, usable func(edge string) bool) (first, second string) {
	for _, edge := range order {
		switch {
		case !usable(edge):
		case first == "":
			first = edge
		default:
			return first, edge
		}
	}
	return first, ""
}

func (a *applier) claim(c Claim) {
	lanes := slices.Clone(a.Lanes[c.Turbine])
	for _, lane := range lanes {
		c.Kinds = c.Kinds.Minus(lane.Kinds)
	}
	if len(lanes) == 0 || c.Kinds == "" {
		return
	}
	i := slices.IndexFunc(lanes, func(l Lane) bool { return l.Gateway == c.Gateway || l.Gateway == "" })
	switch {
	case i >= 0:
		lanes[i].Gateway = c.Gateway
	case len(lanes) < maxLanes:
		i = len(lanes)
		lanes = append(lanes, Lane{Gateway: c.Gateway})
	default:
		i = 0
	}
	lanes[i].Kinds = lanes[i].Kinds.Or(c.Kinds)
	if i > 0 {
		lanes[i].Primary = "" // The kinds have left the first lane, so this one begins anew.
	}
	if a.Lanes[c.Turbine] = lanes; i > 0 {
		a.regroupTurbine(c.Turbine)
	}
	a.Changes.Routing = true
}

// deal ranks the edges for the n-th thing that is dealt out. First choices go round the edges,
// and each edge's things have different second choices, so that its failure loads the others evenly.
func deal(edges []string, n int) []string {
	first := n % len(edges)
	rest := slices.Concat(edges[first+1:], edges[:first])
	turn := n / len(edges) % max(1, len(rest))
	return slices.Concat(edges[first:first+1], rest[turn:], rest[:turn])
}

// placeLanes deals the turbines out, busiest first. A turbine's lanes have different first choices.
func (a *applier) placeLanes() {
	edges := slices.Sorted(maps.Keys(a.View.Edges))
	for n, turbine := range a.turbinesByLoad() {
		order := deal(edges, n)
		lanes := slices.Clone(a.Lanes[turbine])
		if len(lanes) == 0 {
			lanes = []Lane{{}}
			a.regroup()
		}
		for i := range lanes {
			first := slices.Index(edges, order[i%len(order)])
			a.placeLane(Share{Turbine: turbine, Lane: i}, &lanes[i], deal(edges, a.roundOf(n, i)*len(edges)+first), partOf(n, i, len(edges)))
		}
		a.Lanes[turbine] = lanes
	}
}

// roundOf returns the round of deal in which a lane of the n-th turbine counts. An edge has one of each lane in each round of
// turbines. The busiest turbines share a round, so their lanes must not all have the same second choice.
func (s *State) roundOf(n, lane int) int {
	const usualLanes = 3
	edges := len(s.View.Edges)
	if !s.FansOut {
		return n / edges
	}
	return n/edges + lane*max(1, (edges-1)/usualLanes)
}

func (a *applier) placeLane(share Share, lane *Lane, order []string, part int) {
	lane.Order = a.spare(order, part)
	primary := a.holderOf(share, lane.Order, part, lane.Primary, lane.As)
	if primary == lane.Primary && a.View.Edges[primary] == lane.As {
		return
	}
	lane.Primary, lane.As, lane.Since = primary, a.View.Edges[primary], a.Index
	a.PlacedAt = a.Index
}

func (s *State) live(edge string) bool { return s.View.Edges[edge].Role == Live }

// turbinesByLoad lists the turbines that the catalogue has or once had, by falling samples a second.
func (s *State) turbinesByLoad() []int {
	load := map[int]float64{}
	for turbine := range s.Lanes {
		load[turbine] = 0
	}
	cat := s.Catalog()
	farm := cmp.Or(cat.Farm(s.Farm), &catalog.Farm{})
	for i := range farm.Turbines {
		turbine := &farm.Turbines[i]
		load[turbine.ID] = 0
		for _, kind := range cat.Models[turbine.Model].Kinds {
			load[turbine.ID] += cat.Hz(turbine, kind) * float64(cat.Kinds[kind].Count)
		}
	}
	return slices.SortedFunc(maps.Keys(load), func(x, y int) int { return cmp.Or(cmp.Compare(load[y], load[x]), x-y) })
}

// OrderOf ranks the edges for a share. Before the first view there are none, though there may be tasks.
func (s *State) OrderOf(share Share) []string {
	switch {
	case len(s.View.Edges) == 0:
		return nil
	case share.Line != 0:
		return s.spare(deal(slices.Sorted(maps.Keys(s.View.Edges)), share.Line), s.partOfLine(share))
	}
	return s.Lanes[share.Turbine][share.Lane].Order
}

// placeTasks gives each task its owner. One within a turbine runs where the sensors that it tests arrive.
// One that moves takes its waiver along.
func (a *applier) placeTasks() {
	for share, duty := range a.Duties() {
		first := a.Tasks[duty.Slots[0]]
		owner := a.ownerOf(share, first)
		as := a.View.Edges[owner]
		if first.Owner == owner && first.As == as && !a.regrouped {
			continue
		}
		for _, t := range duty.tasks {
			if t.Owner != owner || t.As != as {
				a.Waivers[t.slot] = a.WaiverOf(t.slot)
				t.Owner, t.As, t.OwnedAt = owner, as, a.Index
			}
		}
	}
	maps.DeleteFunc(a.Usual, func(edge string, _ Waiver) bool { return !a.live(edge) })
	maps.DeleteFunc(a.Unusual, func(edge string, _ map[int]Waiver) bool { return !a.live(edge) })
}

func (a *applier) ownerOf(share Share, first *Task) string {
	if share.Line != 0 {
		return a.holderOf(share, a.OrderOf(share), a.partOfLine(share), first.Owner, first.As)
	}
	return a.Lanes[share.Turbine][share.Lane].Primary
}
