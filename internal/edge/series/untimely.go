package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A backlog is heard at its arrival, so a few seconds of hearings can come of minutes of samples. Hearing is not reading:
// of an entry that only arrived in a span, a read takes which sensors it has, and unpacks nothing.

// heardUntimely returns when a sample was heard, if that was not at its own time.
func (r *Reading) heardUntimely(arrived sample.Time) (at sample.Time, isHeard bool) {
	at = heardAt(r.Farm(), arrived)
	return at, r.IsSample() && r.isHeard() && !r.lags() && (at < r.Farm() || at > r.Farm() && r.Mode != Last)
}

// eachUntimely does that for the sensors of some runs.
func eachUntimely(runs []byte, arrived sample.Time, hear func(sensor int, at sample.Time)) {
	for r := range sample.Runs(runs) {
		for _, t := range [...]sample.Time{r.Start, r.End()} {
			for s, at := r.First, heardAt(t, arrived); s < r.First+r.Sensors && at != t; s++ {
				hear(s, at)
			}
		}
	}
}

// Arrivals returns those of the entries whose untimely samples can be heard in a span.
func Arrivals(span sample.Span) sample.Span {
	return sample.Span{From: span.From - Timely, To: span.To}
}

// hasUntimelyIn reports false if none of an entry's samples was heard in a span, other than at its own time.
func hasUntimelyIn(e *log.Entry, span sample.Span) bool {
	return e.Flags&log.Void == 0 && mayBeHeardIn(e, span) && !isTimely(e.Span, e.Arrived)
}

// untimelyIn returns those hearings of a periodic group in a span, each as a cell with no value.
func untimelyIn(entries []log.Entry, shape Shape, span sample.Span) (heard []cell) {
	hear := func(sensor int, at sample.Time) {
		c := cell{at: at, sensor: uint16(sensor)}
		if n := len(heard); sensor < shape.Sensors && span.Has(at) && (n == 0 || heard[n-1] != c) {
			heard = append(heard, c)
		}
	}
	for _, e := range distinct(entries, shape.Kind, func(e *log.Entry) bool { return hasUntimelyIn(e, span) }) {
		if e.Form == log.Batch {
			eachUntimely(batchOf(e, shape.Kind).runs, e.Arrived, hear)
		}
		for r := range readingsOf(e, shape.Kind) {
			if at, isHeard := r.heardUntimely(e.Arrived); isHeard && !shape.Rewired.Outdate(r) {
				hear(int(r.Sensor), at)
			}
		}
	}
	return heard
}

// Abridge returns, of an entry's periodic samples, about one of each sensor. Those are heard at its arrival just as all would be.
func Abridge(e *log.Entry) (data []byte) {
	if e.Form == log.Batch {
		for r := range sample.Runs(e.Data) {
			data = new(r.Rows(0, 1)).Append(data)
			if at := heardAt(r.End(), e.Arrived); at != r.End() && at != heardAt(r.Start, e.Arrived) {
				data = new(r.Rows(r.Count-1, r.Count)).Append(data)
			}
		}
		return data
	}
	var kept []Reading
	for kind, section := range e.FieldSections {
		kept = kept[:0]
		var keptAt sample.Time
		for in := openBody(log.SectionBody(section)); in.next(); {
			at, isHeard := in.heardUntimely(e.Arrived)
			if n := len(kept); isHeard && (n == 0 || at != keptAt || !kept[n-1].standsFor(&in.Reading)) {
				kept, keptAt = append(kept, in.Reading), at
			}
		}
		if len(kept) > 0 {
			data = log.AppendSection(data, kind, AppendReadings(nil, kept))
		}
	}
	return data
}

// standsFor reports whether no import can outdate a reading, and leave another.
func (r *Reading) standsFor(other *Reading) bool {
	return r.Sensor == other.Sensor && r.Catalog == other.Catalog && (r.Catalog == 0 || r.Farm() <= other.Farm())
}
