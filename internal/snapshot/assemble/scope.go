package assemble

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Scope is everything that one alert's snapshot should hold. It never changes.
type Scope struct {
	Alert   *records.Alert
	Rule    *records.Rule    // The version that fired.
	Catalog *catalog.Catalog // The version that Rule was checked against.
	Window  sample.Span
	Parts   []plan.Part // The causes, then the related streams.
}

// NewScope works out an alert's scope. A snapshot by hand needs no rule, and gets an empty one.
func NewScope(alert *records.Alert, rule *records.Rule, cat *catalog.Catalog) *Scope {
	if asked := alert.ByHand; asked != nil {
		return &Scope{alert, &records.Rule{Catalog: cat.Version}, cat, asked.Window, slices.Clone(asked.Parts)}
	}
	window := plan.Window(alert.Time)
	parts, _ := plan.ReachBack(cat, rule.Plan.Scope(cat, alert.Farm, alert.Key, window, alert.DataFrom), window, alert.Lead)
	return &Scope{alert, rule, cat, window, parts}
}

// Union is the raw streams of several alerts, which must be close in time, as one
// scope with no Alert and no Rule. It costs little for alerts that share their parts.
// Each alert's streams are those of its own catalogue.
func Union(scopes []*Scope) *Scope {
	union := &Scope{}
	catalogs := map[int]*catalog.Catalog{}
	for _, s := range scopes {
		catalogs[s.Catalog.Version] = s.Catalog
	}
	for _, version := range slices.Backward(slices.Sorted(maps.Keys(catalogs))) {
		if union.Catalog == nil {
			union.Catalog = catalogs[version]
		} else {
			union.Catalog = union.Catalog.With(catalogs[version])
		}
	}
	index := map[string]int{}
	var key []byte
	for _, s := range scopes {
		union.Window = union.Window.Hull(s.Window)
		parts := s.Parts
		if len(catalogs) > 1 {
			parts = s.exactParts()
		}
		for i := range parts {
			key = AppendBlock(key[:0], &parts[i])
			if at, ok := index[string(key)]; ok {
				union.Parts[at].Span = union.Parts[at].Span.Hull(parts[i].Span)
				continue
			}
			index[string(key)] = len(union.Parts)
			union.Parts = append(union.Parts, parts[i])
		}
	}
	return union
}

// exactParts returns parts that have the scope's groups under any catalogue.
func (s *Scope) exactParts() (parts []plan.Part) {
	for i := range s.Parts {
		parts = append(parts, s.Parts[i].Exactly(s.Catalog)...)
	}
	return parts
}

// AppendBlock appends bytes that are equal for parts that differ only in their spans.
func AppendBlock(key []byte, part *plan.Part) []byte {
	key = binary.AppendUvarint(key, uint64(part.Farm))
	key = binary.AppendUvarint(key, uint64(len(part.Turbines)))
	for _, id := range part.Turbines {
		key = binary.AppendUvarint(key, uint64(id))
	}
	for _, id := range part.Kinds {
		key = binary.AppendUvarint(key, uint64(id))
	}
	return key
}

// Place names a group in the whole fleet.
type Place struct {
	Farm int
	sample.Group
}

// Group is one group of a scope, with the span that is saved of it.
type Group struct {
	Place
	Span sample.Span
	Part int // The first of Scope.Parts that holds it. Zero is the alert's causes.
}

// Groups lists each raw group once, causes first.
func (s *Scope) Groups() []Group {
	most := 0
	for _, part := range s.Parts {
		most = max(most, len(part.Turbines)*len(part.Kinds))
	}
	out, index := make([]Group, 0, most), make(map[Place]int, most)
	for i := range s.Parts {
		part := &s.Parts[i]
		for _, g := range part.Groups(s.Catalog) {
			place := Place{part.Farm, g}
			if at, ok := index[place]; ok {
				out[at].Span = out[at].Span.Hull(part.Span)
				continue
			}
			index[place] = len(out)
			out = append(out, Group{place, part.Span, i})
		}
	}
	return out
}

// StreamID names one sensor's samples, or one key's outputs at a step of the rule.
type StreamID struct {
	Farm int
	Step int      // Zero for a sensor; otherwise the index in Plan.Steps plus one.
	Key  plan.Key // For a sensor: Turbine, Kind, and its index plus one.
}

// Place is the group of a sensor's stream.
func (id StreamID) Place() Place {
	return Place{id.Farm, sample.Group{Turbine: id.Key.Turbine, Kind: id.Key.Kind}}
}

// Stream is one stream of a picture.
type Stream struct {
	StreamID
	Span  sample.Span // What should be there. Causes reach back before the window.
	Cause bool        // The rule reads or calculates it.
}

func sensorID(place Place, sensor int) StreamID {
	return StreamID{Farm: place.Farm, Key: plan.Key{Turbine: place.Turbine, Kind: place.Kind, Sensor: sensor + 1}}
}
