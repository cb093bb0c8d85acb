package field

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// tolerance is how far after its arrival a sample may be dated.
	tolerance = batchproto.ClockTolerance
	// A clock has been put right once its samples have been on time for steadyFor, with the same delay within steadyWithin.
	steadyFor    = 2 * sample.Second
	steadyWithin = 500 * sample.Millisecond
	// A message waits for the ledger for no more than ledgerPatience, and after a failure none does for retryAfter.
	ledgerPatience = 500 * time.Millisecond
	retryAfter     = 5 * sample.Second
)

// clockWatch looks for the only evidence that a field source gives of its clock: a sample that is dated
// after its arrival. A clock that is behind looks just like a delay, so it takes an admin's word.
type clockWatch struct {
	unsaved []records.Clock // In force on this edge, though the ledger hasn't taken them.
	failed  sample.Time
	sensors map[records.SensorID]sensorClock // Those that have an offset.
}

// sensorClock is what the latest samples have shown of a clock that was ahead.
type sensorClock struct {
	ahead  sample.Time // When it was last seen to be.
	onTime sample.Time // Since when it has seemed right, or zero.
	lead   sample.Time // How far ahead of their arrival its samples were then.
}

// correctTimes gives a part's samples their offsets.
func (t *turbine) correctTimes(ctx context.Context, cat *catalog.Catalog, p *Part, arrived sample.Time) {
	clocks := t.currentClocks()
	if len(clocks) == 0 && p.times.To <= arrived+tolerance {
		return
	}
	if t.examine(cat, p, clocks, arrived) {
		t.saveClocks(ctx, arrived)
	}
	clocks = t.currentClocks()
	for sensor, readings := range p.sensors() {
		for i := range readings {
			r := &readings[i]
			if !r.HasTime() {
				continue
			}
			r.Offset = offsetAt(clocks, sensor, r.Time)
			if r.Farm() > arrived+tolerance {
				r.Offset = arrived - r.Time // The turbine has more wrong clocks than the ledger keeps.
			}
		}
	}
}

func offsetAt(clocks []records.Clock, sensor records.SensorID, source sample.Time) sample.Time {
	if c := records.LastClock(clocks, sensor, source); c != nil {
		return c.Offset
	}
	return 0
}

func (t *turbine) currentClocks() []records.Clock {
	clocks := t.sink.Clocks(t.id)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.clocks.unsaved {
		clocks = records.AddClock(clocks, c)
	}
	return clocks
}

// examine notes the clocks that a part gives evidence for, and reports whether it is time to save any.
func (t *turbine) examine(cat *catalog.Catalog, p *Part, clocks []records.Clock, arrived sample.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	watch := &t.clocks
	var times []sample.Time
	for sensor, readings := range p.sensors() {
		times = times[:0]
		for _, r := range readings {
			if r.HasTime() {
				times = append(times, r.Time)
			}
		}
		if len(times) == 0 {
			continue
		}
		kind, _ := sensor.Split()
		c, found := measure(clocks, sensor, times, arrived)
		if found {
			watch.sensors[sensor] = sensorClock{ahead: arrived}
		} else if watch.putRight(clocks, sensor, times[len(times)-1], arrived, cat.Kinds[kind].OnChange) {
			c, found = records.Clock{From: startOfRun(times, len(times)-1)}, true
		}
		if found {
			c.Turbine, c.Sensors, c.At = t.id, []records.SensorID{sensor}, arrived
			watch.unsaved = records.AddClock(watch.unsaved, c)
		}
	}
	return len(watch.unsaved) > 0 && arrived-watch.failed >= retryAfter
}

