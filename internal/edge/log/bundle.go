package log

import (
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// maxBundle bounds a bundle of several sections. To read so much costs little more than to read one byte.
	maxBundle = 2 << 10
	// Bundles are read at one go if no more than maxSkip lies between them, up to maxRead.
	maxSkip, maxRead = 4 << 10, 256 << 10
	// A read that takes over slowRead has gone to the disk, which is then asked for all the rest at once.
	slowRead = 40 * time.Microsecond
	// bundleRow is the size of a bundle in an index: its offset, size and checksum (u32 each), and its lowest and highest kind (u16 each).
	bundleRow = 16
)

// bundle is some neighbouring sections of an entry, in a tail file. It is the least that is read from there.
type bundle struct {
	place
	sum       uint32
	low, high sample.KindID
}

func (b *bundle) append(dst []byte) []byte {
	dst = le.AppendUint32(le.AppendUint32(le.AppendUint32(dst, uint32(b.At)), uint32(b.Size)), b.sum)
	return le.AppendUint16(le.AppendUint16(dst, uint16(b.low)), uint16(b.high))
}

// bundlesOf ranges over a record's.
func bundlesOf(r *record) iter.Seq[bundle] {
	return func(yield func(bundle) bool) {
		for row := range slices.Chunk(r.bundles, bundleRow) {
			at := place{At: int64(le.Uint32(row)), Size: int64(le.Uint32(row[4:]))}
			if !yield(bundle{at, le.Uint32(row[8:]), sample.KindID(le.Uint16(row[12:])), sample.KindID(le.Uint16(row[14:]))}) {
				return
			}
		}
	}
}

func (b *bundle) meets(kinds sample.Kinds) bool {
	for kind := int(b.low); kind <= int(b.high); kind++ {
		if kinds.Has(sample.KindID(kind)) {
			return true
		}
	}
	return false
}

// among returns those of some kinds that the bundle may have sections of.
func (b *bundle) among(kinds sample.Kinds) sample.Kinds {
	return sample.KindsOf(slices.DeleteFunc(slices.Collect(kinds.All()), func(kind sample.KindID) bool { return kind < b.low || kind > b.high })...)
}

// appendBundles appends a record's data as a tail file has it, and notes its bundles. dst begins at some offset of that file.
func appendBundles(dst []byte, r *record, offset int64) []byte {
	r.bundles = make([]byte, 0, bundleRow*(1+len(r.Data)*3/2/maxBundle))
	var b bundle
	from, to := 0, 0
	end := func() {
		start := len(dst)
		if r.Form == Batch {
			dst = squeeze(dst, r.Data[from:to])
		} else {
			dst = append(dst, r.Data[from:to]...)
		}
		b.At, b.Size, b.sum = offset+int64(start), int64(len(dst)-start), crc32.Checksum(dst[start:], castagnoli)
		r.bundles, from = b.append(r.bundles), to
	}
	for kind, section := range r.Sections() {
		if from < to && to-from+len(section) > maxBundle {
			end()
		}
		if from == to {
			b.low, b.high = kind, kind
		}
		b.low, b.high, to = min(b.low, kind), max(b.high, kind), to+len(section)
	}
	if from < to {
		end()
	}
	return dst
}

// rowBundle is a bundle of the record in some row of a table.
type rowBundle struct {
	bundle
	row int
}

func hullOf(list []rowBundle) place {
	return place{At: list[0].At, Size: list[len(list)-1].end() - list[0].At}
}

// readBundles gives visit each of some rising bundles' bytes, which are good until it returns, or else why they can't be had.
func readBundles(file vfs.File, list []rowBundle, visit func(*rowBundle, []byte, error)) {
	var reads [][]rowBundle
	for len(list) > 0 {
		n := 1
		for n < len(list) && list[n].At-list[n-1].end() <= maxSkip && list[n].end()-list[0].At <= maxRead {
			n++
		}
		reads, list = append(reads, list[:n]), list[n:]
	}
	var buffer []byte
	isCold := false
	for next, read := range reads {
		at, began := hullOf(read), time.Now()
		from := at.At
		buffer = slices.Grow(buffer[:0], int(at.Size))[:at.Size]
		n, err := file.ReadAt(buffer, from)
		if !isCold && time.Since(began) > slowRead {
			isCold = true
			for _, later := range reads[next+1:] {
				_ = file.Prefetch(later[0].At, hullOf(later).Size) // It is only a hint.
			}
		}
		for i := range read {
			b := &read[i]
			switch data := buffer[b.At-from : b.end()-from]; {
			case b.end()-from > int64(n):
				visit(b, nil, fmt.Errorf("read %d bytes at %d: %w", b.Size, b.At, err))
			case crc32.Checksum(data, castagnoli) != b.sum:
				visit(b, nil, errDamaged)
			default:
				visit(b, data, nil)
			}
		}
	}
}
