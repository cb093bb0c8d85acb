// Package record is the plain record of one run of a scenario: what was sent, which rules
// were in force, which faults struck, and what clients got back and when.
//
// Nothing in it comes from inside a node. The figures and the promise check are worked
// out from it, and from what the API still answers.
package record

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	version = 1
	file    = "record.json"
)

// Run is one run. Its times are on the clock of the machine that played it.
type Run struct {
	Version int           `json:"version"`
	Name    string        `json:"name"`
	Options story.Options `json:"options"`
	// Story follows from Name and Options.
	Story *story.Story `json:"-"`

	// Engine is the path of the build that ran the edges and headquarters, if not the one that played the story.
	Engine string `json:"engine,omitempty"`

	// UntilLone says that the run waits for no picture but those of lone alerts.
	UntilLone bool `json:"until_lone,omitempty"`

	// The generators send every sample after Start. The story's times count from Origin.
	Start  time.Time   `json:"start"`
	Origin time.Time   `json:"origin"`
	Ended  time.Time   `json:"ended,omitzero"` // When the feeds stopped being recorded.
	Script []sim.Event `json:"script"`
	// OnHosts says that the nodes run on other machines, with clocks of their own.
	OnHosts    bool        `json:"on_hosts,omitempty"`
	HostClocks []HostClock `json:"host_clocks,omitempty"`
	// Generators has each generator's log, by name. One on another host may be missing.
	Generators map[string][]sim.Record `json:"generators,omitempty"`

	Rules  []Rule     `json:"rules,omitempty"`
	Faults []Fault    `json:"faults,omitempty"`
	Feed   []Sighting `json:"feed,omitempty"` // In order of arrival.
	Health []Health   `json:"health,omitempty"`
	// AllClear has, by node, when its feed said that it had nothing new and no problem.
	AllClear map[string][]time.Time `json:"all_clear,omitempty"`
	// Loads has every load of the alert list by the story's readers.
	Loads []ListLoad `json:"loads,omitempty"`
	// Pictures has the status of up to 200 alerts of each class, and Snapshots the raw
	// streams of every snapshot, both as headquarters gave them at the end.
	Pictures  []api.Picture         `json:"pictures,omitempty"`
	Snapshots map[string][]api.Part `json:"snapshots,omitempty"`
	// LinkBytes is, by farm, all that it put on its link from Origin to Ended, if that was counted.
	LinkBytes map[int]int64 `json:"link_bytes,omitempty"`

	Checked    bool        `json:"checked"`
	Violations []Violation `json:"violations,omitempty"`
	// LostSamples counts the acknowledged samples that a snapshot ended without.
	LostSamples int64 `json:"lost_samples,omitempty"`
}

// ListLoad is one reader's request for the alert list.
type ListLoad struct {
	Seconds float64 `json:"seconds"`
	Failed  bool    `json:"failed,omitempty"`
}

// Violation is a broken promise.
type Violation struct {
	Promise int    `json:"promise"` // Its number in docs/promises.md.
	Text    string `json:"text"`
}

func (v Violation) String() string { return fmt.Sprintf("promise %d: %s", v.Promise, v.Text) }

// Rule is a rule as headquarters accepted it. It is never changed or removed.
type Rule struct {
	api.Rule
	Class story.Class `json:"class"`
	// Added is just before it was submitted, and InForce just after every edge had it.
	Added   time.Time `json:"added"`
	InForce time.Time `json:"in_force"`
}

// Fault is a fault as it struck.
type Fault struct {
	story.Fault
	Nodes []string  `json:"nodes"`
	Hosts []string  `json:"hosts,omitempty"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to,omitzero"` // Zero if it never ended.
	// Rations has the cores that each node was left, if the fault took processor time.
	Rations map[string]float64 `json:"rations,omitempty"`
	// Outside says that somebody else injects it, so that its times are only the schedule's.
	Outside bool `json:"outside,omitempty"`
}

// HostClock says how far a machine's clock was ahead of the recorder's, give or take Within.
type HostClock struct {
	Node   string        `json:"node"`
	At     time.Time     `json:"at"`
	Ahead  time.Duration `json:"ahead"`
	Within time.Duration `json:"within"`
}

// Sighting is one event of one machine's live feed.
type Sighting struct {
	Node string    `json:"node"`
	Farm int       `json:"farm,omitempty"` // The node's; zero at headquarters.
	At   time.Time `json:"at"`
	api.Event
}

// Health is one headquarters machine's answer about the fleet. Each is asked every second.
type Health struct {
	Node      string    `json:"node"`
	At        time.Time `json:"at"`
	HoldBytes int64     `json:"hold_bytes"`     // Of all edges.
	Away      []string  `json:"away,omitempty"` // The edges that are not live.
	// Received is, by farm, the payload that this machine has had over the link since it started.
	Received map[int]int64 `json:"received"`
}

// New starts the record of a story.
func New(name string, o story.Options) (*Run, error) {
	s, err := story.New(name, o)
	return &Run{Version: version, Name: name, Options: o, Story: s, AllClear: map[string][]time.Time{}}, err
}

// Schedule fixes when the generators' data starts, and the story's origin.
func (r *Run) Schedule(start, origin time.Time) {
	r.Start, r.Origin = start.UTC(), origin.UTC()
	r.Script = r.Story.Script(sample.At(origin))
}

// Awaits reports whether the run waits for an alert's picture.
func (r *Run) Awaits(a *Alert) bool { return !r.UntilLone || a.Class == story.Single }

// Time returns the instant of one of the story's times.
func (r *Run) Time(t sample.Time) time.Time { return r.Origin.Add(time.Duration(t)) }

// Model returns the signals that the generators sent.
func (r *Run) Model() (*sim.Model, error) {
	model, err := sim.New(r.Story.Seed, r.Story.Catalog(), r.Script...)
	if err != nil {
		return nil, err
	}
	model.Wire(r.Story.Wiring, sample.At(r.Start))
	return model, nil
}

// Save writes the record into a cluster's folder.
func (r *Run) Save(dir string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, file), text, 0o600)
}

// Load reads what Save wrote.
func Load(dir string) (*Run, error) {
	path := filepath.Join(dir, file)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s holds no scenario: %w", dir, err)
	}
	r := &Run{AllClear: map[string][]time.Time{}}
	if err := json.Unmarshal(text, r); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if r.Version != version {
		return nil, fmt.Errorf("%s has version %d, and this program reads %d", path, r.Version, version)
	}
	r.Story, err = story.New(r.Name, r.Options)
	return r, err
}
