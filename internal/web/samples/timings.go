package samples

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// timingsOf lists a picture's timings. A turbine's kinds share an entry if their spans begin and end within a second of each other.
func timingsOf(pic *assemble.Picture) (list []api.Timing) {
	type entry struct {
		first assemble.Caveat
		// Its members' spans begin and end between those of these two.
		inner, outer sample.Span
		index        int
	}
	near := func(a, b sample.Span) bool {
		return max(a.From-b.From, b.From-a.From, a.To-b.To, b.To-a.To) <= sample.Second
	}
	entries := map[[2]int][]entry{}
	for _, c := range pic.Caveats {
		if c.Timing == "" {
			continue
		}
		turbine := [2]int{c.Place.Farm, c.Place.Turbine}
		i := slices.IndexFunc(entries[turbine], func(e entry) bool {
			return e.first.Timing == c.Timing && e.first.Stall == c.Stall && near(e.inner, c.Span) && near(e.outer, c.Span)
		})
		if i < 0 {
			i, entries[turbine] = len(entries[turbine]), append(entries[turbine], entry{c, c.Span, c.Span, len(list)})
			list = append(list, api.Timing{Farm: c.Place.Farm, Turbine: c.Place.Turbine, Span: serve.SpanOf(c.Span), Timing: string(c.Timing)})
		}
		e := &entries[turbine][i]
		e.inner, e.outer = sample.Span{From: max(e.inner.From, c.Span.From), To: min(e.inner.To, c.Span.To)}, e.outer.Hull(c.Span)
		t := &list[e.index]
		t.Sensors = append(t.Sensors, api.Sensors{Kind: int(c.Place.Kind), First: c.First + 1, Count: c.Count})
		t.After, t.Through, t.LagNS = min(t.After, api.Time(c.Span.From)), max(t.Through, api.Time(c.Span.To)), max(t.LagNS, int64(c.Lag))
		if !c.Stall.Empty() {
			t.Stall = new(serve.SpanOf(c.Stall))
		}
	}
	for i := range list {
		t := &list[i]
		t.Detail = fmt.Sprintf("The samples %s.", api.TimingWords(t.Timing, t.LagNS))
		if t.Stall != nil {
			t.Detail += fmt.Sprintf(" Their edge had stood still, so they may have come at any time from %s to %s.", t.Stall.After, t.Stall.Through)
		}
	}
	return list
}
