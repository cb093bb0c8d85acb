package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
)

// A pack is a file of records. Numbers are big-endian.
//
//	length u32, CRC-32C of the payload u32, CRC of those and of the place u32
//	payload: version, key length, the piece's key, its data
//
// As the place is in the checksum, a record is good only where it belongs, and the
// next good one can be found after damage.
const (
	packsDir       = "packs"
	packSuffix     = ".pack"
	recordVersion  = 1
	recordHeader   = 12
	recordOverhead = recordHeader + 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// packID is a count, then 24 bits of the incarnation that began the pack. So packs
// from before and after a restore are never taken for each other.
type packID uint64

func (id packID) next(group uint64) packID { return (id>>24+1)<<24 | packID(group>>8&0xffffff) }

func (id packID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// place is a run of bytes in a pack.
type place struct {
	_            struct{} `cbor:",toarray"`
	Pack         packID
	Offset, Size int
}

func headerSum(header []byte, id packID, offset int) uint32 {
	var text [24]byte
	copy(text[:8], header)
	binary.BigEndian.PutUint64(text[8:], uint64(id))
	binary.BigEndian.PutUint64(text[16:], uint64(offset))
	return crc32.Checksum(text[:], castagnoli)
}

func appendRecord(dst []byte, id packID, offset int, key, data []byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, recordHeader)...)
	dst = append(append(append(dst, recordVersion, byte(len(key))), key...), data...)
	header, payload := dst[start:], dst[start+recordHeader:]
	binary.BigEndian.PutUint32(header, uint32(len(payload)))
	binary.BigEndian.PutUint32(header[4:], crc32.Checksum(payload, castagnoli))
	binary.BigEndian.PutUint32(header[8:], headerSum(header, id, offset))
	return dst
}

// parseRecord reads the record that b starts with. Size is zero if there is no good one.
func parseRecord(b []byte, id packID, offset int) (key, data []byte, size int) {
	if len(b) < recordOverhead || b[recordHeader] != recordVersion {
		return nil, nil, 0
	}
	size, keyEnd := recordHeader+int(binary.BigEndian.Uint32(b)), recordOverhead+int(b[recordHeader+1])
	if size < keyEnd || size > len(b) || binary.BigEndian.Uint32(b[8:]) != headerSum(b, id, offset) ||
		binary.BigEndian.Uint32(b[4:]) != crc32.Checksum(b[recordHeader:size], castagnoli) {
		return nil, nil, 0
	}
	return b[recordOverhead:keyEnd], b[keyEnd:size:size], size
}

// sift splits a place, of which b has the start, into runs of good records and the rest.
func sift(b []byte, whole place) (good, bad []place) {
	grow := func(list []place, at, size int) []place {
		if n := len(list) - 1; n >= 0 && list[n].Offset+list[n].Size == whole.Offset+at {
			list[n].Size += size
			return list
		}
		return append(list, place{Pack: whole.Pack, Offset: whole.Offset + at, Size: size})
	}
	b = b[:min(len(b), whole.Size)]
	for at := 0; at < len(b); {
		if _, _, size := parseRecord(b[at:], whole.Pack, whole.Offset+at); size > 0 {
			good, at = grow(good, at, size), at+size
		} else {
			bad, at = grow(bad, at, 1), at+1
		}
	}
	if len(b) < whole.Size {
		bad = grow(bad, len(b), whole.Size-len(b))
	}
	return good, bad
}

// packs is a folder of packs.
type packs struct {
	fs  vfs.FS
	dir string

	// The pack being filled. Only the holder of the turn uses these.
	open   vfs.File
	openID packID

	mu     sync.Mutex
	dirty  map[packID]int // Counts writes since the last fsync.
	failed error          // After a failed fsync, a later one proves nothing.
}

// claim makes and locks the folder of an archive or a backup.
func claim(fs vfs.FS, dir string) (*packs, io.Closer, error) {
	p := &packs{fs: fs, dir: fs.PathJoin(dir, packsDir), dirty: map[packID]int{}}
	if err := durable.MakeDir(fs, p.dir); err != nil {
		return nil, nil, fmt.Errorf("make the folder %s: %w", dir, err)
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, nil, fmt.Errorf("lock %s, which another process may be using: %w", dir, err)
	}
	return p, lock, nil
}

