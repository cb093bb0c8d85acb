package hq

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Either end can go back: headquarters by a restore or a disk image, and a farm by a disk image or a
// new ledger. Nothing shows an image, so every connection compares what can still change.

const (
	// farmRemembers is how many finished alerts a farm keeps for certain.
	farmRemembers = 20_000
	doubtsAtOnce  = 2000
)

// reconcileActive asks for every alert that is active at only one end, or has another Rev there.
func (s *session) reconcileActive(atFarm map[records.AlertID]int) error {
	lacking := maps.Clone(atFarm)
	var differing []records.AlertID
	err := s.eachRow(s.hq.lists.active, func(row *index.Row) {
		id := row.Alert.ID()
		if rev, active := atFarm[id]; !active || row.Alert.Rev != rev {
			differing = append(differing, id)
		}
		delete(lacking, id)
	})
	differing = append(differing, slices.Sorted(maps.Keys(lacking))...)
	if err == nil && len(differing) > 0 {
		s.send(&records.Down{Unknown: differing})
	}
	return err
}

// sendAhead tells the farm of alerts that it has sent in an earlier state than headquarters has. Only it can tell whether that word was just overtaken.
func (s *session) sendAhead(ahead []records.Ahead) {
	if ahead != nil {
		s.send(&records.Down{Ahead: ahead})
	}
}

// reconcileEnded asks whether the farm has more to say of its provisional alerts or, once after a restore, of any.
func (s *session) reconcileEnded(restored bool) error {
	query := model.Query{Farm: s.farm, Active: new(false), Limit: farmRemembers}
	if !restored {
		query.Standing = records.Provisional
	}
	alerts, err := index.Search(s.ctx, s.hq.archive, query)
	for some := range slices.Chunk(alerts, doubtsAtOnce) {
		revs := map[records.AlertID]int{}
		for i := range some {
			revs[some[i].ID()] = some[i].Rev
		}
		s.send(&records.Down{Doubted: revs})
	}
	return err
}

// reconcilePutBack asks for the ended alerts that have changed since the farm's disk images were taken. It has no other cause to send those.
func (s *session) reconcilePutBack(lost sample.Span) error {
	if lost.Empty() {
		return nil
	}
	alerts, err := index.Search(s.ctx, s.hq.archive, model.Query{Farm: s.farm, Active: new(false), Until: lost.To, Limit: farmRemembers})
	var changed []records.AlertID
	for i := range alerts {
		if restore.HasChangedSince(&alerts[i].Alert, lost.From-sample.Minute) { // Edges' images are of about the same time.
			changed = append(changed, alerts[i].ID())
		}
	}
	for some := range slices.Chunk(changed, doubtsAtOnce) {
		s.send(&records.Down{Unknown: some})
	}
	return err
}

// endForgotten ends what only the farm could have ended, for alerts that it no longer has.
// Their Rev stays, so that the farm's word would still count.
func (s *session) endForgotten(forgotten []records.AlertID) error {
	for ids := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(forgotten))), rowsPerBatch) {
		if err := s.changeRows(ids, func(_ int, row index.Record[index.Row], _ *archive.Batch) (*index.Row, error) {
			return restore.WithoutFarm(row.Value, s.isRefounded()), nil
		}, nil); err != nil {
			return err
		}
	}
	return nil
}

// keepOffsets stores admins' clock offsets, which a farm otherwise has only in its ledger.
func (s *session) keepOffsets(clocks []records.Clock) error {
	return s.hq.update(s.ctx, func(b *archive.Batch) error {
		for _, clock := range clocks {
			old, err := index.Get[records.Clock](s.hq.archive, index.Offsets.Key(uint64(s.farm), uint64(clock.Turbine)))
			if err != nil {
				return err
			}
			if cmp.Or(old.Value, &records.Clock{}).At < clock.At {
				b.If = append(b.If, old.Unchanged())
				index.Set(b, old.Key, clock)
			}
		}
		return nil
	})
}

func (s *session) handBackOffsets() error {
	stored, err := index.All[records.Clock](s.hq.archive, index.Offsets.Range(uint64(s.farm)))
	var down records.Down
	for _, clock := range stored {
		down.Offsets = append(down.Offsets, *clock.Value)
	}
	if len(stored) > 0 {
		s.send(&down)
	}
	return err
}
