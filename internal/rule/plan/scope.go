package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// Before and After bound an alert's window around its triggering sample.
	Before, After = 30 * sample.Second, 30 * sample.Second
	// Tick is the longest time between two outputs of a stage.
	Tick = 100 * sample.Millisecond
	// Stale is the age at which a sensor's latest value becomes unknown, unless it is a slow one.
	Stale = 3 * sample.Second
	// Recall is the longest gap in the data across which "N times in" sees one excursion,
	// and how long a highest or lowest waits for a member that could undo its alert.
	Recall = sample.Minute
	// A sensor that gives more than ChatterCodes new codes in ChatterTime is chattering.
	// Its further codes raise no alerts of their own.
	ChatterCodes, ChatterTime = 10, 10 * sample.Second
)

// Window is the span saved for an alert at t. It includes both of its ends.
func Window(t sample.Time) sample.Span { return sample.Span{From: t - Before - 1, To: t + After} }

// Part is a block of raw streams: each of Kinds on each of Turbines that has it.
type Part struct {
	Farm     int
	Turbines []int
	Kinds    []sample.KindID
	Span     sample.Span
	// Exact says that each of the turbines had each of the kinds, so that the part means the same under any catalogue.
	Exact bool `cbor:",omitempty"`
}

// AddPart adds a part, or widens the span of one with the same streams. All must be of one farm.
func AddPart(parts []Part, part Part) []Part {
	for i := range parts {
		if slices.Equal(parts[i].Turbines, part.Turbines) && slices.Equal(parts[i].Kinds, part.Kinds) {
			parts[i].Span, parts[i].Exact = parts[i].Span.Hull(part.Span), parts[i].Exact || part.Exact
			return parts
		}
	}
	return append(parts, part)
}

// Groups lists the part's groups that exist.
func (p *Part) Groups(c *catalog.Catalog) []sample.Group {
	var out []sample.Group
	farm := c.Farm(p.Farm)
	for _, id := range p.Turbines {
		turbine := farm.Turbine(id)
		for _, kind := range p.Kinds {
			if p.Exact || c.Has(turbine, kind) {
				out = append(out, sample.Group{Turbine: id, Kind: kind})
			}
		}
	}
	return out
}

// Exactly returns exact parts that have the part's groups. Turbines with the same kinds share one.
func (p *Part) Exactly(c *catalog.Catalog) (parts []Part) {
	for _, id := range p.Turbines {
		turbine := c.Farm(p.Farm).Turbine(id)
		kinds := slices.DeleteFunc(slices.Clone(p.Kinds), func(kind sample.KindID) bool { return !c.Has(turbine, kind) })
		switch i := slices.IndexFunc(parts, func(other Part) bool { return slices.Equal(other.Kinds, kinds) }); {
		case len(kinds) == 0:
		case i < 0:
			parts = append(parts, Part{Farm: p.Farm, Turbines: []int{id}, Kinds: kinds, Span: p.Span, Exact: true})
		default:
			parts[i].Turbines = append(parts[i].Turbines, id)
		}
	}
	return parts
}

// StaleAfter is the age at which the slowest of some sensors' values becomes unknown.
func StaleAfter(list []Sensors) sample.Time {
	age := Stale
	for _, s := range list {
		age = max(age, s.Stale)
	}
	return age
}

// Reach is how far before its own time an output of a step reads its inputs.
func (c *Condition) Reach(step int) sample.Time {
	stale := StaleAfter(c.Steps[step].Other)
	if step == 0 {
		stale = max(stale, StaleAfter(c.Read))
	}
	return c.Steps[step].Window + stale + Tick
}

// LookBack is how far before its own time the tested value depends on raw samples.
func (c *Condition) LookBack() sample.Time {
	var steps, gates sample.Time
	for i := range c.LiveSteps() {
		steps += c.Reach(i)
	}
	for _, g := range c.While {
		gates = max(gates, g.For+g.Within+StaleAfter(g.Sensors)+Tick)
	}
	return steps + gates
}

