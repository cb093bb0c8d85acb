package log

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// section is where some data of one kind lies in an entry, with all of that kind that lies beside it.
type section struct {
	kind     sample.KindID
	from, to uint32
}

// dataOf returns the data of one kind, of a record that is held in memory. It finds the record's sections once, since a
// cut of a whole turbine reads each of its kinds in turn, and it copies only if it must.
func (r *record) dataOf(kind sample.KindID) (data []byte) {
	list := r.findSections()
	first, _ := slices.BinarySearchFunc(list, kind, func(s section, kind sample.KindID) int { return int(s.kind) - int(kind) })
	for _, s := range list[first:] {
		switch {
		case s.kind != kind:
			return data
		case data == nil:
			data = r.Data[s.from:s.to:s.to]
		default:
			data = append(data, r.Data[s.from:s.to]...)
		}
	}
	return data
}

// ByKind is Sections, with those of one kind that lie side by side as one. Appending to any leaves the entry as it is.
func (e *Entry) ByKind(yield func(sample.KindID, []byte) bool) {
	var last sample.KindID
	from, to := 0, 0
	for kind, data := range e.Sections() {
		if kind != last && from < to {
			if !yield(last, e.Data[from:to:to]) {
				return
			}
			from = to
		}
		last, to = kind, to+len(data)
	}
	if from < to {
		yield(last, e.Data[from:to:to])
	}
}

// findSections returns them by rising kind.
func (r *record) findSections() []section {
	if known := r.sections.Load(); known != nil {
		return *known
	}
	var room [64]section
	list := room[:0]
	var at uint32
	for kind, data := range r.ByKind {
		list = append(list, section{kind, at, at + uint32(len(data))})
		at += uint32(len(data))
	}
	kept := slices.Clone(list)
	slices.SortStableFunc(kept, func(a, b section) int { return int(a.kind) - int(b.kind) })
	r.sections.Store(&kept)
	return kept
}
