package ontrends

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	// mostHoles of one group are named one by one.
	mostHoles = 4
	// wholeShare of its usual samples make a period whole. Clocks and polls lose a few.
	wholeShare = 0.98
)

// Holes has, by group, the times in which a sensor that a job reads lacked samples.
type Holes map[sample.Group]sample.Spans

// wholeness follows one sensor's rows, by rising time.
type wholeness struct {
	declared, most float64 // Samples in a period. A sensor may always send fewer than is declared.
	isWhole        []bool
}

func (in *input) newWholeness(holder int, kind sample.KindID) wholeness {
	hz := in.Catalog.Hz(in.Catalog.Farm(in.Farm).Turbine(holder), kind)
	if in.Catalog.Kinds[kind].OnChange {
		hz = 1
	}
	return wholeness{declared: hz * trend.Step.Seconds(), isWhole: make([]bool, in.To-in.From)}
}

func (w *wholeness) note(at int, s trend.Stat) {
	if w.isWhole[at] = s.Count > 0; s.Imported || s.Count == 0 {
		return
	}
	usual, count := w.declared, float64(s.Count)
	if w.most > 0 {
		usual = min(usual, w.most)
	}
	w.isWhole[at], w.most = count+1 >= wholeShare*usual, max(w.most, count)
}

// add notes the periods from one on that are neither whole nor behind a closed gate.
func (h Holes) add(g sample.Group, from trend.Period, isWhole []bool, gate []closure) {
	if h == nil {
		return
	}
	var spans sample.Spans
	for at := range isWhole {
		switch span, n := (from + trend.Period(at)).Span(), len(spans); {
		case isWhole[at] || gate[at].isClosed():
		case n > 0 && spans[n-1].To == span.From:
			spans[n-1].To = span.To
		default:
			spans = append(spans, span)
		}
	}
	h[g] = h[g].Union(spans)
}

// Without lists those of the job's Holes that could change an alert's value, or have raised it earlier.
func (j Job) Without(a *Alert) (skips []records.Skip) {
	part := Causes(j.Condition, j.Catalog, j.Farm, a.Key, a.Period.End())
	bears := sample.Span{From: part.Span.From - (Hold(j.Condition) + 1).Start() - 1, To: part.Span.To - 1}
	for _, g := range part.Groups(j.Catalog) {
		holes := j.Holes[g].Clip(bears)
		if len(holes) > mostHoles {
			holes = sample.Spans{holes[0].Hull(holes[len(holes)-1])}
		}
		for _, span := range holes {
			skips = append(skips, records.Skip{Group: g, Span: span})
		}
	}
	return skips
}
