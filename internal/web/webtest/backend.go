// Package webtest runs the real API over a Backend that lives in memory, for the
// tests of whatever sits on top of it.
package webtest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Backend is a model.Backend and model.Headquarters. Several servers may share one.
type Backend struct {
	Trends *store.Store
	feed   *model.Feed

	mu    sync.Mutex
	state State
	cases cases
}

// State is all that a Backend holds.
type State struct {
	Config    *records.Config
	Catalogs  map[int]*catalog.Catalog
	History   []model.RuleChange
	Alerts    map[records.AlertID]model.Alert
	Pieces    assemble.PieceFunc
	Shelves   []records.Shelf
	Records   model.RecordSet
	Policy    model.Policy
	Fleet     model.Fleet
	Faults    []api.Fault
	Retired   []string
	Clocks    map[int][]records.Clock
	Reception records.Reception
	Settings  map[int][]model.SettingsChange
	Bundles   map[string][]records.BundleFile // By edge.
	// CutOff, if set, is what Ready says, and how Write fails.
	CutOff error
}

// NewBackend returns a Backend with no rule and no alert.
func NewBackend(cat *catalog.Catalog) *Backend {
	return &Backend{Trends: newTrends(), feed: model.NewFeed(), state: State{
		Config: &records.Config{Version: 1, Catalog: cat}, Catalogs: map[int]*catalog.Catalog{cat.Version: cat},
		Alerts: map[records.AlertID]model.Alert{}, Clocks: map[int][]records.Clock{},
		Pieces: func(assemble.Place, sample.Span) ([]records.Piece, error) { return nil, nil },
	}}
}

// With gives a test the state, to read or change.
func (b *Backend) With(use func(*State)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	use(&b.state)
}

func read[T any](b *Backend, get func(*State) T) (out T) {
	b.With(func(s *State) { out = get(s) })
	return out
}

// Put adds or replaces alerts, and publishes the changes.
func (b *Backend) Put(alerts ...model.Alert) {
	b.With(func(s *State) {
		for _, a := range alerts {
			if before, ok := s.Alerts[a.ID()]; ok {
				b.feed.Publish(&before, a)
			} else {
				b.feed.Publish(nil, a)
			}
			s.Alerts[a.ID()] = a
		}
	})
}

// The methods below are those of model.Backend, model.Headquarters and model.Injector.

func (b *Backend) Feed() *model.Feed { return b.feed }
func (b *Backend) Ready() error      { return read(b, func(s *State) error { return s.CutOff }) }

func (b *Backend) Current(context.Context) error { return b.Ready() }

func (b *Backend) Config() *records.Config {
	return read(b, func(s *State) *records.Config { return s.Config })
}

func (b *Backend) RuleOf(a *records.Alert) (rule *records.Rule, cat *catalog.Catalog) {
	b.With(func(s *State) {
		if a.ByHand != nil {
			rule, cat = &records.Rule{}, s.Catalogs[a.ByHand.Catalog]
			return
		}
		for i := range s.History {
			if r := &s.History[i].Rule; r.ID == a.Rule && r.Version == a.Version {
				rule, cat = r, s.Catalogs[r.Catalog]
			}
		}
	})
	return rule, cat
}

func (b *Backend) Catalog(version int) (*catalog.Catalog, error) {
	return read(b, func(s *State) *catalog.Catalog { return s.Catalogs[version] }), nil
}

func (b *Backend) TakeSnapshot(_ context.Context, asked records.Alert) error {
	b.Put(model.Alert{Alert: asked})
	return nil
}

func (b *Backend) Fleet(context.Context) (model.Fleet, error) {
	return read(b, func(s *State) model.Fleet { return s.Fleet }), nil
}

func (b *Backend) HealthOf(farm int) records.Health {
	return read(b, func(s *State) records.Health { return s.Fleet.Farm(farm).Health })
}

func (b *Backend) Probe(context.Context, int, int, int) ([]records.Probe, error) {
	return []records.Probe{{Step: "read", Time: sample.Now(), Value: 71.5}}, nil
}

func (b *Backend) Alert(_ context.Context, id records.AlertID) (model.Alert, error) {
	if a := read(b, func(s *State) model.Alert { return s.Alerts[id] }); a.Time != 0 {
		return a, nil
	}
	return model.Alert{}, model.ErrNotFound
}

func (b *Backend) Alerts(_ context.Context, q model.Query) ([]model.Alert, error) {
	all := read(b, func(s *State) []model.Alert { return slices.Collect(maps.Values(s.Alerts)) })
	return q.Select(slices.Values(slices.DeleteFunc(all, func(a model.Alert) bool { return !q.Has(&a, b.RuleOf) }))), nil
}

func (b *Backend) Survey(_ context.Context, scope *assemble.Scope) (*assemble.Picture, error) {
	return assemble.Assemble(scope, read(b, func(s *State) assemble.Source { return s.Pieces }),
		func(int) (records.Reason, string) { return assemble.NotArrived, assemble.Words(assemble.NotArrived) })
}

