package log

import "github.com/windsnap/windsnap/internal/sample"

// A backlog arrives at many times the clock's pace. A reader that only asks when it was heard must not have to hold its samples.

// arrivals returns the span in which an entry's arrival makes it wanted, if Arrived is set.
func (q *Query) arrivals() sample.Span {
	if q.Heard != nil {
		return *q.Heard
	}
	return q.Span
}

// abridge replaces those of some records that are wanted only for their arrival.
func (r *reading) abridge(loaded []*record) {
	for i := 0; r.Heard != nil && r.log.opts.Abridge != nil && i < len(loaded); i++ {
		e := loaded[i]
		if e.Flags&^Recalled != 0 || meet(e.extent(), r.Span) || !r.Heard.Has(e.Arrived) {
			continue
		}
		part := e.Only(r.Kinds)
		part.Data = r.log.opts.Abridge(&part)
		loaded[i] = &record{stamp: e.stamp, Entry: part}
	}
}
