package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// History is how long a log keeps every sample, whatever its budget.
const History = 40 * sample.Second

// Pins is some spans of some groups.
type Pins map[sample.Group]sample.Spans

func (p Pins) add(g sample.Group, span sample.Span) {
	if !p[g].Covers(span) {
		p[g] = p[g].Add(span)
	}
}

// with adds a span to some groups, and returns the set. A cut may have thousands, so those that had the same spans share their new ones.
func (p Pins) with(groups []sample.Group, span sample.Span) Pins {
	if len(groups) >= len(p) {
		roomy := make(Pins, len(p)+len(groups))
		maps.Copy(roomy, p)
		p = roomy
	}
	var before sample.Spans
	after := before.Add(span)
	for _, g := range groups {
		had := p[g]
		if had.Covers(span) {
			continue
		}
		if !slices.Equal(had, before) {
			before, after = had, had.Add(span)
		}
		p[g] = after
	}
	return p
}

// Join adds all of another set.
func (p Pins) Join(other Pins) {
	for g, spans := range other {
		if p[g] != nil {
			spans = p[g].Union(spans)
		}
		p[g] = spans
	}
}

// OnlyCuts returns as much of the state as Wanted needs. It can be kept, so that the ledger need not wait for that.
func (s *State) OnlyCuts() *State {
	return &State{Farm: s.Farm, Config: s.Config, Catalogs: maps.Clone(s.Catalogs), Cuts: maps.Clone(s.Cuts), LateAt: s.LateAt}
}

// Wanted returns all that the open cuts want.
func (s *State) Wanted() Pins { return new(Wanting).Of(s) }

// Wanting remembers what each cut wants, so that a lone alert doesn't have a storm's cut worked out again.
type Wanting struct {
	config *records.Config
	byCut  map[*cut.Cut]Pins
}

// Of is State.Wanted.
func (w *Wanting) Of(s *State) Pins {
	known := w.byCut
	if s.Config != w.config {
		known = nil
	}
	w.config, w.byCut = s.Config, map[*cut.Cut]Pins{}
	each := []Pins{{}}
	for _, c := range s.CutList() {
		pins, isKnown := known[c]
		if !isKnown {
			pins = s.wantedBy(c)
		}
		w.byCut[c], each = pins, append(each, pins)
	}
	slices.SortStableFunc(each, func(a, b Pins) int { return len(b) - len(a) })
	all := maps.Clone(each[0]) // That is far quicker than adding to a map.
	for _, pins := range each[1:] {
		all.Join(pins)
	}
	return all
}

func (s *State) wantedBy(c *cut.Cut) Pins {
	pins := Pins{}
	for i := range c.Wants {
		pins = pins.with(s.Groups(&c.Wants[i].Part), c.Wants[i].Span)
	}
	return pins
}

// Ranked is Wanted, what matters most first: alerts' causes, then each rule's other streams from the rule that
// wants least, and last the snapshots by hand. So a rule that fills the outbox loses its own related streams, and nobody else's.
func (s *State) Ranked() []Pins {
	causes, byHand := Pins{}, Pins{}
	related, weights := map[int]Pins{}, map[int]int64{}
	for _, c := range s.CutList() {
		for i := range c.Wants {
			want := &c.Wants[i]
			switch groups := s.Groups(&want.Part); {
			case want.Cause:
				causes = causes.with(groups, want.Span)
			case want.ByHand:
				byHand = byHand.with(groups, want.Span)
			default:
				related[want.Rule] = related[want.Rule].with(groups, want.Span)
				weights[want.Rule] += want.Weight
			}
		}
	}
	ranks := []Pins{causes}
	for _, rule := range slices.SortedFunc(maps.Keys(related), func(x, y int) int { return cmp.Or(cmp.Compare(weights[x], weights[y]), x-y) }) {
		ranks = append(ranks, related[rule])
	}
	return append(ranks, byHand)
}

// PinInputs adds what tasks would have to read again, where that reaches back beyond History at some time.
func (s *State) PinInputs(pins Pins, now sample.Time) {
	for share, duty := range s.Duties() {
		usual, hasWaived := s.sharedWaiver(s.Tasks[duty.Slots[0]].Owner, share.Turbine)
		for kind, reading := range duty.Reads {
			if from := usual.Through - reading.Reach; hasWaived && isBeyondHistory(from, now) {
				pins.add(sample.Group{Turbine: share.Turbine, Kind: kind}, sample.Span{From: from, To: sample.Forever})
			}
		}
		for _, slot := range s.Unsummed(share, duty) {
			s.pinInputsOf(pins, slot, now)
		}
	}
	for slot := range s.Waivers {
		s.pinInputsOf(pins, slot, now)
	}
}

func isBeyondHistory(t, now sample.Time) bool { return now-t >= History-2*sample.Second }

func (s *State) pinInputsOf(pins Pins, slot Slot, now sample.Time) {
	t := s.Tasks[slot]
	rule, cat := s.RuleOf(t.Watch)
	through := s.WaiverOf(slot).Through
	from := through - rereach(&rule.Plan)
	if through >= t.Span.To || !isBeyondHistory(from, now) {
		return
	}
	causes := rule.Plan.Causes(cat, s.Farm, plan.Key{Turbine: slot.Turbine}, t.Span, 0)
	for _, g := range causes.Groups(cat) {
		pins.add(g, sample.Span{From: from, To: sample.Forever})
	}
}

// PinNotices adds what some alerts will ask for once they are committed. A storm's mostly ask for the same groups, which are listed once.
func (s *State) PinNotices(pins Pins, notices []Notice) {
	type asked struct {
		plan.Part
		catalog *catalog.Catalog
	}
	var parts []asked
	for i := range notices {
		alert := &notices[i].Alert
		if alert.ByHand != nil {
			for _, part := range partsByHand(alert.ByHand) {
				for _, g := range s.Groups(&part) {
					pins.add(g, part.Span)
				}
			}
		}
		rule, cat := s.Rule(alert.Rule, alert.Version)
		if rule == nil {
			continue
		}
		window := plan.Window(alert.Time)
		window.From -= plan.Lead
		for _, part := range rule.Plan.Scope(cat, s.Farm, alert.Key, window, alert.DataFrom) {
			like := slices.IndexFunc(parts, func(have asked) bool {
				isAlike := have.catalog == cat && have.Exact == part.Exact && !have.Span.Clip(part.Span).Empty()
				return isAlike && slices.Equal(have.Turbines, part.Turbines) && slices.Equal(have.Kinds, part.Kinds)
			})
			switch {
			case part.Farm != s.Farm:
			case like < 0:
				parts = append(parts, asked{part, cat})
			default:
				parts[like].Span = parts[like].Span.Hull(part.Span)
			}
		}
	}
	for _, part := range parts {
		for _, g := range part.Groups(part.catalog) {
			pins.add(g, part.Span)
		}
	}
}

// Rate returns a group's declared samples a second.
func Rate(cat *catalog.Catalog, farm int, g sample.Group) float64 {
	if int(g.Kind) >= len(cat.Kinds) {
		return 0
	}
	turbine := cmp.Or(cat.Farm(farm).Turbine(g.Turbine), &catalog.Turbine{})
	return cat.Hz(turbine, g.Kind) * float64(cat.Kinds[g.Kind].Count)
}
