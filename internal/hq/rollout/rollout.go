// Package rollout is headquarters' end of the farms' upgrades: the packages, each farm's standing order, and the stages.
//
// All of that is in the archive's index, so any machine serves it, and backups have it. Headquarters is not trusted: it
// holds no key, and each edge checks a package again (edge/updater). Its own checks only bring the refusal sooner.
//
// The leader begins a stage once the last one's farms have reported the release and the pause is over. The first
// refusal or failure stops the upgrade: no more farms begin, and those that are half way go back. Finished ones stay.
package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Desk implements model.Upgrader. It keeps nothing itself.
type Desk struct {
	Index index.Reader
	// Update stores the batch that build makes, and calls that again after a conflict.
	Update func(ctx context.Context, build func(*archive.Batch) error) error
	// Farms returns the catalogue's, and whether each one's link is up.
	Farms func() map[int]bool
	// RestoredAt is when the archive last went back in time.
	RestoredAt func() sample.Time
	Log        *slog.Logger
}

// usualTrial is that of an order which nobody has given one.
const usualTrial = sample.Minute

// book is the one record that people and the leader change.
type book struct {
	Packages   []shelved // Oldest first.
	Latest     *upgrade
	Orders     map[int]records.UpgradeOrder // By farm.
	RestoredAt sample.Time                  // The last restore that it knows of.
}

type upgrade struct {
	Order  records.UpgradeOrder
	By     string
	Stages [][]int
	Pause  sample.Time
	Begun  int // Stages.
	// Finished lists the farms that have reported the release. NextAt is set during a pause.
	Finished   []int
	NextAt     sample.Time
	State, Why string
}

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", model.ErrRefused, fmt.Sprintf(format, args...))
}

func (d *Desk) read() (*book, archive.Condition, error) {
	stored, err := index.Get[book](d.Index, index.Upgrades.Key())
	b := cmp.Or(stored.Value, &book{})
	if at := d.RestoredAt(); at > b.RestoredAt { // An order from the backup could undo a later one, so each farm stays as it is.
		if b.isRunning() {
			b.Latest.State, b.Latest.Why, b.Latest.NextAt = api.UpgradeStopped, "headquarters was restored", 0
		}
		b.Orders, b.RestoredAt = nil, at
	}
	if b.Orders == nil {
		b.Orders = map[int]records.UpgradeOrder{}
	}
	return b, stored.Unchanged(), err
}

// errNoChange ends an edit that has nothing to store.
var errNoChange = errors.New("no change")

// edit changes the book, given each farm's last report.
func (d *Desk) edit(ctx context.Context, change func(*book, fleet, *archive.Batch) error) error {
	err := d.Update(ctx, func(batch *archive.Batch) error {
		b, unchanged, err := d.read()
		if err != nil {
			return err
		}
		farms, err := d.fleet()
		if err != nil {
			return err
		}
		if err := change(b, farms, batch); err != nil {
			return err
		}
		batch.If, batch.Vital = append(batch.If, unchanged), true // A full disk must not keep a farm from going back.
		index.Set(batch, unchanged.Key, b)
		return nil
	})
	if errors.Is(err, errNoChange) {
		return nil
	}
	return err
}

func (b *book) isRunning() bool { return b.Latest != nil && b.Latest.State == api.UpgradeRunning }

// Start implements model.Upgrader.
func (d *Desk) Start(ctx context.Context, req api.UpgradeRequest, who string) error {
	return d.edit(ctx, func(b *book, farms fleet, _ *archive.Batch) error {
		if b.isRunning() {
			return refuse("the upgrade to %s is under way: wait for it, or stop it", b.Latest.Order.Release)
		}
		u := &upgrade{By: who, Stages: req.Stages, Pause: sample.Time(*req.PauseSeconds) * sample.Second, State: api.UpgradeRunning, Order: records.UpgradeOrder{
			ID: sample.Now(), Goal: records.RunRelease, Release: req.Release, Heads: b.headsOf(req.Release), Trial: sample.Time(*req.TrialSeconds) * sample.Second,
		}}
		if u.Order.Heads == nil {
			return refuse("headquarters has no package of release %s: add one first", req.Release)
		}
		if len(u.Stages) == 0 {
			if u.Stages = doubling(farms.lacking(req.Release)); u.Stages == nil {
				return refuse("no farm that takes upgrades over the link lacks release %s", req.Release)
			}
		}
		if err := u.check(farms); err != nil {
			return err
		}
		b.Latest = u
		b.beginStage()
		return nil
	})
}

