package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
)

// A file is the magic line and then records. A record is a header and encoded runs:
//
//	crc of the rest of the header u32, turbine u32, kind u16, zero u16,
//	span from i64, span to i64, size of the runs u32, crc of the runs u32
const (
	magic      = "windsnap segments 1\n"
	headerSize = 36
	// A file takes records for this long, so that its segments are freed together.
	fileTime = 10 * sample.Second
)

// tier is where a segment is kept. A segment only moves up.
type tier int

const (
	_ tier = iota // Memory.
	hold
	outbox
	tiers
)

var (
	tierNames  = [tiers]string{hold: "hold", outbox: "outbox"}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

type record struct {
	group sample.Group
	span  sample.Span
	runs  []byte
	skip  bool
}

// location is where a segment's runs are on disk. The zero value is nowhere.
type location struct {
	file   *file
	offset int64
	size   int
	crc    uint32
}

type file struct {
	path    string
	tier    tier
	size    int64
	created sample.Time
	writer  vfs.File     // Nil once it takes no more records.
	users   atomic.Int64 // Segments in it, and reads under way.
}

func (f *file) use() {
	if f != nil {
		f.users.Add(1)
	}
}

func (f *file) release() {
	if f != nil {
		f.users.Add(-1)
	}
}

// disk is the hold's and the outbox's files. Only read and size are for concurrent use.
type disk struct {
	Options
	files   []*file
	current [tiers]*file
	last    int // The highest file number.
	size    [tiers]atomic.Int64
}

// openDisk calls found with each whole record, the outbox's first. It reports whether
// it keeps the record.
func openDisk(opts Options, found func(sample.Group, sample.Span, location) bool) (*disk, error) {
	d := &disk{Options: opts}
	if err := durable.MakeDir(d.FS, d.Dir); err != nil {
		return nil, err
	}
	names, err := d.FS.List(d.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, t := range []tier{outbox, hold} {
		for _, name := range names {
			var number int
			if _, err := fmt.Sscanf(name, tierNames[t]+"-%d", &number); err != nil {
				continue
			}
			f := &file{path: d.FS.PathJoin(d.Dir, name), tier: t}
			if err := d.load(f, found); err != nil {
				return nil, fmt.Errorf("load %s: %w", f.path, err)
			}
			d.files, d.last = append(d.files, f), max(d.last, number)
			d.size[t].Add(f.size)
		}
	}
	return d, nil
}

// load stops quietly at a record that a crash cut short.
func (d *disk) load(f *file, found func(sample.Group, sample.Span, location) bool) error {
	in, err := d.FS.Open(f.path)
	if err != nil {
		return err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return err
	}
	f.size = info.Size()
	head := make([]byte, headerSize)
	n, _ := in.ReadAt(head[:len(magic)], 0)
	if got := string(head[:n]); got != magic {
		if n == len(magic) && strings.HasPrefix(got, magic[:len(magic)-2]) {
			return fmt.Errorf("its format, %q, is from a later release", strings.TrimSpace(got))
		}
		return nil
	}
	for offset := int64(len(magic)); offset+headerSize <= f.size; {
		if _, err := in.ReadAt(head, offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		at := location{f, offset + headerSize, int(le.Uint32(head[28:])), le.Uint32(head[32:])}
		offset = at.offset + int64(at.size)
		if le.Uint32(head) != crc32.Checksum(head[4:], castagnoli) || offset > f.size {
			break
		}
		g := sample.Group{Turbine: int(le.Uint32(head[4:])), Kind: sample.KindID(le.Uint16(head[8:]))}
		span := sample.Span{From: sample.Time(le.Uint64(head[12:])), To: sample.Time(le.Uint64(head[20:]))}
		// Only a file's last sync can have been torn. Its samples may be on their way
		// again, and must not be hidden by a record that only looks whole.
		if offset > f.size-2*syncEvery {
			if _, err := readAt(in, at); err != nil {
				continue
			}
		}
		if found(g, span, at) {
			f.use()
		}
	}
	return nil
}

// read returns a segment's runs, and releases the use that the caller took of its file.
func (d *disk) read(at location) ([]byte, error) {
	defer at.file.release()
	in, err := d.FS.Open(at.file.path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	return readAt(in, at)
}

func readAt(in io.ReaderAt, at location) ([]byte, error) {
	runs := make([]byte, at.size)
	if n, err := in.ReadAt(runs, at.offset); n < len(runs) {
		return nil, fmt.Errorf("read %s: %w", at.file.path, err)
	}
	if crc32.Checksum(runs, castagnoli) != at.crc {
		return nil, fmt.Errorf("read %s: wrong checksum at byte %d", at.file.path, at.offset)
	}
	return runs, nil
}

// append writes and syncs records, and returns where each went.
func (d *disk) append(t tier, records []record, now sample.Time) ([]location, error) {
	if d.current[t] == nil {
		d.last++
		f := &file{path: d.FS.PathJoin(d.Dir, fmt.Sprintf("%s-%09d", tierNames[t], d.last)), tier: t, created: now}
		var err error
		if f.writer, err = d.FS.Create(f.path, vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
		d.files, d.current[t] = append(d.files, f), f
	}
	f := d.current[t]
	out, size := bufio.NewWriterSize(f.writer, 64<<10), f.size
	if size == 0 {
		_, _ = out.WriteString(magic) // Flush returns the first error.
		size += int64(len(magic))
	}
	places := make([]location, len(records))
	head := make([]byte, headerSize)
	for i, r := range records {
		if r.skip {
			continue
		}
		places[i] = location{f, size + headerSize, len(r.runs), crc32.Checksum(r.runs, castagnoli)}
		le.PutUint32(head[4:], uint32(r.group.Turbine))
		le.PutUint16(head[8:], uint16(r.group.Kind))
		le.PutUint64(head[12:], uint64(r.span.From))
		le.PutUint64(head[20:], uint64(r.span.To))
		le.PutUint32(head[28:], uint32(len(r.runs)))
		le.PutUint32(head[32:], places[i].crc)
		le.PutUint32(head, crc32.Checksum(head[4:], castagnoli))
		_, _ = out.Write(head)
		_, _ = out.Write(r.runs)
		size += headerSize + int64(len(r.runs))
	}
	err := errors.Join(out.Flush(), f.writer.SyncData())
	if err == nil && f.size == 0 {
		err = durable.SyncDir(d.FS, d.Dir)
	}
	if err != nil {
		d.finish(t) // After a failed sync, nothing more in this file can be trusted.
		return nil, fmt.Errorf("write %s: %w", f.path, err)
	}
	d.size[t].Add(size - f.size)
	f.size = size
	return places, nil
}

func (d *disk) finish(t tier) {
	if f := d.current[t]; f != nil {
		_ = f.writer.Close() // All that counts has been synced.
		f.writer, d.current[t] = nil, nil
	}
}

// collect deletes the files that nothing uses.
func (d *disk) collect(now sample.Time) {
	for t, f := range d.current {
		if f != nil && now-f.created > fileTime {
			d.finish(tier(t))
		}
	}
	d.files = slices.DeleteFunc(d.files, func(f *file) bool {
		if f.writer != nil || f.users.Load() > 0 {
			return false
		}
		if err := d.FS.Remove(f.path); err != nil {
			d.Log.Error("a file could not be deleted", "error", err)
			return false
		}
		d.size[f.tier].Add(-f.size)
		return true
	})
}

func (d *disk) close() {
	d.finish(hold)
	d.finish(outbox)
}
