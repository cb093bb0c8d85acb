package story

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const (
	milli  = sample.Millisecond
	second = sample.Second
	// Lead is how long before the origin the generators' data starts.
	Lead = 45 * second
)

// Options choose one telling of a story.
type Options struct {
	Seed uint64 `json:"seed"`
	// Small gives a size that fits two cores. Its figures are not results.
	Small bool `json:"small"`
	// Farms sets the size of a fleet, Turbines that of each farm, and Length the length of "soak". Zero is the default.
	Farms    int         `json:"farms,omitempty"`
	Turbines int         `json:"turbines,omitempty"`
	Length   sample.Time `json:"length,omitempty"`
	// Read, if set, is the protocol by which the edges read the turbines, in place of their gateways.
	Read sim.Wiring `json:"read,omitempty"`
	// AsSite wires any story's turbines as those of "site" are.
	AsSite bool `json:"as_site,omitempty"`
	// Twin has each field gateway send everything to two edges.
	Twin bool `json:"twin,omitempty"`
}

// Story is one scenario for one seed.
type Story struct {
	Name  string
	Seed  uint64
	Small bool

	HQ       int
	Farms    int
	Edges    int  // In each farm.
	Turbines int  // In each farm.
	AllFast  bool // Every sensor reports at 100 Hz.
	HoldMB   *int64
	Wiring   sim.Wiring  `json:",omitzero"`
	Sensors  sim.Sensors `json:",omitzero"`
	Twin     bool        `json:",omitzero"` // Each field gateway sends everything to two edges.
	// Sites, if set, describes each farm. Edges and Turbines are then those of the largest.
	Sites []Site `json:",omitzero"`
	// EdgeMB, if set, is the most memory that an edge may take, and EdgeCores how many cores it may run on.
	EdgeMB    float64 `json:",omitzero"`
	EdgeCores int     `json:",omitzero"`
	// Readers is how many people load the alert list, again and again, from the origin until ReadFor.
	Readers int         `json:",omitzero"`
	ReadFor sample.Time `json:",omitzero"`
	// BacklogWithin, if set, is how long the farm may take over the backlogs of a long outage, once nothing hinders it.
	BacklogWithin sample.Time `json:",omitzero"`

	// Length runs from the origin to the end of the last window or fault.
	Length sample.Time
	Rules  []Rule
	Events []sim.Event
	Faults []Fault // By rising At.
	// Alerts must all be raised. Unless Open is set, no other may be, but for a rule that Repeats.
	Alerts []Alert
	Open   bool
}

// Site is one farm's size and link.
type Site struct {
	Edges, Turbines int
	Link            link.Conditions
	SecondLink      link.Conditions `json:",omitzero"`
}

// Site returns a farm, counted from 1.
func (s *Story) Site(farm int) Site {
	if s.Sites != nil {
		return s.Sites[farm-1]
	}
	return Site{Edges: s.Edges, Turbines: s.Turbines, Link: link.Standard()}
}

// Class groups the alerts whose times are reported together.
type Class string

// The classes. The slow-marker story adds one for each place of its stall.
const (
	Single    Class = "single"
	Storm     Class = "storm"
	WholeFarm Class = "whole-farm"
	Wide      Class = "wide"
	Flapper   Class = "flapper"
	// Failover alerts are due just after an edge stops, all over the farm.
	Failover Class = "failover"
	Other    Class = "other"
	// No rule has the next two. The figures set a lone alert apart as Live if it needs none of a long outage's
	// backlogs, and as Held if it or its picture needs a field gateway that waited for a frozen edge.
	Live Class = "live"
	Held Class = "held"
)

// Rule is a rule to put in force before the origin.
type Rule struct {
	Name  string
	Text  string
	Class Class
	// Reference rules come from the language's list of examples. They are added once data
	// flows, since some alert on silence. One that names a farm the fleet lacks is left out.
	Reference bool
	// Repeats says that the story lists only each key's first alert.
	Repeats bool `json:",omitzero"`
}

// Alert is an alert that the story causes, between At and At+Within.
type Alert struct {
	Rule          string // Its name.
	Farm, Turbine int
	Kind          string // With Sensor, from 1, if the rule judges each sensor alone.
	Sensor        int
	At, Within    sample.Time
	Outcome       Outcome
}

