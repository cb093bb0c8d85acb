package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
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

// A lane's move calls for looks. The counts have the new primary's feed too, which begins with 30 s.
func TestALookAtABacklogBesideLiveSamplesDatesNothing(t *testing.T) {
	work := counted(t)
	for length, mostDecodes := range map[sample.Time]int64{30: 15, 300: 5} {
		story(t, func(f *farm) {
			for s := range sample.Time(10) {
				f.runUntil(s + 1)
				f.sendLively("c", s, s+1)
			}
			for s := length + 10; s < 2*length+30; s++ {
				f.runUntil(s + 1)
				f.sendLively("c", s, s+1)
				if time.Sleep(100 * time.Millisecond); s < 2*length+10 {
					f.sendLively("c", s-length, s-length+1)
				}
				if s == 2*length {
					work.take()
					f.Apply(state.Command{Report: &state.Report{Edge: "a", Undated: []state.Undated{
						{Group: nacelle, Hole: f.span(10, length+10), Until: f.at(s + 60), Settled: f.at(length + 10), Reached: f.at(10), Arrived: f.at(s)},
					}}})
					f.machines["a"].Stop()
					f.Evict("a")
					f.route("b", "c")
				}
			}
			samples := int64(2 * length * second / edgetest.Period)
			if decodes := work.decodes.Load() / samples; decodes > mostDecodes {
				t.Errorf("each of %d samples cost %d decodes", samples, decodes)
			}
		})
	}
}