// measure returns a new clock if some of a sensor's source times would lie after their arrival.
func measure(clocks []records.Clock, sensor records.SensorID, times []sample.Time, arrived sample.Time) (records.Clock, bool) {
	var ahead sample.Span
	for i, t := range times {
		if t+offsetAt(clocks, sensor, t) <= arrived+tolerance {
			continue
		}
		if ahead.Empty() {
			ahead = instant(startOfRun(times, i))
		}
		ahead = ahead.Hull(instant(t))
	}
	if ahead.Empty() {
		return records.Clock{}, false
	}
	c := records.Clock{From: ahead.From + 1, Offset: (arrived - ahead.To) / sample.Millisecond * sample.Millisecond}
	if ahead.To <= arrived+tolerance && ahead.To >= arrived-tolerance {
		c.Offset = 0 // An admin had corrected a slow clock, which has since been put right.
	}
	if ended := records.JustEnded(clocks, sensor, arrived); ended != nil && ended.Offset <= c.Offset+tolerance {
		c.Offset = ended.Offset
		return c, true
	}
	// In a backlog that comes newest first, older samples show less of an error that is known.
	if last := records.LastClock(clocks, sensor, sample.Forever); last != nil && last.IsFast() && last.Offset < c.Offset && c.Offset < last.Offset/2 {
		c.Offset = last.Offset
	}
	// Sensors that share a clock keep their order if they share an offset.
	before := offsetAt(clocks, sensor, ahead.To)
	isShared := func(other records.Clock) bool { return other.Agrees(c.Offset) && other.Offset <= before-tolerance }
	if i := slices.IndexFunc(clocks, isShared); i >= 0 && c.Offset != 0 {
		c.Offset = clocks[i].Offset
	}
	return c, true
}

// startOfRun goes back from one of a sensor's times to the last step of its clock, as far as a message shows.
func startOfRun(times []sample.Time, i int) sample.Time {
	for i > 0 && times[i] >= times[i-1] && times[i]-times[i-1] <= tolerance {
		i--
	}
	return times[i]
}

// putRight reports whether a sensor's newest time shows that its clock is no longer ahead. One timely
// sample is not enough for a periodic sensor: it may be a resend that was delayed by just the clock's error.
func (w *clockWatch) putRight(clocks []records.Clock, sensor records.SensorID, newest, arrived sample.Time, onChange bool) bool {
	c := records.LastClock(clocks, sensor, sample.Forever)
	if c == nil || c.ForAll() || c.Offset >= 0 {
		delete(w.sensors, sensor)
		return false
	}
	wrongBy, lead, seen := -c.Offset, newest-arrived, w.sensors[sensor]
	if lead < -tolerance || lead > min(tolerance, wrongBy/4) {
		seen.onTime = 0
		if lead > wrongBy*3/4 {
			seen.ahead = arrived
		}
		w.sensors[sensor] = seen
		return false
	}
	if seen.onTime == 0 || max(lead-seen.lead, seen.lead-lead) > steadyWithin {
		seen.onTime, seen.lead = arrived, lead
	}
	w.sensors[sensor] = seen
	tooSoonForDelay := arrived-seen.ahead < wrongBy/4
	return onChange || tooSoonForDelay || arrived-seen.onTime >= steadyFor
}

// saveClocks offers the unsaved clocks to the ledger. Samples are kept whatever it answers.
func (t *turbine) saveClocks(ctx context.Context, now sample.Time) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	t.mu.Lock()
	unsaved := t.clocks.unsaved
	t.mu.Unlock()
	for _, c := range unsaved {
		err := t.sink.SetClock(ctx, c)
		if errors.Is(err, ingest.ErrNotReady) {
			return // That cost no time, so the next message may try again.
		}
		if err != nil {
			t.mu.Lock()
			t.clocks.failed = now
			t.mu.Unlock()
			return
		}
		t.mu.Lock()
		t.clocks.unsaved = slices.DeleteFunc(slices.Clone(t.clocks.unsaved), func(other records.Clock) bool {
			return other.At == c.At && other.From == c.From && slices.Equal(other.Sensors, c.Sensors)
		})
		t.mu.Unlock()
	}
}