func (p *packs) path(id packID) string { return p.fs.PathJoin(p.dir, id.String()+packSuffix) }

func (p *packs) close() {
	if p.open != nil {
		p.open.Close()
		p.open = nil
	}
}

// write stores new records. Until sync, the ledger's log is their durable copy.
func (p *packs) write(at place, records []byte) (err error) {
	if p.open == nil || p.openID != at.Pack {
		p.close()
		file, err := p.fs.OpenReadWrite(p.path(at.Pack), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		p.open, p.openID = file, at.Pack
	}
	if _, err = p.open.WriteAt(records, int64(at.Offset)); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dirty[at.Pack]++
	return nil
}

// sync makes every write so far durable.
func (p *packs) sync() error {
	p.mu.Lock()
	dirty, err := maps.Clone(p.dirty), p.failed
	p.mu.Unlock()
	if err != nil || len(dirty) == 0 {
		return err
	}
	for id := range dirty {
		f, err := p.fs.OpenReadWrite(p.path(id), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.failed = fmt.Errorf("restart this machine once its disk works: %w", err)
			return p.failed
		}
	}
	if err := durable.SyncDir(p.fs, p.dir); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.dirty, func(id packID, writes int) bool { return dirty[id] == writes })
	return nil
}

// read returns as much of a place as can be read, unchecked.
func (p *packs) read(at place) []byte {
	f, err := p.fs.Open(p.path(at.Pack))
	if err != nil {
		return nil
	}
	defer f.Close()
	b := make([]byte, at.Size)
	n, _ := f.ReadAt(b, int64(at.Offset))
	return b[:n]
}

func (p *packs) size(id packID) int {
	info, err := p.fs.Stat(p.path(id))
	if err != nil {
		return 0
	}
	return int(info.Size())
}

// grows reports whether a write needs room. One that is replayed after a restart mostly finds its bytes there.
func (p *packs) grows(w packWrite) bool { return p.size(w.at.Pack) < w.at.Offset+len(w.records) }

// missing counts the bytes by which packs are shorter than their rows.
func (p *packs) missing(rows map[packID]packRow) (bytes int64) {
	for id, row := range rows {
		bytes += int64(max(0, row.Size-p.size(id)))
	}
	return bytes
}

// fetcher offers copies of a place to take, one after another, until take returns true.
// An error means that there is no point in going on.
type fetcher func(ctx context.Context, at place, take func([]byte) bool) error

// mend checks a pack up to size, and durably replaces what is bad with good copies.
// It returns how many bytes it replaced, and ErrDamaged if some are still bad.
func (p *packs) mend(ctx context.Context, id packID, size int, fetch fetcher) (mended int, err error) {
	whole := place{Pack: id, Size: size}
	_, bad := sift(p.read(whole), whole)
	if len(bad) == 0 {
		return 0, nil
	}
	f, err := p.fs.OpenReadWrite(p.path(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	for _, hole := range bad {
		fetchErr := fetch(ctx, hole, func(b []byte) bool {
			good, rest := sift(b, hole)
			for _, run := range good {
				if _, err = f.WriteAt(b[run.Offset-hole.Offset:][:run.Size], int64(run.Offset)); err != nil {
					return true
				}
				mended += run.Size
			}
			return len(rest) == 0
		})
		if err = errors.Join(err, fetchErr); err != nil {
			break
		}
	}
	if err = errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(p.fs, p.dir), ctx.Err()); err != nil {
		return mended, err
	}
	if _, bad = sift(p.read(whole), whole); len(bad) > 0 {
		return mended, fmt.Errorf("pack %s: %w", id, ErrDamaged)
	}
	return mended, nil
}

// unused lists the packs before the present one that have no row.
func (p *packs) unused(rows map[packID]packRow, present packID) ([]packID, error) {
	names, err := p.fs.List(p.dir)
	var ids []packID
	for _, name := range names {
		digits, isPack := strings.CutSuffix(name, packSuffix)
		n, err := strconv.ParseUint(digits, 16, 64)
		if _, used := rows[packID(n)]; isPack && err == nil && !used && packID(n) < present {
			ids = append(ids, packID(n))
		}
	}
	slices.Sort(ids)
	return ids, err
}

func (p *packs) remove(ids []packID) error {
	for _, id := range ids {
		if err := p.fs.Remove(p.path(id)); err != nil {
			return err
		}
	}
	return nil
}
