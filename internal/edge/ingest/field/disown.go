package field

import (
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Disown makes some sensors' samples bad whose source times are in a span, since they may be another sensor's.
func (w *Write) Disown(p *Part, names [][]byte, times sample.Span) {
	sensors, clocks := map[sample.KindID][]uint16{}, w.in.turbine(p.entry.ID).currentClocks()
	var dated sample.Span
	for _, name := range names {
		for _, t := range [...]sample.Time{times.From + 1, times.To} {
			for _, s := range w.sensorsFor(nil, p, name, Reading{Time: t}) {
				if sensors[s.Kind] = append(sensors[s.Kind], uint16(s.Index)); w.isLikely(p, s, t) {
					dated = dated.Hull(instant(t + offsetAt(clocks, idOf(s), t)))
				}
			}
		}
	}
	for kind, list := range sensors {
		shape := series.Shape{Kind: kind, OnChange: w.index.cat.Kinds[kind].OnChange}
		w.parking.entries = append(w.parking.entries, series.Disown(p.entry.ID, shape, list, times, dated, w.Arrived))
	}
}
