package trend

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// An encoded row leaves out its kind and period, which its Cell gives. It is the uvarints of its size, turbine, version,
// base and scale, and then each sensor's Stat: a uvarint of 4 × count + flags, the mean unless the count is zero,
// and the minimum, maximum and deviation unless it is steady. Those are little-endian float32s.
// If it has Earlier or Events, then endMark follows, and the uvarint of how far each of Earlier is below the version before it.
// Its Events come last, after a second endMark.
const (
	isSteady = 1 << iota
	isImported
	countShift = iota
)

// endMark is too great for a uvarint, so a reader that doesn't know it takes the row to end there.
var endMark = []byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02")

var le = binary.LittleEndian

// ErrMalformed reports bytes that are not rows.
var ErrMalformed = errors.New("malformed row of trends")

// Cell is one period of one kind, on all turbines of a farm. It is the unit that is stored and compared.
type Cell struct {
	_      struct{} `cbor:",toarray"`
	Period Period
	Kind   sample.KindID
}

// Cell returns the row's.
func (r *Row) Cell() Cell { return Cell{Period: r.Period, Kind: r.Group.Kind} }

// Label tells an encoded row from the others of its cell.
type Label struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	Version uint64
	Hash    uint64
}

// Replaces reports whether a row counts in place of another of its turbine. Any does in place of the zero Label.
func (l Label) Replaces(other Label) bool {
	return l.Version > other.Version || l.Version == other.Version && l.Hash > other.Hash
}

// Encoded is one row's bytes.
type Encoded struct {
	Bytes         []byte
	Turbine       int
	version, base uint64
	scale         Scale
	stats         []byte
}

func (s Stat) append(dst []byte) []byte {
	if s.Count == 0 {
		return append(dst, 0)
	}
	head, values := uint64(s.Count)<<countShift, []float32{s.Mean, s.Min, s.Max, s.Deviation}
	if s.Imported {
		head |= isImported
	}
	if s.Min == s.Mean && s.Max == s.Mean && s.Deviation == 0 {
		head, values = head|isSteady, values[:1]
	}
	dst = binary.AppendUvarint(dst, head)
	for _, v := range values {
		dst = le.AppendUint32(dst, math.Float32bits(v))
	}
	return dst
}

// Append appends the row's encoding to dst. Those of one cell may be concatenated.
func (r *Row) Append(dst []byte) []byte {
	body := make([]byte, 0, 32+20*len(r.Stats))
	for _, n := range [...]uint64{uint64(r.Group.Turbine), r.Version, r.Base, uint64(min(r.Scale, Signed))} {
		body = binary.AppendUvarint(body, n)
	}
	for _, s := range r.Stats {
		body = s.append(body)
	}
	if len(r.Earlier) > 0 || r.Events != nil {
		body = append(body, endMark...)
	}
	above := r.Version
	for _, version := range r.Earlier {
		body, above = binary.AppendUvarint(body, above-version), version
	}
	if r.Events != nil {
		body = append(append(body, endMark...), r.Events...)
	}
	return append(binary.AppendUvarint(dst, uint64(len(body))), body...)
}

// Split appends the rows of a cell's bytes to dst. It does not look into their stats.
func Split(dst []Encoded, data []byte) ([]Encoded, error) {
	for len(data) > 0 {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			return dst, ErrMalformed
		}
		whole := data[:n+int(size)]
		rest := whole[n:]
		var head [4]uint64
		for i := range head {
			if head[i], n = binary.Uvarint(rest); n <= 0 {
				return dst, ErrMalformed
			}
			rest = rest[n:]
		}
		if head[0] > catalog.MaxNumber || head[1] == 0 || head[3] > uint64(Signed) {
			return dst, ErrMalformed
		}
		dst = append(dst, Encoded{Bytes: whole, Turbine: int(head[0]), version: head[1], base: head[2], scale: Scale(head[3]), stats: rest})
		data = data[len(whole):]
	}
	return dst, nil
}

// Label returns the row's.
func (e *Encoded) Label() Label {
	return Label{Turbine: e.Turbine, Version: e.version, Hash: xxhash.Sum64(e.Bytes)}
}

// Decode fills a row, and reuses its Stats. A sensor whose bytes are cut short has no value.
func (e *Encoded) Decode(cell Cell, r *Row) {
	*r = Row{
		Group: sample.Group{Turbine: e.Turbine, Kind: cell.Kind}, Period: cell.Period,
		Version: e.version, Base: e.base, Scale: e.scale, Stats: r.Stats[:0],
	}
	for rest := e.stats; len(rest) > 0; {
		head, n := binary.Uvarint(rest)
		if n < 0 && bytes.HasPrefix(rest, endMark) {
			r.decodeTail(rest[len(endMark):])
		}
		s, size := Stat{Count: uint32(head >> countShift), Imported: head&isImported != 0}, 16
		if s.Count == 0 {
			size = 0
		} else if head&isSteady != 0 {
			size = 4
		}
		if n <= 0 || n+size > len(rest) || len(r.Stats) == catalog.MaxCount {
			return
		}
		value := func(i int) float32 { return math.Float32frombits(le.Uint32(rest[n+4*i:])) }
		switch size {
		case 4:
			s.Mean, s.Min, s.Max = value(0), value(0), value(0)
		case 16:
			s.Mean, s.Min, s.Max, s.Deviation = value(0), value(1), value(2), value(3)
		}
		r.Stats, rest = append(r.Stats, s), rest[n+size:]
	}
}

func (r *Row) decodeTail(data []byte) {
	for version := r.Version; len(r.Earlier) < mostEarlier; {
		below, n := binary.Uvarint(data)
		if n <= 0 {
			break
		}
		version -= below
		r.Earlier, data = append(r.Earlier, version), data[n:]
	}
	if events, found := bytes.CutPrefix(data, endMark); found && len(events) > 0 {
		r.Events = events
	}
}

// Chunk is some encoded rows of one cell.
type Chunk struct {
	_    struct{} `cbor:",toarray"`
	Cell Cell
	Rows []byte
}

// Chunks encodes some rows of one farm.
func Chunks(rows []Row) (chunks []Chunk) {
	places := map[Cell]int{}
	for i := range rows {
		cell := rows[i].Cell()
		at, found := places[cell]
		if !found {
			at, places[cell] = len(chunks), len(chunks)
			chunks = append(chunks, Chunk{Cell: cell})
		}
		chunks[at].Rows = rows[i].Append(chunks[at].Rows)
	}
	return chunks
}
