package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// checkMarkers checks that markers brought all of a complete picture's window, on every channel and at every step.
func (c *checker) checkMarkers(subject any, a *alert, p *api.Picture) {
	if p.Alert.State != api.Complete {
		return
	}
	way, groups := &p.Provenance, c.spread(p.Raw)
	if listed := len(way.Channels) + way.ChannelsOmitted; listed != len(groups) {
		c.broken(MarkersFixTheCut, subject, "is complete, and has %d channels for %d groups of streams", listed, len(groups))
	}
	for _, channel := range way.Channels {
		g := group{channel.Farm, channel.Turbine, channel.Kind}
		var marked sample.Spans
		for _, m := range channel.Markers {
			if m.By != "" {
				marked = marked.Add(spanOf(m.Span))
			}
		}
		if unmarked := groups[g].Minus(marked); len(unmarked) > 0 {
			c.broken(MarkersFixTheCut, subject, "is complete, and no marker brought %v %s", g.stream(0), between(unmarked[0]))
		}
	}
	for step := 1; step <= len(a.rule.plan.Steps); step++ {
		if !slices.ContainsFunc(way.Seals, func(s api.Seal) bool { return s.Step == step && s.By != "" && !s.Rebuilt }) {
			c.broken(MarkersFixTheCut, subject, "is complete, and no marker passed step %d", step)
		}
	}
}

// checkNumbering checks that a picture says whose sequence numbers are windsnap's.
// The download may be later, and have groups of which the picture still awaited everything.
func (c *checker) checkNumbering(subject any, p *api.Picture, groups map[group]sample.Spans, d *download) {
	said := map[[2]int][]int{}
	for _, n := range p.Numbered {
		turbine := [2]int{n.Farm, n.Turbine}
		said[turbine] = append(said[turbine], n.Kinds...)
	}
	awaited := map[group]bool{}
	for _, m := range p.Missing {
		g := groupOf(m.Stream)
		if due := groups[g]; m.Open && m.Stream.Step == 0 && len(due) > 0 && m.Count == c.cat.Kinds[g.kind].Count {
			awaited[g] = awaited[g] || len(due.Minus(sample.Spans{spanOf(m.Span)})) == 0
		}
	}
	for g := range groups {
		if c.protocol(g) == sim.Batch || awaited[g] || slices.Contains(said[[2]int{g.farm, g.turbine}], g.kind) {
			continue
		}
		if _, hasSamples := d.whole[g]; hasSamples {
			c.broken(Contiguous, subject, "does not say that the numbers of %v are windsnap's", g.stream(0))
		}
	}
}
