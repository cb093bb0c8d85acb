package field

import (
	"cmp"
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
	// If its times show no step, that takes steadyUnbroken, since a backlog that drains slowly looks the same for a while.
	steadyUnbroken = 30 * sample.Second
	// longestBacklog is how much less than a known error a sample may show, and still be taken for an old one of that clock.
	longestBacklog = sample.Hour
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
	// gateways has what the last periodic sample of each showed of its clock, if that was still as fast as its offset says.
	gateways map[uint32]fastGateway
	lastSent map[uint32]*lastSent // By gateway.
}

type fastGateway struct {
	offset, seen sample.Time
}

// sensorClock is what the latest samples have shown of a clock that was ahead.
type sensorClock struct {
	ahead  sample.Time // When it was last seen to be.
	onTime sample.Time // Since when it has seemed right, or zero.
	lead   sample.Time // How far ahead of their arrival its samples were then.
	pace   pace
	run    run
	level  level
	// unbroken says that its times have run on with no jump since it was last seen to be ahead, however late they now come.
	unbroken bool
}

// pace is a sensor's latest messages that have come with one lead, and so have kept pace with the farm's clock. A backlog doesn't.
type pace struct {
	since, lead sample.Time
	messages    int
	first       sample.Time // Their first source time.
	// last is the latest arrival, and after the one before them, or zero.
	last, after sample.Time
	highest     sample.Time // Of all its source times.
	// wentBack says that they began behind the times for which the offset was proved.
	wentBack bool
	// checked says that the logs have been asked whether they follow a step back, and setBack that they do.
	checked, setBack bool
}

// note takes a message's times. The sensor's offset has been proved from some source time on.
func (p *pace) note(times []sample.Time, arrived, provedFrom sample.Time) {
	newest := times[len(times)-1]
	lead := newest - arrived
	if p.messages == 0 || max(lead-p.lead, p.lead-lead) > steadyWithin {
		*p = pace{
			since: arrived, lead: lead, first: startOfRun(times, len(times)-1), after: p.last,
			highest: p.highest, wentBack: newest < provedFrom || newest < p.highest-tolerance,
		}
	}
	p.messages++
	p.highest, p.last = max(p.highest, newest), arrived
}

// clock returns the one that gives these messages an offset, after a step back.
func (p *pace) clock(offset sample.Time) records.Clock {
	// With no message before them, the step may have been just before a change that came ahead of the first.
	return records.Clock{From: p.first, Offset: offset, Since: cmp.Or(p.after, p.since-steadyFor) + 1}
}

// isSteady reports whether there have been enough of them to tell them from a backlog.
func (p *pace) isSteady() bool {
	const leastMessages = 3
	return p.messages >= leastMessages && p.last-p.since >= steadyFor
}

