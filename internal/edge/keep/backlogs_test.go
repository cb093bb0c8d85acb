package keep

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestOnlyABacklogThatGainsOnTheClockIsCatchingUp(t *testing.T) {
	const length = 500 * sample.Millisecond
	for name, c := range map[string]struct {
		late, every sample.Time
		want        int
	}{
		"a backlog":            {sample.Minute, length / 10, 19},
		"a source that's late": {sample.Minute, length, 0},
		"a fast clock":         {0, length / 10, 0},
	} {
		var b backlogs
		gained := 0
		for n := range sample.Time(20) {
			for turbine := range 2 {
				end := sample.Hour + n*length
				e := log.Entry{Span: sample.Span{From: end - length, To: end}, Arrived: sample.Hour + c.late + n*c.every}
				if b.gains(laneID{turbine: turbine}, &e) {
					gained++
				}
			}
		}
		if gained != 2*c.want {
			t.Errorf("%s: %d entries of two lanes gained, want %d", name, gained, 2*c.want)
		}
	}
}
