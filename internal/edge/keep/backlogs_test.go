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

func TestLiveEntriesHaveAProcessorOnlyWhileABacklogGainsBetweenThem(t *testing.T) {
	const every = 100 * sample.Millisecond
	for name, c := range map[string]struct {
		first, step sample.Time // Of the old entries, which come once a second.
		through     int         // The second by which that has ended.
	}{
		"a backlog from before this edge heard the lane": {-sample.Minute, 5 * sample.Second, 17},
		"a second gateway that is steadily late":         {-10 * sample.Second, sample.Second, 3},
	} {
		var b backlogs
		send := func(now, end, length sample.Time) bool {
			e := &log.Entry{Form: log.Field, Span: sample.Span{From: end - length, To: end}, Arrived: now}
			_, has := b.mayWaitBehind(laneID{}, e, patient, b.gains(laneID{}, e))
			return has
		}
		for n := range 300 {
			now := sample.Hour + sample.Time(n)*every
			if has, want := send(now, now, every), n > 0 && n < 10*c.through; has != want {
				t.Fatalf("%s: the live entry after %v s has one: %t", name, (now - sample.Hour).Seconds(), has)
			}
			if old := sample.Hour + c.first + sample.Time(n/10)*c.step; n%10 == 0 && old < now {
				send(now, old, c.step)
			}
		}
	}
}
