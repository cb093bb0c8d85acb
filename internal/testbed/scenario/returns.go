package scenario

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// ReturnFigures are those of a story in which some farms lose their links, and return.
type ReturnFigures struct {
	// StayedP99 is of the lone pictures of the other farms.
	StayedP99 float64 `json:"stayed_picture_p99_s,omitempty"`
	// LastRecord runs from a farm's return until all the pictures that were waiting are complete. OverFloor
	// leaves out what its link needs for the payload that came meanwhile. Each is of the farm where it is longest.
	LastRecord float64 `json:"returned_last_record_s,omitempty"`
	OverFloor  float64 `json:"returned_over_floor_s,omitempty"`
}

func returnFigures(rec *record.Run, l *launch.Layout, alerts []*record.Alert) (f ReturnFigures) {
	catchingUp := map[int]sample.Span{}
	for _, fault := range rec.Faults {
		if fault.Type == story.LinkDown && !fault.To.IsZero() {
			catchingUp[fault.Farm] = sample.Span{From: sample.At(fault.To), To: sample.At(fault.To)}
		}
	}
	if len(catchingUp) == 0 {
		return f
	}
	var stayed []float64
	for _, a := range alerts {
		span, left := catchingUp[a.Farm]
		switch {
		case !left && a.Class == story.Single:
			stayed = append(stayed, since(windowEnd(a), a.Complete))
		case !left, sample.At(windowEnd(a)) > span.From:
		case a.Complete.IsZero():
			f.LastRecord, f.OverFloor = Never, Never
		default:
			catchingUp[a.Farm] = sample.Span{From: span.From, To: max(span.To, sample.At(a.Complete))}
		}
	}
	if stayed != nil {
		_, f.StayedP99, _ = spread(stayed)
	}
	received := payloadsOf(rec)
	for farm, span := range catchingUp {
		if !span.Empty() {
			floor := 8*received.during(farm, span)/lineRate(rec, l, farm, span) + oneWay(l, farm).Seconds()
			f.LastRecord, f.OverFloor = max(f.LastRecord, round(span.Len().Seconds())), max(f.OverFloor, round(span.Len().Seconds()-floor))
		}
	}
	return f
}
