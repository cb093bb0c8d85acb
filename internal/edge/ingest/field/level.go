package field

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway may split each flush into several messages, which then never keep one pace. And a step back in a backlog
// is long past when they do. So there is a slower watch, on the greatest lead of each burst of messages.

const (
	// A burst ends with a pause of burstPause, or after longestBurst.
	burstPause, longestBurst = 500 * sample.Millisecond, 2 * sample.Second
	// A level must have held for leastLevel, and leastBursts.
	leastLevel, leastBursts = 10 * sample.Second, 3
)

// burst is a sensor's messages that came together.
type burst struct {
	began, last sample.Time // Arrivals.
	first, lead sample.Time // Its least source time, and its greatest lead.
}

// level is a periodic sensor's latest bursts that have had one lead.
type level struct {
	open burst
	// first may hold a step, so only those from second on surely follow it.
	first, second burst
	bursts        int
	// confirmed says that the logs have no sample of that time with a greater lead, as another edge may have taken.
	confirmed bool
}

func (l *level) note(times []sample.Time, arrived sample.Time) {
	if l.open.began != 0 && (arrived-l.open.last >= burstPause || arrived-l.open.began >= longestBurst) {
		l.close()
	}
	first, lead := slices.Min(times), slices.Max(times)-arrived
	if l.open.began == 0 {
		l.open = burst{began: arrived, first: first, lead: lead}
	}
	l.open.last, l.open.first, l.open.lead = arrived, min(l.open.first, first), max(l.open.lead, lead)
	if l.open.lead > l.first.lead+steadyWithin {
		*l = level{open: l.open}
	}
}

func (l *level) close() {
	switch {
	case l.bursts == 0 || l.open.lead < l.first.lead-steadyWithin:
		*l = level{first: l.open}
	case l.bursts == 1:
		l.second = l.open
	}
	l.bursts, l.open = l.bursts+1, burst{}
}

// levelShowsStep reports whether the sensor's level is that of a clock which has been set back, since it had an offset.
// Its times must have gone back and run on from there, or else be on time for long: a delay that has grown does neither.
func (s *sensorClock) levelShowsStep(offset sample.Time) bool {
	l := &s.level
	held, lead := l.open.began-l.first.began, l.first.lead
	if l.bursts < leastBursts || held < leastLevel || max(0, lead)+offset >= -tolerance {
		return false
	}
	wentBack := s.run.first != 0 && s.run.wentBack && s.run.after < l.second.began
	isTimely := lead >= -tolerance && lead <= min(tolerance, -offset/4)
	return wentBack || isTimely && held >= steadyUnbroken
}

// levelClock returns the one that gives the level's samples their offset, and those of the run that led up to it.
func (s *sensorClock) levelClock() records.Clock {
	return s.fromRun(records.Clock{From: s.level.second.first, Offset: provedBy(s.level.first.lead), Since: s.level.second.began})
}

// checkLevels asks the logs about each level that shows a step back. It confirms that, or begins the level again.
func (t *turbine) checkLevels(ctx context.Context, clocks []records.Clock, arrived sample.Time) {
	suspects := t.suspectedLevels(clocks)
	if len(suspects) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	var lately log.Query
	for sensor, l := range suspects {
		lately = t.widen(lately, sensor, sample.Span{From: max(l.second.began-longestEntry, arrived-sample.Minute), To: arrived + tolerance})
	}
	entries := t.sink.Gather(ctx, lately)
	for sensor, l := range suspects {
		_, lead := series.AroundArrival(entries, sensor, l.second.began-1)
		t.noteLevel(sensor, l.first, lead <= l.first.lead+steadyWithin)
	}
}

func (t *turbine) suspectedLevels(clocks []records.Clock) map[records.SensorID]level {
	t.mu.Lock()
	defer t.mu.Unlock()
	suspects := map[records.SensorID]level{}
	for sensor, seen := range t.clocks.sensors {
		if seen.level.bursts >= leastBursts && !seen.level.confirmed && seen.levelShowsStep(offsetAt(clocks, sensor, sample.Forever)) {
			suspects[sensor] = seen.level
		}
	}
	return suspects
}

// noteLevel takes what the logs say of the level that began with some burst.
func (t *turbine) noteLevel(sensor records.SensorID, first burst, confirmed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen, ok := t.clocks.sensors[sensor]
	if !ok || seen.level.first != first {
		return
	}
	seen.level.confirmed = confirmed
	if !confirmed {
		seen.level = level{}
	}
	t.clocks.sensors[sensor] = seen
}