// correctTimes gives a part's samples their offsets.
func (t *turbine) correctTimes(ctx context.Context, cat *catalog.Catalog, p *Part, arrived sample.Time) {
	clocks := t.currentClocks()
	if len(clocks) > 0 || p.times.To > arrived+tolerance {
		arrived += t.sink.Behind() // To an edge whose own clock is slow, every source would seem fast.
	}
	if len(clocks) == 0 && p.times.To <= arrived+tolerance {
		t.orderChanges(ctx, cat, p)
		return
	}
	t.checkSteps(ctx, clocks, arrived)
	t.checkLevels(ctx, clocks, arrived)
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
				r.Offset = earlierOffset(clocks, sensor, r.Time, arrived)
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

// earlierOffset is for a sample that its last clock would date after its arrival, as one from before a step back in the same message.
func earlierOffset(clocks []records.Clock, sensor records.SensorID, source, arrived sample.Time) sample.Time {
	for _, c := range slices.Backward(clocks) {
		if c.IsFast() && c.From <= source && c.Has(sensor) && source+c.Offset <= arrived+tolerance {
			return c.Offset
		}
	}
	return arrived - source // The turbine has more wrong clocks than the ledger keeps.
}

func (t *turbine) currentClocks() []records.Clock {
	clocks := t.sink.Clocks(t.id)
	t.mu.Lock()
	defer t.mu.Unlock()
	if w := &t.clocks; w.sensors == nil {
		w.sensors, w.gateways, w.lastSent = map[records.SensorID]sensorClock{}, map[uint32]fastGateway{}, map[uint32]*lastSent{}
	}
	for _, c := range t.clocks.unsaved {
		clocks = records.AddClock(clocks, c)
	}
	return clocks
}

// examine notes the clocks that a part gives evidence for, and reports whether it is time to save any.
func (t *turbine) examine(cat *catalog.Catalog, p *Part, clocks []records.Clock, arrived sample.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Periodic samples go first, since they speak for the changes that came with them.
	t.examineSensors(cat, p, clocks, arrived, false)
	t.examineSensors(cat, p, clocks, arrived, true)
	return len(t.clocks.unsaved) > 0 && arrived-t.clocks.failed >= retryAfter
}

func (t *turbine) examineSensors(cat *catalog.Catalog, p *Part, clocks []records.Clock, arrived sample.Time, onChange bool) {
	watch := &t.clocks
	var times []sample.Time
	var gateway fastGateway
	for sensor, readings := range p.sensors() {
		if kind, _ := sensor.Split(); cat.Kinds[kind].OnChange != onChange {
			continue
		}
		times = times[:0]
		for _, r := range readings {
			if r.HasTime() {
				times = append(times, r.Time)
			}
		}
		if len(times) == 0 {
			continue
		}
		newest := times[len(times)-1]
		c, found := measure(clocks, sensor, times, arrived)
		if found {
			watch.begin(&c, sensor, slices.Max(times), arrived)
		} else {
			c, found = watch.ended(clocks, sensor, times, arrived, p.gateway, onChange)
		}
		if found {
			c.Turbine, c.Sensors, c.At = t.id, []records.SensorID{sensor}, arrived
			watch.unsaved = records.AddClock(watch.unsaved, c)
		} else {
			c.Offset = offsetAt(clocks, sensor, newest)
		}
		if !onChange {
			gateway.seen = arrived
			if newest-arrived > -c.Offset/2 || watch.sensors[sensor].unbroken {
				gateway.offset = min(gateway.offset, c.Offset)
			}
		}
	}
	if gateway.seen != 0 {
		watch.gateways[p.gateway] = gateway
	}
}

// begin starts watching a sensor's new clock.
func (w *clockWatch) begin(c *records.Clock, sensor records.SensorID, newest, arrived sample.Time) {
	// An offset that was taken over from an earlier clock may be more than these samples prove.
	w.sensors[sensor] = sensorClock{ahead: arrived, unbroken: true, run: run{last: newest}, pace: pace{
		since: arrived, lead: newest - arrived, messages: 1, first: c.From, last: arrived, after: arrived - 1,
		highest: newest, wentBack: newest+c.Offset < arrived-tolerance,
	}}
}

// ended reports whether a sensor's times show that its fast clock has been set back, and gives its clock from now on.
func (w *clockWatch) ended(clocks []records.Clock, sensor records.SensorID, times []sample.Time, arrived sample.Time, gateway uint32, onChange bool) (_ records.Clock, ended bool) {
	c := records.LastClock(clocks, sensor, sample.Forever)
	if c == nil || !c.IsFast() {
		delete(w.sensors, sensor)
		return records.Clock{}, false
	}
	seen, newest := w.sensors[sensor], times[len(times)-1]
	runsOn := times[0] <= seen.pace.highest+tolerance && newest > seen.pace.highest && startOfRun(times, len(times)-1) == times[0]
	seen.run.note(times, arrived, &seen.pace)
	seen.pace.note(times, arrived, c.From)
	if !onChange {
		seen.level.note(times, arrived)
	}
	isTimely := seen.noteLead(newest-arrived, -c.Offset, arrived)
	seen.unbroken = seen.ahead == arrived && !isTimely || seen.unbroken && runsOn
	if seen.ahead == arrived {
		seen.run.first = 0
	}
	w.sensors[sensor] = seen
	others, from := w.gateways[gateway], startOfRun(times, len(times)-1)
	if isTimely && onChange {
		// A change may have been delayed by just the clock's error. Its gateway's periodic samples can tell.
		// If the next of those prove this wrong, the change is dated again.
		return records.Clock{From: from}, arrived-others.seen > steadyFor || !c.Agrees(others.offset)
	}
	// So may a periodic sample, unless the clock was ahead a moment ago.
	tooSoonForDelay := arrived-seen.ahead < -c.Offset/4
	needed := steadyFor
	if seen.unbroken {
		needed = steadyUnbroken
	}
	if isTimely && (tooSoonForDelay || arrived-seen.onTime >= needed) {
		return seen.setBack(0), true
	}
	if onChange {
		if step, found := sharedStep(clocks, c, newest, arrived); found {
			if first := slices.IndexFunc(times, func(t sample.Time) bool { return isBeyond(c, t, step.Since) }); first >= 0 {
				from = min(from, times[first])
			}
			return records.Clock{From: from, Offset: step.Offset, Since: arrived}, true
		}
	}
	if seen.level.confirmed && seen.levelShowsStep(c.Offset) {
		return seen.levelClock(), true
	}
	offset := provedBy(newest - arrived)
	return seen.setBack(offset), seen.pace.setBack && seen.pace.isSteady() && offset-c.Offset > tolerance
}

// provedBy returns the offset that a sample's lead on its arrival proves.
func provedBy(lead sample.Time) sample.Time {
	if lead <= tolerance {
		return 0
	}
	return -lead / sample.Millisecond * sample.Millisecond
}

// isBeyond reports whether a source time is later than any that a clock can have given by some time.
func isBeyond(c *records.Clock, source, by sample.Time) bool { return source+c.Offset > by+tolerance }

// sharedStep returns a step back of other sensors that had a change's offset, if the change is after it:
// it is on time, or later than any that the clock gave before the step.
func sharedStep(clocks []records.Clock, own *records.Clock, change, arrived sample.Time) (_ records.SetBack, found bool) {
	for _, c := range clocks {
		lead := change + c.Offset - arrived
		if c.Since == 0 || c.At < own.At || lead > tolerance || lead < -tolerance && !isBeyond(own, change, c.Since) {
			continue
		}
		for _, step := range records.SetBacks(clocks, c.Sensors[0]) {
			if step.At == c.At && step.AgreedBefore(own.Offset) {
				return step, true
			}
		}
	}
	return records.SetBack{}, false
}

// noteLead takes how far a sample is ahead of its arrival, and reports whether that fits a clock which is right.
func (s *sensorClock) noteLead(lead, wrongBy, arrived sample.Time) (isTimely bool) {
	if lead < -tolerance || lead > min(tolerance, wrongBy/4) {
		s.onTime = 0
		if lead > wrongBy*3/4 {
			s.ahead = arrived
		}
		return false
	}
	if s.onTime == 0 || max(lead-s.lead, s.lead-lead) > steadyWithin {
		s.onTime, s.lead = arrived, lead
	}
	return true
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
	if ended := records.JustEnded(clocks, sensor, arrived); ended != nil && ended.Offset <= c.Offset+tolerance && c.Offset-ended.Offset <= longestBacklog {
		c.Offset = ended.Offset
		return c, true
	}
	// In a backlog that comes newest first, older samples show less of an error that is known.
	last := records.LastClock(clocks, sensor, sample.Forever)
	if last != nil && last.IsFast() && last.Offset < c.Offset && c.Offset < min(last.Offset/2, last.Offset+longestBacklog) {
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