// WarmUp is how much input must be replayed to rebuild every stage and timer.
func (c *Condition) WarmUp() sample.Time {
	// A timer starts up to Stale late and ends up to Stale late, and clearing can wait for a test's.
	return c.LookBack() + c.timers() + c.Clear.For + 3*StaleAfter(c.Read) + Tick
}

// Leeway is how much later a sample that was missing can make an alert of some severity. One that begins later still is another fault's.
func (c *Condition) Leeway(severity Severity) sample.Time {
	var held sample.Time
	for _, t := range c.Tests {
		if t.Severity == severity {
			held = max(held, t.For+t.Within)
		}
	}
	return c.LookBack() + held + StaleAfter(c.Read)
}

// Ending returns the input that bears on the end of an alert: no more than its warm-up, nor than its start looked back.
// A test of codes remembers old ones only to tell a new episode.
func (c *Condition) Ending(alert sample.Span) sample.Span {
	plain := *c
	plain.Tests = slices.Clone(c.Tests)
	for i := range plain.Tests {
		if t := &plain.Tests[i]; t.Match != nil && t.Times == 0 {
			t.Match, t.For = nil, t.For+t.Within
		}
	}
	from := max(alert.To-min(c.WarmUp(), plain.WarmUp()), alert.From-c.LookBack()-plain.timers())
	return sample.Span{From: from, To: alert.To}
}

// timers is the longest that a test looks back.
func (c *Condition) timers() (timers sample.Time) {
	for _, t := range c.Tests {
		timers = max(timers, t.For)
		if t.Times > 0 {
			timers = max(timers, t.For+t.Within+Recall)
		}
		if t.Match != nil {
			timers = max(timers, t.For+t.Within+ChatterTime+c.CodeRecall()+Recall)
		}
		// A wait that members' coming also starts lies within the look-back.
		if left, came := c.Doubt(&t); came == 0 {
			timers = max(timers, left)
		}
	}
	return timers
}

// CodeRecall is how long a test of codes remembers a sensor's last value, and its last code.
func (c *Condition) CodeRecall() sample.Time {
	return max(Recall, StaleAfter(c.Read)) + c.Clear.For
}

// AcrossTurbines reports whether any key's value depends on several turbines.
func (c *Condition) AcrossTurbines() bool {
	return c.MergesTurbines() || slices.ContainsFunc(c.Steps, func(s Step) bool { return s.Peers != "" })
}

// MergesTurbines reports whether its alerts are about a feeder or a farm.
func (c *Condition) MergesTurbines() bool {
	across := func(l Level) bool { return l == Feeder || l == Farm }
	return slices.ContainsFunc(c.Steps, func(s Step) bool { return across(s.Group) }) ||
		slices.ContainsFunc(c.Tests, func(t Test) bool { return across(t.Group) })
}

// Watched lists the turbines of a farm that the rule reads. One that groups by feeder leaves out a station that is on none.
func (c *Condition) Watched(cat *catalog.Catalog, farmID int) []int {
	farm := cat.Farm(farmID)
	if farm == nil {
		return nil
	}
	var out []int
	for i := range farm.Turbines {
		t := &farm.Turbines[i]
		if (c.Turbines == nil || slices.Contains(c.Turbines[farmID], t.ID)) && (t.Feeder != 0 || !c.Uses(Feeder)) &&
			slices.ContainsFunc(c.Read, func(s Sensors) bool { return cat.Has(t, s.Kind) }) {
			out = append(out, t.ID)
		}
	}
	return out
}

// InputKinds lists, rising, the kinds that a key's first steps calculate from,
// gates included. The zero Key stands for every key.
func (c *Condition) InputKinds(key Key, steps int) []sample.KindID {
	var out []sample.KindID
	add := func(list []Sensors) {
		for _, s := range list {
			out = append(out, s.Kind)
		}
	}
	if key.Sensor > 0 && !slices.ContainsFunc(c.Steps, func(s Step) bool { return s.Peers != "" }) {
		out = append(out, key.Kind)
	} else {
		add(c.Read)
	}
	for _, g := range c.While {
		add(g.Sensors)
	}
	for _, s := range c.Steps[:steps] {
		add(s.Other)
	}
	slices.Sort(out)
	return slices.Compact(out)
}

