package log

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A chunk is the sections of one kind and turbine: the size of its list (u32); the list, which has for each
// section its entry's row in the table and its size, as uvarints; the sections; and zeros up to a multiple
// of four bytes. It is stored as four planes, so that the like bytes of its values lie together.

// chunkWriter sorts sections by kind. Its buffers are used again for each turbine.
type chunkWriter struct {
	kinds         []chunkDraft // By kind.
	chunk, planes []byte
}

type chunkDraft struct {
	list, sections []byte
}

func (w *chunkWriter) add(kind sample.KindID, row int, section []byte) {
	if missing := int(kind) + 1 - len(w.kinds); missing > 0 {
		w.kinds = append(w.kinds, make([]chunkDraft, missing)...)
	}
	d := &w.kinds[kind]
	d.list = binary.AppendUvarint(d.list, uint64(row))
	d.list = binary.AppendUvarint(d.list, uint64(len(section)))
	d.sections = append(d.sections, section...)
}

// drain ranges over the chunks by rising kind, and empties the writer. Each is good until the next.
func (w *chunkWriter) drain() iter.Seq2[sample.KindID, []byte] {
	return func(yield func(sample.KindID, []byte) bool) {
		for kind := range w.kinds {
			d := &w.kinds[kind]
			if len(d.list) == 0 {
				continue
			}
			w.chunk = le.AppendUint32(w.chunk[:0], uint32(len(d.list)))
			w.chunk = append(w.chunk, d.list...)
			w.chunk = append(w.chunk, d.sections...)
			d.list, d.sections = d.list[:0], d.sections[:0]
			w.chunk = append(w.chunk, make([]byte, -len(w.chunk)&3)...)
			w.planes = toPlanes(w.planes, w.chunk)
			if !yield(sample.KindID(kind), w.planes) {
				return
			}
		}
	}
}

// chunkSections ranges over a chunk's sections, each with its entry's row.
func chunkSections(planes []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		chunk := fromPlanes(planes)
		end := 4 + le.Uint32(chunk)
		list, sections := chunk[4:end], chunk[end:]
		for len(list) > 0 {
			row, n := binary.Uvarint(list)
			size, m := binary.Uvarint(list[n:])
			if !yield(int(row), sections[:size:size]) {
				return
			}
			list, sections = list[n+m:], sections[size:]
		}
	}
}

// toPlanes returns the first byte of every four, then the second, and so on. It uses the room of dst.
func toPlanes(dst, words []byte) []byte {
	dst = slices.Grow(dst[:0], len(words))[:len(words)]
	n := len(words) / 4
	a, b, c, d := dst[:n], dst[n:2*n], dst[2*n:3*n], dst[3*n:]
	i := 0
	for ; i+8 <= n; i += 8 { // Two squares of four words by four bytes are turned over side by side.
		in := (*[32]byte)(words[4*i:])
		pair := func(at int) uint64 { return uint64(le.Uint32(in[at:])) | uint64(le.Uint32(in[at+16:]))<<32 }
		w, x := exchange(pair(0), pair(4), 8, 0x00ff00ff00ff00ff)
		y, z := exchange(pair(8), pair(12), 8, 0x00ff00ff00ff00ff)
		w, y = exchange(w, y, 16, 0x0000ffff0000ffff)
		x, z = exchange(x, z, 16, 0x0000ffff0000ffff)
		le.PutUint64(a[i:i+8], w)
		le.PutUint64(b[i:i+8], x)
		le.PutUint64(c[i:i+8], y)
		le.PutUint64(d[i:i+8], z)
	}
	for ; i < n; i++ {
		word := le.Uint32(words[4*i:])
		a[i], b[i], c[i], d[i] = byte(word), byte(word>>8), byte(word>>16), byte(word>>24)
	}
	return dst
}

// exchange swaps the bits of b that are in a mask with those of a that lie some places higher.
func exchange(a, b uint64, places int, mask uint64) (_, _ uint64) {
	differ := (a>>places ^ b) & mask
	return a ^ differ<<places, b ^ differ
}

func fromPlanes(planes []byte) []byte {
	words := make([]byte, len(planes))
	n := len(planes) / 4
	a, b, c, d := planes[:n], planes[n:2*n], planes[2*n:3*n], planes[3*n:]
	for i := range n {
		le.PutUint32(words[4*i:], uint32(a[i])|uint32(b[i])<<8|uint32(c[i])<<16|uint32(d[i])<<24)
	}
	return words
}