// Is reports whether got, an alert that was raised at got.At, is this one.
func (a Alert) Is(got Alert) bool {
	return a.Rule == got.Rule && a.Farm == got.Farm && a.Turbine == got.Turbine && a.Kind == got.Kind && a.Sensor == got.Sensor &&
		a.At <= got.At && got.At <= a.At+a.Within
}

// Outcome is how an alert's record must end.
type Outcome int

// The outcomes.
const (
	Complete Outcome = iota
	Partial
	Either
	// PartialIfKept is for an alert whose sample may be lost before it is acknowledged.
	PartialIfKept
)

// FaultType says what a Fault does for its length.
type FaultType string

// The faults.
const (
	Kill     FaultType = "kill"     // The process dies, and starts again on its disk.
	Wipe     FaultType = "wipe"     // The process dies, and starts again on an empty disk.
	Pause    FaultType = "pause"    // The process is frozen.
	CutOff   FaultType = "cut-off"  // The process runs, and reaches no other machine.
	Blackout FaultType = "blackout" // Every edge of the farm dies, and starts again. With Machines, it is one stage of that.

	LinkDown   FaultType = "link-down"
	LinkOneWay FaultType = "link-one-way" // Nothing passes from headquarters to the farm.
	LinkFade   FaultType = "link-fade"    // To Value Mbps.
	LinkLoss   FaultType = "link-loss"    // Of Value percent.
	// OneLinkDown strikes the link that Machine counts, and leaves the farm connected by its other.
	OneLinkDown FaultType = "one-link-down"

	StallRule     FaultType = "stall-rule"     // Rule's tasks, on every edge of the farm.
	StallChannels FaultType = "stall-channels" // Those out of Component's shards, on every edge.
	SlowDisk      FaultType = "slow-disk"      // Each sync of one edge takes Value seconds longer.

	Starve   FaultType = "starve"   // Each edge gets Value times the processor time that it used in as long before.
	Crawl    FaultType = "crawl"    // One edge gets Value cores.
	Overload FaultType = "overload" // Each edge gets Value cores.
)

// As a Fault's Machine, these stand for whichever machine has that job when the fault strikes.
const (
	Leader     = -1 - iota // It leads the farm's ledger.
	LinkHolder             // It holds the farm's connection to headquarters.
	Plain                  // It is an edge that does neither.
	InUse                  // It is the headquarters machine that farm 1 is sending to.
)

// Fault is one scheduled failure.
type Fault struct {
	Type FaultType   `json:"type"`
	At   sample.Time `json:"at"`
	For  sample.Time `json:"for,omitempty"`  // Zero for good.
	Farm int         `json:"farm,omitempty"` // Zero for headquarters.
	// Machine counts from 1, among the farm's edges or headquarters' machines.
	Machine   int     `json:"machine,omitempty"`
	Rule      string  `json:"rule,omitempty"`
	Component string  `json:"component,omitempty"`
	Value     float64 `json:"value,omitempty"`
	// Machines, in place of Machine, has several that fail together.
	Machines []int `json:"machines,omitempty"`
	// Unsynced makes a Blackout or a Kill drop what the edges had written and not synced.
	Unsynced bool `json:"unsynced,omitempty"`
}

// Names lists the stories.
func Names() []string { return slices.Sorted(maps.Keys(stories)) }

