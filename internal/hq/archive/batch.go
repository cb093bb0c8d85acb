package archive

import (
	"errors"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// MaxBatch is the limit on a batch's encoded size.
const MaxBatch = 32 << 20

// Errors that callers act on.
var (
	// ErrConflict means that a condition failed, and the batch changed nothing.
	ErrConflict = errors.New("the record was changed by someone else")
	// ErrNotReady means that this machine has not caught up with the others.
	ErrNotReady = errors.New("this headquarters machine is still catching up")
	// ErrFull means that the batch was refused for want of disk space.
	ErrFull = errors.New("this headquarters machine's disk is full")
	// ErrDamaged means that no machine within reach has a good copy.
	ErrDamaged = errors.New("stored data is damaged, and no good copy is within reach")
)

// Batch is a change that is applied whole or not at all, in the order of its fields.
type Batch struct {
	If     []Condition `cbor:"1,keyasint,omitempty"`
	Clear  []Range     `cbor:"2,keyasint,omitempty"`
	Delete [][]byte    `cbor:"3,keyasint,omitempty"`
	Set    []Pair      `cbor:"4,keyasint,omitempty"`
	Drop   []Drop      `cbor:"5,keyasint,omitempty"`
	// Pieces that are stored already take no more space.
	Pieces []FarmPiece `cbor:"6,keyasint,omitempty"`
	// Note is not stored. It is for Config.OnApply.
	Note []byte `cbor:"7,keyasint,omitempty"`
	// Editions is empty, or has one for each of Pieces. A piece is stored again if only its edition is new.
	Editions []uint64 `cbor:"8,keyasint,omitempty"`
	// Vital lets a small batch use the room that is kept for deleting.
	Vital bool `cbor:"-"`
	// Bulk is the bytes that are left of a file, with this part of it. It is refused unless they leave room for samples, even while the ledger's log has them too.
	Bulk int `cbor:"-"`
}

// A batch is large if it takes a millisecond or so to store. With largeAtOnce of them
// under way, one can be applied while the next are being synced.
const largeKeys, largeBytes, largeAtOnce = 200, 512 << 10, 3

func (b *Batch) large() bool {
	bytes := 0
	for i := range b.Set {
		bytes += len(b.Set[i].Value)
	}
	for i := range b.Pieces {
		bytes += len(b.Pieces[i].Piece.Data)
	}
	return bytes > largeBytes || len(b.Set)+len(b.Delete)+len(b.Drop)+len(b.Pieces) > largeKeys
}

// Condition holds if the key has exactly this value or, with Absent, has none.
type Condition struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
	Absent     bool
	Decoded    any `cbor:"-"` // As in Pair.
}

// Pair is a key and its value.
type Pair struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
	// Decoded, which may be nil, is what Value encodes. It is not stored, but Config.OnApply on the writer's own machine may get it.
	Decoded any `cbor:"-"`
}

// Range is the keys from From up to, but not including, To. An empty To has no limit.
type Range struct {
	_        struct{} `cbor:",toarray"`
	From, To []byte
}

// Prefix returns the range of keys that start with p.
func Prefix(p []byte) Range {
	for n := len(p); n > 0; n-- {
		if p[n-1] != 0xff {
			return Range{From: p, To: append(p[:n-1:n-1], p[n-1]+1)}
		}
	}
	return Range{From: p}
}

// FarmPiece is a piece and the farm that it came from.
type FarmPiece struct {
	_     struct{} `cbor:",toarray"`
	Farm  int
	Piece records.Piece
	// Summary is a few bytes of the caller's own, which come back in the piece's Head.
	Summary []byte
}

// Drop deletes the group's pieces that lie wholly within the span.
type Drop struct {
	_     struct{} `cbor:",toarray"`
	Farm  int
	Group sample.Group
	Span  sample.Span
}

// Head is what the index knows of a piece.
type Head struct {
	records.Piece // Without Data.
	Summary       []byte
	Bytes         int    // The length of Data.
	Index         uint64 // Of the batch that first stored it.

	key   []byte
	place place
	order int // Within that batch.
}

// Applied tells Config.OnApply of a change.
type Applied struct {
	Index uint64 // Rises with each batch, and is the same on every machine.
	// Batch is nil when this machine took a copy of another's index, and so has not
	// seen the batches up to Index. It must not be changed.
	Batch *Batch
}
