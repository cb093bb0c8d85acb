// Package edgetest has what the tests of an edge's parts share: a ledger in memory, and samples that tell a story.
package edgetest

import (
	"context"
	"maps"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Ledger is farm 1's ledger, with no consensus. It is safe for concurrent use.
type Ledger struct {
	// Changed, if set, is told of each command, after it has been applied.
	Changed func(state.Changes)

	mu    sync.RWMutex
	state *state.State
}

// NewLedger returns a farm of the reference catalogue's turbines, whose edges are all live.
func NewLedger(turbines int, edges ...string) *Ledger {
	l := &Ledger{state: state.New(1)}
	members := map[string]state.Member{}
	for _, edge := range edges {
		members[edge] = Live(edge)
	}
	l.Apply(state.Command{
		View:   &state.ViewChange{Edges: members, Incarnation: "x"},
		Config: &records.Config{Version: 1, Catalog: catalog.Reference(1, turbines)},
	})
	return l
}

// Live returns the standing of an edge that works. Each name has a boot of its own.
func Live(edge string) state.Member {
	return state.Member{Role: state.Live, Boot: uint64(edge[0]) << 32}
}

// Apply dates a command by the clock, and applies it. After a change of the view, every edge takes its own work back at once.
func (l *Ledger) Apply(c state.Command) {
	l.mu.Lock()
	c.Now, c.Logic = sample.Now(), state.Logic6
	changes := l.state.Apply(l.state.Index+1, &c)
	if c.View != nil {
		l.handBack(c.Now)
	}
	l.mu.Unlock()
	if l.Changed != nil {
		l.Changed(changes)
	}
}

func (l *Ledger) handBack(now sample.Time) {
	for _, edge := range l.state.View.With(state.Live) {
		for _, share := range l.state.Astray(edge) {
			l.state.Apply(l.state.Index+1, &state.Command{Now: now, Release: &share})
		}
	}
}

// Commit is Apply, as an edge's parts call it.
func (l *Ledger) Commit(_ context.Context, c state.Command) error {
	l.Apply(c)
	return nil
}

// Read calls f with the state.
func (l *Ledger) Read(f func(*state.State)) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	f(l.state)
}

// Led is always true.
func (l *Ledger) Led() bool { return true }

// SetRule makes a text the next version of the farm's only rule.
func (l *Ledger) SetRule(text string) {
	var config *records.Config
	l.Read(func(s *state.State) { config = NextConfig(s, text) })
	l.Apply(state.Command{Config: config})
}

// NextConfig returns a configuration in which some texts are new versions of rules 1, 2 and so on.
func NextConfig(s *state.State, texts ...string) *records.Config {
	return ConfigOf(s.ConfigVersion()+1, s.Catalog(), texts...)
}

// Import makes a catalogue the next version, and checks the rules against it.
func (l *Ledger) Import(cat *catalog.Catalog) {
	var config *records.Config
	l.Read(func(s *state.State) { config = NextCatalog(s, cat) })
	l.Apply(state.Command{Config: config})
}

// NextCatalog returns the configuration after an import.
func NextCatalog(s *state.State, cat *catalog.Catalog) *records.Config {
	var texts []string
	for _, rule := range s.Config.Rules {
		texts = append(texts, rule.Text)
	}
	next := *cat
	next.Version = s.Catalog().Version + 1
	return ConfigOf(s.ConfigVersion()+1, &next, texts...)
}

// ConfigOf returns a version of the configuration, in which some texts are that version of rules 1, 2 and so on.
func ConfigOf(version int, cat *catalog.Catalog, texts ...string) *records.Config {
	config := &records.Config{Version: version, Catalog: cat}
	for i, text := range texts {
		checked := lang.Check(text, config.Catalog, nil)
		if checked.Plan == nil {
			panic(text + ": " + checked.Message)
		}
		config.Rules = append(config.Rules, records.Rule{ID: i + 1, Version: config.Version, Text: text, Catalog: config.Catalog.Version, Plan: *checked.Plan})
	}
	return config
}

// Evict takes an edge's work from it.
func (l *Ledger) Evict(edge string) {
	var change *state.ViewChange
	l.Read(func(s *state.State) { change = NextView(s, edge, state.Member{Role: state.Down, Since: sample.Now()}) })
	l.Apply(state.Command{View: change})
}

// NextView returns the change of one edge's standing.
func NextView(s *state.State, edge string, member state.Member) *state.ViewChange {
	edges := maps.Clone(s.View.Edges)
	edges[edge] = member
	return &state.ViewChange{Epoch: s.View.Epoch, Edges: edges}
}

// Table returns an edge's routing while the farm has a leader.
func (l *Ledger) Table(edge string) (table *route.Table) {
	l.Read(func(s *state.State) { table = route.New(s, edge, Live(edge).Boot, nil) })
	return table
}
