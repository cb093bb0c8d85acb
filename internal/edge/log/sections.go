package log

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// section is where some data of one kind lies in an entry.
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

func (r *record) findSections() []section {
	if known := r.sections.Load(); known != nil {
		return *known
	}
	var list []section
	var at uint32
	for kind, data := range r.Sections() {
		list = append(list, section{kind, at, at + uint32(len(data))})
		at += uint32(len(data))
	}
	r.sections.Store(&list)
	return list
}
