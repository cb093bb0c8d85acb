package series_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

const twinsBegan = 1_800_000_000 * sample.Second

// legOfASwitch returns what one edge logs of a source that is dark from 20 to 50 s, and whose switch changes at 15 s.
// arrival gives that of each second's message, or zero if it is lost.
func legOfASwitch(taker uint64, hasBeats bool, arrival func(second int) int) (entries []log.Entry) {
	for second := range 60 {
		at, arrived := twinsBegan+sample.Time(second)*sample.Second, twinsBegan+sample.Time(arrival(second))*sample.Second
		add := func(flags log.Flags, span sample.Span, readings ...series.Reading) {
			entries = append(entries, log.Entry{
				ID: log.NewID(taker, uint64(len(entries)+1)), Form: log.Field, Flags: flags, Arrived: arrived, Span: span, Kinds: sample.KindsOf(0),
				Data: log.AppendSection(nil, 0, series.AppendReadings(nil, readings)),
			})
		}
		origin, span := lastvalue.Origin{Gateway: 7}, sample.Span{From: at - 1, To: at}
		if arrival(second) == 0 || second == 0 || 20 < second && second < 50 {
			continue
		}
		if second == 1 || second == 15 || second == 50 {
			change := series.Reading{Time: at, Value: float64(second % 2), Gateway: 7}
			change.SetLeg(series.LegOf(uint32(taker)))
			add(log.Changes, span, change, series.NoticeOf(lastvalue.Notice{Kind: lastvalue.Follow, Origin: origin, Time: at}))
		}
		if hasBeats {
			span = sample.Span{From: arrived - 1, To: arrived}
		}
		sign := series.SignOfLife(origin, 0, span)
		if hasBeats {
			sign.SetBeat(at)
		}
		add(0, span, sign)
	}
	return entries
}

// secondsHeard returns those in which the switch is heard, of what a primary logs of two legs.
func secondsHeard(legs ...[]log.Entry) (seconds []int) {
	entries := slices.Concat(legs...)
	slices.SortStableFunc(entries, func(a, b log.Entry) int { return cmp.Compare(a.Arrived, b.Arrived) })
	var life series.ShownLife
	for i := range entries {
		entries[i] = *life.Take(&entries[i], sample.KindsOf(0))
	}
	stretch := series.Read(entries, series.Shape{Sensors: 1, Period: sample.Second, OnChange: true}, sample.Span{From: twinsBegan, To: twinsBegan + 50*sample.Second - 1}, true)
	for run := range sample.Runs(stretch.Hearings()) {
		for row := range run.Count {
			seconds = append(seconds, int((run.Rows(row, row+1).Start-twinsBegan)/sample.Second))
		}
	}
	return seconds
}

func TestALaggingLegShowsNoLifeOfASwitchUnlessItIsFirst(t *testing.T) {
	onTime := func(second int) int { return second }
	for _, hasBeats := range []bool{false, true} {
		alone := slices.Max(secondsHeard(legOfASwitch(1, hasBeats, onTime)))
		for name, arrival := range map[string]func(int) int{
			"it lags":    func(second int) int { return second + 12 },
			"it is held": func(second int) int { return max(second, 35) },
		} {
			late := legOfASwitch(2, hasBeats, arrival)
			if got := slices.Max(secondsHeard(legOfASwitch(1, hasBeats, onTime), late)); got != alone {
				t.Errorf("%s, with heartbeats %v: it is last heard at %d s, want %d", name, hasBeats, got, alone)
			}
			cutOff := legOfASwitch(1, hasBeats, func(second int) int { return second * max(0, min(1, 10-second)) })
			if got := slices.Max(secondsHeard(cutOff, late)); got < arrival(20) {
				t.Errorf("%s, with heartbeats %v, and the other stops: it is last heard at %d s", name, hasBeats, got)
			}
		}
	}
}

// Each leg's edge has restarted, so its own first run looks like the other's.
func TestATwinsClockThatStepsBackIsHeardAfterItsEdgesHaveRestarted(t *testing.T) {
	for _, restart := range []int{48, 70} {
		var life series.ShownLife
		for second := range 120 {
			arrived := twinsBegan + sample.Time(second)*sample.Second
			span, isHeard := sample.Span{From: arrived - 1, To: arrived}, false
			sign := series.SignOfLife(lastvalue.Origin{Gateway: 7}, 0, span)
			sign.SetBeat(arrived - sample.Time(50*min(1, second/60))*sample.Second)
			for leg := range 2 {
				e := &log.Entry{
					ID: log.NewID(uint64(1+leg+2*min(1, second/restart)), 1), Form: log.Field, Arrived: arrived, Span: span, Kinds: sample.KindsOf(0),
					Data: log.AppendSection(nil, 0, series.AppendReadings(nil, []series.Reading{sign})),
				}
				isHeard = life.Take(e, e.Kinds) == e || isHeard
			}
			if !isHeard {
				t.Fatalf("with restarts at %d s and a step at 60 s, neither leg is heard at %d s", restart, second)
			}
		}
	}
}

func TestAnEdgeThatIsAloneHearsATwinsSwitchOnlyIfThatIsOnTime(t *testing.T) {
	for _, hasBeats := range []bool{false, true} {
		entries := legOfASwitch(1, hasBeats, func(second int) int { return second + 25*min(1, second/10) })
		for i := range entries {
			entries[i] = *series.WithLateUnheard(&entries[i], sample.KindsOf(0))
		}
		if last := slices.Max(secondsHeard(entries)); last != 9 {
			t.Errorf("with heartbeats %v, it is last heard at %d s", hasBeats, last)
		}
	}
}

func TestALegThatSendsItsBacklogNewestFirstShowsNoLife(t *testing.T) {
	for _, hasBeats := range []bool{false, true} {
		first := legOfASwitch(1, hasBeats, func(second int) int { return second })
		for _, heldFrom := range []int{0, 5} {
			late := legOfASwitch(2, hasBeats, func(second int) int {
				if second <= heldFrom {
					return second
				}
				return max(second, 48-second)
			})
			if got, want := slices.Max(secondsHeard(first, late)), slices.Max(secondsHeard(first)); got != want {
				t.Errorf("with heartbeats %v, and held from %d s: it is last heard at %d s, want %d", hasBeats, heldFrom, got, want)
			}
		}
	}
}

func TestALegThatStepsBackIntoItsOwnPauseIsHeard(t *testing.T) {
	var life series.ShownLife
	for second := range 60 {
		arrived := twinsBegan + sample.Time(second)*sample.Second
		span, isHeard := sample.Span{From: arrived - 1, To: arrived}, false
		sign := series.SignOfLife(lastvalue.Origin{Gateway: 7}, 0, span)
		sign.SetBeat(arrived - sample.Time(22*min(1, second/25))*sample.Second)
		for leg, sends := range []bool{second < 25, second < 2 || second >= 20} {
			e := &log.Entry{
				ID: log.NewID(uint64(1+leg), 1), Form: log.Field, Arrived: arrived, Span: span, Kinds: sample.KindsOf(0),
				Data: log.AppendSection(nil, 0, series.AppendReadings(nil, []series.Reading{sign})),
			}
			isHeard = sends && life.Take(e, e.Kinds) == e || isHeard
		}
		if !isHeard && second != 25 { // The first looks just like a backlog's.
			t.Fatalf("neither leg is heard at %d s", second)
		}
	}
}
