package web

import (
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Edit is one checked change of the configuration. report.Marshal encodes it.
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
	next.Rules = slices.Clone(c.Rules)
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

// edit has fill make an Edit from the current configuration, and commits it. If
// fill leaves it empty, there is nothing to commit.
func (s *Server) edit(c *call, fill func(*records.Config, *Edit) error) error {
	return s.retry(c, func() error {
		config, err := s.config()
		if err != nil {
			return err
		}
		if err := c.saw(func(seen versions) bool { return seen.config == config.Version }); err != nil {
			return err
		}
		e := Edit{Base: config.Version}
		if err := fill(config, &e); err != nil || e.Catalog == nil && e.Rules == nil && e.Access == nil {
			return err
		}
		return s.hq.Edit(c.Context(), e)
	})
}

// retry makes one change at a time, and starts it again if another machine's came first.
func (s *Server) retry(c *call, change func() error) error {
	leave, err := s.editing.enter(c)
	if err != nil {
		return err
	}
	defer leave()
	for {
		if err := change(); !errors.Is(err, ErrConflict) {
			return err
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-c.Context().Done():
			return conflict("others kept making changes at the same time: try again")
		}
	}
}
