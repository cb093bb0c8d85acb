package state

import (
	"encoding/binary"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// scope is what partsOf has said of an alert.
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
	// doubted is the times at which any of them is in doubt, as of when the lineup's doubtsChanged was doubtedAt.
	doubted   sample.Spans
	doubtedAt int
}

// scopeOf returns the parts of an alert's picture.
func (s *State) scopeOf(one *lined) []scopePart {
	alert := one.alert
	rule, cat := s.RuleOf(alert.Watch)
	of := pictureKey{watch: alert.Watch, key: alert.Key, time: alert.Time, dataFrom: alert.DataFrom, lead: alert.Lead}
	if known := one.scope; known != nil && known.rule == rule && known.catalog == cat && known.of == of {
		return known.parts
	}
	fresh := &scope{of: of, rule: rule, catalog: cat}
	parts, _ := s.partsOf(alert, alert.Lead)
	for _, part := range parts {
		fresh.parts = append(fresh.parts, scopePart{s.lineup.groupsOf(part.Turbines, sample.KindsOf(part.Kinds...)), part.Span})
	}
	one.scope = fresh
	return fresh.parts
}

func (all *lineup) groupsOf(turbines []int, kinds sample.Kinds) *groups {
	name := binary.AppendUvarint(make([]byte, 0, 256), uint64(len(turbines)))
	for _, turbine := range turbines {
		name = binary.AppendUvarint(name, uint64(turbine))
	}
	name = append(name, kinds...)
	if all.groups[string(name)] == nil {
		all.groups[string(name)] = &groups{turbines: turbines, kinds: kinds}
	}
	return all.groups[string(name)]
}
