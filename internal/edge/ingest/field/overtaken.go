package field

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// VoidOvertaken takes back the samples that edges have made of a sensor's old value, and dated after a change.
// made is the source time of one of those. Other edges may go on making them until they have the change too.
func (w *Write) VoidOvertaken(p *Part, name []byte, change Reading, made sample.Time) {
	const othersHaveItWithin = sample.Second
	clocks := w.in.turbine(p.entry.ID).currentClocks()
	var room [2]catalog.Sensor
	for _, s := range w.sensorsFor(room[:0], p, name, change) {
		if p.rows[s.Kind].OnChange {
			continue
		}
		r := series.Reading{Time: change.Time, Value: change.Value, Quality: p.rows[s.Kind].QualityOf(change.Value, change.Quality), Sensor: uint16(s.Index)}
		r.Offset = offsetAt(clocks, idOf(s), r.Time)
		span := instant(r.Farm()).Hull(instant(made + offsetAt(clocks, idOf(s), made)))
		span.To = min(max(span.To, w.Arrived)+othersHaveItWithin, r.Farm()+series.MostOvertaken)
		w.parking.entries = append(w.parking.entries, series.VoidOvertaken(p.entry.ID, s.Kind, r, span, w.Arrived))
	}
}
