package stage

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Prefix is the leading steps of a rule across turbines that stay within one turbine. Each turbine
// can run them by itself (Leader), and a task that takes their outputs (NewMerging) runs the rest.
type Prefix struct {
	// ID is the same for prefixes that give the same outputs, whatever rules they come from. It is never zero.
	ID             PrefixID
	plan.Condition // It has no tests, and watches every turbine.
	Catalog        *catalog.Catalog
	Farm           int
	// period is that of the first step. It depends on the whole rule, and on its fastest turbine.
	period sample.Time
}

// PrefixID names a prefix on one farm.
type PrefixID uint64

// Split returns the prefix of a rule, or nil if the rule runs as one task. docs/stages.md says which do.
func Split(c *plan.Condition, cat *catalog.Catalog, farm int) *Prefix {
	testsSilence := slices.ContainsFunc(c.Tests, func(t plan.Test) bool { return t.Check == plan.Silent })
	if !c.AcrossTurbines() || testsSilence || c.UsesStations() {
		return nil
	}
	period := firstPeriod(c, fastest(c, cat, farm, Partition{}))
	steps := slices.Clip(c.Steps[:leadingSteps(c, period)])
	if len(steps) == 0 {
		return nil
	}
	if onTicks(&steps[0]) {
		period = plan.Tick
	}
	p := &Prefix{Condition: plan.Condition{Read: c.Read, While: c.While, Steps: steps}, Catalog: cat, Farm: farm, period: period}
	hash := sha256.Sum256(fmt.Appendf(nil, "%#v %d %d", p.Condition, cat.Version, period))
	p.ID = PrefixID(binary.LittleEndian.Uint64(hash[:]) | 1)
	return p
}

// leadingSteps counts the steps that a turbine can run by itself, if the first has some period.
func leadingSteps(c *plan.Condition, period sample.Time) int {
	rollCall := c.Merge()
	for i := range c.Steps {
		s := &c.Steps[i]
		crosses := s.Group == plan.Feeder || s.Group == plan.Farm || s.Peers != ""
		// A roll call crosses in the rows of outputs, so those can't be rarer than the calls.
		slowsRollCall := 0 <= rollCall && rollCall < i && onTicks(s) && period != plan.Tick
		if crosses || s.Adds() || slowsRollCall {
			return i
		}
		if onTicks(s) {
			period = plan.Tick
		}
	}
	return len(c.Steps)
}

// Derived returns the group that stands for the outputs of one of a prefix's steps on a turbine.
// Its kind is one that no catalogue has.
func Derived(turbine, step int) sample.Group {
	return sample.Group{Turbine: turbine, Kind: sample.KindID(math.MaxUint16 - step)}
}

// Output returns the group in which a turbine's prefix gives its outputs to the rest of the rule.
func (p *Prefix) Output(turbine int) sample.Group { return Derived(turbine, len(p.Steps)-1) }

// Causes lists the groups from which a turbine's first steps are calculated, gates included.
func (p *Prefix) Causes(turbine, steps int) []sample.Group {
	part := plan.Part{Farm: p.Farm, Turbines: []int{turbine}, Kinds: p.InputKinds(plan.Key{}, steps)}
	return part.Groups(p.Catalog)
}

// RawKinds lists the kinds that the rest of a rule reads raw, for its first steps: those of
// "only while", and second sensors. steps counts the prefix's too.
func (p *Prefix) RawKinds(c *plan.Condition, steps int) []sample.KindID {
	rest := plan.Condition{While: c.While, Steps: c.Steps[len(p.Steps):]}
	return rest.InputKinds(plan.Key{}, steps-len(p.Steps))
}

// Agree reports whether two tasks that read their input from different times give the same outputs of the prefix after a third.
func (p *Prefix) Agree(one, other, after sample.Time) bool {
	return one == other || after >= max(one, other)+p.LookBack()
}