func (b *Backend) Picture(ctx context.Context, id records.AlertID, _ int) (*assemble.Picture, error) {
	a, err := b.Alert(ctx, id)
	if err != nil {
		return nil, err
	}
	rule, cat := b.RuleOf(&a.Alert)
	if a.ByHand != nil {
		cat = b.Config().Catalog
	}
	return b.Survey(ctx, assemble.NewScope(&a.Alert, rule, cat))
}

func (b *Backend) Revisions(ctx context.Context, id records.AlertID) ([]assemble.Revision, error) {
	a, err := b.Alert(ctx, id)
	if a.Revision == 0 {
		return nil, err
	}
	return []assemble.Revision{{Number: a.Revision, State: a.State, Saved: a.Saved}}, nil
}

func (b *Backend) Act(ctx context.Context, _ int, actions []records.Action) error {
	for _, action := range actions {
		a, err := b.Alert(ctx, action.Alert)
		if err != nil {
			return err
		}
		a.Take(action)
		b.Put(a)
	}
	return nil
}

func (b *Backend) Shelves() []records.Shelf {
	return read(b, func(s *State) []records.Shelf { return slices.Clone(s.Shelves) })
}

func (b *Backend) Shelve(_ context.Context, shelf records.Shelf) error {
	b.With(func(s *State) {
		s.Shelves = append(slices.DeleteFunc(s.Shelves, func(old records.Shelf) bool { return old.ID == shelf.ID }), shelf)
	})
	return nil
}

func (b *Backend) Retire(_ context.Context, name string, _ bool) error {
	b.With(func(s *State) { s.Retired = append(s.Retired, name) })
	return nil
}

func (b *Backend) MayReplace(context.Context, int, string, *access.State, bool) error { return nil }

func (b *Backend) Clocks(turbine int) []records.Clock {
	return read(b, func(s *State) []records.Clock { return s.Clocks[turbine] })
}

func (b *Backend) SetClock(_ context.Context, clock records.Clock) error {
	b.With(func(s *State) { s.Clocks[clock.Turbine] = records.AddClock(s.Clocks[clock.Turbine], clock) })
	return nil
}

func (b *Backend) Inject(_ context.Context, fault api.Fault) error {
	b.With(func(s *State) { s.Faults = append(s.Faults, fault) })
	return nil
}

func (b *Backend) Write(_ context.Context, records ...model.Record) error {
	return read(b, func(s *State) error {
		if s.CutOff == nil {
			s.Records.Apply(records)
		}
		return s.CutOff
	})
}

func (b *Backend) Scan(from, to string, limit int) ([]model.Record, error) {
	return read(b, func(s *State) []model.Record { return s.Records.Scan(from, to, limit) }), nil
}

func (b *Backend) Edit(_ context.Context, e model.Edit) error {
	return read(b, func(s *State) error {
		if e.Base != s.Config.Version {
			return model.ErrConflict
		}
		s.Config, s.History = e.Apply(s.Config), append(s.History, e.Rules...)
		s.Catalogs[s.Config.Catalog.Version] = s.Config.Catalog
		return nil
	})
}

func (b *Backend) LastRuleID() (last int) {
	b.With(func(s *State) {
		for _, change := range s.History {
			last = max(last, change.Rule.ID)
		}
	})
	return last
}

func (b *Backend) RuleHistory(_ context.Context, id int) ([]model.RuleChange, error) {
	all := read(b, func(s *State) []model.RuleChange { return slices.Clone(s.History) })
	return slices.DeleteFunc(all, func(c model.RuleChange) bool { return id != 0 && c.Rule.ID != id }), nil
}

func (b *Backend) Review(ctx context.Context, ids []records.AlertID, change func(model.Review) (model.Review, error)) error {
	for _, id := range ids {
		a, err := b.Alert(ctx, id)
		if err != nil {
			return err
		}
		if a.Review, err = change(a.Review); err != nil {
			return err
		}
		b.Put(a)
	}
	return nil
}

func (b *Backend) Policy() model.Policy {
	return read(b, func(s *State) model.Policy { return s.Policy })
}

func (b *Backend) TestWebhook(context.Context, model.Webhook) error { return nil }

func (b *Backend) SetPolicy(_ context.Context, p model.Policy) error {
	return read(b, func(s *State) error {
		if p.Version != s.Policy.Version+1 {
			return model.ErrConflict
		}
		s.Policy, s.Config = p, new(model.Edit).Apply(s.Config)
		return nil
	})
}

// Reception gives the same for every turbine.
func (b *Backend) Reception(context.Context, int, int) (*records.Reception, error) {
	return new(read(b, func(s *State) records.Reception { return s.Reception })), nil
}

// Rehearse finds one alert on each of turbines 1 and 2, which take an answer each.
func (b *Backend) Rehearse(_ context.Context, _ int, ask *records.Rehearsal) (*records.Rehearsed, error) {
	turbine := max(ask.From, 1)
	alert := records.WouldRaise{Key: plan.Key{Turbine: turbine, Sensor: 1}, Severity: ask.Condition.Tests[0].Severity, Time: ask.Span.To, Value: 96}
	found := &records.Rehearsed{Places: []records.RehearsedPlace{{Turbine: turbine, Span: ask.Span, Alerts: 1, First: []records.WouldRaise{alert}, Input: 1, Tested: true}}}
	if turbine == 1 {
		found.Next = 2
	}
	return found, nil
}
