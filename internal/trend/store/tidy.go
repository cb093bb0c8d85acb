package store

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	lookEvery = time.Minute
	// scrubRound is about how long it takes to read every book once for damage, at one a look at most.
	scrubRound = 7 * 24 * time.Hour
	// restFactor has work on the past rest this many times as long as it has worked.
	restFactor = 9
)

// Rest waits in proportion to the work that began at some time, so that work on the past takes a tenth of one processor.
func Rest(ctx context.Context, began time.Time) error {
	chans.Sleep(ctx, min(restFactor*time.Since(began), 10*time.Second))
	return ctx.Err()
}

// Run packs, sums up, scrubs and deletes, until ctx ends. keeps says how far back rows are kept.
func (s *Store) Run(ctx context.Context, keeps func() trend.Period) {
	scrubbed := time.Now()
	for chans.Sleep(ctx, chans.UntilNext(lookEvery)) {
		var all []*book
		var failures error
		for _, farm := range s.Farms() {
			failures = errors.Join(failures, s.look(ctx, farm, keeps()))
			all = append(all, s.booksOf(farm)...)
		}
		if every := max(lookEvery, scrubRound/time.Duration(len(all)+1)); len(all) > 0 && time.Since(scrubbed) >= every-lookEvery/2 {
			scrubbed = time.Now() // The clock picks the book, so that a restart doesn't begin the round again.
			failures = errors.Join(failures, all[scrubbed.UnixNano()/int64(every)%int64(len(all))].scrub(ctx))
		}
		if failures != nil && ctx.Err() == nil {
			s.Log.Warn("could not tidy all trends", "error", failures)
		}
	}
}

// look goes through a farm's books. Age counts from the newest of them, so that a clock which leaps ahead deletes nothing.
func (s *Store) look(ctx context.Context, farm int, keeps trend.Period) (failures error) {
	now := trend.PeriodOf(sample.Now())
	if books := s.booksOf(farm); len(books) > 0 {
		failures = s.DropBefore(ctx, farm, min(now, books[0].day+trend.Day)-keeps)
	}
	for _, b := range s.booksOf(farm) {
		digest := b.digest.Load()
		if atRest := digest == b.looked && b.day+trend.Day+trend.Hour < now; atRest && digest != b.tidied {
			failures = errors.Join(failures, b.tidy(ctx, digest))
		}
		b.looked = digest
	}
	return failures
}

// DropBefore deletes a farm's days before one.
func (s *Store) DropBefore(ctx context.Context, farm int, day trend.Period) (err error) {
	for _, b := range s.booksOf(farm) {
		if b.day+trend.Day <= day {
			err = errors.Join(err, b.drop(ctx))
		}
	}
	return err
}

// Scrub reads every row, which brings any damage to light.
func (s *Store) Scrub(ctx context.Context) error {
	parts, err := s.Parts(ctx)
	for i := 0; i < len(parts) && err == nil; i++ {
		_, _, err = s.ReadPart(ctx, parts[i])
	}
	return err
}

func (b *book) drop(ctx context.Context) error {
	return b.use(ctx, func(*openBook) error {
		b.index.Store(nil)
		if err := b.remove(summarySuffix, rowsSuffix(0), rowsSuffix(1), indexSuffix); err != nil {
			return err
		}
		b.digest.Store(0)
		b.store.mu.Lock()
		defer b.store.mu.Unlock()
		delete(b.store.books[b.farm], b.day)
		return nil
	})
}

func (b *book) tidy(ctx context.Context, digest uint64) error {
	if err := b.pack(ctx); err != nil && !errors.Is(err, ErrFull) {
		return err
	}
	if err := b.summarise(ctx, digest); err != nil {
		return err
	}
	b.tidied = digest
	return nil
}

// eachKind opens the book for each of its kinds in turn, and rests between them.
func (b *book) eachKind(ctx context.Context, f func(*openBook, sample.KindID) error) error {
	var kinds []sample.KindID
	if err := b.use(ctx, func(o *openBook) error {
		for cell := range o.cells {
			kinds = append(kinds, cell.Kind)
		}
		return nil
	}); err != nil {
		return err
	}
	for kind := range sample.KindsOf(kinds...).All() {
		began := time.Now()
		if err := errors.Join(b.use(ctx, func(o *openBook) error { return f(o, kind) }), Rest(ctx, began)); err != nil {
			return err
		}
	}
	return nil
}

// eachCell gives f the rows of each cell that has any, kind by kind.
func (b *book) eachCell(ctx context.Context, f func(trend.Cell, []trend.Encoded) error) error {
	return b.eachKind(ctx, func(o *openBook, kind sample.KindID) error {
		for cell := (trend.Cell{Period: b.day, Kind: kind}); cell.Period < b.day+trend.Day; cell.Period++ {
			rows, err := o.rows(cell)
			if err == nil && len(rows) > 0 {
				err = f(cell, rows)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// scrub reads all of the book from disk, which brings any damage to light.
func (b *book) scrub(ctx context.Context) error {
	b.index.Store(nil)
	return errors.Join(b.eachCell(ctx, func(trend.Cell, []trend.Encoded) error { return nil }), b.addEventsToSummary(ctx))
}

// pack writes the book again, with each kind in one place and no row that has been replaced. It gives up if rows come meanwhile.
func (b *book) pack(ctx context.Context) error {
	var was index
	if err := b.use(ctx, func(o *openBook) error {
		was = *o.index
		return b.store.checkRoom(o.end)
	}); err != nil {
		return err
	}
	packed := &index{cells: map[trend.Cell]cellIndex{}, side: 1 - was.side}
	entries, err := b.writePacked(ctx, packed)
	if err != nil {
		return errors.Join(err, b.remove(rowsSuffix(packed.side)))
	}
	return b.use(ctx, func(o *openBook) error {
		if o.entries != was.entries {
			return b.remove(rowsSuffix(packed.side))
		}
		b.index.Store(nil)
		if err := b.replace(indexSuffix, entries); err != nil {
			return err
		}
		return b.remove(rowsSuffix(was.side))
	})
}

func (b *book) writePacked(ctx context.Context, packed *index) (entries []byte, err error) {
	f, err := b.store.FS.Create(b.path(rowsSuffix(packed.side)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// One sync of a whole day would hold up those of the sample log.
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	var chunk []byte
	err = b.eachCell(ctx, func(cell trend.Cell, rows []trend.Encoded) error {
		chunk = appendRows(chunk[:0], rows)
		entries = packed.appendNext(entries, cell, chunk, digestOf(cell, rows))
		_, err := f.Write(chunk)
		return err
	})
	return entries, errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(b.store.FS, b.folder()))
}
