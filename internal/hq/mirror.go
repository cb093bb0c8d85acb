package hq

import (
	"cmp"
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// mirror holds the archive's small records that are read all the time, decoded.
type mirror struct {
	mu   sync.Mutex // Orders loading and applying.
	view atomic.Pointer[view]
}

// view is replaced, never changed.
type view struct {
	config  *records.Config
	issue   *issue // Of config.
	lineage restore.Lineage
	policy  model.Policy
	shelves []records.Shelf
	farms   map[int]*index.Farm
	// snapshotReviews is what release 0.1.0 stored.
	snapshotReviews map[string]model.Review
}

// view returns nil until the machine has caught up with the archive.
func (h *HQ) view() *view { return h.mirror.view.Load() }

// load fills the mirror afresh, or leaves it empty if the archive can't be read.
func (h *HQ) load() {
	h.mirror.mu.Lock()
	defer h.mirror.mu.Unlock()
	v, err := h.readView()
	if h.mirror.view.Store(v); err != nil {
		h.log.Error("could not read the archive", "error", err)
	}
}

func (h *HQ) readView() (*view, error) {
	config, err := index.ReadConfig(h.archive)
	if err != nil {
		return nil, err
	}
	v := &view{config: config, farms: map[int]*index.Farm{}}
	farms, err := index.All[index.Farm](h.archive, index.Farms.Range())
	for _, farm := range farms {
		v.farms[int(index.Number(farm.Key))] = farm.Value
	}
	if err := errors.Join(err, h.makeIssue(v), h.readLineage(v), h.readPolicy(v), h.readShelves(v), h.readSnapshotReviews(v)); err != nil {
		return nil, err
	}
	return v, nil
}

func (h *HQ) makeIssue(v *view) error {
	key, err := index.Get[string](h.archive, index.Seals.Key())
	v.issue = newIssue(v.config, *cmp.Or(key.Value, new("")))
	return err
}

func (h *HQ) readLineage(v *view) error {
	record, err := index.Get[restore.Lineage](h.archive, index.Lineage.Key())
	if record.Value != nil {
		v.lineage = *record.Value
	}
	return err
}

func (h *HQ) readPolicy(v *view) error {
	policy, err := index.Get[model.Policy](h.archive, index.Policy.Key())
	if policy.Value != nil {
		v.policy = *policy.Value
	}
	return err
}

func (h *HQ) readShelves(v *view) error {
	shelves, err := index.All[records.Shelf](h.archive, index.Shelves.Range())
	v.shelves = make([]records.Shelf, len(shelves))
	for i, shelf := range shelves {
		v.shelves[i] = *shelf.Value
	}
	return err
}

// applied follows one batch of the archive. It runs before the batch's Write returns.
func (h *HQ) applied(a archive.Applied) {
	if a.Batch == nil {
		h.startAfresh()
		return
	}
	var touched [256]bool
	for _, pair := range a.Batch.Set {
		touched[pair.Key[0]] = true
	}
	for _, key := range a.Batch.Delete {
		touched[key[0]] = true
	}
	changes, err := index.Changes(a.Batch)
	if err == nil {
		err = h.updateMirror(a.Batch, &touched)
	}
	if err != nil {
		h.log.Error("could not follow the archive", "error", err)
		h.startAfresh()
		return
	}
	if j := h.judge.Load(); j != nil {
		j.CutsApplied(a.Batch)
		j.Applied(changes, a.Batch.Pieces)
	}
	h.announce(changes)
	h.checkShelved(changes)
	if touched[index.ConfigVersion] || touched[index.Shelves] || touched[index.Cuts] {
		for _, s := range h.allSessions() {
			chans.Signal(s.wake)
		}
	}
	if touched[index.Leaving] {
		h.noteLeave()
	}
	if touched[index.HookEvents] || touched[index.Policy] {
		chans.Signal(h.hookEvents)
	}
	if len(a.Batch.Note) > 0 {
		h.noted(a.Batch.Note)
	}
}

func (h *HQ) updateMirror(b *archive.Batch, touched *[256]bool) error {
	if !touched[index.ConfigVersion] && !touched[index.Policy] && !touched[index.Shelves] && !touched[index.Farms] && !touched[index.Reviews] {
		return nil
	}
	h.mirror.mu.Lock()
	defer h.mirror.mu.Unlock()
	if h.view() == nil {
		return nil
	}
	v := *h.view()
	var err error
	if v.config, err = index.Advance(v.config, b.Set); err == nil && touched[index.Policy] {
		err = h.readPolicy(&v)
	}
	if err == nil && touched[index.Lineage] {
		err = h.readLineage(&v)
	}
	if err == nil && touched[index.Shelves] {
		err = h.readShelves(&v)
	}
	if err == nil && touched[index.Reviews] {
		err = h.readSnapshotReviews(&v)
	}
	if err == nil && v.issue.config != v.config {
		err = h.makeIssue(&v)
	}
	if err != nil {
		return err
	}
	for _, pair := range b.Set {
		if index.Table(pair.Key[0]) == index.Farms {
			farm, err := index.Decode[index.Farm](pair.Key, pair.Value)
			if err != nil {
				return err
			}
			v.farms = maps.Clone(v.farms)
			v.farms[int(index.Number(pair.Key))] = farm.Value
			h.endReplaced(int(index.Number(pair.Key)), farm.Value.Session)
		}
	}
	h.mirror.view.Store(&v)
	return nil
}

// startAfresh drops all that was built by following the archive.
func (h *HQ) startAfresh() {
	h.load()
	h.feed.Break()
	h.misshelved.Store(true)
	if j := h.judge.Load(); j != nil {
		j.Skipped()
	}
	h.dropSessions(errCatchingUp)
}

// announce tells the feed and the farms of changed alerts.
func (h *HQ) announce(changes []index.Change) {
	verdicts := map[int]*verdicts{}
	for _, c := range changes {
		after := c.After.Value
		if c.Before == nil {
			h.feed.Publish(nil, h.reviewed(after.View()))
		} else {
			h.feed.Publish(new(h.reviewed(c.Before.View())), h.reviewed(after.View()))
		}
		farm := after.Alert.Farm
		if len(after.Revisions) > 0 && (c.Before == nil || len(c.Before.Revisions) != len(after.Revisions)) {
			if verdicts[farm] == nil {
				verdicts[farm] = newVerdicts()
			}
			verdicts[farm].add(c.After)
		}
		if after.WaitsForFarm() {
			if s := h.session(farm); s != nil {
				s.actionsChanged.Store(true)
				chans.Signal(s.wake)
			}
		}
	}
	for farm, v := range verdicts {
		if s := h.session(farm); s != nil {
			s.send(&records.Down{Verdicts: v.list})
		}
	}
}

// verdicts gathers alerts whose latest records say the same.
type verdicts struct {
	list  []records.Verdict
	index map[verdictKey]int
}

type verdictKey struct {
	state    records.State
	revision int
	saved    int64
}

func newVerdicts() *verdicts { return &verdicts{index: map[verdictKey]int{}} }

// add includes an alert, if it has a record.
func (v *verdicts) add(row index.Record[index.Row]) {
	if row.Value == nil || len(row.Value.Revisions) == 0 {
		return
	}
	latest := row.Value.Latest()
	key := verdictKey{latest.State, len(row.Value.Revisions), int64(latest.Saved)}
	i, ok := v.index[key]
	if !ok {
		i = len(v.list)
		v.index[key], v.list = i, append(v.list, records.Verdict{State: key.state, Revision: key.revision, Saved: latest.Saved})
	}
	v.list[i].Alerts = append(v.list[i].Alerts, records.AlertID(index.Number(row.Key)))
}