// keyTurbines lists the watched turbines that a key stands for.
func (c *Condition) keyTurbines(cat *catalog.Catalog, farm int, key Key) []int {
	if key.Turbine != 0 {
		return []int{key.Turbine}
	}
	return slices.DeleteFunc(c.Watched(cat, farm), func(id int) bool {
		return key.Feeder != 0 && cat.Farm(farm).Turbine(id).Feeder != key.Feeder
	})
}

// widen returns the turbines at a level around the given ones, rising.
func widen(farm *catalog.Farm, turbines []int, level Level) []int {
	if level == Turbine || farm == nil {
		return turbines
	}
	out := make([]int, 0, len(farm.Turbines))
	for i := range farm.Turbines {
		t := &farm.Turbines[i]
		if level == Farm || slices.ContainsFunc(turbines, func(id int) bool {
			own := farm.Turbine(id)
			return id == t.ID || own != nil && (level == Feeder && own.Feeder != 0 && own.Feeder == t.Feeder ||
				level == Neighbours && slices.Contains(own.Neighbours, t.ID))
		}) {
			out = append(out, t.ID)
		}
	}
	return out
}

// Causes is the raw data from which a key's stages are recomputed over window.
// No task reads anything up to dataFrom, when its rule came into force.
func (c *Condition) Causes(cat *catalog.Catalog, farm int, key Key, window sample.Span, dataFrom sample.Time) Part {
	turbines := c.keyTurbines(cat, farm, key)
	for _, s := range c.LiveSteps() {
		if s.Peers != "" {
			watched := c.Watched(cat, farm)
			turbines = slices.DeleteFunc(widen(cat.Farm(farm), turbines, s.Peers),
				func(id int) bool { return !slices.Contains(watched, id) })
		}
	}
	window.From = min(window.From, max(window.From-c.LookBack(), dataFrom))
	return Part{Farm: farm, Turbines: c.WithStations(cat, farm, turbines), Kinds: c.InputKinds(key, len(c.Steps)), Span: window}
}

// Scope is all the raw data that an alert needs: its causes first, then the
// related streams. Parts may overlap. The zero Key gives all that any key could need.
func (p *Plan) Scope(cat *catalog.Catalog, farm int, key Key, window sample.Span, dataFrom sample.Time) []Part {
	parts := []Part{p.Causes(cat, farm, key, window, dataFrom)}
	for _, r := range p.Related {
		kinds := r.Kinds
		if r.OwnComponent {
			kinds = p.withOwnComponent(cat, key, kinds)
		}
		if r.From != Farms {
			parts = append(parts, Part{Farm: farm, Turbines: r.places(cat, farm, p.keyTurbines(cat, farm, key)), Kinds: kinds, Span: window})
			continue
		}
		for _, other := range r.Farms {
			parts = append(parts, Part{Farm: other, Turbines: widen(cat.Farm(other), nil, Farm), Kinds: kinds, Span: window})
		}
	}
	return parts
}

func (p *Plan) withOwnComponent(cat *catalog.Catalog, key Key, kinds []sample.KindID) []sample.KindID {
	own := make([]string, 0, 4)
	for _, s := range p.Read {
		if key.Sensor == 0 || s.Kind == key.Kind {
			own = append(own, cat.Kinds[s.Kind].Component)
		}
	}
	out := make([]sample.KindID, 0, 2*len(kinds))
	for i := range cat.Kinds {
		if k := &cat.Kinds[i]; slices.Contains(own, k.Component) || slices.Contains(kinds, k.ID) {
			out = append(out, k.ID)
		}
	}
	return out
}

// SavesOtherFarms reports whether an alert's snapshot reaches beyond its own farm.
func (p *Plan) SavesOtherFarms() bool {
	return slices.ContainsFunc(p.Related, func(r Related) bool { return r.From == Farms })
}
