package field

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A periodic sample that is refused leaves a gap, which its rate shows. A change leaves no trace, so
// its refusal is logged: the sensor's last value no longer holds.

// A time outside these years is in the wrong unit.
const year1990, year2200 = 631_152_000 * sample.Second, 7_258_118_400 * sample.Second

// loss is a refused change.
type loss struct {
	sensor catalog.Sensor
	time   sample.Time // Source time, or NoTime.
	place  int         // How many readings of its kind came before it.
	leg    series.Leg  // Zero unless only that one of a twin's two may lack it.
	// followed says that the part has a later sample of the sensor.
	followed bool
}

// RefuseSample refuses what was sent for a name or tag, with a source time or NoTime.
func (w *Write) RefuseSample(place int, p *Part, name []byte, t sample.Time, err error) {
	w.RefuseAll(place, Malformed, err, func() { w.Add(place, p, name, Reading{Time: t}) })
}

// RefuseAll refuses a line, record or message. It calls add, which adds as much of that as can be made out. None of it is kept or counted.
func (w *Write) RefuseAll(place int, reason string, err error, add func()) {
	w.Refuse(place, reason, err.Error)
	wasRefusing := w.refusing
	w.refusing = true
	add()
	w.refusing = wasRefusing
}

// isLikely reports whether a source time is in the right unit. A clock that began in 1970 needs an admin's offset to show that.
func (w *Write) isLikely(p *Part, s catalog.Sensor, t sample.Time) bool {
	if t >= year1990 {
		return t <= year2200
	}
	t += offsetAt(w.in.Sink.Clocks(p.entry.ID), idOf(s), t)
	return t >= year1990 && t <= w.Arrived+sample.Hour
}

func idOf(s catalog.Sensor) records.SensorID { return records.SensorOf(s.Kind, uint16(s.Index)) }

// lose notes that a sample is not kept.
func (w *Write) lose(p *Part, s catalog.Sensor, t sample.Time, leg series.Leg) {
	if !w.index.cat.Kinds[s.Kind].OnChange {
		return
	}
	if t != NoTime && !w.isLikely(p, s, t) {
		t = NoTime
	}
	if len(p.losses) < MaxReadings {
		w.count++
		p.losses = append(p.losses, loss{sensor: s, time: t, place: len(p.readings[s.Kind]), leg: leg})
	}
}

// datedLosses gives a time to each loss that has none, from the sensor's next sample if the part has one. Call it before the readings are sorted.
func (p *Part) datedLosses() []loss {
	next := map[catalog.Sensor]sample.Time{}
	seenFrom := map[sample.KindID]int{}
	for i := range slices.Backward(p.losses) {
		l := &p.losses[i]
		readings := p.readings[l.sensor.Kind]
		end, seen := seenFrom[l.sensor.Kind]
		if !seen {
			end = len(readings)
		}
		for _, r := range slices.Backward(readings[l.place:end]) {
			if r.IsSample() {
				next[catalog.Sensor{Kind: l.sensor.Kind, Index: int(r.Sensor)}] = r.Time
			}
		}
		seenFrom[l.sensor.Kind] = l.place
		if t, follows := next[l.sensor]; follows {
			l.followed = true
			switch l.time {
			case NoTime:
				l.time = t - sample.Millisecond
			case t: // The sample came after it, so the loss is not of a later change.
				l.time--
			}
		}
	}
	return p.losses
}

// addLosses adds a Lost notice for each loss, at its farm time.
func (p *Part) addLosses(losses []loss, clocks []records.Clock, arrived sample.Time) {
	for _, l := range losses {
		t := arrived
		if l.followed {
			t-- // It is not about the samples that came with it.
		}
		if l.time != NoTime {
			t = min(t, l.time+offsetAt(clocks, idOf(l.sensor), l.time))
		}
		p.addLegsNotice(l.sensor, series.Lost, t, 0, l.leg)
	}
}
