package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Kinds returns the kind and its forerunners.
func (s *Succession) Kinds() sample.Kinds {
	kinds := []sample.KindID{s.Kind}
	for _, from := range s.From {
		kinds = append(kinds, from.Shape.Kind)
	}
	return sample.KindsOf(kinds...)
}

// Owed returns the time whose samples the new id needs. It begins with the last before the import, which shows that none is missing after that.
func (s *Succession) Owed() sample.Span {
	owed := sample.Span{From: s.Span.To, To: s.Until}
	for _, from := range s.From {
		owed.From = min(owed.From, s.Span.To-2*from.Shape.Period)
	}
	return owed
}

// IsMissedBy reports whether an entry has some of that time under the old ids alone.
func (s *Succession) IsMissedBy(e *log.Entry) bool {
	return !e.Kinds.Has(s.Kind) && !e.Span.Clip(s.Owed()).Empty() &&
		slices.ContainsFunc(s.From, func(from Forerunner) bool { return e.Kinds.Has(from.Shape.Kind) })
}

// Inherited returns an entry that has another's periodic samples under the new ids which it misses. That may have no data.
func Inherited(e *log.Entry, successions []Succession) log.Entry {
	heir := log.Entry{
		Turbine: e.Turbine, Form: e.Form, Flags: e.Flags & log.Recalled, Paced: e.Paced, Arrived: e.Arrived, Span: e.Span, Before: e.Before, Timing: e.Timing,
	}
	for i := range successions {
		if s := &successions[i]; s.IsMissedBy(e) {
			if data := s.dataOf(e); data != nil {
				heir.Kinds, heir.Data = heir.Kinds.Or(sample.KindsOf(s.Kind)), append(heir.Data, data...)
			}
		}
	}
	return heir
}

// dataOf returns an entry's samples of the forerunners, as the kind's.
func (s *Succession) dataOf(e *log.Entry) (data []byte) {
	for kind, section := range e.Sections() {
		i := slices.IndexFunc(s.From, func(from Forerunner) bool { return from.Shape.Kind == kind })
		switch {
		case i < 0:
		case e.Form == log.Batch:
			data = s.From[i].Heirs.appendRuns(data, section, e.Span)
		default:
			if readings := s.From[i].Heirs.readings(log.SectionBody(section), s.Span.To); readings != nil {
				data = log.AppendSection(data, s.Kind, AppendReadings(nil, readings))
			}
		}
	}
	return data
}

// readings returns a section's samples as the heirs'. It leaves out those that an edge read by the old sheets after the import, which may be of other registers.
func (heirs Heirs) readings(body []byte, imported sample.Time) (list []Reading) {
	for r := range Readings(body) {
		heir, ok := heirs[int(r.Sensor)]
		if !ok || !r.IsSample() || r.Catalog != 0 && r.Farm() > imported {
			continue
		}
		if r.Sensor = uint16(heir.Index); r.Mode == Untimed {
			r.Mode = Again // Two edges log it.
		}
		list = append(list, r)
	}
	SortBySensor(list)
	return list
}
