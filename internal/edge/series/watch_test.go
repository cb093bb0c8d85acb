package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const watchBegins = 1000 * sample.Hour

// sent is a message with a sensor's samples, or a gateway's signs of life, from one farm time to another. All are in seconds.
type sent struct {
	from, to, arrived, offset float64
	source                    int
}

func seconds(s float64) sample.Time { return sample.Time(s*1000) * sample.Millisecond }

// live returns a message for each second.
func live(from, to, lag, offset float64) (all []sent) {
	for t := from; t < to; t++ {
		all = append(all, sent{from: t, to: t + 1, arrived: t + 1 + lag, offset: offset})
	}
	return all
}

func (m sent) entry(shape Shape) log.Entry {
	span := sample.Span{From: watchBegins + seconds(m.from), To: watchBegins + seconds(m.to)}
	readings := []Reading{{Time: span.To, Gateway: uint32(m.source + 1), Mode: Alive}}
	if !shape.OnChange {
		readings = nil
		for t := span.From + shape.Period; t <= span.To; t += shape.Period {
			readings = append(readings, Reading{Time: t - seconds(m.offset), Offset: seconds(m.offset), Sensor: uint16(m.source)})
		}
	}
	data := log.AppendSection(nil, 0, AppendReadings(nil, readings))
	return log.Entry{Form: log.Field, Arrived: watchBegins + seconds(m.arrived), Span: span, Kinds: sample.KindsOf(0), Data: data}
}

// watch plays some messages, after two sources have been live, and looks every second up to the last one's arrival.
func watch(shape Shape, offset float64, messages []sent) *Watch {
	had := []log.Entry{sent{from: -2, offset: offset}.entry(shape), sent{from: -2, offset: offset, source: 1}.entry(shape)}
	if shape.OnChange {
		change := had[0]
		change.Flags, change.Data = log.Changes, log.AppendSection(nil, 0, AppendReadings(nil, []Reading{{Time: watchBegins, Gateway: 1}}))
		had = append(had, change)
	}
	j, now := NewFeed(shape, had, watchBegins).Watch(), watchBegins
	var clocks []records.Clock
	for _, m := range messages {
		e := m.entry(shape)
		if m.offset > 0 {
			clocks = []records.Clock{{Offset: seconds(m.offset), At: watchBegins, By: "admin"}}
		}
		for ; now < e.Arrived; now += sample.Second {
			j.Check(clocks, now, false)
		}
		j.Add(&e, clocks, e.Arrived)
	}
	j.Check(clocks, now, false)
	return j
}

func TestOnlyWhatMayMoveAwaitsLiveSamples(t *testing.T) {
	at := func(from, to, arrived float64) sent { return sent{from: from, to: to, arrived: arrived} }
	fast := func(from, to, arrived float64) sent { return sent{from, to, arrived, -8, 0} }
	var flushes, reversed, fastFlushes, slow []sent
	for t := 30.0; t < 60; t += 10 {
		flushes = append(flushes, at(t, t+5, t+10), at(t+5, t+10, t+10))
		reversed = append(reversed, at(t+5, t+10, t+10), at(t, t+5, t+10))
		fastFlushes = append(fastFlushes, fast(t, t+5, t+10), fast(t+5, t+10, t+10))
	}
	for t := 2.0; t < 30; t += 2 {
		slow = append(slow, at(t-0.1, t, t))
	}
	for name, c := range map[string]struct {
		offset   float64
		messages []sent
		awaited  bool
	}{
		"a whole backlog":                      {0, []sent{at(0, 20, 70), at(20, 40, 71)}, false},
		"a backlog with a jump":                {0, []sent{at(30, 35, 70), at(35, 40, 71), at(40, 45, 72), at(45, 50, 73), at(50, 55, 74)}, true},
		"a step back in a flush, newest first": {0, []sent{at(-11, -7, 5), at(0, 1, 5)}, true},
		"a step back as long as a flush":       {0, []sent{at(0, 0.3, 5), at(-4.7, 0.2, 5), at(0.3, 5, 10)}, true},
		"a short jump":                         {0, []sent{at(0, 1, 70), at(3.2, 10, 70)}, true},
		"one that passes through time":         {0, []sent{at(30, 60, 70), at(60, 70, 71), at(70, 73, 72)}, true},
		"one that stalls":                      {0, []sent{at(30, 35, 70), at(35, 36, 80), at(36, 45, 81)}, true},
		"one that stalls for minutes":          {0, []sent{at(30, 35, 70), at(35, 36, 200)}, true},
		"one that keeps pace briefly":          {0, live(30, 36, 40, 0), true},
		"one that has ended":                   {0, append([]sent{at(30, 70, 70)}, live(70, 86, 0, 0)...), false},
		"a steady delay after a loss":          {0, live(30, 47, 39, 0), false},
		"flushes in several messages":          {0, flushes, false},
		"each newest first":                    {0, reversed, false},
		"from a fast clock":                    {-8, fastFlushes, false},
		"a sensor slower than declared":        {0, slow, false},
		"a flush, newest first":                {0, []sent{at(9, 10, 10), at(5, 9, 10), at(0, 5, 10)}, false},
		"one that lacks its start":             {0, []sent{at(9, 10, 10), at(5, 9, 10)}, true},
		"a jump beside a live sensor":          {0, []sent{{0, 70, 70, 0, 1}, at(30, 35, 70)}, true},
		"a fast clock's flush":                 {-8, []sent{fast(0, 5, 10), fast(5, 10, 10)}, false},
		"a fast clock that is set back":        {-8, live(-8, -6, 8, -8), true},
		"or after a pause of its error":        {-8, live(0, 25, 8, -8), true},
		"or that is only delayed":              {-8, live(0, 40, 3, -8), false},
		"an offset that has just ended":        {-8, []sent{at(0, 1, 1)}, true},
		"an offset that has long ended":        {-8, live(0, 16, 0, 0), false},
		"an admin's offset that is new":        {0, live(0, 1, 0, 3600), false},
		"a fast clock's resend, and on":        {-8, []sent{fast(-2, -1, 3), fast(0, 3, 3), fast(3, 4, 4)}, false},
		"a fast clock's repeated sample":       {-8, []sent{fast(-0.1, 0, 30)}, false},
	} {
		j := watch(Shape{Sensors: 2, Period: sample.Second / 10}, c.offset, c.messages)
		if awaited := j.Until != 0; awaited != c.awaited {
			t.Errorf("%s: awaited is %t", name, awaited)
		}
	}
}

