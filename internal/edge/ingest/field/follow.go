package field

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// slowestSign is the lowest rate, in hertz, at which a kind's samples show that their gateway is alive.
const slowestSign = 0.5

// mostOrigins is how many an edge remembers for one turbine.
const mostOrigins = 1024

// origin is a gateway that sends for a turbine, or a source behind one.
type origin struct {
	lastvalue.Origin
	followed sample.Time // When a Follow notice was last kept.
	version  int         // Of the catalogue then, or at the last Unfollow. A later one may have more kinds to tell.
	told     sample.Time // The end of the last sign of life that went to all report-on-change kinds.
	// signs is the kinds that have shown it to be alive, under any catalogue. beats says that heartbeats have.
	signs sample.Kinds
	beats bool
	// live is the arrivals of its latest periodic samples that all came on time, with no pause.
	live     sample.Span
	pulse    pulse
	sending  sending
	reported reported
}

// noteSigns takes what it has sent at one go, and reports whether that shows it to be alive.
func (o *origin) noteSigns(cat *catalog.Catalog, t *catalog.Turbine, periodic []sample.KindID, beats bool) bool {
	isAlive := beats
	o.beats = o.beats || beats
	for _, kind := range periodic {
		if cat.Hz(t, kind) < slowestSign {
			continue
		}
		if isAlive = true; !o.signs.Has(kind) {
			o.signs = o.signs.Or(sample.KindsOf(kind))
		}
	}
	return isAlive
}

// noteLive takes an entry of its periodic samples.
func (o *origin) noteLive(e *log.Entry) {
	if e.Arrived-e.Span.From > records.OnTime || e.Arrived-o.live.To > series.AliveGap {
		o.live.From = e.Arrived
	}
	o.live.To = e.Arrived
}

// hasCaughtUp reports whether it has been live for so long that it has no backlog left, and nothing to resend.
func (o *origin) hasCaughtUp(now sample.Time) bool {
	return o.live.Len() >= 10*sample.Second && now-o.live.To <= records.OnTime
}

// tellsAll reports whether a sign of life is the first of its second, or lies elsewhere than the last.
func (o *origin) tellsAll(span sample.Span) bool {
	if span.From >= o.told-sample.Second && span.To/sample.Second == o.told/sample.Second {
		return false
	}
	o.told = span.To
	return true
}

// isSign reports whether a catalogue has a kind's samples show that their gateway is alive.
func isSign(cat *catalog.Catalog, t *catalog.Turbine, kind sample.KindID) bool {
	return cat.Has(t, kind) && !cat.Kinds[kind].OnChange && cat.Hz(t, kind) >= slowestSign
}

// unfollow returns the notice that is due if imports have left the origin nothing that shows it to be alive.
// It is for a part that has no sign, and these periodic kinds.
func (o *origin) unfollow(w *Write, p *Part, periodic []sample.KindID) (notice lastvalue.Notice, due bool) {
	if o.version == w.index.cat.Version || o.beats {
		return notice, false
	}
	sent := slices.AppendSeq(slices.Clone(periodic), o.signs.All())
	if len(sent) == 0 && len(w.index.eras) > 1 { // This edge doesn't know what it used to send, which may be all that is no longer a sign.
		for kind := range sample.KindID(len(p.index.cat.Kinds)) {
			if !isSign(p.index.cat, p.entry, kind) {
				sent = append(sent, kind)
			}
		}
	}
	hasSign := func(cat *catalog.Catalog) bool {
		t := cat.Farm(w.in.Farm).Turbine(p.entry.ID)
		return t != nil && slices.ContainsFunc(sent, func(kind sample.KindID) bool { return isSign(cat, t, kind) })
	}
	if hasSign(p.index.cat) {
		return notice, false
	}
	// Another edge may have heard of a sign that remains. Its notices since the import stand.
	through := o.followed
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
	lastSign := o.told
	if lastSign == 0 {
		lastSign = through - series.AliveGap
	}
	return lastvalue.Notice{Kind: lastvalue.Unfollow, Origin: o.Origin, From: through + sample.Millisecond, Time: max(first-series.AliveGap, lastSign)}, true
}
