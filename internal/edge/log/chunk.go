package log

import (
	"encoding/binary"
	"iter"

	"github.com/windsnap/windsnap/internal/sample"
)

// A chunk is the sections of one kind and turbine: the size of its list (u32); the list, which has for each
// section its entry's row in the table and its size, as uvarints; and the sections.

// chunkWriter sorts sections by kind. Its buffers are used again for each turbine.
type chunkWriter struct {
	kinds []chunkDraft // By kind.
	chunk []byte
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
			if !yield(sample.KindID(kind), w.chunk) {
				return
			}
		}
	}
}

// chunkSections ranges over a chunk's sections, each with its entry's row.
func chunkSections(chunk []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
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
