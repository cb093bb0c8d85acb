// Package plan is a rule after checking: names resolved to catalogue ids, limits
// in the tested value's unit, and nothing left to guess. The language makes plans,
// stages run them, and they are stored, so a field's name and meaning are fixed.
package plan

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Plan is one checked rule, valid for one version of the catalogue.
type Plan struct {
	Condition
	Related []Related `cbor:",omitempty"` // Saved besides the causes. Defaults are spelled out.
	Message string    `cbor:",omitempty"`
}

// Condition is the part of a rule that decides its alerts. Episodes survive an
// edit that leaves it equal.
type Condition struct {
	Read []Sensors
	// Turbines lists the turbines watched on each farm, rising. Nil means all.
	Turbines map[int][]int `cbor:",omitempty"`
	While    []Gate        `cbor:",omitempty"` // All must hold.
	Steps    []Step        `cbor:",omitempty"`
	Tests    []Test        // By rising severity.
	Clear    Clear
	Unit     string `cbor:",omitempty"` // Of the tested value.
	// OnTrends says that it works on ten-minute values, and not on samples. It then has no tasks.
	OnTrends bool `cbor:",omitempty"`
	// Records is set for "record if".
	Records *Recording `cbor:",omitempty"`
}

// SilentAt reports whether only "silent" tests raise alerts of a severity.
func (c *Condition) SilentAt(severity Severity) bool {
	return !slices.ContainsFunc(c.Tests, func(t Test) bool { return t.Severity == severity && t.Check != Silent }) &&
		slices.ContainsFunc(c.Tests, func(t Test) bool { return t.Severity == severity })
}

// UnitAt is the unit of an alert's value. That of a silence is how long it lasted.
func (c *Condition) UnitAt(severity Severity) string {
	if c.SilentAt(severity) {
		return "s"
	}
	return c.Unit
}

// Sensors selects sensors of one kind. A turbine without that kind has none.
type Sensors struct {
	Kind sample.KindID
	Only []int `cbor:",omitempty"` // Indexes from 0, rising. Nil means all.
	// Stale replaces the constant of that name, for a kind with a slow declared rate.
	Stale sample.Time `cbor:",omitempty"`
	// ByTurbine says that Stale is only the slowest turbine's. Each has its own, from its own rate.
	ByTurbine bool `cbor:",omitempty"`
	// OfFarm says of a gate's or a second sensor that every turbine goes by that of its farm's station.
	OfFarm bool `cbor:",omitempty"`
}

// Gate is one condition of "only while", on the turbine's latest values. Where it
// selects several sensors, all must pass.
type Gate struct {
	Sensors []Sensors
	// With In, the value must be one of these. Otherwise it must lie between Low and
	// High, which may be infinite: strictly, unless Inclusive.
	In        []float64   `cbor:",omitempty"`
	Low, High float64     `cbor:",omitempty"`
	Inclusive bool        `cbor:",omitempty"`
	Not       bool        `cbor:",omitempty"`
	For       sample.Time `cbor:",omitempty"`
	Text      string      // As the operator would say it: "producing".
	// InByKind replaces In for kinds that number the same states in their own way.
	InByKind map[sample.KindID][]float64 `cbor:",omitempty"`
	// Mask, if set, keeps only these bits of the value.
	Mask int64 `cbor:",omitempty"`
	// Within, if set, makes it an "only within": it holds while any one sensor passes, and for so long after.
	Within sample.Time `cbor:",omitempty"`
}

// Step returns the condition as a step of its own, without its "for".
func (g *Gate) Step() string {
	if g.Within > 0 {
		return "only " + g.Text
	}
	return "only while " + g.Text
}

// Masked returns the part of a value that the gate looks at.
func (g *Gate) Masked(v float64) float64 {
	if g.Mask == 0 {
		return v
	}
	const wordSize = 1 << 62 // Beyond int64, a conversion depends on the architecture.
	return float64(int64(math.Mod(v, wordSize)) & g.Mask)
}

// Passes reports whether a known value of a sensor of some kind meets the condition.
func (g *Gate) Passes(kind sample.KindID, v float64) bool {
	v = g.Masked(v)
	in, own := g.InByKind[kind]
	if !own {
		in = g.In
	}
	switch {
	case len(in) > 0:
		return slices.Contains(in, v) != g.Not
	case g.Inclusive:
		return (g.Low <= v && v <= g.High) != g.Not
	}
	return (g.Low < v && v < g.High) != g.Not
}

// Op is what a step does.
type Op string

// The steps that calculate.
const (
	Take       Op = "take"    // Func merges the Group's latest values.
	Rolling    Op = "rolling" // Func over Window; merges the Group if one is set.
	Change     Op = "change"  // Over Window.
	Rate       Op = "rate"    // Change over Window, for each Per.
	Minus      Op = "minus"   // This value less Other.
	Difference Op = "difference"
	Compare    Op = "compare" // This value less the Peers' median, less Other, or less the Curves' power at the wind Other.
	Band       Op = "band"    // The rms of what lies from Low to High Hz, over Window.
)

// Func is the sum that a Take or Rolling step does.
type Func string

// The functions. "take average" is Mean, "highest" Max and "lowest" Min.
const (
	Mean       Func = "mean"
	Max        Func = "max"
	Min        Func = "min"
	Total      Func = "total"
	Spread     Func = "spread"
	CountAbove Func = "count above"
	CountBelow Func = "count below"
	RMS        Func = "rms"
	Peak       Func = "peak"
	StdDev     Func = "std dev"
)

// Level is a set of turbines, relative to one.
type Level string