// doubling makes stages of one farm, two, four and so on.
func doubling(farms []int) (stages [][]int) {
	for size := 1; len(farms) > 0; size *= 2 {
		n := min(size, len(farms))
		stages, farms = append(stages, farms[:n]), farms[n:]
	}
	return stages
}

// check refuses what some edge would, going by its last report.
func (u *upgrade) check(farms fleet) error {
	if slices.ContainsFunc(u.Stages, func(stage []int) bool { return len(stage) == 0 }) {
		return refuse("a stage needs at least one farm")
	}
	all := slices.Concat(u.Stages...)
	for i, id := range all {
		f, ok := farms[id]
		switch {
		case !ok:
			return refuse("the catalogue has no farm %d", id)
		case slices.Contains(all[:i], id):
			return refuse("farm %d is in the stages twice", id)
		case f.Edges == nil:
			return refuse("farm %d %s", id, unreported)
		}
		for _, e := range f.Edges {
			if _, err := e.Choose(u.Order.Heads); err != nil && !e.Away && e.Release != u.Order.Release {
				return refuse("%s of farm %d would refuse it: %v", e.Name, id, err)
			}
		}
	}
	return nil
}

func (b *book) beginStage() {
	u := b.Latest
	for _, farm := range u.Stages[u.Begun] {
		b.Orders[farm] = u.Order
	}
	u.Begun, u.NextAt = u.Begun+1, 0
}

func (u *upgrade) begun() []int { return slices.Concat(u.Stages[:u.Begun]...) }

// Advance is the leader's step.
func (d *Desk) Advance(ctx context.Context) error {
	if b, _, err := d.read(); err != nil || len(b.Orders) == 0 {
		return err
	}
	var stopped *upgrade
	err := d.edit(ctx, func(b *book, farms fleet, _ *archive.Batch) error {
		if stopped = nil; b.Latest == nil {
			return errNoChange
		}
		was, step := b.Latest.State, b.watch
		if b.isRunning() {
			step = b.advance
		}
		if !step(farms, sample.Now()) {
			return errNoChange
		} else if b.Latest.State == api.UpgradeStopped && was != api.UpgradeStopped {
			stopped = b.Latest
		}
		return nil
	})
	if err == nil && stopped != nil {
		d.Log.Warn("the upgrade has stopped", "release", stopped.Order.Release, "why", stopped.Why)
	}
	return err
}

// watch is advance between upgrades. A farm may go back by itself until it is final, and one that has gone back may get a new edge.
func (b *book) watch(farms fleet, now sample.Time) (changed bool) {
	for _, id := range slices.Sorted(maps.Keys(b.Orders)) {
		f, order := farms[id], b.Orders[id]
		if why := f.failure(order); why != "" && order.Installs() && b.Latest.State == api.UpgradeDone {
			b.stop(fmt.Sprintf("farm %d: %s", id, why))
			changed = true
		} else if heads := b.headsOf(f.newest()); heads != nil && f.hasStragglers(order) {
			order = records.UpgradeOrder{ID: now, Goal: records.RunRelease, Release: f.newest(), Heads: heads, Trial: usualTrial}
			if f.kept() == "" {
				order.Goal = records.FinalRelease
			}
			b.Orders[id], changed = order, true
		}
	}
	return changed
}

// advance reports whether it has changed anything.
func (b *book) advance(farms fleet, now sample.Time) (changed bool) {
	u, areAllWell := b.Latest, true
	for _, id := range u.begun() {
		f, isListed := farms[id]
		if why := f.failure(u.Order); why != "" {
			b.stop(fmt.Sprintf("farm %d: %s", id, why))
			return true
		}
		isDone := !isListed || f.runs(u.Order.Release) && f.isLinked
		if isDone && !slices.Contains(u.Finished, id) {
			u.Finished, changed = append(u.Finished, id), true
		}
		areAllWell = areAllWell && isDone // So a farm that falls silent after its upgrade holds up the rest.
	}
	switch {
	case !areAllWell:
		return changed
	case u.Begun == len(u.Stages):
		u.State = api.UpgradeDone
	case u.NextAt == 0:
		u.NextAt = now + u.Pause
	case now >= u.NextAt:
		b.beginStage()
	default:
		return changed
	}
	return true
}

func (b *book) stop(why string) {
	u := b.Latest
	u.State, u.Why, u.NextAt = api.UpgradeStopped, why, 0
	for _, farm := range u.begun() {
		if !slices.Contains(u.Finished, farm) {
			b.Orders[farm] = records.UpgradeOrder{ID: u.Order.ID, Goal: records.UndoOrder, Release: u.Order.Release}
		}
	}
}

