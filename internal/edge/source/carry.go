package source

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// carryEvery is how often a report-on-change group's last values are logged again.
const carryEvery = 20 * sample.Second

// carries is how far a report-on-change channel's last values have been logged again.
type carries struct {
	// They were last carried at carriedAt, as they were at carriedThrough.
	carriedAt, carriedThrough sample.Time
	carrying                  chan struct{} // Full during a carry.
	// carryFrom is from when the carries so far may hide a change, or sample.Forever.
	carryFrom sample.Time
	// lateSigns is where signs of life may have come late, which wait for the next carry. During that, it is summing.
	lateSigns, summing sample.Span
	hasValues          bool // The last carry had some.
	// othersThrough is the latest time of a change that only other edges may have. othersNoted counts the spans of such.
	othersThrough sample.Time
	othersNoted   int
	carriedUnder  setting
	// lapsesLogged has the times of the lapses that the log is known to have. Only a carry uses it.
	lapsesLogged []sample.Time
}

// setting is what a carry goes by, of which a change calls for another.
type setting struct {
	catalog     int
	lostThrough sample.Time
}

// setting is called with s.mu held.
func (s *Stages) setting() setting {
	return setting{s.table.Catalog.Version, s.table.Census.LostThrough}
}

// addElsewhere notes that other edges may have entries of a span that this one lacks. A change
// stays in force, so it bears on all later times until a carry from after it has brought it here.
func (c *channel) addElsewhere(span sample.Span) {
	if c.shape.OnChange {
		c.othersThrough = max(c.othersThrough, span.To)
		c.othersNoted++
		span.To = sample.Forever
	}
	c.elsewhere = c.elsewhere.Add(span)
}

func (s *Stages) isCarryDue(c *channel, now sample.Time) bool {
	return c.shape.OnChange && (now-c.carriedAt >= carryEvery || c.carryFrom != sample.Forever || c.carriedUnder != s.setting())
}

func (s *Stages) runCarries(ctx context.Context) {
	seconds := chans.Every(ctx, time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case <-seconds:
		}
		now := sample.Now()
		var vouched sample.Time
		s.Ledger.Read(func(farm *state.State) { vouched = farm.Vouched })
		s.mu.Lock()
		s.vouched = vouched
		s.watchTakers(now)
		due := s.channels(func(c *channel) bool { return s.isCarryDue(c, now) })
		s.mu.Unlock()
		for _, c := range due {
			s.carry(ctx, c)
		}
	}
}

// carry logs a report-on-change group's last values again, so that no later read has to look further
// back, or on other edges.
func (s *Stages) carry(ctx context.Context, c *channel) {
	c.carrying <- struct{}{}
	defer func() { <-c.carrying }()
	now := sample.Now()
	s.mu.Lock()
	if s.channel(c.group) != c {
		s.mu.Unlock()
		return
	}
	// A change that lands behind the carry from now on is reported as late, which brings another carry.
	at := max(s.furthestCarry(c, now), c.carriedThrough)
	s.serve(c, at)
	since, noted, under := c.carryFrom, c.othersNoted, s.setting()
	if c.hasValues && !c.lateSigns.Empty() {
		since = min(since, c.lateSigns.From)
	}
	c.carryFrom, c.lateSigns, c.summing = sample.Forever, sample.Span{}, c.lateSigns
	s.mu.Unlock()

	s.logLapses(ctx, c)
	through, logged := s.logCarry(ctx, c, sample.Span{From: min(since, at) - 1, To: at}, now)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !logged || through < at {
		c.lateSigns = c.lateSigns.Hull(c.summing)
	}
	c.summing = sample.Span{}
	if !logged {
		c.carryFrom = min(c.carryFrom, since)
		return
	}
	if through < at { // The rest is due again in a second.
		c.carriedAt = 0
		return
	}
	c.carriedAt, c.carriedThrough, c.carriedUnder = now, at, under
	hasAll := at >= c.othersThrough && noted == c.othersNoted
	if hasAll {
		c.elsewhere = c.elsewhere.Clip(sample.Span{From: -sample.Forever, To: at})
	}
}

// logCarry logs the values that are in force at a span's end, or as near to that as it may go, and reports whether it could.
func (s *Stages) logCarry(ctx context.Context, c *channel, span sample.Span, now sample.Time) (through sample.Time, logged bool) {
	had := s.entries(ctx, c, span, false)
	if had.unsure {
		return 0, false // It would hide the values that it lacks.
	}
	doubted, through := s.doubtOrphans(ctx, c, had.Entries, span)
	if span.To = through; span.Empty() { // No carry so far hides anything of it.
		return through, true
	}
	if doubted {
		if had = s.entries(ctx, c, span, false); had.unsure {
			return 0, false
		}
	}
	s.revise(c, had)
	s.addSigns(ctx, c, had, span)
	var section []byte
	s.Background.Do(ctx, func() { section = series.Carry(had.Entries, c.shape, span.To) })
	s.mu.Lock()
	c.hasValues = section != nil
	s.mu.Unlock()
	if section == nil {
		return through, true
	}
	e := log.Entry{
		Turbine: c.group.Turbine, Form: log.Field, Flags: log.Carry | log.Changes, Arrived: now, Span: span,
		Kinds: sample.KindsOf(c.group.Kind), Data: section,
	}
	return through, s.Keeper.Keep(ctx, e, func() {}) == nil
}