func TestChangesGoByTheirOwnGatewaysSigns(t *testing.T) {
	for source, want := range []bool{true, false} {
		j := watch(Shape{Sensors: 1, OnChange: true}, 0, []sent{{to: 1, arrived: 1, source: source}, {from: 9, to: 10, arrived: 10, source: source}})
		if awaited := j.Until != 0; awaited != want {
			t.Errorf("after a gap of gateway %d, awaited is %t", source+1, awaited)
		}
	}
}

func TestSnapshotsWaitLongOnlyForABacklogThatIsUnfinished(t *testing.T) {
	dies, drains := sent{3, 4, 60, 0, 1}, []sent{{30, 35, 70, 0, 0}, {35, 40, 70, 0, 0}, {40, 70, 70, 0, 0}}
	for messages, want := range map[int]sample.Time{2: alertsWait, 3: 5 * sample.Second} {
		j := watch(Shape{Sensors: 2, Period: sample.Second / 10}, 0, append([]sent{dies}, drains[:messages]...))
		if got := j.HeldUntil - watchBegins - seconds(70); got != want {
			t.Errorf("after %d messages, they wait %v s", messages, got.Seconds())
		}
	}
}

func TestASensorThatAlwaysJumpsKeepsOnlyItsLastSamplesInDoubt(t *testing.T) {
	for _, lasts := range []float64{0.1, 3} {
		var sparse []sent
		for t := 10.0; t <= 300; t += 10 {
			sparse = append(sparse, sent{from: t - lasts, to: t, arrived: t})
		}
		j := watch(Shape{Sensors: 2, Period: sample.Second / 10}, 0, sparse)
		if now := watchBegins + seconds(300); j.Until != 0 && j.Hole.From < now-seconds(30) || j.HeldUntil > now {
			t.Errorf("at %v, the wait is %+v", now, j.Wait)
		}
	}
}

func TestALookGoesBackOnlyToWhatIsInDoubt(t *testing.T) {
	shape := Shape{Sensors: 2, Period: sample.Second / 10}
	w := watch(shape, 0, []sent{{from: 5, to: 6, arrived: 6}, {from: 3599, to: 3600, arrived: 3600}})
	if w.Settled != watchBegins+sample.Hour-1 {
		t.Errorf("after an hour's silence, the wait is %+v", w.Wait)
	}
}

func TestAnOldSampleThatIsPolledHoldsUpNothing(t *testing.T) {
	polls := []sent{{from: 4.9, to: 5, arrived: 10}}
	for n := range 70 {
		polls = append(polls, sent{from: 4.9, to: 5, arrived: float64(11 + n)})
	}
	if w := watch(Shape{Sensors: 2, Period: sample.Second / 10}, 0, polls); w.Until != 0 {
		t.Errorf("the wait is %+v", w.Wait)
	}
}

func TestSteadyTrafficCallsForNoLookAndKeepsNothing(t *testing.T) {
	shape := Shape{Sensors: 2, Period: sample.Second / 10}
	for _, c := range []struct{ lag, offset float64 }{{0, 0}, {20, 0}, {0, -8}} {
		w := watch(shape, c.offset, live(0, 1, c.lag, c.offset))
		var entries []log.Entry
		for _, m := range live(1, 102, c.lag, c.offset) {
			entries = append(entries, m.entry(shape))
		}
		allocations := testing.AllocsPerRun(100, func() {
			e := &entries[0]
			entries = entries[1:]
			w.Add(e, nil, e.Arrived)
			if _, look := w.Check(nil, e.Arrived, false); look || w.Until != 0 {
				t.Fatalf("%+v: the wait is %+v", c, w.Wait)
			}
		})
		if allocations > 0 {
			t.Errorf("%+v: %v allocations for a message", c, allocations)
		}
	}
}

// Meanwhile its samples would not cross the link, and its gaps would be called not_arrived.
func TestOneBacklogHoldsSnapshotsOnlyOnce(t *testing.T) {
	var messages []sent
	for n := range 300 {
		to := 400 - float64(n)/2
		messages = append(messages, sent{from: to - 0.5, to: to, arrived: 400 + float64(n)})
	}
	w := watch(Shape{Sensors: 2, Period: 100 * sample.Millisecond}, 0, messages)
	if held := w.HeldUntil - watchBegins - seconds(400); w.Until == 0 || held > longestHold {
		t.Errorf("snapshots wait until %v s after its start, and alerts until %v", held.Seconds(), w.Until)
	}
}
