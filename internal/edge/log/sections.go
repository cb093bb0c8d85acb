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

// only is Entry.Only for one kind. It finds the record's sections once, since a
// cut of a whole turbine reads each of its kinds in turn, and it copies only if it must.
func (r *record) only(kind sample.KindID, kinds sample.Kinds) Entry {
	if r.sections == nil || r.Kinds == kinds {
		return r.Entry
	}
	part := r.Entry
	part.Kinds, part.Data = kinds, nil
	for _, s := range r.findSections() {
		switch {
		case s.kind != kind:
		case part.Data == nil:
			part.Data = slices.Clip(r.Data[s.from:s.to])
		default:
			part.Data = append(part.Data, r.Data[s.from:s.to]...)
		}
	}
	return part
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

func (r *record) findSections() []section {
	if known := r.sections.Load(); known != nil {
		return *known
	}
	var list []section
	var at uint32
	for kind, data := range r.ByKind {
		list = append(list, section{kind, at, at + uint32(len(data))})
		at += uint32(len(data))
	}
	r.sections.Store(&list)
	return list
}
