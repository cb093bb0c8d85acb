// Package limited shows a machine's backend as if the fleet had only some of its farms.
//
// The routes of a caller who is limited to those run on it unchanged. It embeds nothing, so
// a method that is added to a backend doesn't compile until it has been limited too.
package limited

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

var errOtherFarms = fmt.Errorf("%w: that covers farms which your account doesn't", model.ErrRefused)

// Farms is those that a caller may see. Nil is all.
type Farms []int

// Has reports whether the caller may see a farm.
func (f Farms) Has(farm int) bool { return f == nil || slices.Contains(f, farm) }

func only[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !keep(one) })
}

func (f Farms) catalog(whole *catalog.Catalog) *catalog.Catalog {
	if whole == nil {
		return nil
	}
	cat := *whole
	cat.Farms = only(cat.Farms, func(farm catalog.Farm) bool { return f.Has(farm.ID) })
	return &cat
}

// Scope takes the other farms out of a scope's catalogue. It refuses one that has streams of theirs.
func (f Farms) Scope(whole *assemble.Scope) (*assemble.Scope, error) {
	if f == nil {
		return whole, nil
	}
	if slices.ContainsFunc(whole.Parts, func(part plan.Part) bool { return !f.Has(part.Farm) }) {
		return nil, errOtherFarms
	}
	scope := *whole
	scope.Catalog = f.catalog(scope.Catalog)
	return &scope, nil
}

func (f Farms) picture(whole *assemble.Picture, err error) (*assemble.Picture, error) {
	if err != nil {
		return nil, err
	}
	pic := *whole
	if pic.Scope, err = f.Scope(pic.Scope); err != nil {
		return nil, err
	}
	return &pic, nil
}

// Backend returns the part of a backend that concerns the farms. It is a model.Headquarters if the whole is.
func (f Farms) Backend(whole model.Backend) model.Backend {
	b := &backend{whole: whole, farms: f}
	if hq, ok := whole.(model.Headquarters); ok {
		return headquarters{b, hq}
	}
	if own, ok := whole.(wholeEdge); ok {
		return edge{b, own}
	}
	return b
}

type backend struct {
	whole model.Backend
	farms Farms
	// config has the last configuration, whole and limited.
	config atomic.Pointer[[2]*records.Config]
}

func (b *backend) find(farm int) error {
	if !b.farms.Has(farm) {
		return fmt.Errorf("%w: there is no farm %d", model.ErrNotFound, farm)
	}
	return nil
}

func (b *backend) Ready() error { return b.whole.Ready() }

// Feed is the whole one: its listeners must leave out the other farms.
func (b *backend) Feed() *model.Feed { return b.whole.Feed() }

func (b *backend) isWatchedBy(rule *records.Rule, cat *catalog.Catalog) bool {
	return slices.ContainsFunc(b.farms, func(farm int) bool { return cat.Farm(farm) != nil && len(rule.Plan.Watched(cat, farm)) > 0 })
}

func (b *backend) Config() *records.Config {
	whole := b.whole.Config()
	if whole == nil {
		return nil
	}
	if last := b.config.Load(); last != nil && last[0] == whole {
		return last[1]
	}
	config := &records.Config{Version: whole.Version, Catalog: b.farms.catalog(whole.Catalog)}
	config.Rules = only(whole.Rules, func(rule records.Rule) bool { return b.isWatchedBy(&rule, whole.Catalog) })
	b.config.Store(&[2]*records.Config{whole, config})
	return config
}

// RuleOf leaves the catalogue whole where a scope needs that to show its other farms. Farms.Scope then takes them out.
func (b *backend) RuleOf(a *records.Alert) (*records.Rule, *catalog.Catalog) {
	rule, cat := b.whole.RuleOf(a)
	if rule != nil && b.farms.Has(a.Farm) && rule.Plan.SavesOtherFarms() {
		return rule, cat
	}
	return rule, b.farms.catalog(cat)
}

func (b *backend) Catalog(version int) (*catalog.Catalog, error) {
	cat, err := b.whole.Catalog(version)
	return b.farms.catalog(cat), err
}

