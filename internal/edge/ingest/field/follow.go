package field

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// slowestSign is the lowest rate, in hertz, at which a kind's samples show that their gateway is alive.
const slowestSign = 0.5

// gateway is one of those that send for a turbine.
type gateway struct {
	followed sample.Time // When a Follow notice was last kept.
	version  int         // Of the catalogue then, or at the last Unfollow. A later one may have more kinds to tell.
	told     sample.Time // The end of the last entry that spoke for all report-on-change kinds.
	// signs is the kinds that have shown it to be alive, under any catalogue.
	signs sample.Kinds
}

func (g *gateway) noteSigns(kinds []sample.KindID) {
	for _, kind := range kinds {
		if !g.signs.Has(kind) {
			g.signs = g.signs.Or(sample.KindsOf(kind))
		}
	}
}

// isSign reports whether a catalogue has a kind's samples show that their gateway is alive.
func isSign(cat *catalog.Catalog, t *catalog.Turbine, kind sample.KindID) bool {
	return cat.Has(t, kind) && !cat.Kinds[kind].OnChange && cat.Hz(t, kind) >= slowestSign
}

// unfollow returns the notice that is due if imports have left the gateway nothing that shows it to be alive.
// It is for a part that has no sign, and these periodic kinds.
func (g *gateway) unfollow(w *Write, p *Part, periodic []sample.KindID) (notice series.Reading, due bool) {
	if g.version == w.index.cat.Version {
		return notice, false
	}
	sent := slices.AppendSeq(slices.Clone(periodic), g.signs.All())
	hasSign := func(cat *catalog.Catalog) bool {
		t := cat.Farm(w.in.Farm).Turbine(p.entry.ID)
		return t != nil && slices.ContainsFunc(sent, func(kind sample.KindID) bool { return isSign(cat, t, kind) })
	}
	if hasSign(p.index.cat) {
		return notice, false
	}
	// Another edge may have heard of a sign that remains. Its notices since the import stand.
	through := g.followed
	for _, e := range w.index.eras {
		if e.through != sample.Forever && hasSign(e.cat) {
			through = max(through, e.through)
		}
	}
	if through == 0 {
		return notice, false
	}
	// It bridges the pause before these samples, as a sign would have, and none before the last sign.
	first := w.Arrived
	for _, kind := range periodic {
		for i := range p.readings[kind] {
			first = min(first, p.readings[kind][i].Farm())
		}
	}
	lastSign := g.told
	if lastSign == 0 {
		lastSign = through - series.AliveGap
	}
	return series.UnfollowNotice(p.gateway, max(first-series.AliveGap, lastSign), through), true
}
