package state

import (
	"encoding/binary"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// scopes remembers what partsOf has said. While a backlog comes in, nearly every report changes the doubts, and asks of each
// unfinished alert again. It is no part of the state: an edge without it decides the same.
type scopes struct {
	byAlert map[records.AlertID]*scope
	groups  map[string]*groups
}

type scope struct {
	// It holds while these are the alert's.
	of      pictureKey
	rule    *records.Rule
	catalog *catalog.Catalog

	parts []scopePart
}

// scopePart is a plan.Part. A storm's alerts have few groups between them, and those that are equal are the same.
type scopePart struct {
	*groups
	span sample.Span
}

type groups struct {
	turbines []int
	kinds    sample.Kinds
}

func newScopes() *scopes {
	return &scopes{byAlert: map[records.AlertID]*scope{}, groups: map[string]*groups{}}
}

// of returns the parts of an alert's picture.
func (all *scopes) of(s *State, id records.AlertID, alert *Alert) []scopePart {
	rule, cat := s.RuleOf(alert.Watch)
	of := pictureKey{watch: alert.Watch, key: alert.Key, time: alert.Time, dataFrom: alert.DataFrom, lead: alert.Lead}
	if known := all.byAlert[id]; known != nil && known.of == of && known.rule == rule && known.catalog == cat {
		return known.parts
	}
	fresh := &scope{of: of, rule: rule, catalog: cat}
	parts, _ := s.partsOf(alert, alert.Lead)
	for _, part := range parts {
		fresh.parts = append(fresh.parts, scopePart{all.groupsOf(part.Turbines, sample.KindsOf(part.Kinds...)), part.Span})
	}
	all.byAlert[id] = fresh
	return fresh.parts
}

func (all *scopes) groupsOf(turbines []int, kinds sample.Kinds) *groups {
	name := binary.AppendUvarint(make([]byte, 0, 256), uint64(len(turbines)))
	for _, turbine := range turbines {
		name = binary.AppendUvarint(name, uint64(turbine))
	}
	name = append(name, kinds...)
	if all.groups[string(name)] == nil {
		all.groups[string(name)] = &groups{turbines, kinds}
	}
	return all.groups[string(name)]
}
