//go:build known

package simulation

import (
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// See stage-1 in known/INDEX.txt. Computing takes no time here, so tasks make all the reviews that an edge with time to spare would.
// The limit is twice that of a backlog whose frontier is parked.
func TestKnownABlackoutsBacklogIsJudgedAboutOnce(t *testing.T) {
	const sensors, outage, calm, most = 14, 2 * minute, 40 * second, 11
	var decodes atomic.Int64
	series.Decodes = &decodes
	t.Cleanup(func() { series.Decodes = nil })
	var counts [4]int64
	play(t, inStages(outage), func(r *run) {
		for i, at := range []sample.Time{-calm, 0, outage, outage + 3*calm} {
			r.at(stagesBeginAt+at, func() { counts[i] = decodes.Load() })
		}
	}, func(r *run) {
		if each := float64(counts[3]-counts[2]-3*(counts[1]-counts[0])) / (sensors * 10 * outage.Seconds()); each > most {
			r.Errorf("each sample of the backlog was decoded %.0f times", each)
		}
	})
}
