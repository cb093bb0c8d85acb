package model

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Edit is one checked change of the configuration. records.Marshal encodes it.
type Edit struct {
	Base    int              // The version that it was checked against.
	Catalog *catalog.Catalog `cbor:",omitempty"` // Nil keeps the catalogue.
	Rules   []RuleChange     `cbor:",omitempty"`
	Access  []byte           `cbor:",omitempty"` // Nil keeps the access state.
}

// RuleChange is one entry of a rule's history. Each has a version of its own.
type RuleChange struct {
	Rule records.Rule
	What string // One of the constants below.
	By   string
	At   sample.Time
	// LostAfter, if set, says that changes between then and At may have been lost, by a restore.
	LostAfter sample.Time `cbor:",omitempty"`
	// Rewords is the rule of which this is a later wording, that a farm has given back and the catalogue can't run.
	Rewords int `cbor:",omitempty"`
}

// What can happen to a rule.
const (
	RuleAdded     = "added"
	RuleChanged   = "changed"
	RuleRemoved   = "removed"
	RuleRestored  = "restored"  // By undo.
	RuleRechecked = "rechecked" // Against a new catalogue.
)

// Apply returns the next configuration, with its rules by rising id. It leaves c as it is.
func (e *Edit) Apply(c *records.Config) *records.Config {
	next := *c
	next.Version++
	if e.Catalog != nil {
		next.Catalog = e.Catalog
	}
	if e.Access != nil {
		next.Access = e.Access
	}
	next.Rules = append(slices.Grow([]records.Rule(nil), len(c.Rules)+len(e.Rules)), c.Rules...)
	for _, change := range e.Rules {
		i, found := slices.BinarySearchFunc(next.Rules, change.Rule.ID, func(r records.Rule, id int) int { return r.ID - id })
		if found {
			next.Rules = slices.Delete(next.Rules, i, i+1)
		}
		if change.What != RuleRemoved {
			next.Rules = slices.Insert(next.Rules, i, change.Rule)
		}
	}
	return &next
}
