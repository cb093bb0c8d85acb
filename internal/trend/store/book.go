package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	indexSuffix   = ".index"
	summarySuffix = ".summary"
)

func rowsSuffix(side uint8) string { return ".rows" + strconv.Itoa(int(side)) }

// book is one day of one farm. It has a file of chunks, and an index of those. Both only grow until the day is packed,
// and a chunk is synced before its entry is written. A row is stored only if it replaces its cell's earlier ones.
type book struct {
	store *Store
	farm  int
	day   trend.Period
	// busy is full while somebody has the book open. It is no mutex, so that a wait for the disk can be given up.
	busy   chan struct{}
	index  atomic.Pointer[index] // Nil unless it has lately been used.
	digest atomic.Uint64
	parts  atomic.Pointer[[]Part] // As they were last listed.

	// tidied is the digest when it was last tidied, and looked that at the last look. They belong to Store.Run.
	tidied, looked uint64
}

func (b *book) folder() string { return b.store.FS.PathJoin(b.store.Dir, strconv.Itoa(b.farm)) }

func (b *book) path(suffix string) string {
	return b.store.FS.PathJoin(b.folder(), b.day.Start().UTC().Format(time.DateOnly)+suffix)
}

// peek learns the digests from one entry of each file, since a year has too many indexes to read at a start.
func (b *book) peek() error {
	if summed, err := b.entryAt(summarySuffix, false); err == nil && summed.side == summaryEdition {
		b.tidied = summed.dayDigest
	}
	last, err := b.entryAt(indexSuffix, true)
	if err == nil {
		b.digest.Store(last.dayDigest)
		return nil
	}
	if _, err = b.load(); errors.Is(err, errFormat) {
		return err
	}
	return nil // Any other failure comes again when the book is used.
}

func (b *book) entryAt(suffix string, last bool) (entry, error) {
	f, err := b.store.FS.Open(b.path(suffix))
	if err != nil {
		return entry{}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return entry{}, err
	}
	var at int64
	if last {
		at = max(0, info.Size()/entrySize-1) * entrySize
	}
	data := make([]byte, entrySize)
	n, _ := f.ReadAt(data, at) // One that is cut short is damaged.
	return parseEntry(data[:n])
}

func (b *book) load() (*index, error) {
	if ix := b.index.Load(); ix != nil {
		return ix, nil
	}
	data, err := durable.Read(b.store.FS, b.path(indexSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ix, damaged, err := parseIndex(data)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", b.path(indexSuffix), err)
	}
	if was := b.digest.Swap(ix.digest); was != ix.digest && (was != 0 || damaged) {
		b.noteDamage()
	}
	b.index.Store(ix)
	b.store.noteLoaded(b)
	return ix, nil
}

func (b *book) noteDamage() {
	b.store.losses.Add(1)
	b.store.Log.Warn("some trends are damaged, and will be copied again if another machine has them", "files", b.path(".*"))
}

// openBook is a book for as long as one goroutine has it.
type openBook struct {
	*index
	book *book
	file vfs.File // Of the rows, once one has been read.
}

// use calls f with the book open. It does nothing if the book is nil.
func (b *book) use(ctx context.Context, f func(*openBook) error) error {
	if b == nil {
		return nil
	}
	select {
	case b.busy <- struct{}{}:
		defer func() { <-b.busy }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ix, err := b.load()
	if err != nil {
		return err
	}
	o, before := &openBook{index: ix, book: b}, ix.entries
	if err = f(o); o.file != nil {
		o.file.Close()
	}
	if err != nil && o.entries != before {
		b.index.Store(nil) // It is ahead of the disk.
	}
	return err
}

// readChunk returns nil if the chunk is damaged or gone.
func readChunk(f vfs.File, at place) ([]byte, error) {
	chunk := make([]byte, at.size)
	if _, err := f.ReadAt(chunk, at.offset); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	if checksum(chunk) != at.sum {
		return nil, nil
	}
	return chunk, nil
}

func (o *openBook) chunk(at place) ([]byte, error) {
	if o.file == nil {
		f, err := o.book.store.FS.Open(o.book.path(rowsSuffix(o.side)))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		o.file = f
	}
	return readChunk(o.file, at)
}

// rows returns those of a cell that count, by rising turbine. If some have been lost, it has the digests say so.
func (o *openBook) rows(cell trend.Cell) (rows []trend.Encoded, err error) {
	c := o.cells[cell]
	for _, at := range slices.Backward(c.chunks) {
		chunk, err := o.chunk(at)
		if err == nil {
			rows, err = trend.Split(rows, chunk)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(rows, func(a, b trend.Encoded) int { return a.Turbine - b.Turbine })
	rows = slices.CompactFunc(rows, func(a, b trend.Encoded) bool { return a.Turbine == b.Turbine })
	if digest := digestOf(cell, rows); digest != c.digest {
		o.book.noteDamage()
		was := *o.index
		_ = o.write(&was, nil, o.appendNext(nil, cell, nil, digest)) // If that fails, the damage is found again.
		o.book.digest.Store(o.digest)
	}
	return rows, nil
}

func (o *openBook) put(chunks []trend.Chunk) error {
	had := map[trend.Cell][]trend.Encoded{}
	for _, c := range chunks {
		var err error
		if had[c.Cell], err = o.rows(c.Cell); err != nil {
			return err
		}
	}
	was := *o.index
	var data, entries []byte
	for _, c := range chunks {
		given, err := trend.Split(nil, c.Rows)
		if err != nil {
			return err
		}
		rows, start := had[c.Cell], len(data)
		for _, row := range given {
			at, found := find(rows, row.Turbine)
			if !found {
				rows, data = slices.Insert(rows, at, row), append(data, row.Bytes...)
			} else if row = o.book.store.choose(c.Cell, row, rows[at]); row.Label() != rows[at].Label() {
				rows[at], data = row, append(data, row.Bytes...)
			}
		}
		if had[c.Cell] = rows; len(data) > start {
			entries = o.appendNext(entries, c.Cell, data[start:], digestOf(c.Cell, rows))
		}
	}
	return o.write(&was, data, entries)
}

// write appends to both files, whose ends were those of an earlier index.
func (o *openBook) write(was *index, data, entries []byte) error {
	if err := o.book.writeAt(rowsSuffix(o.side), data, was.end); err != nil {
		return err
	}
	if err := o.book.writeAt(indexSuffix, entries, int64(was.entries)*entrySize); err != nil {
		return err
	}
	o.book.digest.Store(o.digest)
	return nil
}

func (b *book) writeAt(suffix string, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	disk := b.store.FS
	if offset == 0 {
		if err := durable.MakeDir(disk, b.folder()); err != nil {
			return err
		}
	}
	f, err := disk.OpenReadWrite(b.path(suffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil || offset > 0 {
		return err
	}
	return durable.SyncDir(disk, b.folder())
}

// remove deletes some of the book's files, as far as they exist.
func (b *book) remove(suffixes ...string) error {
	for _, suffix := range suffixes {
		if err := b.store.FS.Remove(b.path(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
