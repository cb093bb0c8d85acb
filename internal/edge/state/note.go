package state

import (
	"maps"

	"github.com/windsnap/windsnap/internal/sample"
)

// mostNoteBytes bounds the notes. Each counts for noteOverhead more than its value.
const mostNoteBytes, noteOverhead = 4 << 20, 256

// Note changes something that gateways have shown, and that decides what their later messages mean on any edge.
// Package ingest and those below it own the keys and values, but for those of Signs.
type Note struct {
	Key uint64
	// Value replaces the last, unless there are kinds to add or remove. The value is then a set of those.
	Value       []byte       `cbor:",omitempty"`
	Add, Remove sample.Kinds `cbor:",omitempty"`
}

// After returns the value that follows another.
func (n *Note) After(value []byte) []byte {
	if n.Add == "" && n.Remove == "" {
		return n.Value
	}
	return []byte(sample.Kinds(value).Or(n.Add).Minus(n.Remove))
}

// Noted is a key's value, and the index at which it got that.
type Noted struct {
	_     struct{} `cbor:",toarray"`
	Value []byte
	At    uint64
}

// Notes are by key.
type Notes map[uint64]Noted

// With returns the notes with one more. The oldest make room for it.
func (all Notes) With(n *Note, index uint64) Notes {
	with := Notes{}
	maps.Copy(with, all)
	if with[n.Key] = (Noted{Value: n.After(all[n.Key].Value), At: index}); len(with[n.Key].Value) == 0 {
		delete(with, n.Key)
	}
	for {
		size, oldest, at := 0, n.Key, index
		for key, noted := range with {
			if size += len(noted.Value) + noteOverhead; noted.At < at {
				oldest, at = key, noted.At
			}
		}
		if size <= mostNoteBytes {
			return with
		}
		delete(with, oldest)
	}
}
