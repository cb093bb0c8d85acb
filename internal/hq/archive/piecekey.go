package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A piece's key is a stem and a hash, which each machine works out as it applies the command.
// A release hashes only what it knows of a piece. So machines that once ran different releases may have
// one piece under two hashes and, since a piece whose key is there already is not stored, in two places.
const hashBytes = 8

// pieceKey returns the key of one of the batch's pieces.
func (b *Batch) pieceKey(i int) []byte {
	p := &b.Pieces[i]
	span, class := p.Piece.Span, byte(short)
	if uint64(span.To-span.From) > uint64(shortPiece) {
		class = long
	}
	stem := appendTime(appendTime(append(groupPrefix(p.Farm, p.Piece.Group), class), span.To), span.From)
	var edition uint64
	if i < len(b.Editions) {
		edition = b.Editions[i]
	}
	encode := gapsOf010 // Its commands get the keys that it gave them.
	if slices.ContainsFunc(p.Piece.Gaps, func(g records.Gap) bool { return g.Doubted || g.Said != records.Turn{} }) {
		encode = wholeGaps
	}
	return append(stem, pieceHash(encode(p.Piece.Gaps), p.Piece.Data, edition)...)
}

func stemOf(key []byte) []byte { return key[:max(0, len(key)-hashBytes)] }

func pieceHash(gaps, data []byte, edition uint64) []byte {
	hash := xxhash.New()
	_, _ = hash.Write(gaps)
	_, _ = hash.Write(data)
	if edition != 0 {
		_, _ = hash.Write(binary.AppendUvarint(nil, edition))
	}
	return hash.Sum(nil)
}

func wholeGaps(gaps []records.Gap) []byte { return records.Marshal(append([]records.Gap{}, gaps...)) }

// gapsOf020 encodes gaps as release 0.2.0 does: with a turn, even if that is zero.
func gapsOf020(gaps []records.Gap) []byte {
	gaps = slices.Clone(gaps)
	for i := range gaps {
		gaps[i].Doubted = false
	}
	return wholeGaps(gaps)
}

func withoutTurns(gaps []records.Gap) []records.Gap {
	gaps = slices.Clone(gaps)
	for i := range gaps {
		gaps[i].Said = records.Turn{}
	}
	return gaps
}

// gapsOf010 encodes gaps as release 0.1.0 does.
func gapsOf010(gaps []records.Gap) []byte {
	type gap struct {
		Span    sample.Span
		Reason  records.Reason
		Detail  string           `cbor:",omitempty"`
		Open    bool             `cbor:",omitempty"`
		Unknown *records.Unknown `cbor:",omitempty"`
	}
	known := make([]gap, len(gaps))
	for i, g := range gaps {
		known[i] = gap{g.Span, g.Reason, g.Detail, g.Open, g.Unknown}
	}
	return records.Marshal(known)
}

// entry is a piece as an index has it.
type entry struct {
	key []byte
	pieceRow
}

// is reports whether data that some machine has under some key is the entry's.
// Under another key, the data itself must give the entry's hash, in the way of some release.
func (e *entry) is(key, data []byte) bool {
	if bytes.Equal(key, e.key) {
		return true
	}
	stem := stemOf(e.key)
	if !bytes.Equal(stemOf(key), stem) {
		return false
	}
	summary, _ := assemble.DecodeSummary(e.Summary) // It has what an earlier release drops from a row. The hash is the judge.
	for _, gaps := range [][]records.Gap{e.Gaps, summary.Gaps, withoutTurns(e.Gaps)} {
		for _, encoded := range [][]byte{wholeGaps(gaps), gapsOf020(gaps), gapsOf010(gaps)} {
			for _, edition := range []uint64{summary.Mark.Edition, 0} {
				if bytes.Equal(pieceHash(encoded, data, edition), e.key[len(stem):]) {
					return true
				}
			}
		}
	}
	return false
}

// dataIn returns the entry's data from bytes that were read at a place, or nil if they are not its record.
func (e *entry) dataIn(record []byte, at place) []byte {
	key, data, size := parseRecord(record, at.Pack, at.Offset)
	if size != e.Place.Size || !e.is(key, data) {
		return nil
	}
	return data
}

// readEntries lists the entries in a range whose places are wanted.
func readEntries(r pebble.Reader, keys Range, wanted func(place) bool) (entries []entry, err error) {
	scanErr := scan(r, keys, false, func(key, value []byte) bool {
		var row pieceRow
		if err = records.Unmarshal(value, &row); err == nil && wanted(row.Place) {
			entries = append(entries, entry{slices.Clone(key), row})
		}
		return err == nil
	})
	return entries, errors.Join(err, scanErr)
}

// entryAt finds the entry whose record is at a place, and has this key and data. It is nil if the record is dead.
func entryAt(r pebble.Reader, at place, key, data []byte) (*entry, error) {
	if len(key) <= hashBytes {
		return nil, nil
	}
	same := &entry{key: key}
	if found, err := get(r, key, &same.pieceRow); err != nil {
		return nil, err
	} else if found && same.Place == at {
		return same, nil
	}
	others, err := readEntries(r, Prefix(stemOf(key)), func(p place) bool { return p == at })
	if err != nil || len(others) == 0 || !others[0].is(key, data) {
		return nil, err
	}
	return &others[0], nil
}
