package field

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// tolerance is how far after its arrival a sample may be dated.
	tolerance = dating.Tolerance
	// longestBacklog is how much less than a known error a sample may show, and still be taken for an old one of that clock.
	longestBacklog = sample.Hour
	// A stamp that is on time as it is keeps no offset of over longestFlush: its clock has been put right.
	longestFlush = sample.Minute
	// A source that is over longestOutage beyond the ledger's time is fast, whatever the edges' clocks say.
	longestOutage = 7 * 24 * sample.Hour
	// A message waits for the ledger for no more than ledgerPatience, and after a failure none does for retryAfter.
	ledgerPatience = 500 * time.Millisecond
	retryAfter     = 5 * sample.Second
)

// A taker keeps no history of a clock. It applies the ledger's offsets, and proposes one only for a stamp that would
// else lie in the future. That is a first guess. The primary of the sample's lane has the last word, by package dating.

// clockWatch has the clocks that are in force on this edge, though the ledger hasn't taken them.
type clockWatch struct {
	unsaved []records.Clock
	failed  sample.Time
}

// correctTimes gives a part's samples their offsets.
func (t *turbine) correctTimes(ctx context.Context, p *Part, arrived sample.Time) {
	clocks := t.currentClocks()
	if len(clocks) > 0 || p.times.To > arrived+tolerance {
		arrived += behind(ctx, t.sink, p.latestBy(clocks, arrived), arrived) // To an edge whose own clock is slow, every source would seem fast.
	}
	if len(clocks) == 0 && p.times.To <= arrived+tolerance && len(p.steps) == 0 {
		return
	}
	if t.examine(p, clocks, arrived) {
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
			if r.Gateway != 0 {
				r.Offset = changeOffset(clocks, sensor, r, arrived)
			}
			switch lag := arrived - r.Time; {
			case dating.InFuture(lag, r.Offset):
				r.Offset = earlierOffset(clocks, sensor, r.Time, arrived)
			case r.Offset < -longestFlush && dating.OnTime(lag, 0):
				r.Offset = 0
			}
		}
	}
}

// behind returns how far this edge's clock is slow, given a source's latest time. Most of the edges show that.
// If they all read a time from before their ledger's, they may all be slow, by an outage of unknown length more. They then prove no source fast.
// The same goes after a blackout, for a source that is no further ahead than headquarters.
func behind(ctx context.Context, sink Sink, latest, arrived sample.Time) sample.Time {
	if known := sink.Behind(); known != 0 || latest <= arrived+tolerance {
		return known
	}
	if reached := sink.LedgerTime(); reached > sample.Now()+presence.ClockLimit && latest < reached+longestOutage {
		return latest - arrived
	}
	if atHQ := sink.HQTime(ctx); atHQ > sample.Now()+tolerance && latest <= atHQ+tolerance {
		return latest - arrived
	}
	return 0
}

// latestBy returns the part's latest time with its offset, or arrived if none of its stamps lies after that.
func (p *Part) latestBy(clocks []records.Clock, arrived sample.Time) sample.Time {
	latest := arrived
	if p.times.To <= arrived+tolerance {
		return latest
	}
	for sensor, readings := range p.sensors() {
		for i := range readings {
			if r := &readings[i]; r.HasTime() && r.Time > latest {
				latest = max(latest, r.Time+offsetAt(clocks, sensor, r.Time))
			}
		}
	}
	return latest
}

// arriveByFarmTime keeps an edge whose own clock is slow from logging samples as having come before their time, which would prove their source fast.
func (w *Write) arriveByFarmTime(ctx context.Context, entries []log.Entry) {
	for i := range entries {
		if e := &entries[i]; e.Span.To > e.Arrived+tolerance {
			e.Arrived = min(e.Arrived+behind(ctx, w.in.Sink, e.Span.To, e.Arrived), e.Span.To)
		}
	}
}

// goesBack reports whether a sensor's stamps do, among some kinds. Only their order in one entry then tells on which side of a step each is.
func (p *Part) goesBack(kinds []sample.KindID) bool {
	for _, kind := range kinds {
		last := map[uint16]sample.Time{}
		for _, r := range p.readings[kind] {
			if !r.HasTime() {
				continue
			}
			if r.Time < last[r.Sensor] {
				return true
			}
			last[r.Sensor] = r.Time
		}
	}
	return false
}

func offsetAt(clocks []records.Clock, sensor records.SensorID, source sample.Time) sample.Time {
	if c := records.LastClock(clocks, sensor, source); c != nil {
		return c.Offset
	}
	return 0
}

