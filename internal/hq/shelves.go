package hq

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// shelvesEvery is how soon the start or end of a shelf shows.
const shelvesEvery = 500 * time.Millisecond

// Shelves returns the shelves, with those that expired lately.
func (h *HQ) Shelves() []records.Shelf {
	if v := h.view(); v != nil {
		return v.shelves
	}
	return nil
}

// Shelve adds a shelf, or replaces the one with its ID.
func (h *HQ) Shelve(ctx context.Context, shelf records.Shelf) error {
	err := h.update(ctx, func(b *archive.Batch) error {
		old, err := index.Get[records.Shelf](h.archive, index.Shelves.Named(shelf.ID))
		if old.Value != nil { // It must win even if the farm's clock is ahead.
			shelf.Changed = max(shelf.Changed, old.Value.Changed+1)
		}
		putShelf(b, old, shelf)
		return err
	})
	if err != nil {
		return err
	}
	return h.reshelve(ctx)
}

func putShelf(b *archive.Batch, old index.Record[records.Shelf], shelf records.Shelf) {
	b.If = append(b.If, old.Unchanged())
	if index.Set(b, old.Key, shelf); shelf.Farm != 0 {
		index.Set(b, index.NewShelves.Named(shelf.ID), shelf)
	}
}

// followShelves keeps the active alerts in step with the shelves and the time, until ctx ends.
func (h *HQ) followShelves(ctx context.Context) {
	var applied records.Shelves
	h.misshelved.Store(true)
	for chans.Sleep(ctx, shelvesEvery) {
		_ = h.reshelveCleared(ctx) // What fails is tried again.
		inForce := records.Shelves(h.Shelves()).InForce(sample.Now())
		misshelved := h.misshelved.Swap(false)
		if !misshelved && slices.Equal(inForce, applied) {
			continue
		}
		applied = inForce
		if err := h.reshelve(ctx); err != nil && ctx.Err() == nil {
			h.log.Warn("could not apply the shelves", "error", err)
			h.misshelved.Store(true)
		}
	}
}

// reshelveCleared applies the shelves that a farm may have made or ended while its link was down to the alerts that
// cleared meanwhile, as the farm does.
func (h *HQ) reshelveCleared(ctx context.Context) error {
	const longestActive = 30 * 24 * sample.Hour
	due, err := index.All[records.Shelf](h.archive, index.NewShelves.Range())
	for _, record := range due {
		shelf := *record.Value
		if !slices.Contains(h.Shelves(), shelf) { // Its batch is being applied.
			continue
		}
		isWrong := func(row *index.Row, shelves records.Shelves, now sample.Time) bool {
			if row == nil || !shelf.Names(&row.Alert) {
				return false
			}
			a := row.View().Alert
			return a.Cleared >= shelf.From && a.Shelved != shelves.Cover(&a, now)
		}
		if err := h.correctShelved(ctx, index.OfFarm(shelf.Farm), shelf.From-longestActive, isWrong); err != nil {
			return err
		}
		if err := h.write(ctx, &archive.Batch{If: []archive.Condition{record.Unchanged()}, Delete: [][]byte{record.Key}}); err != nil {
			return err
		}
	}
	return err
}

// checkShelved notices an alert that was stored just as a shelf began or ended.
func (h *HQ) checkShelved(changes []index.Change) {
	shelves, now := records.Shelves(h.Shelves()), sample.Now()
	for _, c := range changes {
		if misshelved(c.After.Value, shelves, now) {
			h.misshelved.Store(true)
			return
		}
	}
}

func misshelved(row *index.Row, shelves records.Shelves, now sample.Time) bool {
	if row == nil {
		return false
	}
	a := row.View().Alert
	return a.Cleared == 0 && a.Shelved != shelves.Cover(&a, now)
}

// reshelve corrects every active alert that is shelved and should not be, or the reverse.
func (h *HQ) reshelve(ctx context.Context) error {
	return h.correctShelved(ctx, index.Active, 0, misshelved)
}