// New returns the named story.
func New(name string, o Options) (*Story, error) {
	tell, ok := stories[name]
	switch {
	case !ok:
		return nil, fmt.Errorf("there is no scenario called %q: choose one of %s", name, strings.Join(Names(), ", "))
	case o.Farms != 0 && !strings.HasPrefix(name, "fleet") && name != "many-farms", o.Length != 0 && name != "soak":
		return nil, fmt.Errorf("%s has a fixed size: only the fleet scenarios and many-farms take a number of farms, and only soak a length", name)
	case o.Farms < 0, o.Farms > catalog.MaxFarms:
		return nil, fmt.Errorf("a fleet has from 1 to %d farms, not %d", catalog.MaxFarms, o.Farms)
	case name == "many-farms" && (o.Turbines != 0 || o.Farms != 0 && o.Farms < fewestOfMany):
		return nil, fmt.Errorf("many-farms draws each farm's turbines itself, and needs at least %d farms", fewestOfMany)
	case o.Turbines != 0 && (o.Turbines < 12 || o.Turbines > 90):
		return nil, fmt.Errorf("a scenario's farm has from 12 to 90 turbines, not %d", o.Turbines)
	case o.Length != 0 && (o.Length < 10*second || o.Length > 24*sample.Hour):
		return nil, fmt.Errorf("a soak lasts from 10 seconds to 24 hours")
	}
	t := &teller{Story: &Story{Name: name, Seed: o.Seed, Small: o.Small, HQ: 1, Farms: 1}, options: o, episodes: map[alertKey]sample.Spans{}}
	t.Edges, t.Turbines = size(t, 10, 3), cmp.Or(o.Turbines, size(t, 90, 6))
	if o.AsSite {
		t.Wiring = sim.Site
	}
	tell(t)
	if err := t.readBy(o.Read); err != nil {
		return nil, err
	}
	if t.Twin = o.Twin; t.Twin && (t.Wiring != sim.Site || slices.ContainsFunc(t.Sites, func(s Site) bool { return s.Edges < 2 })) {
		return nil, fmt.Errorf("only field gateways send to two edges: %s needs site's wiring, and two edges in each farm", name)
	}
	if t.Wiring.OwnTimes() {
		for i := range t.Alerts {
			t.Alerts[i].Within += 2 * sim.Jitter
		}
	}
	slices.SortStableFunc(t.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(t.Alerts, func(a, b Alert) int { return cmp.Compare(a.At, b.At) })
	for _, a := range t.Alerts {
		t.Length = max(t.Length, a.At+a.Within+plan.After)
	}
	for _, f := range t.Faults {
		t.Length = max(t.Length, f.At+f.For)
	}
	return t.Story, nil
}

// Catalog returns the story's fleet.
func (s *Story) Catalog() *catalog.Catalog {
	shape := sim.Shape{Seed: s.Seed, AllFast: s.AllFast, Sensors: s.Sensors, Wiring: s.Wiring}
	for farm := range s.Farms {
		shape.Turbines = append(shape.Turbines, s.Site(farm+1).Turbines)
	}
	return shape.Catalog()
}

// Script returns the generators' events, for a run with that origin.
func (s *Story) Script(origin sample.Time) []sim.Event {
	script := slices.Clone(s.Events)
	for i := range script {
		script[i].At += origin
	}
	return script
}

// teller builds a story.
type teller struct {
	*Story
	options Options
	// spared turbines of farm 1 raise no lone alerts, because their sources fail.
	spared []int
	// episodes has the times in which each key of a lone alert is taken.
	episodes map[alertKey]sample.Spans
}

// Each part of a story draws from its own stream, so that it is the same in every story that has it.
const (
	drawQuiet = iota
	drawSingles
	drawPlace
	drawFaults
	drawSources
	drawEverywhere
	drawClose
	drawStorms
	drawSites
)

func (t *teller) dice(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(t.Seed, stream)) }

func size[T any](t *teller, full, small T) T {
	if t.Small {
		return small
	}
	return full
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

// between draws a time from lo up to hi, in whole milliseconds.
func between(dice *rand.Rand, lo, hi sample.Time) sample.Time {
	return lo + sample.Time(dice.Int64N(int64((hi-lo)/milli)))*milli
}

// rule adds a rule, unless the story has it already.
func (t *teller) rule(r Rule) {
	if !slices.Contains(t.Rules, r) {
		t.Rules = append(t.Rules, r)
	}
}

// sound returns the turbines of farm 1 whose sources never fail, in random order.
func (t *teller) sound(dice *rand.Rand) []int { return t.soundIn(1, dice) }

func (t *teller) soundIn(farm int, dice *rand.Rand) []int {
	var out []int
	for _, i := range dice.Perm(t.Site(farm).Turbines) {
		if !slices.Contains(t.spared, i+1) {
			out = append(out, i+1)
		}
	}
	return out
}

// sensorsOf returns how many sensors a turbine has, of a kind of which the reference turbine has so many.
func (t *teller) sensorsOf(reference int) int {
	if t.Sensors == sim.Few {
		return 1
	}
	return reference
}
