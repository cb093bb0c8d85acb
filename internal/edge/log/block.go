package log

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A block file is the size of its index (u32), the index, and a body. For each turbine the body has
// a chunk of each kind, and then a table. The index, tables and chunks are each a blob:
// a checksum (u32) and S2-compressed bytes.
//
// A table is the number of chunks (u32); for each its kind (u16), offset and size (u32 each);
// and then for each entry its stamp (i64) and its encoding with no data.
//
// An index file is a block with no chunks. In its tables, each entry has its bundles in the place of its data.
const chunkRow = 10

// maxIndex guards against a damaged size.
const maxIndex = 64 << 20

var errDamaged = errors.New("wrong checksum")

// index is what a block says of itself.
type index struct {
	_        struct{} `cbor:",toarray"`
	BodySize int64
	Parts    []*part
}

// place is where a blob is.
type place struct {
	_        struct{} `cbor:",toarray"`
	At, Size int64
}

func (p place) end() int64 { return p.At + p.Size }

func appendBlob(dst, content []byte) ([]byte, place) {
	at := len(dst)
	dst = slices.Grow(dst, 4+s2.MaxEncodedLen(len(content)))
	packed := s2.Encode(dst[at+4:cap(dst)], content) //nolint:staticcheck // Stored logs are in S2.
	dst = le.AppendUint32(dst, crc32.Checksum(packed, castagnoli))
	return dst[:at+4+len(packed)], place{At: int64(at), Size: int64(4 + len(packed))}
}

func parseBlob(blob []byte) ([]byte, error) {
	if len(blob) < 4 || crc32.Checksum(blob[4:], castagnoli) != le.Uint32(blob) {
		return nil, errDamaged
	}
	return s2.Decode(nil, blob[4:])
}

func readBlob(file io.ReaderAt, p place) ([]byte, error) {
	blob := make([]byte, p.Size)
	if n, err := file.ReadAt(blob, p.At); n < len(blob) {
		return nil, fmt.Errorf("read %d bytes at %d: %w", p.Size, p.At, err)
	}
	return parseBlob(blob)
}

// pack returns the index of a segment whose tail file is written, or the block of a remnant, and the segment as it is with that file.
func pack(s *segment) (file []byte, packed *segment) {
	packed = &segment{
		first: s.first, last: s.last, round: s.round, parts: map[int]*part{}, sealed: true, packed: true, inTail: !s.isRemnant(),
		records: s.records, memory: s.memory, touched: s.touched, horizon: s.horizon,
	}
	var contents index
	var body, table []byte
	var chunks chunkWriter
	for _, turbine := range slices.Sorted(maps.Keys(s.parts)) {
		p := *s.parts[turbine]
		if table = le.AppendUint32(table[:0], 0); s.isRemnant() {
			body, table = appendChunks(body, table, p.records, &chunks)
		}
		table = appendRows(table, p.records)
		body, p.Table = appendBlob(body, table)
		packed.parts[turbine] = &p
		contents.Parts = append(contents.Parts, &p)
	}
	contents.BodySize = int64(len(body))
	file, at := appendBlob(make([]byte, 4), records.Marshal(contents))
	le.PutUint32(file, uint32(at.Size))
	packed.bodyAt = int64(len(file))
	packed.size = packed.bodyAt + contents.BodySize + s.tailSize
	return append(file, body...), packed
}

// appendRows appends some records to a table.
func appendRows(table []byte, list []*record) []byte {
	for _, r := range list {
		row := r.Entry
		row.Data = r.bundles
		table = row.Append(le.AppendUint64(table, uint64(r.stamp)))
	}
	return table
}

// appendChunks appends one turbine's to a body, and their places to a table that has only its count.
func appendChunks(body, table []byte, list []*record, chunks *chunkWriter) (_, _ []byte) {
	for i, r := range list {
		for kind, section := range r.Sections() {
			chunks.add(kind, i, section)
		}
	}
	for kind, chunk := range chunks.drain() {
		var at place
		body, at = appendBlob(body, chunk)
		table = le.AppendUint16(table, uint16(kind))
		table = le.AppendUint32(table, uint32(at.At))
		table = le.AppendUint32(table, uint32(at.Size))
	}
	le.PutUint32(table, uint32(len(table)/chunkRow))
	return body, table
}

// readIndex fills in a packed segment from its file.
func (s *segment) readIndex(file io.ReaderAt) error {
	var size [4]byte
	if _, err := file.ReadAt(size[:], 0); err != nil {
		return err
	}
	at := place{At: 4, Size: int64(le.Uint32(size[:]))}
	if at.Size > maxIndex {
		return errDamaged
	}
	encoded, err := readBlob(file, at)
	if err != nil {
		return err
	}
	var contents index
	if err := records.Unmarshal(encoded, &contents); err != nil {
		return err
	}
	s.bodyAt = at.At + at.Size
	s.size = s.bodyAt + contents.BodySize
	for _, p := range contents.Parts {
		s.parts[p.Turbine] = p
	}
	return nil
}

// chunkPlace is where the sections of one kind are.
type chunkPlace struct {
	kind sample.KindID
	place
}

// readTable returns a part's records, with no data, and its chunks by rising kind.
func readTable(body io.ReaderAt, at place) (list []*record, chunks []chunkPlace, err error) {
	table, err := readBlob(body, at)
	if err != nil {
		return nil, nil, err
	}
	chunks = make([]chunkPlace, le.Uint32(table))
	table = table[4:]
	for i := range chunks {
		chunks[i].kind = sample.KindID(le.Uint16(table))
		chunks[i].At = int64(le.Uint32(table[2:]))
		chunks[i].Size = int64(le.Uint32(table[6:]))
		table = table[chunkRow:]
	}
	for len(table) > 0 {
		r := &record{stamp: Stamp(le.Uint64(table))}
		r.Entry, table, err = Parse(table[8:])
		if err != nil {
			return nil, nil, err
		}
		r.bundles, r.Data = r.Data, nil
		list = append(list, r)
	}
	return list, chunks, nil
}
