package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Snapshots also have the kinds that no rule reads. There are many of those, so one Jump watches all of a turbine's,
// and goes by each kind's first sensor. The zero Jump is ready for that.

// AddUnread is Add for an entry's periodic kinds, where shapeOf gives a shape.
func (j *Jump) AddUnread(e *log.Entry, shapeOf func(sample.KindID) (Shape, bool), now sample.Time, isFast, mayMove bool) {
	if !j.begin(e, now, isFast) {
		return
	}
	for kind, section := range e.FieldSections {
		shape, isUnread := shapeOf(kind)
		if !isUnread || shape.OnChange {
			j.forgetKind(kind)
			continue
		}
		if missing := int(kind) + 1 - len(j.sensors); missing > 0 {
			j.sensors = append(j.sensors, make([]course, missing)...)
		}
		c := &j.sensors[kind]
		c.period = shape.Period
		for in := openBody(log.SectionBody(section)); in.next() && in.Sensor == 0; {
			j.gather(c, &in.Reading, e.Arrived, now)
		}
		j.flush(now)
	}
	j.end(now, mayMove)
}

// forgetKind is for one that another watch may have taken over.
func (j *Jump) forgetKind(kind sample.KindID) {
	if int(kind) < len(j.sensors) {
		j.sensors[kind] = course{}
	}
}
