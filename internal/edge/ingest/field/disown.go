package field

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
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

// Logged returns the part of a span of source times in which some sensors have samples that count, by their entries and source times.
// isWhole is false if others may be on edges that are away.
func (w *Write) Logged(ctx context.Context, p *Part, names [][]byte, times sample.Span, counts func(e *log.Entry, at sample.Time) bool) (logged sample.Span, isWhole bool) {
	sensors, clocks := map[sample.KindID][]uint16{}, w.in.turbine(p.entry.ID).currentClocks()
	query := log.Query{Turbine: p.entry.ID, Span: sample.Span{From: min(times.From, w.Arrived), To: sample.Forever}}
	for _, name := range names {
		for _, s := range w.sensorsFor(nil, p, name, Reading{Time: times.From + 1}) {
			sensors[s.Kind], query.Kinds = append(sensors[s.Kind], uint16(s.Index)), query.Kinds.Or(sample.KindsOf(s.Kind))
			query.Span.From = min(query.Span.From, times.From+offsetAt(clocks, idOf(s), times.From+1))
		}
	}
	if len(sensors) == 0 {
		return sample.Span{}, true
	}
	ctx, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	entries, isWhole := w.in.Sink.GatherWhole(ctx, query)
	for kind, list := range sensors {
		logged = logged.Hull(series.TimesOf(entries, kind, list, times, counts))
	}
	return logged, isWhole
}
