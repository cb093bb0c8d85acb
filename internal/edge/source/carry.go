package source

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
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
	// changed is the times around plain changes that have landed behind a frontier. Late spans elsewhere need no carry for their sake.
	changed sample.Spans
	// lateSigns is where signs of life may have come late, which wait for the next carry. During that, it is summing.
	lateSigns, summing sample.Span
	hasInherited       bool // Those of earlier primaries are among them.
	hasValues          bool // The last carry had some.
	// othersThrough is the latest time of a change that only other edges may have. othersNoted counts the spans of such.
	othersThrough sample.Time
	othersNoted   int
	// doubtedAt is the time of the last Doubt that has come here. replaysIdly says that the entry at hand has only Replay notices, with none near.
	doubtedAt    sample.Time
	replaysIdly  bool
	carriedUnder setting
	// lapsesLogged has the times of the lapses that the log is known to have. Only a carry uses it.
	lapsesLogged []sample.Time
	lapseDue     sample.Time // Zero unless one is still to come.
	// inheritedUnder is the last catalogue whose bequests it has taken. Only a carry uses it.
	inheritedUnder int
}

// setting is what a carry goes by, of which a change calls for another.
type setting struct {
	catalog     int
	lostThrough sample.Time
}

// setting is called with the lane's lock held.
func (l *lane) setting() setting {
	return setting{l.table.Catalog.Version, l.table.Census.LostThrough}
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

// noteReplays takes an entry, before anything else of the channel does.
func (c *channel) noteReplays(e *log.Entry) {
	var replays series.Replays
	if e.Flags&log.Changes != 0 {
		replays = series.ReplaysIn(e, c.group.Kind)
	}
	c.doubtedAt = max(c.doubtedAt, replays.Doubted)
	doubted := max(c.doubtedAt, c.othersThrough)
	if c.replaysIdly = e.Flags == log.Changes && replays.From > doubted; c.feed != nil {
		c.feed.SetDoubtedThrough(doubted)
	}
}

// noteChanged takes an entry of changes that has landed behind the frontier. A live one often does, and must not
// have each part of a backlog that comes meanwhile carried up to the present.
func (c *channel) noteChanged(e *log.Entry) {
	const most = 16
	around := series.Around(c.shape, e.Span)
	if e.Flags != log.Changes {
		c.changedThrough = max(c.changedThrough, around.To)
		return
	}
	if c.changed = c.changed.Add(around); len(c.changed) > most {
		c.changed = c.changed.Add(c.changed[0].Hull(c.changed[1]))
	}
}

func (c *channel) isCarryDue(now sample.Time) bool {
	return c.shape.OnChange && (now-c.carriedAt >= carryEvery || c.carryFrom != sample.Forever || c.carriedUnder != c.setting() || c.lapseDue != 0 && now > c.lapseDue)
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
		s.mu.Unlock()
		s.watchTakers(s.table.Load(), now)
		takersChanged := s.takers.changed.Swap(false)
		var due []*channel
		for l := range s.each {
			l.vouched = vouched
			for _, c := range l.all {
				if takersChanged { // An edge has come or gone.
					c.carriedAt = 0
				}
				if c.isCarryDue(now) {
					due = append(due, c)
				}
			}
		}
		for _, c := range due {
			c.carry(aheadOfReviews(ctx)) // A repair may come to wait for it.
		}
	}
}

// carry logs a report-on-change group's last values again, so that no later read has to look further
// back, or on other edges.
func (c *channel) carry(ctx context.Context) {
	c.carrying <- struct{}{}
	defer func() { <-c.carrying }()
	now := sample.Now()
	c.lock()
	if c.hasEnded() {
		c.unlock()
		return
	}
	// A change that lands behind the carry from now on is reported as late, which brings another carry.
	at := max(c.furthestCarry(now), c.carriedThrough)
	c.serve(at)
	since, noted, under := c.carryFrom, c.othersNoted, c.setting()
	if (c.hasValues || c.hasInherited) && !c.lateSigns.Empty() {
		since = min(since, c.lateSigns.From)
	}
	c.carryFrom, c.lateSigns, c.summing = sample.Forever, sample.Span{}, c.lateSigns
	ctx = c.forWindowsEnd(ctx, min(since, at))
	c.unlock()

	c.inherit(ctx)
	c.logLapses(ctx)
	through, logged := c.logCarry(ctx, sample.Span{From: min(since, at) - 1, To: at}, now)
	c.lock()
	defer c.unlock()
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
func (c *channel) logCarry(ctx context.Context, span sample.Span, now sample.Time) (through sample.Time, logged bool) {
	had := c.entries(ctx, span, false)
	if had.unsure {
		return 0, false // It would hide the values that it lacks.
	}
	doubted, through := c.doubtOrphans(ctx, had.Entries, span)
	if span.To = through; span.Empty() { // No carry so far hides anything of it.
		return through, true
	}
	if doubted {
		if had = c.entries(ctx, span, false); had.unsure {
			return 0, false
		}
	}
	c.revise(had)
	c.addSigns(ctx, had, span)
	var section []byte
	sched.Do(ctx, func() {
		if at, isOvertaken := overtakenCarry(had.Entries, c.group.Kind, span); isOvertaken {
			section = series.Carry(had.Entries, c.shape, at)
		}
		section = append(section, series.Carry(had.Entries, c.shape, span.To)...)
	})
	c.lock()
	c.hasValues = section != nil
	c.unlock()
	if section == nil {
		return through, true
	}
	e := log.Entry{
		Turbine: c.group.Turbine, Form: log.Field, Flags: log.Carry | log.Changes, Arrived: now, Span: span,
		Kinds: sample.KindsOf(c.group.Kind), Data: section,
	}
	return through, c.Keeper.Keep(ctx, e, func() {}) == nil
}

// overtakenCarry returns the time of the last carry within a span, if a change may have landed behind it while it was being made,
// and another follows it. The log takes the first change for replaced, and the values at the span's end don't have it either.
// So the span's own carry, which every read in the span gets, repeats the values of that time too.
func overtakenCarry(entries []log.Entry, kind sample.KindID, span sample.Span) (at sample.Time, isOvertaken bool) {
	carries, _ := carriesIn(entries, kind)
	n, _ := slices.BinarySearch(carries, span.To)
	if n == 0 || carries[n-1] <= span.From {
		return 0, false
	}
	changesIn := func(part sample.Span) bool {
		return slices.ContainsFunc(entries, func(e log.Entry) bool {
			return e.Flags == log.Changes && e.Kinds.Has(kind) && !e.Span.Clip(part).Empty()
		})
	}
	at = carries[n-1]
	return at, changesIn(sample.Span{From: span.From, To: at}) && changesIn(sample.Span{From: at, To: span.To})
}
