package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// An index file is a list of entries, one for each chunk. Numbers are little-endian:
//
//	format u8, side u8, kind u16, period u32, offset u64, size u32, the chunk's checksum u32,
//	the cell's digest u64, the day's digest u64, the entry's checksum u32
const (
	format    = 1
	entrySize = 44
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errDamaged = errors.New("it fails its checksum")
	errFormat  = errors.New("a later release has written it")
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// place is where a chunk is in its file.
type place struct {
	offset    int64
	size, sum uint32
}

type entry struct {
	place
	cell trend.Cell
	side uint8 // Which of two files has the rows. Packing goes from one to the other.
	// These are the digests once the chunk counts.
	cellDigest, dayDigest uint64
}

func (e *entry) append(dst []byte) []byte {
	start := len(dst)
	dst = le.AppendUint16(append(dst, format, e.side), uint16(e.cell.Kind))
	dst = le.AppendUint64(le.AppendUint32(dst, uint32(e.cell.Period)), uint64(e.offset))
	dst = le.AppendUint32(le.AppendUint32(dst, e.size), e.sum)
	dst = le.AppendUint64(le.AppendUint64(dst, e.cellDigest), e.dayDigest)
	return le.AppendUint32(dst, checksum(dst[start:]))
}

func parseEntry(b []byte) (entry, error) {
	if len(b) < entrySize || checksum(b[:entrySize-4]) != le.Uint32(b[entrySize-4:]) {
		return entry{}, errDamaged
	}
	if b[0] != format {
		return entry{}, errFormat
	}
	return entry{
		side: b[1], cell: trend.Cell{Kind: sample.KindID(le.Uint16(b[2:])), Period: trend.Period(le.Uint32(b[4:]))},
		place:      place{offset: int64(le.Uint64(b[8:])), size: le.Uint32(b[16:]), sum: le.Uint32(b[20:])},
		cellDigest: le.Uint64(b[24:]), dayDigest: le.Uint64(b[32:]),
	}, nil
}

// index is what a book's entries come to.
type index struct {
	cells   map[trend.Cell]cellIndex
	side    uint8
	digest  uint64
	entries int
	end     int64 // Of the last chunk.
}

type cellIndex struct {
	digest uint64
	chunks []place
}

// parseIndex skips damaged entries, and reports whether there were any.
func parseIndex(data []byte) (ix *index, damaged bool, err error) {
	ix = &index{cells: map[trend.Cell]cellIndex{}}
	for b := range slices.Chunk(data[:len(data)-len(data)%entrySize], entrySize) {
		switch e, err := parseEntry(b); {
		case errors.Is(err, errDamaged):
			damaged = true
			ix.entries++
		case err != nil:
			return nil, false, err
		default:
			ix.add(&e)
		}
	}
	return ix, damaged, nil
}

// add takes an entry, and sets its dayDigest.
func (ix *index) add(e *entry) {
	c := ix.cells[e.cell]
	ix.digest += e.cellDigest - c.digest
	if c.digest = e.cellDigest; e.size > 0 {
		c.chunks = append(c.chunks, e.place)
	}
	ix.cells[e.cell], ix.side, ix.end, e.dayDigest = c, e.side, max(ix.end, e.offset+int64(e.size)), ix.digest
	ix.entries++
}

// appendNext adds the entry of a chunk that follows the last one, and appends it to dst.
func (ix *index) appendNext(dst []byte, cell trend.Cell, chunk []byte, cellDigest uint64) []byte {
	e := entry{place: place{ix.end, uint32(len(chunk)), checksum(chunk)}, cell: cell, side: ix.side, cellDigest: cellDigest}
	ix.add(&e)
	return e.append(dst)
}

func (ix *index) sorted(order func(a, b trend.Cell) int) []trend.Cell {
	return slices.SortedFunc(maps.Keys(ix.cells), order)
}

func newestFirst(a, b trend.Cell) int {
	return cmp.Or(cmp.Compare(b.Period, a.Period), cmp.Compare(a.Kind, b.Kind))
}

// digestOf is a sum over a cell's rows, so that of a period or a day is the sum of its cells'.
func digestOf(cell trend.Cell, rows []trend.Encoded) (sum uint64) {
	for i := range rows {
		sum += rows[i].Label().Hash
	}
	return sum * (uint64(cell.Period)<<17 | uint64(cell.Kind)<<1 | 1)
}