// correctShelved does that for some of a list's alerts, from a time on.
func (h *HQ) correctShelved(ctx context.Context, list index.Term, since sample.Time, isWrong func(*index.Row, records.Shelves, sample.Time) bool) error {
	return index.EachBetween(h.archive, list, since, sample.Forever, func(page []index.Record[index.Row]) error {
		return updateAll(ctx, h, page, func(b *archive.Batch, some iter.Seq2[int, index.Record[index.Row]]) error {
			rows := h.newRowWriter()
			rows.reshelves = true
			for _, listed := range some {
				if !isWrong(listed.Value, rows.shelves, rows.now) {
					continue
				}
				row, err := index.Get[index.Row](h.archive, listed.Key)
				if err != nil {
					return err
				}
				if isWrong(row.Value, rows.shelves, rows.now) {
					rows.put(b, row, new(*row.Value))
				}
			}
			rows.finish(b)
			return nil
		})
	})
}

// storeShelves takes in the farm's shelves. It can change only those that are for it alone, and give back what headquarters has lost.
func (s *session) storeShelves(shelves []records.Shelf) error {
	return s.hq.update(s.ctx, func(b *archive.Batch) error {
		for _, shelf := range shelves {
			old, err := index.Get[records.Shelf](s.hq.archive, index.Shelves.Named(shelf.ID))
			if err != nil {
				return err
			}
			newer := old.Value == nil && sample.Now()-shelf.Until < shelfLife || old.Value != nil && old.Value.Farm == s.farm && old.Value.Changed < shelf.Changed
			if shelf.Farm == s.farm && newer {
				putShelf(b, old, shelf)
			} else if ours := old.Value; ours != nil && ours.Farm == 0 && shelf.Farm == 0 && ours.Changed < shelf.Changed {
				b.If = append(b.If, old.Unchanged())
				index.Set(b, old.Key, afterLostChange(*ours, shelf))
			}
		}
		return nil
	})
}

// afterLostChange returns a shelf for all farms, of which a farm has a later version, as after a restore.
// The earlier end counts, so that no farm can keep another's alerts quiet.
func afterLostChange(ours, theirs records.Shelf) records.Shelf {
	if ours.Until, ours.Changed = min(ours.Until, theirs.Until), theirs.Changed; ours != theirs {
		ours.Changed++
	}
	return ours
}

// confirmShelves notes that the farm has these shelves.
func (s *session) confirmShelves(shelves []records.Shelf) error {
	if len(shelves) == 0 {
		return nil
	}
	return s.tell(func() error {
		s.endLostShelves(shelves)
		t, now := &s.steward, sample.Now()
		copies := map[string]model.ShelfCopy{}
		maps.Copy(copies, t.record.Shelves)
		for _, shelf := range shelves {
			if version := int64(shelf.Changed); version >= t.shelved[shelf.ID].version {
				t.shelved[shelf.ID] = delivery{version: version, confirmed: true}
			}
			if shelf.Changed > copies[shelf.ID].Changed {
				copies[shelf.ID] = model.ShelfCopy{Changed: shelf.Changed, Until: shelf.Until}
			}
		}
		maps.DeleteFunc(copies, func(_ string, c model.ShelfCopy) bool { return now-c.Until > shelfMemory })
		if maps.Equal(copies, t.record.Shelves) {
			return nil
		}
		t.record.Shelves = copies
		return s.record(s.ctx, &archive.Batch{})
	})
}

// endLostShelves ends at the farm any shelf for all farms that headquarters no longer has,
// as after a restore. Nobody could end it otherwise.
func (s *session) endLostShelves(shelves []records.Shelf) {
	v, now := s.hq.view(), sample.Now()
	var ends []records.Shelf
	for _, shelf := range shelves {
		known := v == nil || slices.ContainsFunc(v.shelves, func(ours records.Shelf) bool { return ours.ID == shelf.ID })
		if shelf.Farm == 0 && shelf.Until > now && !known {
			shelf.Until, shelf.Changed = now, shelf.Changed+1
			ends = append(ends, shelf)
		}
	}
	if len(ends) > 0 {
		s.send(&records.Down{Shelves: ends})
	}
}
