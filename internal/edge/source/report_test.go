package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// leaveHole has the channel pass ten seconds without their samples, on a farm that may be behind some other turbine.
func (f *farm) leaveHole(isBehind bool) sample.Span {
	f.stream(0, 20)
	f.stream(30, 40)
	if isBehind {
		f.stages["b"].Backlogs.Tell(mesh.Unread{2: {Kinds: sample.KindsOf(nacelle.Kind), From: f.at(0)}})
	}
	time.Sleep(100 * time.Millisecond)
	return f.span(20, 30)
}

// Tasks confirm nothing until AwaitReport has returned, so no answer depends on how long a report is put off.
func TestWhoeverAwaitsAReportThatIsPutOffLearnsOfItsLateSamples(t *testing.T) {
	for _, isBehind := range []bool{false, true} {
		for _, asksAfter := range []time.Duration{0, 100 * time.Millisecond, 240 * time.Millisecond, 400 * time.Millisecond} {
			story(t, func(f *farm) {
				hole := f.leaveHole(isBehind)
				f.machines["a"].Arrived(new(edgetest.Batch(1, hole)))
				came := time.Now()
				time.Sleep(asksAfter)
				told, err := f.stages["a"].AwaitReport(f.t.Context(), []int{1})
				if late, index := f.late(); err != nil || !late.Covers(hole) || told < index || time.Since(came) > time.Second/2 {
					t.Errorf("behind: %v. After %v, it was told of index %d (%v), and %v is listed at %d", isBehind, time.Since(came), told, err, late, index)
				}
			})
		}
	}
}

func TestMoreLateEntriesShareAReportWhileTheFarmIsBehind(t *testing.T) {
	story(t, func(f *farm) {
		hole, reports := f.leaveHole(true), map[uint64]bool{}
		for from := hole.From; from < hole.To; from += second / 5 {
			f.machines["a"].Arrived(new(edgetest.Batch(1, sample.Span{From: from, To: from + second/5})))
			time.Sleep(40 * time.Millisecond)
			_, index := f.late()
			reports[index] = true
		}
		time.Sleep(time.Second / 2)
		if late, _ := f.late(); !late.Covers(hole) || len(reports) > 12 {
			t.Errorf("%d reports in 2 s have listed %v", len(reports), late)
		}
	})
}

func TestTheMiddleOfABacklogIsReportedOnceASecond(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 20)
		f.stream(100, 110)
		hole, reports := f.span(20, 100), map[uint64]bool{}
		for from := hole.From; from < hole.To; from += second {
			f.machines["a"].Arrived(new(edgetest.Batch(1, sample.Span{From: from, To: from + second})))
			time.Sleep(40 * time.Millisecond)
			late, index := f.late()
			if reports[index] = true; from == hole.From+second && !late.Meets(hole) {
				t.Error("its start was not reported at once")
			}
		}
		time.Sleep(time.Second)
		if late, _ := f.late(); !late.Covers(hole) || len(reports) > 6 {
			t.Errorf("%d reports in 3.2 s have listed %v", len(reports), late)
		}
	})
}

// Every edge applies each.
func TestEachOfTenEdgesThatAreFarBehindReportsAboutOnceASecond(t *testing.T) {
	ten := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}
	storyOf(t, ten, func(f *farm) {
		hole, reports := f.leaveHole(true), map[uint64]bool{}
		for range 30 {
			f.machines["a"].Arrived(new(edgetest.Batch(1, sample.Span{From: sample.Now() - 4*second, To: sample.Now() - 3*second})))
			f.machines["a"].Arrived(new(edgetest.Batch(1, sample.Span{From: hole.From, To: hole.From + second/5})))
			time.Sleep(100 * time.Millisecond)
			_, index := f.late()
			reports[index], hole.From = true, hole.From+second/5
		}
		if len(reports) > 5 {
			t.Errorf("one of ten edges has made %d reports in 3 s", len(reports))
		}
	})
}
