package series

import (
	"bytes"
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
		if !from.Shape.OnChange { // Its earlier value comes as a Bequest.
			owed.From = min(owed.From, s.Span.To-2*from.Shape.Period)
		}
	}
	return owed
}

// IsMissedBy reports whether an entry has some of that time under the old ids alone. A field gateway's change counts whatever its time, as it holds on.
func (s *Succession) IsMissedBy(e *log.Entry) bool {
	return !e.Kinds.Has(s.Kind) && slices.ContainsFunc(s.From, func(from Forerunner) bool {
		span, isHeld := e.Span, from.Shape.OnChange && e.Form == log.Field
		if isHeld {
			span.To = max(span.To, e.Arrived)
		}
		return e.Kinds.Has(from.Shape.Kind) && (!isHeld || e.Flags == log.Changes) && !span.Clip(s.Owed()).Empty()
	})
}

// Inherited returns an entry that has another's samples under the new ids which it misses. That may have no kinds.
// A batch with no samples counts too, since it says that there were none.
// It leaves out what some twins have already. Otherwise two ids that have succeeded each other would hand a sample to and fro.
func Inherited(e *log.Entry, successions []Succession, twins []log.Entry) log.Entry {
	heir := log.Entry{
		Turbine: e.Turbine, Form: e.Form, Flags: e.Flags & (log.Recalled | log.Changes), Paced: e.Paced, InOrder: e.InOrder, Final: e.Final,
		Arrived: e.Arrived, Span: e.Span, Before: e.Before, Timing: e.Timing,
	}
	for i := range successions {
		if s := &successions[i]; s.IsMissedBy(e) {
			data := s.dataOf(e)
			hasIt := func(twin log.Entry) bool {
				return twin.Span == e.Span && twin.Kinds.Has(s.Kind) && bytes.Equal(sectionsOf(&twin, s.Kind), data)
			}
			if (data != nil || e.Form == log.Batch) && !slices.ContainsFunc(twins, hasIt) {
				heir.Kinds, heir.Data = heir.Kinds.Or(sample.KindsOf(s.Kind)), append(heir.Data, data...)
			}
		}
	}
	return heir
}

func sectionsOf(e *log.Entry, kind sample.KindID) (data []byte) {
	for of, section := range e.Sections() {
		if of == kind {
			data = append(data, section...)
		}
	}
	return data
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
			if readings := s.From[i].readings(log.SectionBody(section), s.Span.To); readings != nil {
				data = log.AppendSection(data, s.Kind, AppendReadings(nil, readings))
			}
		}
	}
	return data
}

// readings returns a section's samples as the heirs'. It leaves out those that an edge read by the old sheets after the import, if an heir is read otherwise.
func (from *Forerunner) readings(body []byte, imported sample.Time) (list []Reading) {
	for r := range Readings(body) {
		heir, ok := from.Heirs[int(r.Sensor)]
		if !ok || !r.IsSample() || r.catalog() != 0 && r.Farm() > imported && !from.wasReadAlike(r) {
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

// wasReadAlike goes by the kind's wiring of today, so it needs that to have held since the reading's catalogue.
func (from *Forerunner) wasReadAlike(r Reading) bool {
	r.Time, r.Offset = sample.Forever, 0
	return slices.Contains(from.ReadAlike, int(r.Sensor)) && !from.Shape.Rewired.Outdate(&r)
}
