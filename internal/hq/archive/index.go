package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
)

const (
	ledgerDir = "ledger"
	indexDir  = "index"
	draftDir  = "index.new"
	spentDir  = "index.old"

	retryAfter = time.Second
)

// index is an open Pebble database. It has no log of its own: after a crash it is as
// it was at a flush, and the ledger replays the rest.
type index struct {
	db      *pebble.DB
	disk    *patientDisk
	recent  recent
	users   sync.WaitGroup
	damaged atomic.Bool
	// withdrawn says that it is damaged, and serves only for a salvage until it is replaced.
	withdrawn atomic.Bool
	failure   atomic.Pointer[failure] // The latest of its background work.
}

type failure struct {
	err error
	at  time.Time
}

// openDB opens a database whose tables are written only after beforeTable succeeds.
// While its manifest can't be written, it tries again for as long as pause reports true.
func openDB(disk vfs.FS, dir string, log *slog.Logger, beforeTable func() error, onDamage func(), pause func() bool) (*index, error) {
	if err := durable.MakeDir(disk, dir); err != nil {
		return nil, err
	}
	ix := &index{}
	ix.disk = &patientDisk{FS: disk, wait: func(err error) bool {
		ix.failure.Store(&failure{err, time.Now()})
		return pause()
	}}
	options := &pebble.Options{
		FS: tableGate{ix.disk, func() error {
			if ix.failing() != nil {
				time.Sleep(retryAfter) // Pebble repeats a failed flush at once.
			}
			return beforeTable()
		}},
		Logger: pebbleLog{log}, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize: 256 << 20, MemTableSize: 16 << 20, MaxManifestFileSize: manifestBytes,
		// A stalled write could not be cancelled. Callers wait for flushes instead.
		MemTableStopWritesThreshold: 1 << 10, L0StopWritesThreshold: 1 << 20,
		EventListener: &pebble.EventListener{
			DataCorruption: func(pebble.DataCorruptionInfo) {
				if ix.damaged.Swap(true) {
					time.Sleep(retryAfter / 10) // Pebble rereads a bad table without a pause.
				}
				onDamage()
			},
			BackgroundError: func(err error) { ix.failure.Store(&failure{err, time.Now()}) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	var err error
	if ix.db, err = pebble.Open(dir, options); err == nil && ix.disk.err() != nil {
		err = ix.db.Close()
	}
	return ix, cmp.Or(ix.disk.err(), err)
}

func (ix *index) failing() error {
	if f := ix.failure.Load(); f != nil && time.Since(f.at) < 3*retryAfter {
		return f.err
	}
	return ix.disk.err()
}

// flush makes all changes so far durable. It gives up when the disk fails.
func (ix *index) flush(ctx context.Context) error {
	flushed, err := ix.db.AsyncFlush()
	for err == nil {
		select {
		case <-flushed:
			return ix.disk.err()
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(retryAfter):
			err = ix.failing()
		}
	}
	return err
}

type tableGate struct {
	vfs.FS
	before func() error
}

func (g tableGate) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		if err := g.before(); err != nil {
			return nil, err
		}
	}
	return g.FS.Create(name, category)
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. A restart replays the ledger, so nothing is lost.
func (l pebbleLog) Fatalf(format string, args ...any) {
	panic("the index cannot go on: " + fmt.Sprintf(format, args...))
}

// openIndex opens the machine's index. Packs are synced before each flush, so the
// index on disk never points at data that a crash could take.
func (a *Archive) openIndex() error {
	ix, err := openDB(a.cfg.FS, a.cfg.FS.PathJoin(a.cfg.Dir, indexDir), a.log, a.packs.sync, a.rouse, a.pause)
	if err != nil {
		return err
	}
	s, err := readState(ix.db)
	if err != nil {
		return errors.Join(err, ix.db.Close())
	}
	a.locked(func() { a.index, a.state = ix, s })
	return nil
}

// pause waits a moment, and reports whether the machine is still at work.
func (a *Archive) pause() bool {
	select {
	case <-a.opened:
		return chans.Sleep(a.ctx, retryAfter)
	default:
		return false
	}
}

func (a *Archive) closeIndex() {
	var ix *index
	a.locked(func() { ix, a.index = a.index, nil })
	if ix != nil {
		ix.users.Wait()
		if err := ix.db.Close(); err != nil {
			a.log.Warn("closing the index", "error", err)
		}
	}
}

// hold keeps the index open until its users' Done is called. It is nil if there is none.
func (a *Archive) hold() (*index, state) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.index != nil {
		a.index.users.Add(1)
	}
	return a.index, a.state
}

// use runs f, which fails only if the index can't be read.
func (a *Archive) use(f func(*pebble.DB) error) error {
	return a.useIndex(func(ix *index) error { return f(ix.db) })
}

func (a *Archive) useIndex(f func(*index) error) error {
	ix, _ := a.hold()
	if ix == nil {
		return ErrNotReady
	}
	defer ix.users.Done()
	if ix.withdrawn.Load() {
		return ErrNotReady
	}
	if err := f(ix); err != nil {
		ix.damaged.Store(true)
		a.rouse()
		return fmt.Errorf("read the index: %w", err)
	}
	return nil
}

// draftIndex builds a new index beside the present one, from a dump.
func draftIndex(ctx context.Context, disk vfs.FS, parent string, log *slog.Logger, read func(take func([]Pair) error) error) error {
	dir := disk.PathJoin(parent, draftDir)
	if err := disk.RemoveAll(dir); err != nil {
		return err
	}
	ix, err := openDB(disk, dir, log, func() error { return nil }, func() {}, func() bool { return false })
	if err != nil {
		return err
	}
	unflushed := 0
	err = read(func(pairs []Pair) error {
		b := ix.db.NewBatch()
		defer b.Close()
		for _, p := range pairs {
			_ = b.Set(p.Key, p.Value, nil) // Only an indexed batch can fail.
		}
		unflushed += b.Len()
		if err := b.Commit(pebble.NoSync); err != nil || unflushed < 16<<20 {
			return err
		}
		unflushed = 0
		return ix.flush(ctx)
	})
	if err == nil {
		err = ix.flush(ctx)
	}
	if err = errors.Join(err, ix.db.Close()); err != nil {
		return errors.Join(err, disk.RemoveAll(dir))
	}
	return nil
}

// adoptDraft puts the draft in the index's place. A crash leaves the old one, the new one or none.
func adoptDraft(disk vfs.FS, parent string) error {
	present, spent := disk.PathJoin(parent, indexDir), disk.PathJoin(parent, spentDir)
	if err := disk.RemoveAll(spent); err != nil {
		return err
	}
	if err := disk.Rename(present, spent); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := disk.Rename(disk.PathJoin(parent, draftDir), present); err != nil {
		return err
	}
	if err := durable.SyncDir(disk, parent); err != nil {
		return err
	}
	return disk.RemoveAll(spent)
}
