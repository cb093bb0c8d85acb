// Package route says where each lane and task of a farm is, as one edge sees it.
//
// Each edge works that out from the ledger, so nobody sends subscriptions. While the farm has no
// leader, an edge places the work on those that it can reach. No answer depends on edges agreeing:
// a task that misses a push fetches the span, and an entry that went to the wrong edge is reported as late.
package route

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// Table is the routing at one moment. It never changes.
type Table struct {
	Self    string
	Member  state.Member // This process's own standing.
	View    state.View
	Alone   bool // The farm has other edges, and this one can give none of them work.
	Farm    int
	Catalog *catalog.Catalog
	Former  []catalog.Former
	Imports []state.Import
	Dropped catalog.Dropped
	// Since is, by edge, from when it may have held samples.
	Since map[string]sample.Time
	// These are the ledger's.
	Deaf                sample.Spans
	Retired             []sample.Time
	Census              state.Census
	RoutingAt, PlacedAt uint64

	Lanes   map[int][]Lane       // By turbine.
	Claimed map[int]sample.Kinds // By turbine: the kinds whose gateway is known.
	// Own is the tasks that run on this edge, in the order of state.CompareSlots.
	Own    []state.Slot
	duties map[state.Share]*state.Duty
	owners map[state.Share]string
	// Readers lists, for each group whose source stage is on this edge, the edges whose tasks read it.
	Readers map[sample.Group][]string
	// OnTheClock has those of them that a rule reads which must not wait for one gateway: it tests for silence, or works across turbines.
	OnTheClock map[sample.Group]bool
	// Patient has those that some other rule reads, which may wait for a backlog.
	Patient map[sample.Group]bool
	// Stages is where the prefixes of the rules that are split run.
	Stages map[StageID]*Stage

	successions func() map[sample.Group][]series.Succession
	marks       map[sample.KindID]series.Marks
}

// Lane is where some kinds of a turbine are kept, and where their source stages run.
type Lane struct {
	Kinds            sample.Kinds // With those that nobody has claimed, if it is the first.
	Primary, Standby string
	// Tenure differs whenever the lane's source stages begin anew.
	Tenure Tenure
	// Rightful is the primary according to the ledger, and Since the index from which it has been.
	Rightful string
	Since    uint64
}

// Tenure is one unbroken spell of one process as a lane's primary.
type Tenure struct {
	Boot, Since uint64
}

// New makes a table from the ledger's state, or returns nil if that has no catalogue or view yet.
// usable gives the boot of each edge that work may go to. If it is nil, those are the view's live edges.
func New(s *state.State, self string, boot uint64, usable map[string]uint64) *Table {
	if s.Started == 0 {
		return nil
	}
	t := &Table{
		Self: self, Member: s.View.Edges[self], View: s.View, Farm: s.Farm, Catalog: s.Catalog(), Since: map[string]sample.Time{}, Deaf: s.Deaf,
		Retired: s.Retired, Census: s.Census, RoutingAt: s.RoutingAt, PlacedAt: s.PlacedAt,
		Lanes: map[int][]Lane{}, Claimed: map[int]sample.Kinds{}, duties: s.Duties(), owners: map[state.Share]string{}, Readers: map[sample.Group][]string{},
		OnTheClock: map[sample.Group]bool{}, Patient: map[sample.Group]bool{}, Stages: map[StageID]*Stage{}, Former: s.FormerCatalogs(), Imports: s.Imports, Dropped: s.Dropped,
	}
	t.successions, t.marks = sync.OnceValue(t.findSuccessions), t.findMarks()
	for edge := range s.View.Edges {
		t.Since[edge] = max(s.Started, s.Joined[edge])
	}
	if t.Member.Boot != boot {
		t.Member = state.Member{Role: state.Down}
	}
	if usable == nil {
		usable = LiveBoots(s.View)
		if t.Member.Role != state.Live {
			delete(usable, self) // The view has an earlier process of this edge.
		}
	}
	crew := crewOf(s.View, usable)
	t.Alone = len(usable) == 1 && crew.has(self) && len(s.View.Edges) > 1
	t.placeLanes(s, crew)
	for share, duty := range t.duties {
		owner, _ := crew.pick(s.OrderOf(share), s.Tasks[duty.Slots[0]].Owner)
		if t.owners[share] = owner; owner == self {
			t.Own = append(t.Own, duty.Slots...)
		}
		t.subscribe(s, share, duty)
	}
	slices.SortFunc(t.Own, state.CompareSlots)
	return t
}

// OnChange returns the report-on-change kinds among some.
func (t *Table) OnChange(kinds sample.Kinds) sample.Kinds {
	var list []sample.KindID
	for kind := range kinds.All() {
		if int(kind) < len(t.Catalog.Kinds) && t.Catalog.Kinds[kind].OnChange {
			list = append(list, kind)
		}
	}
	return sample.KindsOf(list...)
}