// changeOffset is for a change that has the offset of its time. After a step back, its sensor's clock begins just
// past the last earlier change, which a gateway may go on repeating. Later changes have times before that.
func changeOffset(clocks []records.Clock, sensor records.SensorID, r *series.Reading, arrived sample.Time) sample.Time {
	last := records.LastClock(clocks, sensor, sample.Forever)
	if last == nil || last.ForAll() || last.Offset <= r.Offset || r.Time == last.From-1 {
		return r.Offset
	}
	if since := (sample.Span{From: last.At, To: arrived + tolerance}); !since.Has(r.Time + last.Offset) {
		return r.Offset
	}
	return last.Offset
}

// earlierOffset is for a sample that its last clock would date after its arrival, as one from before a step back in the same message.
func earlierOffset(clocks []records.Clock, sensor records.SensorID, source, arrived sample.Time) sample.Time {
	for _, c := range slices.Backward(clocks) {
		if c.From <= source && c.Has(sensor) && source+c.Offset <= arrived+tolerance {
			return c.Offset
		}
	}
	if source <= arrived+tolerance {
		return 0
	}
	return arrived - source // The turbine has more wrong clocks than the ledger keeps.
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
func (t *turbine) examine(p *Part, clocks []records.Clock, arrived sample.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var times []sample.Time
	changed := p.changesAhead(arrived)
	for sensor, readings := range p.sensors() {
		times = times[:0]
		for _, r := range readings {
			if r.HasTime() {
				times = append(times, r.Time)
			}
		}
		var beside sample.Span
		var step stepBack
		if i := slices.IndexFunc(readings, func(r series.Reading) bool { return r.HasTime() }); i >= 0 && readings[i].Gateway != 0 {
			beside, step = changed[readings[i].Source], p.steps[readings[i].Source]
		}
		c, found := measure(clocks, sensor, times, beside, arrived)
		if !found && step.offset != 0 {
			c, found = followStep(clocks, sensor, times, step, arrived)
		}
		if found {
			c.Turbine, c.Sensors, c.At, c.Spares = t.id, []records.SensorID{sensor}, arrived, true
			t.clocks.unsaved = records.AddClock(t.clocks.unsaved, c)
		}
	}
	return len(t.clocks.unsaved) > 0 && arrived-t.clocks.failed >= retryAfter
}

// changesAhead returns, by source, the times of the part's changes that lie after their arrival.
func (p *Part) changesAhead(arrived sample.Time) map[uint32]sample.Span {
	ahead := map[uint32]sample.Span{}
	for _, readings := range p.readings {
		for i := range readings {
			if r := &readings[i]; r.Gateway != 0 && r.HasTime() && r.Time > arrived+tolerance {
				ahead[r.Source] = ahead[r.Source].Hull(instant(r.Time))
			}
		}
	}
	return ahead
}

// followStep returns a new clock for changes that have come since their source's heartbeats stepped back, and now need some offset.
func followStep(clocks []records.Clock, sensor records.SensorID, times []sample.Time, step stepBack, arrived sample.Time) (records.Clock, bool) {
	offset := dating.Shared(clocks, step.offset)
	for _, t := range times {
		if lag := arrived - t; !dating.InFuture(lag, offset) && lag <= offset+step.flush+tolerance && offsetAt(clocks, sensor, t) < offset-tolerance {
			return records.Clock{From: t, Offset: offset}, true
		}
	}
	return records.Clock{}, false
}

// measure returns a new clock if some of a sensor's source times would lie after their arrival.
// A steady value has an old time, so a change takes those of the changes beside it too.
func measure(clocks []records.Clock, sensor records.SensorID, times []sample.Time, beside sample.Span, arrived sample.Time) (records.Clock, bool) {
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
	if ahead.To > arrived+tolerance {
		ahead.To = max(ahead.To, beside.To)
		if records.LastClock(clocks, sensor, sample.Forever) == nil {
			ahead = ahead.Hull(beside) // They then share one clock.
		}
	}
	c := records.Clock{From: ahead.From + 1, Offset: dating.Shared(clocks, arrived-ahead.To)}
	if dating.OnTime(arrived-ahead.To, 0) {
		c.Offset = 0 // A slow clock has been put right.
	}
	// In a backlog that comes newest first, older samples show less of an error that is known.
	last := records.LastClock(clocks, sensor, sample.Forever)
	if last != nil && last.IsFast() && last.Offset < c.Offset && c.Offset < min(last.Offset/2, last.Offset+longestBacklog) {
		c.Offset = last.Offset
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
