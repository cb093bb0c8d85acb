package log

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// errSifted says that a block was replaced while it was being read, so the read must begin again.
var errSifted = errors.New("the block has been sifted")

// view reads one part, from memory or from its block, with no lock held.
type view struct {
	// Its reader may want no data, or not even to know whether that is damaged.
	isBare, isUnchecked bool
	// isWarm says that it is loading a share, or has one's records. The batches of those are still squeezed.
	isWarm bool

	segment *segment
	part    *part
	// records are whole if the part was in memory. Otherwise open reads them, with no data.
	records []*record

	file   vfs.File
	tail   vfs.File // Beside an index.
	body   io.ReaderAt
	chunks []chunkPlace
}

// viewOf needs l.mu held.
func viewOf(s *segment, p *part) *view { return &view{segment: s, part: p, records: p.records} }

// viewsOf needs l.mu held.
func viewsOf(s *segment) (views []*view) {
	for _, turbine := range slices.Sorted(maps.Keys(s.parts)) {
		views = append(views, viewOf(s, s.parts[turbine]))
	}
	return views
}

// open reads the part's table, unless it is in memory. If it succeeds, close must follow.
func (l *Log) open(v *view) error {
	if v.records != nil {
		return nil
	}
	file, err := l.opts.FS.Open(l.path(v.segment.blockName()))
	if err != nil {
		return l.unreadable(v.segment, spot{place: v.part.Table}, err)
	}
	v.file = file
	v.body = io.NewSectionReader(file, v.segment.bodyAt, v.segment.size)
	v.records, v.chunks, err = readTable(v.body, v.part.Table)
	if err != nil && v.segment.inTail {
		if table := l.remakeTable(v.segment, v.part); table != nil {
			v.records, v.chunks, err = readTable(bytes.NewReader(table), place{Size: int64(len(table))})
		}
	}
	if err == nil && v.segment.inTail {
		v.tail, err = l.opts.FS.Open(l.path(v.segment.tailName()))
	}
	if err != nil {
		v.close()
		return l.unreadable(v.segment, spot{place: v.part.Table}, err)
	}
	return nil
}

func (v *view) close() {
	for _, file := range [...]vfs.File{v.file, v.tail} {
		if file != nil {
			_ = file.Close() // It was only read.
		}
	}
}

// unreadable reports an error in reading a spot, unless its block is gone for a good reason.
func (l *Log) unreadable(s *segment, blob spot, err error) error {
	l.mu.Lock()
	present := slices.Contains(l.segments, s)
	if present && !slices.Contains(s.damaged, blob) {
		s.damaged = append(s.damaged, blob)
		l.mishaps++
		l.damagedAgain.Store(true)
	}
	l.mu.Unlock()
	if !present {
		return errSifted
	}
	l.trouble(records.DiskFailed, "part of the sample log can't be read", "file", s.blockName(), "err", err)
	return err
}

// load returns the records for which some kinds are wanted. From disk they are cut down to those kinds.
// They don't speak for the damaged ones, which could not be read. wanted and damaged go with v.records.
func (l *Log) load(v *view, wanted []sample.Kinds) (loaded []*record, damaged []sample.Kinds) {
	var data [][]byte
	if v.file != nil {
		data, damaged = make([][]byte, len(v.records)), make([]sample.Kinds, len(v.records))
	}
	if v.file != nil && !v.isUnchecked {
		l.loadChunks(v, wanted, data, damaged)
		l.loadBundles(v, wanted, data, damaged)
	}
	var copies []record // Side by side, since each read goes through them.
	var runs []byte
	for row, r := range v.records {
		kinds := wanted[row]
		if damaged != nil && damaged[row] != "" {
			kinds = kinds.Minus(damaged[row])
			data[row] = (&Entry{Form: r.Form, Kinds: wanted[row], Data: data[row]}).Only(kinds).Data
		}
		if kinds == "" {
			continue
		}
		if loaded == nil {
			loaded = make([]*record, 0, countWanted(wanted[row:]))
		}
		if v.file == nil && (!v.isWarm || r.Form != Batch) {
			loaded = append(loaded, r)
			continue
		}
		own := r.Entry
		if own.Kinds = kinds; v.file != nil {
			own.Data = data[row]
		} else {
			runs = r.appendUnsqueezed(runs[:0], kinds)
			own.Data = append([]byte(nil), runs...)
		}
		copies = append(slices.Grow(copies, cap(loaded)-len(loaded)), record{stamp: r.stamp, Entry: own})
		if loaded = append(loaded, &copies[len(copies)-1]); v.isWarm && v.file != nil {
			copies[len(copies)-1].bundles = r.bundles
		}
	}
	return loaded, damaged
}

func countWanted(wanted []sample.Kinds) (count int) {
	for _, kinds := range wanted {
		if kinds != "" {
			count++
		}
	}
	return count
}

func (l *Log) loadChunks(v *view, wanted []sample.Kinds, data [][]byte, damaged []sample.Kinds) {
	var all sample.Kinds
	for _, kinds := range wanted {
		all = with(all, kinds)
	}
	for _, c := range v.chunks {
		if !all.Has(c.kind) {
			continue
		}
		chunk, err := readBlob(v.body, c.place)
		if err != nil {
			_ = l.unreadable(v.segment, spot{place: c.place}, err) // An open file stays readable when it is sifted.
			for row, kinds := range wanted {
				damaged[row] = damaged[row].Or(kinds.And(sample.KindsOf(c.kind)))
			}
			continue
		}
		for row, section := range chunkSections(chunk) {
			switch {
			case !wanted[row].Has(c.kind):
			case data[row] == nil:
				data[row] = section
			default:
				data[row] = append(data[row], section...)
			}
		}
	}
}

func (l *Log) loadBundles(v *view, wanted []sample.Kinds, data [][]byte, damaged []sample.Kinds) {
	var runs, joined []byte
	row := 0
	end := func() {
		if len(joined) > 0 {
			data[row], joined = bytes.Clone(joined), joined[:0]
		}
	}
	readBundles(v.tail, v.bundles(func(row int) sample.Kinds { return wanted[row] }), func(b *rowBundle, content []byte, err error) {
		if err != nil {
			_ = l.unreadable(v.segment, spot{b.place, true}, err) // As in loadChunks.
			damaged[b.row] = damaged[b.row].Or(b.among(wanted[b.row]))
			return
		}
		if v.isBare {
			return
		}
		e := Entry{Form: v.records[b.row].Form, Data: content}
		if e.Form == Batch && !v.isWarm {
			runs = unsqueeze(runs[:0], content, wanted[b.row].Has)
			e.Data = runs
		}
		if b.row != row {
			end()
			row = b.row
		}
		if wanted[b.row] == v.records[b.row].Kinds {
			joined = append(joined, e.Data...)
			return
		}
		for kind, section := range e.Sections() {
			if wanted[b.row].Has(kind) {
				joined = append(joined, section...)
			}
		}
	})
	end()
}

// bundles returns those that may have some kinds of each row. The view is of a file.
func (v *view) bundles(kindsOf func(row int) sample.Kinds) (list []rowBundle) {
	for row, r := range v.records {
		kinds := kindsOf(row)
		for b := range bundlesOf(r) {
			if kinds != "" && b.meets(kinds) {
				list = append(list, rowBundle{b, row})
			}
		}
	}
	return list
}