// LiveBoots returns the boot of each live edge.
func LiveBoots(view state.View) map[string]uint64 {
	boots := map[string]uint64{}
	for _, edge := range view.With(state.Live) {
		boots[edge] = view.Edges[edge].Boot
	}
	return boots
}

// crew is the edges that work may go to.
type crew struct {
	boots map[string]uint64
	// isInView says that all are live in the view. Any other may have an older ledger, so they agree only on first choices.
	isInView bool
}

func crewOf(view state.View, boots map[string]uint64) crew {
	c := crew{boots, true}
	for edge, boot := range boots {
		c.isInView = c.isInView && view.Edges[edge].Role == state.Live && view.Edges[edge].Boot == boot
	}
	return c
}

func (c crew) has(edge string) bool {
	_, ok := c.boots[edge]
	return ok
}

// pick returns the edge for a share, given its holder in the ledger, and the best other one.
func (c crew) pick(order []string, holder string) (first, second string) {
	first, second = state.Pick(order, c.has)
	if c.isInView && c.has(holder) && holder != first {
		return holder, first
	}
	return first, second
}

func (t *Table) placeLanes(s *state.State, crew crew) {
	var ids []sample.KindID
	for i := range t.Catalog.Kinds {
		ids = append(ids, t.Catalog.Kinds[i].ID)
	}
	all := sample.KindsOf(ids...)
	for turbine, placed := range s.Lanes {
		lanes := make([]Lane, len(placed))
		lanes[0].Kinds = all
		for i, p := range placed {
			lane := &lanes[i]
			lane.Rightful, lane.Since = p.Primary, p.Since
			t.Claimed[turbine] = t.Claimed[turbine].Or(p.Kinds)
			lane.Primary, lane.Standby = crew.pick(p.Order, p.Primary)
			lane.Tenure = Tenure{Boot: crew.boots[lane.Primary], Since: p.Since}
			if i > 0 {
				lane.Kinds = p.Kinds
				lanes[0].Kinds = lanes[0].Kinds.Minus(p.Kinds)
			}
		}
		t.Lanes[turbine] = lanes
	}
}

// subscribe lists a share's edge as a reader of those of its groups that are here. A task that has ended reads on until it has judged all its time.
func (t *Table) subscribe(s *state.State, share state.Share, duty *state.Duty) {
	if duty.IsLocal && !slices.ContainsFunc(t.Lanes[share.Turbine], func(lane Lane) bool { return lane.Primary == t.Self }) {
		return
	}
	for kind, reading := range duty.Reads {
		g := []sample.Group{{Turbine: share.Turbine, Kind: kind}}
		if t.addReader(g, t.owners[share], reading.Silence); reading.Values {
			t.addReader(g, t.owners[share], false)
		}
	}
	for _, slot := range s.Unsummed(share, duty) {
		task, reader := s.Tasks[slot], t.owners[share]
		rule, cat := s.RuleOf(task.Watch)
		if s.WaiverOf(slot).Through >= task.Span.To {
			reader = ""
		}
		if prefix := stage.Split(&rule.Plan.Condition, cat, s.Farm); prefix != nil {
			t.placePrefix(&rule.Plan.Condition, prefix, reader)
		} else if reader != "" {
			causes := rule.Plan.Causes(cat, s.Farm, plan.Key{Turbine: slot.Turbine}, task.Span, 0)
			t.addReader(causes.Groups(cat), reader, slot.Turbine == 0 || rule.Plan.LongestSilence() > 0)
		}
	}
}

// OwnerOf returns the edge that runs a task, or "".
func (t *Table) OwnerOf(slot state.Slot) string {
	shares := []state.Share{{Turbine: slot.Turbine, Line: slot.Line}}
	for lane := range t.Lanes[slot.Turbine] {
		shares = append(shares, state.Share{Turbine: slot.Turbine, Lane: lane})
	}
	for _, share := range shares {
		if duty := t.duties[share]; duty != nil {
			if _, has := slices.BinarySearchFunc(duty.Slots, slot, state.CompareSlots); has {
				return t.owners[share]
			}
		}
	}
	return ""
}

// SealerOf returns the edge to which the markers of a task's alerts go. If the task is gone, any one edge will do.
func (t *Table) SealerOf(slot state.Slot) string {
	if owner := t.OwnerOf(slot); owner != "" {
		return owner
	}
	first, _ := state.Pick(t.View.With(state.Live), func(string) bool { return true })
	return first
}

