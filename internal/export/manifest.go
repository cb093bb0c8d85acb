package export

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// Version is that of the manifest and of every file that it lists.
const Version = 3

// restatesAfterGaps is the first Version whose views show the value that stood when a gap ended.
const restatesAfterGaps = 2

// keepsShortNumbers is the first Version whose CSV files round no whole number, or other short one, to a float32's digits.
const keepsShortNumbers = 3

const (
	manifestFile = "manifest.json"
	catalogFile  = "catalog.json"
	readmeFile   = "README.txt"
	streamsFile  = "streams.csv"
	missingFile  = "missing.csv"
)

// Manifest is manifest.json.
type Manifest struct {
	Version int `json:"windsnap_export"`
	// State is api.Complete only if the snapshot is saved and nothing is missing.
	State   string  `json:"state"`
	Options Options `json:"options"`
	// Manifest is the status, with the rule, the alerts and what is missing.
	api.Manifest
	// Remarks says in plain words which times have an offset, and whose sequence numbers are windsnap's.
	Remarks []string `json:"remarks,omitempty"`
	// Plan is one alert's rule as the engine ran it, as report.Marshal encodes it.
	Plan []byte `json:"plan,omitempty"`
	// RuleNeedsFleet says that the rule's text gave its plan as it was exported, but does not without the farms that are left out.
	RuleNeedsFleet bool    `json:"rule_needs_fleet,omitempty"`
	Tables         []Table `json:"tables"`
	Files          []File  `json:"files"` // All but the manifest itself.
}

// Table is streams that share their files: one turbine's at one rate, or one step's.
type Table struct {
	Name string  `json:"name"`
	Hz   float64 `json:"hz,omitempty"` // As declared. Zero for a step, or sensors that report on change.
	// Changes says how the COMTRADE record differs from the exact samples.
	Changes []string `json:"changes,omitempty"`
	Streams []Stream `json:"streams"`
}

// Stream is one column of a table.
type Stream struct {
	ID       api.Stream `json:"stream"`
	Name     string     `json:"name"`
	Unit     string     `json:"unit,omitempty"`
	api.Span            // What it should have.
	Samples  int        `json:"samples"`
}

// File is one file of the zip.
type File struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

func (m *Manifest) contents() *api.Contents {
	if m.Picture != nil {
		return &m.Picture.Contents
	}
	return &m.Snapshot.Contents
}

// alert returns the alert, or a snapshot's first.
func (m *Manifest) alert() *api.Alert {
	if m.Picture != nil {
		return &m.Picture.Alert
	}
	return &m.Snapshot.Members[0]
}

func (m *Manifest) id() string {
	if m.Picture != nil {
		return m.Picture.Alert.ID
	}
	return m.Snapshot.ID
}

func (m *Manifest) state() string {
	state := m.alert().State
	if m.Picture == nil {
		state = m.Snapshot.State
	}
	// The hull of a snapshot's windows can have a gap that is in none of them.
	if state == api.Complete && len(m.contents().Missing) > 0 {
		return api.Partial
	}
	return state
}

// gapIndex finds what a stream lacks without a search of the whole list.
type gapIndex map[api.Stream][]*api.Missing

func gapKey(id api.Stream) api.Stream {
	id.Sensor = 0
	return id
}

func indexGaps(m *Manifest) gapIndex {
	index, missing := gapIndex{}, m.contents().Missing
	for i := range missing {
		key := gapKey(missing[i].Stream)
		index[key] = append(index[key], &missing[i])
	}
	return index
}

func (index gapIndex) of(id api.Stream) (spans sample.Spans) {
	for _, m := range index[gapKey(id)] {
		if m.Covers(id) {
			spans = spans.Add(spanOf(m.Span))
		}
	}
	return spans
}

func spanOf(s api.Span) sample.Span {
	return sample.Span{From: sample.Time(s.After), To: sample.Time(s.Through)}
}

func publicSpan(s sample.Span) api.Span {
	return api.Span{After: api.Time(s.From), Through: api.Time(s.To)}
}

func keyOf(k api.Key) plan.Key {
	return plan.Key{Feeder: k.Feeder, Turbine: k.Turbine, Kind: sample.KindID(k.Kind), Sensor: k.Sensor}
}

func idOf(s api.Stream) assemble.StreamID {
	return assemble.StreamID{Farm: s.Farm, Step: s.Step, Key: keyOf(s.Key)}
}

func publicID(id assemble.StreamID) api.Stream {
	k := id.Key
	return api.Stream{Step: id.Step, Farm: id.Farm, Key: api.Key{Feeder: k.Feeder, Turbine: k.Turbine, Kind: int(k.Kind), Sensor: k.Sensor}}
}