// The levels. The zero value is no grouping.
const (
	Turbine    Level = "turbine"
	Neighbours Level = "neighbours"
	Feeder     Level = "feeder"
	Farm       Level = "farm"
	Farms      Level = "farms" // Only in Related.
)

// Step is one calculating stage. "group by" is folded into the step that merges.
type Step struct {
	Op      Op
	Func    Func        `cbor:",omitempty"`
	Group   Level       `cbor:",omitempty"` // Turbine, Feeder or Farm.
	Window  sample.Time `cbor:",omitempty"` // A multiple of 100 ms.
	Per     sample.Time `cbor:",omitempty"`
	Limit   float64     `cbor:",omitempty"` // For CountAbove and CountBelow.
	Other   []Sensors   `cbor:",omitempty"`
	Scale   float64     `cbor:",omitempty"` // Other*Scale + Shift is in this value's unit.
	Shift   float64     `cbor:",omitempty"`
	Peers   Level       `cbor:",omitempty"` // Farm or Neighbours.
	Percent bool        `cbor:",omitempty"`
	Wraps   bool        `cbor:",omitempty"` // The input is a direction in degrees.
	Counter bool        `cbor:",omitempty"` // The input of a Change or Rate only rises, unless it wraps or is reset.
	Holds   bool        `cbor:",omitempty"` // A Rolling step counts a member's latest value at each tick in which it has no sample.
	Rounds  bool        `cbor:",omitempty"` // A count takes an input that is within rounding of Limit as at it.
	Unit    string      `cbor:",omitempty"` // Of the output.
	Text    string      // As tidied: "rolling mean 10s".

	Low, High float64 `cbor:",omitempty"`
	Curves    []Curve `cbor:",omitempty"`
	// OtherWindow is the time over which Other is averaged. It lies within the earlier steps' look-back.
	OtherWindow sample.Time `cbor:",omitempty"`
	// AllowsForHoles has a window with a hole set only against peers, or a wind, that lack the same time.
	AllowsForHoles bool `cbor:",omitempty"`
	// SlowWind has the curve applied before the mean, on each turbine for which HasSlowWind.
	SlowWind bool `cbor:",omitempty"`
}

// Severity ranks alerts. Zero is no alert.
type Severity int

// The severities.
const (
	Warn Severity = iota + 1
	Alert
	Critical
)

// String returns the word that the language uses.
func (s Severity) String() string {
	if s < Warn || s > Critical {
		return "none"
	}
	return [...]string{"warn", "alert", "critical"}[s-Warn]
}

// Check is what a test looks for.
type Check string

// The checks.
const (
	Above   Check = "above"   // High.
	Below   Check = "below"   // Low.
	Outside Check = "outside" // Low to High.
	Between Check = "between" // Low to High, both included.
	Is      Check = "is"      // A value that passes Match. Only on raw samples.
	Changes Check = "changes" // In the bits that Match keeps. Only on raw samples.
	Stuck   Check = "stuck"
	Silent  Check = "silent"
)

// Test raises an alert of one severity.
type Test struct {
	Severity  Severity
	Check     Check
	Low, High float64     `cbor:",omitempty"`
	For       sample.Time `cbor:",omitempty"`
	Times     int         `cbor:",omitempty"` // "N times in": with Within, instead of For.
	Within    sample.Time `cbor:",omitempty"`
	// Group is set where "group by" is followed by no merging step. The test then
	// has one key for the group: Silent and Stuck need every member to be so, and a
	// limit needs any one.
	Group Level `cbor:",omitempty"`
	// Match is set for Is and Changes. It names no sensors, and its Text is the test's own.
	Match *Gate `cbor:",omitempty"`
}

// HasLimit reports whether the test compares a value with Low or High.
func (t *Test) HasLimit() bool {
	return t.Check == Above || t.Check == Below || t.Check == Outside || t.Check == Between
}

// Clear ends an episode.
type Clear struct {
	Manual bool `cbor:",omitempty"`
	// Check is Above or Below Limit, or empty for "back inside every test's limit".
	Check Check   `cbor:",omitempty"`
	Limit float64 `cbor:",omitempty"`
	// For is how long that must last: 10 s with no "clear", and the time in "clear after".
	For sample.Time `cbor:",omitempty"`
}

// ChatterGap is the least time between the starts of two excursions that are not one episode.
const ChatterGap = 400 * sample.Millisecond

// TooSoon reports whether a value that began an excursion so long ago doesn't yet count as back.
// A clearing time that is longer does that job itself.
func (c *Clear) TooSoon(sinceStart sample.Time) bool {
	return c.For < ChatterGap && sinceStart < ChatterGap
}

// Related is a set of streams to save with an alert.
type Related struct {
	Kinds []sample.KindID `cbor:",omitempty"` // Rising.
	// OwnComponent adds the component of the sensor that fired or, for a key that
	// merges several, of all that the rule reads.
	OwnComponent bool `cbor:",omitempty"`
	// From is relative to the turbines of the alert's key. Neighbours includes them.
	From  Level
	Farms []int `cbor:",omitempty"` // With From == Farms.
}

// Key is what an alert is about: one sensor, or a merged turbine, feeder or farm.
type Key struct {
	_       struct{} `cbor:",toarray"`
	Feeder  int      // Set only for a merged feeder.
	Turbine int      // Zero for a merged feeder or farm.
	Kind    sample.KindID
	Sensor  int // The sensor's index plus one; zero for any merged key.
}

// MayRead reports whether a group may have sensors that lie behind the key.
func (k Key) MayRead(g sample.Group) bool {
	return k.Turbine == 0 || k.Turbine == g.Turbine && (k.Sensor == 0 || k.Kind == g.Kind)
}