// LaneOf returns a group's lane, or the zero one if the farm has no such turbine.
func (t *Table) LaneOf(g sample.Group) Lane {
	for _, lane := range t.Lanes[g.Turbine] {
		if lane.Kinds.Has(g.Kind) {
			return lane
		}
	}
	return Lane{}
}

// Edges lists all the farm's edges, working or not.
func (t *Table) Edges() []string { return slices.Sorted(maps.Keys(t.View.Edges)) }

// Rate returns a group's declared samples a second.
func (t *Table) Rate(g sample.Group) float64 { return state.Rate(t.Catalog, t.Farm, g) }

// Shape returns what the catalogue says of a group, whose kind it must have.
func (t *Table) Shape(g sample.Group) series.Shape {
	kind := &t.Catalog.Kinds[g.Kind]
	turbine := cmp.Or(t.Catalog.Farm(t.Farm).Turbine(g.Turbine), &catalog.Turbine{})
	shape := series.Shape{
		Kind: g.Kind, Sensors: kind.Places(), Period: periodOf(t.Catalog.Hz(turbine, g.Kind)), OnChange: kind.OnChange,
		Rewired: t.rewirings(g), Members: t.memberships(kind),
	}
	if kind.OnChange {
		shape.Marks = t.marks[g.Kind]
	}
	return shape
}

func (t *Table) memberships(kind *catalog.Kind) (list series.Memberships) {
	count := kind.Count
	for i := range slices.Backward(t.Imports) {
		if earlier, changed := t.Imports[i].Members[kind.ID]; changed {
			list, count = list.AndBefore(count, t.Imports[i].At), min(earlier, kind.Places())
		}
	}
	if list == "" && count == kind.Places() {
		return ""
	}
	return list.AndBefore(count, -sample.Forever)
}

func (t *Table) rewirings(g sample.Group) series.Rewirings {
	var list []byte
	for i := range slices.Backward(t.Imports) {
		r, at := t.Imports[i].Rewired, t.Imports[i].At
		switch {
		case r == nil || r.Version > t.Catalog.Version:
		case r.Turbines[g.Turbine].Has(g.Kind):
			for sensor := range t.Catalog.Kinds[g.Kind].Places() {
				list = series.AppendRewiring(list, r.Version, sensor, at)
			}
		default:
			for _, sensor := range r.Sensors[g.Kind] {
				list = series.AppendRewiring(list, r.Version, sensor, at)
			}
		}
	}
	return series.Rewirings(list)
}

func periodOf(hz float64) sample.Time {
	if hz > 0 {
		return max(1, sample.Time(float64(sample.Second)/hz))
	}
	return sample.Second
}

// Rates returns a periodic group's declared rates through time, if the catalogues that have had it don't all agree with this one.
func (t *Table) Rates(g sample.Group) (rates series.Rates) {
	shape, from, differs := t.Shape(g), -sample.Forever, false
	if len(t.Imports) == 0 || shape.OnChange {
		return nil
	}
	for _, then := range state.DeclaredOf(t.Catalog, t.Imports, t.Farm, g) {
		if then.Listed {
			rate := series.Rate{Span: sample.Span{From: from, To: then.Span.To}, Period: periodOf(then.Hz)}
			rates, from, differs = append(rates, rate), then.Span.To, differs || rate.Period != shape.Period
		}
	}
	if !differs {
		return nil
	}
	rates[len(rates)-1].Span.To = sample.Forever
	return rates
}

// Unlisted returns the times at which the catalogue lacked some of a group's sensors, under any id.
func (t *Table) Unlisted(g sample.Group) sample.Spans {
	return t.unlistedIn(g, sample.Span{From: -sample.Forever, To: sample.Forever})
}

// unlistedIn goes on to ever earlier spans, so it ends though an id may be its forerunner's forerunner.
func (t *Table) unlistedIn(g sample.Group, span sample.Span) (spans sample.Spans) {
	for _, then := range state.DeclaredOf(t.Catalog, t.Imports, t.Farm, g) {
		if then.Listed {
			continue
		}
		if then.Span.From > 0 && len(t.Heirs(g, then.Span.From)) >= t.Catalog.Kinds[g.Kind].Count { // They are kept under this id for a while yet.
			then.Span.From += series.Outlasts
		}
		spans = spans.Add(then.Span)
	}
	for _, s := range t.Successions(g) {
		past := span.Clip(s.Span)
		if past.Empty() || len(s.Newcomers(t.Shape(g))) > 0 {
			continue
		}
		spans = spans.Minus(sample.Spans{s.Span})
		for _, from := range s.From {
			spans = spans.Union(t.unlistedIn(sample.Group{Turbine: g.Turbine, Kind: from.Shape.Kind}, past))
		}
	}
	return spans.Clip(span)
}
