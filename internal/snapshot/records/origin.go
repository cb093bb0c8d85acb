package records

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// A farm that was out of reach gets only the latest version of a rule. Its Origin says whether
// the versions that the farm has skipped would each have kept the rule's episodes.

// Follow sets the Origin of the version that comes after another, which is nil for a new rule.
func (r *Rule) Follow(old *Rule) {
	r.Origin = 0
	if old == nil || r.Trial != old.Trial {
		return
	}
	sameMembers := !r.Plan.AcrossTurbines() || maps.EqualFunc(r.Plan.Turbines, old.Plan.Turbines, slices.Equal)
	if r.Text == old.Text || sameMembers && bytes.Equal(r.Arithmetic(), old.Arithmetic()) {
		r.Origin = old.origin()
	}
}

// SharesOrigin reports whether no change of the condition lies between an earlier version and this one.
func (r *Rule) SharesOrigin(old *Rule) bool { return r.Origin != 0 && r.Origin == old.origin() }

func (r *Rule) origin() int { return cmp.Or(r.Origin, r.Version) }

// Arithmetic encodes the condition without its turbines, and without the words that only people read.
func (r *Rule) Arithmetic() []byte {
	c := r.Plan.Condition
	c.Turbines, c.While, c.Steps, c.Tests = nil, slices.Clone(c.While), slices.Clone(c.Steps), slices.Clone(c.Tests)
	for i := range c.While {
		c.While[i].Text = ""
	}
	for i := range c.Steps {
		c.Steps[i].Text = ""
	}
	for i := range c.Tests {
		if match := c.Tests[i].Match; match != nil {
			c.Tests[i].Match = new(*match)
			c.Tests[i].Match.Text = ""
		}
	}
	return Marshal(c)
}
