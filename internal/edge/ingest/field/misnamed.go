package field

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// doubtMisnamed notes that a sample was refused under a name which its sensor or turbine no longer has.
// The old tag may now be some other signal's, so a value that has come under the new one stands.
func (w *Write) doubtMisnamed(p *Part, sensors []catalog.Sensor, t sample.Time) {
	for _, s := range sensors {
		if !w.index.cat.Kinds[s.Kind].OnChange || w.count >= MaxReadings {
			continue
		}
		dropped := w.index.dropped.KindAt[s.Kind]
		if p.misnamed {
			dropped = max(dropped, w.index.dropped.TurbineAt[p.entry.ID])
		}
		at := max(w.Arrived, dropped)
		if t != NoTime && dropped <= t {
			at = min(t, at)
		}
		w.count++
		p.add(s, series.Reading{Time: at + 1, Value: float64((at - dropped) / sample.Millisecond), Gateway: lastvalue.Misnamed, Mode: series.Doubt})
	}
}
