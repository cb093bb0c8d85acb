package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
)

// sendOldBacklog sends what a gateway has kept since before the farm began, at four times the clock's pace, with a stall every 20 s of it.
// Its lag passes through each stall's again, which calls for a look.
func (f *farm) sendOldBacklog(from, length sample.Time) {
	for s := from; s < from+length; s++ {
		f.sendLively("c", s, s+1)
		if time.Sleep(150 * time.Millisecond); s%20 == 0 {
			time.Sleep(3 * time.Second)
		}
	}
}

// The counts are of both primaries, with their feeds and watches, and of each log that a look asks.
func TestLooksAtAnOldBacklogReadEachSampleAboutOnce(t *testing.T) {
	const mostDecodes, mostBytes = 10, 50
	work := counted(t)
	for _, length := range []sample.Time{40, 400} {
		story(t, func(f *farm) {
			f.runUntil(1)
			work.take()
			f.sendOldBacklog(-1500, length)
			f.machines["a"].Stop()
			f.Evict("a")
			f.route("b", "c")
			f.sendOldBacklog(-1500+length, length)
			samples := int64(2 * length * second / edgetest.Period)
			if decodes, bytes := work.decodes.Load()/samples, work.bytes.Load()/samples; decodes > mostDecodes || bytes > mostBytes {
				t.Errorf("each of %d samples cost %d decodes, and %d bytes read", samples, decodes, bytes)
			}
		})
	}
}
