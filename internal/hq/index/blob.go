package index

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// BlobPart is the most that one key holds of a blob.
const BlobPart = 1 << 20

// Blob is a compressed record of any size. Its key ends in a digest of its value, so
// storing it again changes nothing, and revisions that found the same share it.
type Blob struct {
	Key, Value []byte
}

// NewBlob encodes a record.
func NewBlob(table Table, number uint64, record any) Blob {
	value := records.Pack(record)
	sum := sha256.Sum256(value)
	return Blob{Key: append(table.Key(number), sum[:16]...), Value: value}
}

// Parts returns what to store. They must all be stored before anything refers to Key.
func (b Blob) Parts() []archive.Pair {
	var out []archive.Pair
	for part := range slices.Chunk(b.Value, BlobPart) {
		out = append(out, archive.Pair{Key: binary.BigEndian.AppendUint32(slices.Clip(b.Key), uint32(len(out))), Value: part})
	}
	return out
}

func getBlob[T any](from Reader, key []byte) (*T, error) {
	var value []byte
	if err := from.Scan(archive.Prefix(key), func(_, part []byte) bool {
		value = append(value, part...)
		return true
	}); err != nil {
		return nil, err
	}
	if value == nil {
		return nil, archive.ErrDropped
	}
	record, err := Decode[T](key, value)
	return record.Value, err
}
