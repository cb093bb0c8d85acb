package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// After a blackout, every edge's clock may go on from where it stopped. Nothing in the farm tells that from gateways that have all
// turned fast. Headquarters' clock does, and each new connection brings its time into the ledger. If the farm must go on
// without that, or against it, the ledger has a note of it, and samples are unverified whose offsets were set meanwhile.

// hqPatience is how long after its start an edge awaits that time: an election, a connection and a commit.
const hqPatience = 6 * time.Second

// hqClock has the first and the last of headquarters' times that the ledger has had since this process began.
type hqClock struct{ first, last hqTime }

// hqTime is one of those, and when it was applied here.
type hqTime struct {
	time    sample.Time
	applied time.Time
}

func (c *hqClock) take(t sample.Time) {
	if c.last = (hqTime{t, time.Now()}); c.first.time == 0 {
		c.first = c.last
	}
}

// now returns the present by it, or zero.
func (t hqTime) now() sample.Time {
	if t.time == 0 {
		return 0
	}
	return t.time + sample.Time(time.Since(t.applied))
}

// agrees allows for its delay.
func (t hqTime) agrees(now sample.Time) bool {
	return sample.Span{From: now - presence.ClockLimit, To: now + records.OnTime}.Has(t.now())
}

// HQTime returns the present by headquarters' clock, or zero if that is not known or the farm has not started afresh.
// Just after a blackout it waits for that.
func (s sink) HQTime(ctx context.Context) sample.Time {
	for {
		switch atHQ, mayBeAfresh := s.checkClocks(); {
		case !mayBeAfresh:
			return 0
		case atHQ != 0, time.Since(s.started) > hqPatience, !chans.Sleep(ctx, mesh.Beat):
			return atHQ
		}
	}
}

func (e *Edge) runClockChecks(ctx context.Context) {
	for chans.Sleep(ctx, time.Second) {
		sink{e}.checkClocks()
	}
}

// checkClocks keeps the note. It returns the present by headquarters' clock, or zero, and whether all edges may have started with this one.
func (s sink) checkClocks() (atHQ sample.Time, mayBeAfresh bool) {
	isLed, started := s.Led(), sample.At(s.started)
	s.replica.mu.RLock()
	clock, stills := s.replica.hqClock, s.replica.State.Standstills
	mayBeAfresh = !isLed || len(stills) > 0 && stills[len(stills)-1].Span.To >= started
	s.replica.mu.RUnlock()

	now, unchecked := sample.Now(), state.UncheckedIn(s.Noted(state.UncheckedKey))
	switch rest := (sample.Span{From: now, To: sample.Forever}); {
	case clock.first.agrees(now), clock.last.agrees(now):
		if s.hasCheckedClocks.Store(true); unchecked.Meets(rest) {
			s.Note(state.UncheckedNote(unchecked.Minus(sample.Spans{rest})))
		}
	case clock.first.time == 0 && time.Since(s.started) <= hqPatience:
	case !s.hasCheckedClocks.Swap(true) && mayBeAfresh:
		s.Note(state.UncheckedNote(unchecked.Add(sample.Span{From: started, To: sample.Forever})))
	}
	return clock.first.now(), mayBeAfresh
}
