package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Disown returns the void which makes some sensors' samples bad, since their aliases may have been another's. It takes their source times, and the farm's.
func Disown(turbine int, shape Shape, sensors []uint16, times, dated sample.Span, now sample.Time) log.Entry {
	var voids []Reading
	for _, sensor := range slices.Compact(slices.Sorted(slices.Values(sensors))) {
		voids = append(voids, Reading{Mode: Refuted, Guess: AliasHolds, Sensor: sensor, Offset: times.From, Value: float64(times.Len())})
	}
	// A correction may yet move them towards their arrival, and a carry may have one.
	span := dated.Hull(sample.Span{From: now - 1, To: now + 2*mostAhead})
	e := log.Entry{Turbine: turbine, Form: log.Field, Flags: log.Void, Arrived: now, Span: span, Kinds: sample.KindsOf(shape.Kind)}
	if e.Data = log.AppendSection(nil, shape.Kind, AppendReadings(nil, voids)); shape.OnChange {
		e.Flags |= log.Changes
	}
	return e
}

// disowned returns the source times that such a void names. It is empty for any other.
func (r *Reading) disowned() sample.Span {
	if r.Guess != AliasHolds {
		return sample.Span{}
	}
	return sample.Span{From: r.Offset, To: r.Offset + sample.Time(r.Value)}
}

// TimesOf returns the part of a span of source times in which some sensors have samples that count, by their entries and source times.
func TimesOf(entries []log.Entry, kind sample.KindID, sensors []uint16, times sample.Span, counts func(e *log.Entry, at sample.Time) bool) (part sample.Span) {
	for i := range entries {
		if e := &entries[i]; isNews(e) {
			for r := range readingsOf(e, kind) {
				if r.Mode == Timed && times.Has(r.Time) && counts(e, r.Time) && slices.Contains(sensors, r.Sensor) {
					part = part.Hull(sample.Span{From: r.Time - 1, To: r.Time})
				}
			}
		}
	}
	return part
}
