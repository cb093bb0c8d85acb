package field

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A failure that nothing dates is a backlog's if it is followed at once by a later sample which is old itself.
// A read of the failure's time doesn't have that sample, so the failure is marked.

// failure is a sensor's last report, which nothing has dated.
type failure struct {
	series.Reading
	arrived sample.Time
}

// markHistory marks those of a kind. One of the write before is logged again, with the mark.
func (t *turbine) markHistory(p *Part, kind sample.KindID, arrived sample.Time) {
	changes := p.readings[kind]
	if len(changes) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.failures) == 0 && !slices.ContainsFunc(changes, func(r series.Reading) bool { return r.Quality != 0 }) {
		return
	}
	next, last := map[uint16]sample.Time{}, map[uint16]series.Reading{}
	for i := range slices.Backward(changes) {
		r := &changes[i]
		if !r.IsGatewaysChange() {
			continue
		}
		if r.Quality != 0 && !r.IsDelayed(arrived) && next[r.Sensor] > r.Farm() {
			r.Traits |= lastvalue.Replayed
		}
		if _, isFollowed := last[r.Sensor]; !isFollowed {
			last[r.Sensor] = *r
		}
		if arrived-r.Farm() > records.OnTime {
			next[r.Sensor] = max(next[r.Sensor], r.Farm())
		}
	}
	for _, sensor := range slices.Sorted(maps.Keys(last)) {
		of, r := reporter{p.gateway, records.SensorOf(kind, sensor)}, last[sensor]
		if before := t.failures[of]; arrived-before.arrived <= records.OnTime && next[sensor] > before.Farm() {
			before.Traits |= lastvalue.Replayed
			p.readings[kind] = append(p.readings[kind], before.Reading)
		}
		delete(t.failures, of)
		if _, isDated := r.Sent(); r.Quality != 0 && !isDated && arrived-r.Farm() > records.OnTime {
			t.failures[of] = failure{r, arrived}
		}
	}
}
