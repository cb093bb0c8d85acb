package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/sched"
)

// Snapshots have had more than their least share, so nothing but the live work can hold the recorder back.
func TestAStormsPastIsRecordedOnlyAfterItsAlerts(t *testing.T) {
	for _, class := range []sched.Class{sched.Live, sched.Upkeep} {
		story(t, func(f *farm) {
			f.stream(0, 69)
			free := f.machines["a"].Clog(f.t, sched.Snapshots)
			f.stream(69, 70)
			free()
			free = f.machines["a"].Clog(f.t, class)
			f.wantEverythingNow()
			time.Sleep(200 * time.Millisecond)
			if bytes := f.stages["a"].RecorderBytes(); (bytes == 0) != (class == sched.Live) {
				t.Errorf("beside work of the class %v, it has recorded %d bytes", class, bytes)
			}
			free()
			if f.stream(70, 75); f.stages["a"].RecorderBytes() == 0 {
				t.Error("after 5 s it has recorded nothing")
			}
		})
	}
}