// Stop implements model.Upgrader.
func (d *Desk) Stop(ctx context.Context, who string) (release string, _ error) {
	err := d.edit(ctx, func(b *book, _ fleet, _ *archive.Batch) error {
		if !b.isRunning() {
			return refuse("no upgrade is under way")
		}
		release = b.Latest.Order.Release
		b.stop(who + " stopped it")
		return nil
	})
	return release, err
}

// GoBack implements model.Upgrader. It stops an upgrade that is under way.
func (d *Desk) GoBack(ctx context.Context, ids []int, who string) ([]int, error) {
	return d.orderEach(ctx, ids, "go back", func(b *book, id int, f farm) error {
		order, release := b.Orders[id], f.newest()
		if order.Goal == records.FinalRelease && order.Release == release {
			return fmt.Errorf("its upgrade to %s is final", release)
		}
		if f.kept() == "" {
			return errors.New("it has kept no earlier program")
		}
		if len(ids) == 0 && b.Latest != nil && release != b.Latest.Order.Release { // Or undoing one upgrade would undo the one before, where it never came.
			return fmt.Errorf("it runs %s, and not the latest upgrade's release: name it to have it go back", release)
		}
		if b.isRunning() {
			b.stop(who + " had farms go back")
		}
		b.Orders[id] = records.UpgradeOrder{ID: order.ID, Goal: records.LeaveRelease, Release: release}
		return nil
	})
}

// MakeFinal implements model.Upgrader.
func (d *Desk) MakeFinal(ctx context.Context, ids []int) ([]int, error) {
	return d.orderEach(ctx, ids, "be made final", func(b *book, id int, f farm) error {
		order, release := b.Orders[id], f.newest()
		switch {
		case b.isRunning():
			return fmt.Errorf("the upgrade to %s is under way", b.Latest.Order.Release)
		case f.kept() == "":
			return errors.New("it has no upgrade that is not final")
		case !f.runs(release):
			return fmt.Errorf("not all its edges have passed their trial of %s", release)
		case order.Release == release && !order.Installs():
			return errors.New("it is going back")
		case order.Release != release: // It has gone back from a later one.
			order = records.UpgradeOrder{ID: sample.Now(), Release: release, Heads: b.headsOf(release), Trial: usualTrial}
		}
		order.Goal = records.FinalRelease
		b.Orders[id] = order
		return nil
	})
}

// orderEach changes the orders of all of some farms or, if none is named, of those that give doesn't refuse.
func (d *Desk) orderEach(ctx context.Context, ids []int, what string, give func(*book, int, farm) error) (given []int, _ error) {
	err := d.edit(ctx, func(b *book, farms fleet, _ *archive.Batch) error {
		given = nil
		asked, example := slices.Compact(slices.Sorted(slices.Values(ids))), ""
		if len(ids) == 0 {
			asked = slices.Sorted(maps.Keys(farms))
		}
		for _, id := range asked {
			f, ok := farms[id]
			if !ok {
				return refuse("the catalogue has no farm %d", id)
			}
			switch err := give(b, id, f); {
			case err == nil:
				given = append(given, id)
			case len(ids) > 0:
				return refuse("farm %d can't %s: %v", id, what, err)
			default:
				example = cmp.Or(example, fmt.Sprintf(". For farm %d, %v", id, err))
			}
		}
		if given == nil {
			return refuse("no farm can %s%s", what, example)
		}
		return nil
	})
	return given, err
}

// Order returns a farm's. It is zero if that has had none.
func (d *Desk) Order(farm int) (records.UpgradeOrder, error) {
	b, _, err := d.read()
	return b.Orders[farm], err
}

// Note stores a farm's report.
func (d *Desk) Note(ctx context.Context, farm int, next *records.Programs) error {
	return d.Update(ctx, func(batch *archive.Batch) error {
		stored, err := index.Get[report](d.Index, index.Programs.Key(uint64(farm)))
		if err != nil {
			return err
		}
		batch.Vital = true
		index.Set(batch, stored.Key, cmp.Or(stored.Value, &report{}).after(next))
		return nil
	})
}

func (b *book) headsOf(release string) (heads []signed.Head) {
	for _, p := range b.Packages {
		if p.IsWhole && p.Manifest.Release == release {
			heads = append(heads, p.Head)
		}
	}
	return heads
}
