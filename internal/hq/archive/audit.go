package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
)

// Good checksums prove that a record is whole, and not that it is the one which the index has in that place.
// So no pack counts as sound until it has been compared with the index.

// agrees reports whether a pack is all good records, and has every piece that the index has in it.
func (p *packs) agrees(r pebble.Reader, id packID) (bool, error) {
	var row packRow
	if _, err := get(r, packKey(id), &row); err != nil {
		return false, err
	}
	b, live := p.read(place{Pack: id, Size: row.Size}), 0
	for offset := 0; offset < row.Size; {
		key, data, size := parseRecord(b[offset:], id, offset)
		if size == 0 {
			return false, nil
		}
		e, err := entryAt(r, place{Pack: id, Offset: offset, Size: size}, key, data)
		if err != nil {
			return false, err
		}
		if e != nil {
			live += size
		}
		offset += size
	}
	return live == row.Live, nil
}

// audit compares a pack with the index, and rebuilds it from the other machines if they differ.
func (a *Archive) audit(id packID) (mended int, err error) {
	var agrees bool
	if err := a.atOneMoment(func(r pebble.Reader) (err error) { agrees, err = a.packs.agrees(r, id); return err }); err != nil || agrees {
		return 0, err
	}
	if !a.peers.anyAnswers(a.ctx) { // What follows reads the whole index.
		return 0, fmt.Errorf("pack %s: %w", id, ErrDamaged)
	}
	var row packRow
	var due []entry
	if err := a.atOneMoment(func(r pebble.Reader) (err error) {
		if _, err = get(r, packKey(id), &row); err == nil {
			due, err = readEntries(r, Prefix([]byte{pieceSpace}), func(at place) bool { return at.Size > 0 && at.Pack == id })
		}
		return err
	}); err != nil {
		return 0, err
	}
	sortByOffset(due)
	return a.packs.rebuild(a.ctx, id, row.Size, due, a.peers.finder())
}

func (a *Archive) atOneMoment(f func(pebble.Reader) error) error {
	return a.use(func(db *pebble.DB) error {
		moment := db.NewSnapshot()
		defer moment.Close()
		return f(moment)
	})
}

func sortByOffset(entries []entry) {
	slices.SortFunc(entries, func(a, b entry) int { return a.Place.Offset - b.Place.Offset })
}

// finder returns an entry's data from elsewhere, checked, or nil. An error means that there is no point in going on.
type finder func(ctx context.Context, e *entry) ([]byte, error)

// rebuild durably gives a pack the entries that are due in it, which are sorted by offset.
// It returns how many bytes it replaced, and ErrDamaged if some entry is still missing.
func (p *packs) rebuild(ctx context.Context, id packID, size int, due []entry, find finder) (mended int, err error) {
	b := make([]byte, size)
	copy(b, p.read(place{Pack: id, Size: size}))
	var writes []packWrite
	var damage error
	for i := range due {
		e := &due[i]
		if e.dataIn(b[e.Place.Offset:], e.Place) != nil {
			continue
		}
		data, err := find(ctx, e)
		if err != nil {
			return 0, err
		}
		if data == nil {
			damage = fmt.Errorf("pack %s: %w", id, ErrDamaged)
			continue
		}
		writes = append(writes, packWrite{e.Place, appendRecord(nil, id, e.Place.Offset, e.key, data)})
	}
	if damage == nil {
		writes = append(writes, fillers(b, id, due)...)
	}
	if mended, err = p.overwrite(id, writes); err != nil {
		return mended, err
	}
	return mended, damage
}

// fillers returns records with no key for what is bad between the entries. No other machine need have those dead records.
func fillers(b []byte, id packID, due []entry) (writes []packWrite) {
	fill := func(from, to int) {
		dead := place{Pack: id, Offset: from, Size: to - from}
		_, bad := sift(b[from:], dead)
		if slices.ContainsFunc(bad, func(at place) bool { return at.Size < recordOverhead }) {
			bad = []place{dead}
		}
		for _, at := range bad {
			writes = append(writes, packWrite{at, appendRecord(nil, id, at.Offset, nil, make([]byte, max(0, at.Size-recordOverhead)))[:at.Size]})
		}
	}
	end := 0
	for i := range due {
		at := due[i].Place
		fill(end, at.Offset)
		end = at.Offset + at.Size
	}
	fill(end, len(b))
	return writes
}

// overwrite makes writes within one pack durable, and counts their bytes.
func (p *packs) overwrite(id packID, writes []packWrite) (written int, err error) {
	if len(writes) == 0 {
		return 0, nil
	}
	f, err := p.fs.OpenReadWrite(p.path(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	for _, w := range writes {
		if _, err = f.WriteAt(w.records, int64(w.at.Offset)); err != nil {
			break
		}
		written += len(w.records)
	}
	return written, errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(p.fs, p.dir))
}
