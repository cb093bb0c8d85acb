package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A piece's key ends in a hash, which each machine works out as it applies the command. Releases 0.1.0 and 0.2.0
// hash gaps differently, so after an upgrade two machines may have one piece, in one place, under two hashes.
const hashBytes = 8

// pieceKey returns the key of one of the batch's pieces.
func (b *Batch) pieceKey(i int) []byte {
	p := &b.Pieces[i]
	span, class := p.Piece.Span, byte(short)
	if uint64(span.To-span.From) > uint64(shortPiece) {
		class = long
	}
	key := appendTime(appendTime(append(groupPrefix(p.Farm, p.Piece.Group), class), span.To), span.From)
	hash := xxhash.New()
	_, _ = hash.Write(gapsToHash(p.Piece.Gaps))
	_, _ = hash.Write(p.Piece.Data)
	if i < len(b.Editions) && b.Editions[i] != 0 {
		_, _ = hash.Write(binary.AppendUvarint(nil, b.Editions[i]))
	}
	return hash.Sum(key)
}

// firstGap is a gap as release 0.1.0 has it. Later ones encode a turn, even if it is zero.
type firstGap struct {
	Span    sample.Span
	Reason  records.Reason
	Detail  string           `cbor:",omitempty"`
	Open    bool             `cbor:",omitempty"`
	Unknown *records.Unknown `cbor:",omitempty"`
}

// gapsToHash encodes gaps as release 0.1.0 does, if they say nothing that it can't.
func gapsToHash(gaps []records.Gap) []byte {
	first := make([]firstGap, len(gaps))
	for i, g := range gaps {
		if g.Said != (records.Turn{}) || g.Doubted {
			return records.Marshal(gaps)
		}
		first[i] = firstGap{g.Span, g.Reason, g.Detail, g.Open, g.Unknown}
	}
	return records.Marshal(first)
}

// sharedPart returns as much of a piece's key as is the same on every machine.
func sharedPart(key []byte, hasGaps bool) []byte {
	if hasGaps {
		return key[:max(0, len(key)-hashBytes)]
	}
	return key
}

// pieceAt finds this machine's key and row for a piece that any machine has under some key, in some place.
// The key is nil if the piece has moved or gone.
func pieceAt(r pebble.Reader, key []byte, at place) (own []byte, row pieceRow, err error) {
	scanErr := scan(r, Prefix(sharedPart(key, true)), false, func(candidate, value []byte) bool {
		row = pieceRow{}
		if err = records.Unmarshal(value, &row); err == nil && row.Place == at {
			own = slices.Clone(candidate)
		}
		return err == nil && own == nil
	})
	return own, row, errors.Join(err, scanErr)
}

// isFor reports whether a record's key is that of the head's piece.
func (h *Head) isFor(key []byte) bool {
	hasGaps := len(h.Gaps) > 0
	return bytes.Equal(sharedPart(key, hasGaps), sharedPart(h.key, hasGaps))
}
