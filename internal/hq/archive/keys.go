package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The index's keys start with one of these, and sort in this order.
const (
	stateSpace = 'a' // Alone: a state.
	packSpace  = 'k' // Then a packID: a packRow.
	pieceSpace = 'p' // Then farm, turbine, kind, length class, To, From, hash: a pieceRow.
	userSpace  = 'u' // Then the caller's key: the caller's value.
)

// A search for short pieces can stop shortPiece after the span. Long ones are few.
const (
	short, long = 0, 1
	shortPiece  = 2 * sample.Minute
)

// state is where the index stands in the ledger.
type state struct {
	Version    int
	Group      uint64 // The ledger's incarnation.
	Applied    uint64 // The last command's index. Zero if the index is empty.
	Pack       packID // The one being filled.
	PieceBytes int64
	Base       uint64 // What earlier incarnations had counted up to.
}

// index numbers the last batch. Unlike the ledger's index, it goes on rising after a restore.
func (s state) index() uint64 { return s.Base + s.Applied }

type packRow struct {
	_          struct{} `cbor:",toarray"`
	Size, Live int
}

type pieceRow struct {
	_       struct{} `cbor:",toarray"`
	Index   uint64
	Order   int
	Place   place // Zero if the piece has no data.
	Gaps    []records.Gap
	Summary []byte
}

func stateKey() []byte         { return []byte{stateSpace} }
func packKey(id packID) []byte { return binary.BigEndian.AppendUint64([]byte{packSpace}, uint64(id)) }
func userKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), userSpace), key...)
}

func packOfKey(key []byte) packID { return packID(binary.BigEndian.Uint64(key[1:])) }

func userRange(r Range) Range {
	if len(r.To) == 0 {
		return Range{From: userKey(r.From), To: []byte{userSpace + 1}}
	}
	return Range{From: userKey(r.From), To: userKey(r.To)}
}

func farmPrefix(farm int) []byte { return binary.AppendVarint([]byte{pieceSpace}, int64(farm)) }

func groupPrefix(farm int, g sample.Group) []byte {
	return binary.AppendVarint(binary.AppendVarint(farmPrefix(farm), int64(g.Turbine)), int64(g.Kind))
}

// groupOfKey reads what follows farmPrefix.
func groupOfKey(rest []byte) sample.Group {
	turbine, n := binary.Varint(rest)
	kind, _ := binary.Varint(rest[n:])
	return sample.Group{Turbine: int(turbine), Kind: sample.KindID(kind)}
}

func appendTime(key []byte, t sample.Time) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(t)^1<<63)
}

func spanOfKey(key []byte) sample.Span {
	at := func(back int) sample.Time { return sample.Time(binary.BigEndian.Uint64(key[len(key)-back:]) ^ 1<<63) }
	return sample.Span{From: at(16), To: at(24)}
}

// pieceRanges returns ranges that hold all the group's pieces that overlap the span.
func pieceRanges(farm int, g sample.Group, span sample.Span) [2]Range {
	class := func(c byte) []byte { return append(groupPrefix(farm, g), c) }
	ranges := [2]Range{
		{From: appendTime(class(short), span.From), To: class(long)},
		{From: appendTime(class(long), span.From), To: class(long + 1)},
	}
	if span.To < sample.Forever {
		ranges[0].To = appendTime(class(short), span.To+shortPiece)
	}
	return ranges
}

// get decodes a key's record.
func get(r pebble.Reader, key []byte, record any) (found bool, err error) {
	value, found, err := getBytes(r, key)
	if !found {
		return false, err
	}
	return true, records.Unmarshal(value, record)
}

func getBytes(r pebble.Reader, key []byte) ([]byte, bool, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer closer.Close()
	return append([]byte{}, value...), true, nil
}

// scan visits a range, until visit returns false.
func scan(r pebble.Reader, keys Range, back bool, visit func(key, value []byte) bool) error {
	if len(keys.To) > 0 && slices.Compare(keys.From, keys.To) >= 0 {
		return nil
	}
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: keys.From, UpperBound: keys.To})
	if err != nil {
		return err
	}
	first, next := it.First, it.Next
	if back {
		first, next = it.Last, it.Prev
	}
	for ok := first(); ok; ok = next() {
		if value, err := it.ValueAndErr(); err != nil || !visit(it.Key(), value) {
			break
		}
	}
	return it.Close()
}

func readState(r pebble.Reader) (state, error) {
	s := state{Version: firstFormat}
	_, err := get(r, stateKey(), &s)
	if err == nil {
		err = s.check()
	}
	return s, err
}

func readPackRows(r pebble.Reader) (rows map[packID]packRow, err error) {
	rows = map[packID]packRow{}
	scanErr := scan(r, Prefix([]byte{packSpace}), false, func(key, value []byte) bool {
		var row packRow
		err = records.Unmarshal(value, &row)
		rows[packOfKey(key)] = row
		return err == nil
	})
	return rows, errors.Join(err, scanErr)
}

// readHeads lists the pieces that overlap a span, the oldest write first.
func readHeads(r pebble.Reader, farm int, g sample.Group, span sample.Span) (heads []Head, err error) {
	for _, keys := range pieceRanges(farm, g, span) {
		scanErr := scan(r, keys, false, func(key, value []byte) bool {
			if own := spanOfKey(key); !own.Clip(span).Empty() {
				var row pieceRow
				err = records.Unmarshal(value, &row)
				heads = append(heads, Head{
					Piece:   records.Piece{Group: g, Span: own, Gaps: row.Gaps},
					Summary: row.Summary, Bytes: max(0, row.Place.Size-recordOverhead-len(key)), Index: row.Index,
					key: slices.Clone(key), place: row.Place, order: row.Order,
				})
			}
			return err == nil
		})
		if err = errors.Join(err, scanErr); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(heads, func(a, b Head) int { return cmp.Or(cmp.Compare(a.Index, b.Index), a.order-b.order) })
	return heads, nil
}
