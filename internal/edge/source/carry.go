package source

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// carryEvery is how often a report-on-change group's last values are logged again.
const carryEvery = 20 * sample.Second

func (s *Stages) runCarries(ctx context.Context) {
	seconds := chans.Every(ctx, time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case <-seconds:
		}
		now := sample.Now()
		s.mu.Lock()
		due := s.channels(func(c *channel) bool { return c.shape.OnChange && now-c.carriedAt >= carryEvery })
		s.mu.Unlock()
		for _, c := range due {
			s.carry(ctx, c, sample.Forever)
		}
	}
}

// carry logs a report-on-change group's last values again, so that no later read has to look further
// back, or on other edges. They may differ from those of any carry since some time.
func (s *Stages) carry(ctx context.Context, c *channel, since sample.Time) {
	c.carrying <- struct{}{}
	defer func() { <-c.carrying }()
	now := sample.Now()
	s.mu.Lock()
	if s.channel(c.group) != c {
		s.mu.Unlock()
		return
	}
	// A change that lands behind the carry from now on is reported as late, which brings another carry.
	at := max(c.frontier(now), c.carriedThrough)
	s.serve(c, at)
	s.mu.Unlock()

	span := sample.Span{From: min(since, at) - 1, To: at}
	if !s.logCarry(ctx, c, span, now) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c.carriedAt, c.carriedThrough, c.blind = now, max(c.carriedThrough, at), false
	c.elsewhere = c.elsewhere.Clip(sample.Span{From: -sample.Forever, To: now + 5*sample.Second})
}

// logCarry logs the values that are in force at a span's end, and reports whether it could.
func (s *Stages) logCarry(ctx context.Context, c *channel, span sample.Span, now sample.Time) bool {
	had := s.entries(ctx, c, span, false)
	if had.Blind() || c.lacksChanges(had) {
		return false // It would hide the values that it lacks.
	}
	var section []byte
	s.Background.Do(ctx, func() { section = series.Carry(had.Entries, c.shape, span.To) })
	if section == nil {
		return true
	}
	e := log.Entry{
		Turbine: c.group.Turbine, Form: log.Field, Flags: log.Carry | log.Changes, Arrived: now, Span: span,
		Kinds: sample.KindsOf(c.group.Kind), Data: section,
	}
	return s.Keeper.Keep(ctx, e, func() {}) == nil
}
