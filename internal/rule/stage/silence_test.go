package stage_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// shakeTask tests turbine 1's shake for 20 s of silence, and for values above 5.
func shakeTask(from sample.Time) *stage.Task {
	c := &plan.Condition{Read: []plan.Sensors{{Kind: shake}}, Clear: plan.Clear{For: second}, Tests: []plan.Test{
		{Severity: plan.Warn, Check: plan.Silent, For: 20 * second}, {Severity: plan.Alert, Check: plan.Above, High: 5},
	}}
	return stage.New(c, smallFleet(), 1, stage.Partition{Turbine: 1}, from)
}

// shaking is a value on each whole second from first to last.
func shaking(first, last sample.Time, value float64) *sample.Run {
	var points []sample.Point
	for t := first; t <= last; t++ {
		points = append(points, sample.Point{Time: epoch + t*second, Seq: uint64(t), Value: value})
	}
	return new(makeRun(shake, 0, [][]sample.Point{points}, 0, len(points)))
}

func wantEvents(t *testing.T, events []stage.Event, want ...string) {
	t.Helper()
	var got []string
	for _, e := range events {
		got = append(got, fmt.Sprint((e.Time-epoch).Seconds(), " ", e.Type, " ", e.Severity))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestSilenceCountsFromTheRulesStart(t *testing.T) {
	task := shakeTask(epoch - 35*second)
	task.InForceAt(epoch)
	wantEvents(t, task.Advance(epoch+200*second, nil), "20 raised warn")
}

func TestSilenceGoesByHearing(t *testing.T) {
	task := shakeTask(epoch)
	task.HearApart()
	task.Feed(1, shaking(1, 300, 0))
	task.Hear(1, shaking(1, 10, 9))
	task.Hear(2, shaking(11, 50, 0))
	task.Hear(1, shaking(100, 110, 9))
	wantEvents(t, task.Advance(epoch+200*second, nil), "30 raised warn", "101 cleared warn", "130 raised warn")
}

func TestDeafnessIsNoSilenceAndDropsNothing(t *testing.T) {
	task := shakeTask(epoch)
	task.HearApart()
	task.Deaf(sample.Group{Turbine: 1, Kind: shake}, sample.Span{From: epoch + 5*second, To: epoch + 500*second})
	wantEvents(t, task.Advance(epoch+600*second, nil), "520 raised warn")

	task = shakeTask(epoch)
	task.Deaf(sample.Group{Turbine: 1, Kind: shake}, sample.Span{From: epoch, To: epoch + 500*second})
	task.Feed(1, shaking(50, 50, 9))
	wantEvents(t, task.Advance(epoch+100*second, nil), "50 raised alert")
}

func TestAFaultThatLastsRingsAgainAfterEnd(t *testing.T) {
	task := shakeTask(epoch)
	task.Feed(1, shaking(1, 10, 9))
	events := task.Advance(epoch+5*second, nil)
	task.End(events[0].Key, epoch+5*second)
	wantEvents(t, task.Advance(epoch+10*second, events), "1 raised alert", "5.1 raised alert")
}

func TestWhatAbsentEdgesMayHaveHeardEndsAFaultButNoSilence(t *testing.T) {
	resumed := func(severity plan.Severity, value float64) []stage.Event {
		task, group := shakeTask(epoch), sample.Group{Turbine: 1, Kind: shake}
		task.HearApart()
		task.Resume(epoch+52*second, []stage.Episode{{Key: task.Sensors()[0], Severity: severity, Value: value}})
		task.Deaf(group, sample.Span{From: epoch + 40*second, To: epoch + 50*second})
		task.Feed(1, shaking(53, 60, 0)) // These came late.
		return task.Advance(epoch+65*second, nil)
	}
	wantEvents(t, resumed(plan.Alert, 9), "54 cleared alert")
	wantEvents(t, resumed(plan.Warn, 20))
}

func TestDeafnessJoinsNoFaultsOfABacklog(t *testing.T) {
	task := shakeTask(epoch)
	task.HearApart()
	task.Hear(1, shaking(1, 5, 0))
	task.Deaf(sample.Group{Turbine: 1, Kind: shake}, sample.Span{From: epoch + 5*second, To: epoch + 100*second})
	for _, run := range []*sample.Run{shaking(1, 49, 0), shaking(50, 50, 9), shaking(51, 69, 0), shaking(70, 70, 9), shaking(71, 100, 0)} {
		task.Feed(1, run)
	}
	wantEvents(t, task.Advance(epoch+200*second, nil), "50 raised alert", "52 cleared alert", "70 raised alert", "72 cleared alert", "120 raised warn")
}

func TestATestOfSilenceAloneShowsTheSameHoweverFarItAdvancesAtOnce(t *testing.T) {
	c := &plan.Condition{Read: []plan.Sensors{{Kind: shake}}, Clear: plan.Clear{For: second}, Tests: []plan.Test{{Severity: plan.Warn, Check: plan.Silent, For: 20 * second}}}
	advanced := func(to, step sample.Time) (*stage.Task, []stage.Event) {
		task := stage.New(c, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch)
		task.HearApart()
		for _, run := range []*sample.Run{shaking(1, 70, 1), shaking(71, 72, 2), shaking(300, 310, 3), shaking(311, 400, 4)} {
			task.Feed(1, run)
			task.Hear(1, run)
		}
		var events []stage.Event
		for at := step; at < to+step; at += step {
			events = task.Advance(epoch+min(at, to), events)
		}
		return task, events
	}
	for _, to := range []sample.Time{60 * second, 72*second + 50*ms, 250 * second, 305 * second, 350 * second} {
		slow, want := advanced(to, plan.Tick)
		if quick, got := advanced(to, to); !reflect.DeepEqual(got, want) || fmt.Sprint(quick.Probe(1)) != fmt.Sprint(slow.Probe(1)) {
			t.Errorf("at %v it gives %v and shows %v, want %v and %v", to, got, quick.Probe(1), want, slow.Probe(1))
		}
	}
	_, events := advanced(350*second, 350*second)
	wantEvents(t, events, "92 raised warn", "301 cleared warn")
}