func (b *backend) Fleet(ctx context.Context) (model.Fleet, error) {
	whole, err := b.whole.Fleet(ctx)
	fleet := model.Fleet{BackedUp: whole.BackedUp, Farms: only(whole.Farms, func(farm model.Farm) bool { return b.farms.Has(farm.ID) })}
	for _, machine := range whole.HQ {
		machine.Problems = nil // They may name any farm.
		fleet.HQ = append(fleet.HQ, machine)
	}
	for _, u := range whole.Undelivered {
		takesOwn := len(u.Rules) == 0 || slices.ContainsFunc(b.Config().Rules, func(rule records.Rule) bool { return slices.Contains(u.Rules, rule.ID) })
		if farms := only(u.Farms, b.farms.Has); takesOwn && (len(u.Farms) == 0 || len(farms) > 0) {
			fleet.Undelivered = append(fleet.Undelivered, model.Undelivered{Webhook: u.Webhook, Label: u.Label, Since: u.Since, Farms: farms})
		}
	}
	return fleet, err
}

func (b *backend) Reception(ctx context.Context, farm, turbine int) (*records.Reception, error) {
	if err := b.find(farm); err != nil {
		return nil, err
	}
	return b.whole.Reception(ctx, farm, turbine)
}

func (b *backend) Readings(ctx context.Context, kinds []sample.KindID) map[assemble.Place][]float64 {
	gauges, ok := b.whole.(model.Gauges)
	if !ok {
		return nil
	}
	readings := maps.Clone(gauges.Readings(ctx, kinds))
	maps.DeleteFunc(readings, func(place assemble.Place, _ []float64) bool { return !b.farms.Has(place.Farm) })
	return readings
}

func (b *backend) Rehearse(ctx context.Context, farm int, ask *records.Rehearsal) (*records.Rehearsed, error) {
	if err := b.find(farm); err != nil {
		return nil, err
	}
	return b.whole.Rehearse(ctx, farm, ask)
}

func (b *backend) Probe(ctx context.Context, farm, rule, turbine int) ([]records.Probe, error) {
	if err := b.find(farm); err != nil {
		return nil, err
	}
	return b.whole.Probe(ctx, farm, rule, turbine)
}

func (b *backend) Alert(ctx context.Context, id records.AlertID) (model.Alert, error) {
	a, err := b.whole.Alert(ctx, id)
	if errors.Is(err, model.ErrNotFound) || err == nil && !b.farms.Has(a.Farm) { // What is left of a deleted one names no farm.
		return model.Alert{}, model.ErrNotFound
	}
	return a, err
}

func (b *backend) Alerts(ctx context.Context, q model.Query) ([]model.Alert, error) {
	var all []model.Alert
	for _, farm := range only(b.farms, func(farm int) bool { return q.Farm == 0 || q.Farm == farm }) {
		ofFarm := q
		ofFarm.Farm = farm
		found, err := b.whole.Alerts(ctx, ofFarm)
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return q.Select(slices.Values(all)), nil
}

func (b *backend) Survey(ctx context.Context, scope *assemble.Scope) (*assemble.Picture, error) {
	return b.farms.picture(b.whole.Survey(ctx, scope))
}

func (b *backend) Act(ctx context.Context, farm int, actions []records.Action) error {
	if err := b.find(farm); err != nil {
		return err
	}
	return b.whole.Act(ctx, farm, actions)
}

func (b *backend) TakeSnapshot(ctx context.Context, asked records.Alert) error {
	if _, err := b.farms.Scope(&assemble.Scope{Parts: asked.ByHand.Parts}); err != nil || !b.farms.Has(asked.Farm) {
		return errOtherFarms
	}
	return b.whole.TakeSnapshot(ctx, asked)
}

func (b *backend) Shelves() []records.Shelf {
	return only(b.whole.Shelves(), func(shelf records.Shelf) bool {
		if shelf.Farm != 0 {
			return b.farms.Has(shelf.Farm)
		}
		config := b.Config()
		return config != nil && slices.ContainsFunc(config.Rules, func(rule records.Rule) bool { return rule.ID == shelf.Rule })
	})
}

func (b *backend) Shelve(ctx context.Context, shelf records.Shelf) error {
	if !b.farms.Has(shelf.Farm) {
		return errOtherFarms
	}
	return b.whole.Shelve(ctx, shelf)
}

func (b *backend) Retire(context.Context, string, bool) error { return errOtherFarms }

// Write and Scan serve the audit log, which only an admin reads.
func (b *backend) Write(ctx context.Context, all ...model.Record) error {
	return b.whole.Write(ctx, all...)
}

func (b *backend) Scan(from, to string, limit int) ([]model.Record, error) {
	return b.whole.Scan(from, to, limit)
}
