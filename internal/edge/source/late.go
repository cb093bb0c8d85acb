package source

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// reportPause lets a backlog's entries share a report. Every edge applies each, and looks at all tasks that it
	// names, so more share one while the farm is behind. Once that is far, it waits farReportPause for each other edge.
	reportPause, behindReportPause, farReportPause = 50 * time.Millisecond, 200 * time.Millisecond, 100 * time.Millisecond
	// Until a backlog has come within deepBacklog of the clock, only its start and its end are worth a report of their own.
	// It has ended once the edge has had nothing of any for backlogsPause.
	deepBacklog   = 5 * sample.Second
	backlogsPause = 200 * time.Millisecond
	// reportPatience bounds one try, so that the audit goes on while there is no quorum.
	reportPatience = 5 * time.Second
	slowReport     = 500 * time.Millisecond
	// One report sifts at most mostSifted suspects, and for siftFor. Rules must not wait for that.
	mostSifted = 64
	siftFor    = 20 * time.Millisecond
)

// suspect is an entry that has landed behind the frontier of some kinds. It may only be a resend.
type suspect struct {
	entry  log.Entry
	kinds  sample.Kinds
	spares state.Spares
	from   sample.Time // It has changed nothing before.
}

// lateInput is what has landed behind a lane's frontiers, and no report has taken yet.
type lateInput struct {
	suspects    []suspect
	plainlyLate []state.Late // It needs no sifting.
	// reportOwed is the number of the report by which the ledger will list all that is late.
	reportOwed int64
	// deepAt is when the last entry came that was older than deepBacklog.
	deepAt sample.Time
}

// runReports tells the ledger what has come late into this edge's log: at once, and else every second.
func (s *Stages) runReports(ctx context.Context) {
	seconds := chans.Every(ctx, time.Second)
	var late []state.Late
	var lagging untoldLagging
	for {
		select {
		case <-ctx.Done():
			return
		case <-seconds:
		case <-s.reportDue:
			if chans.Sleep(ctx, reportPause); len(s.Backlogs.Unread()) > 0 {
				chans.Sleep(ctx, s.pauseWhileBehind())
			}
		}
		s.mu.Lock()
		table, number := s.table.Load(), s.reports.Add(1)
		s.mu.Unlock()
		if table == nil || !s.Ledger.Led() {
			late = s.siftUnlisted(ctx, late)
			continue
		}
		var reported map[string]state.Audited
		s.Ledger.Read(func(farm *state.State) { reported = maps.Clone(farm.Audited) })
		through := sample.Now()
		if s.LoggedThrough != nil {
			through = s.LoggedThrough()
		}
		strays, audited := s.Keeper.Audit(table, reported)
		for _, stray := range strays {
			late = keep.AddLate(late, stray)
		}
		late = s.sift(ctx, late)
		report := &state.Report{Born: s.Keeper.Born(), Edge: s.Self, As: table.Member, Late: late, Through: through, Audited: audited, PlacedAt: table.PlacedAt}
		report.Undated = s.undated()
		lagging.addTo(report, s, number)
		now := time.Now()
		diary := s.Presence.KeptDiary(now)
		s.Ledger.Read(func(farm *state.State) { _, report.Heard = farm.Listening(diary, sample.At(now)) })
		late = s.commitReport(ctx, report, number)
	}
}

func (s *Stages) pauseWhileBehind() time.Duration {
	table := s.table.Load()
	if turbines, _ := s.Backlogs.Unread().FarBehind(sample.Now()); turbines == 0 || table == nil {
		return behindReportPause
	}
	return min(max(time.Duration(len(table.View.Edges)-1)*farReportPause, behindReportPause), time.Second-2*reportPause)
}

// commitReport returns what is still to be reported. If the ledger is slow, tasks are told without it.
func (s *Stages) commitReport(ctx context.Context, report *state.Report, number int64) (late []state.Late) {
	try, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	tellTasks := sync.OnceFunc(func() { s.Unlisted(report.Late) })
	commit := func() error { return s.Ledger.Commit(try, state.Command{Report: report}) }
	err := chans.Meanwhile(commit, slowReport, func() {
		tellTasks()
		late = s.siftUnlisted(ctx, late)
	})
	if err != nil {
		tellTasks()
		return append(late, report.Late...)
	}
	s.noteReported(number)
	return late
}

// siftUnlisted is sift for when the ledger can't list late spans in time.
func (s *Stages) siftUnlisted(ctx context.Context, late []state.Late) []state.Late {
	unlisted := s.sift(ctx, nil)
	s.Unlisted(unlisted)
	for _, one := range unlisted {
		late = keep.AddLate(late, one)
	}
	return late
}

// oweReport has the next report made soon, for the lane's sake. It needs its lock.
func (l *lane) oweReport() {
	l.reportOwed = l.reports.Load() + 1
	chans.Signal(l.reportDue)
}

// oweReportOf is oweReport for a late entry. The middle of a backlog goes with each second's report,
// since every sliver of it has all edges look at their tasks, cuts and carries.
func (l *lane) oweReportOf(e *log.Entry) {
	isDeep, goesOn := e.Arrived-e.Span.To > deepBacklog, e.Arrived-l.deepAt < sample.Second
	if isDeep {
		l.deepAt = e.Arrived
	}
	if isDeep && goesOn {
		l.reportOwed = l.reports.Load() + 1
		l.backlogsEnd.Reset(backlogsPause)
	} else {
		l.oweReport()
	}
}

func (s *Stages) noteReported(number int64) {
	for l := range s.each {
		l.waits.noteReported(number)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.reported)
	s.reported, s.lastReported = make(chan struct{}), number
}

// AwaitReport is keep.Options.Listed.
func (s *Stages) AwaitReport(ctx context.Context, turbines []int) (lateAt uint64, err error) {
	var awaited int64
	for _, l := range *s.lanes.Load() {
		if turbines == nil || slices.Contains(turbines, l.turbine) {
			l.lock()
			awaited = max(awaited, l.reportOwed)
			l.unlock()
		}
	}
	s.mu.Lock()
	awaited = max(awaited, s.auditOwed)
	for s.lastReported < awaited {
		reported := s.reported
		s.mu.Unlock()
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-reported:
		}
		s.mu.Lock()
	}
	s.mu.Unlock()
	s.Ledger.Read(func(farm *state.State) { lateAt = farm.LateAt })
	return lateAt, nil
}

// sift adds to a list the suspects that really change what their channels have brought.
// That only saves work, so those that it has no time for are listed whole. So are a field gateway's
// while more of its backlog waits: to sift one costs as much as to read ten seconds of that.
func (s *Stages) sift(ctx context.Context, late []state.Late) []state.Late {
	var suspects []suspect
	for l := range s.each {
		for _, plain := range l.plainlyLate {
			late = keep.AddLate(late, plain)
		}
		for _, one := range l.suspects {
			if late = l.addChained(late, &one); one.kinds != "" {
				suspects = append(suspects, one)
			}
		}
		l.suspects, l.plainlyLate = nil, nil
	}
	// A backlog begins with a resend. That goes first, since it would have the tasks reviewed that the rest spares.
	slices.SortStableFunc(suspects, func(a, b suspect) int {
		return cmp.Or(cmp.Compare(a.spares.ParkedBy, b.spares.ParkedBy), cmp.Compare(a.entry.Arrived, b.entry.Arrived))
	})
	if len(suspects) == 0 {
		return late
	}
	unread := s.Backlogs.Unread()
	sched.Do(sched.As(ctx, sched.Live), func() {
		began := time.Now()
		for i := range suspects {
			l := s.lane(suspects[i].entry.Turbine)
			voids := suspects[i].entry.Flags&log.Void != 0 // What it voids may be on other edges.
			moreWaits := suspects[i].entry.Form == log.Field && unread[l.turbine].Kinds.Meets(suspects[i].kinds)
			if !voids && !moreWaits && i < mostSifted && time.Since(began) < siftFor {
				late = l.siftOne(late, &suspects[i])
			} else {
				late = l.addUnsifted(late, &suspects[i])
			}
		}
	})
	return late
}

// addChained takes out of a suspect the kinds whose feeds have since shown what it has changed. So it is with
// the entries that waited for a lane to move, which come before its feeds have started. It needs the lane's lock.
func (l *lane) addChained(late []state.Late, one *suspect) []state.Late {
	var chained []sample.KindID
	var all sample.Span
	for kind := range one.kinds.All() {
		if c := l.channel(kind); c != nil && c.feed != nil {
			if span := c.feed.ReachInChain(&one.entry); !span.Empty() {
				chained, all = append(chained, kind), all.Hull(span.Clip(sample.Span{From: one.from, To: max(c.served, c.feed.Through())}))
			}
		}
	}
	kinds := sample.KindsOf(chained...)
	one.kinds = one.kinds.Minus(kinds)
	return keep.AddLate(late, state.Late{Turbine: l.turbine, Kinds: kinds, Span: all, Replaces: true, Spares: one.spares})
}

// addUnsifted lists all that a suspect could change.
func (l *lane) addUnsifted(late []state.Late, one *suspect) []state.Late {
	e := &one.entry
	shapes, read := l.readSoFar(one.kinds)
	var hasClocks bool
	l.Ledger.Read(func(farm *state.State) { hasClocks = len(farm.Clocks[l.turbine]) > 0 })
	for i, shape := range shapes {
		span := series.Reach(shape, e)
		if hasClocks {
			span = series.Around(shape, e.Span)
		}
		if shape.OnChange && e.Form == log.Field {
			span.To = sample.Forever
		}
		span.From, span.To = max(span.From, one.from), min(span.To, read[i])
		late = keep.AddLate(late, state.Late{Turbine: e.Turbine, Kinds: sample.KindsOf(shape.Kind), Span: span, Replaces: true, Spares: one.spares})
	}
	return late
}

// plainNews is a quick way for the commonest suspects, which need none of their neighbours' samples read:
// a batch that is resent, and one that carries straight on into a hole.
func (l *lane) plainNews(one *suspect) (span sample.Span, isPlain bool) {
	e := &one.entry
	if e.Form != log.Batch {
		return sample.Span{}, false
	}
	var follows, mixed bool
	touching := sample.Span{From: e.Span.From - 1, To: e.Span.To}
	for _, other := range l.Keeper.Local(log.Query{Turbine: e.Turbine, Kinds: one.kinds, Span: touching}).Entries {
		isAlike := other.Form == log.Batch && one.kinds.Within(other.Kinds)
		cameFirst := isAlike && other.Span == e.Span && other.Before == e.Before && other.Arrived < e.Arrived
		if cameFirst && bytes.Equal(other.Only(one.kinds).Data, e.Only(one.kinds).Data) {
			return sample.Span{}, true
		}
		follows = follows || isAlike && other.Span.To == e.Span.From
		mixed = mixed || other.Form != log.Batch || other.ID != e.ID && !other.Span.Clip(e.Span).Empty()
	}
	return e.Span, follows && !mixed
}

func (l *lane) siftOne(late []state.Late, one *suspect) []state.Late {
	e := &one.entry
	if span, isPlain := l.plainNews(one); isPlain {
		return keep.AddLate(late, state.Late{Turbine: e.Turbine, Kinds: one.kinds, Span: span, Spares: one.spares})
	}
	shapes, read := l.readSoFar(one.kinds)
	var around sample.Span
	for _, shape := range shapes {
		around = around.Hull(series.Around(shape, e.Span))
	}
	had := l.Keeper.Local(log.Query{Turbine: e.Turbine, Kinds: one.kinds, Span: around})
	others := slices.DeleteFunc(had.Entries, func(other log.Entry) bool { return other.ID == e.ID })
	othersByKind, own := byKind(others, one.kinds), byKind([]log.Entry{*e}, one.kinds)
	for i, shape := range shapes {
		span, replaces := news(othersByKind[shape.Kind], &own[shape.Kind][0], shape)
		mayLack := e.Form == log.Field && l.mayLack(shape.Kind, around)
		if mayLack && !shape.OnChange && !span.Empty() { // The silence that it ends may reach to samples that only other edges have.
			span = span.Hull(sample.Span{From: e.Span.From - shape.Closing(), To: e.Span.To + shape.Closing()})
		}
		span.From, span.To = max(span.From, one.from), min(span.To, read[i])
		// What is a hole in this log may have samples on another edge, or have had some when it was recorded.
		// And headquarters may still hold what was restated there, before it came into doubt.
		lost := slices.ContainsFunc(had.Lost, func(loss log.Loss) bool { return loss.Kinds.Has(shape.Kind) })
		// Or a note that some of several sensors were silent.
		replaces = replaces || e.Form == log.Field && (lost || shape.OnChange || shape.Sensors > 1 || mayLack)
		late = keep.AddLate(late, state.Late{Turbine: e.Turbine, Kinds: sample.KindsOf(shape.Kind), Span: span, Replaces: replaces, Spares: one.spares})
	}
	return late
}

// mayLack reports whether other edges may have entries for a span that this one has not.
func (l *lane) mayLack(kind sample.KindID, span sample.Span) bool {
	l.lock()
	defer l.unlock()
	c := l.channel(kind)
	return c == nil || c.elsewhere.Meets(span)
}

// news is series.News against the entries that arrived earlier, so that two copies of
// one message can't each pass for a resend of the other.
func news(others []log.Entry, e *log.Entry, shape series.Shape) (span sample.Span, replaces bool) {
	others = series.WithoutCarriesOf(others, e.ID, shape.Kind)
	isLater := func(other log.Entry) bool {
		order := cmp.Or(cmp.Compare(other.Arrived, e.Arrived), cmp.Compare(other.ID.Taker, e.ID.Taker), cmp.Compare(other.ID.Number, e.ID.Number))
		return order > 0 && other.Flags&log.Void == 0
	}
	earlier := slices.DeleteFunc(slices.Clone(others), isLater)
	span, replaces = series.News(earlier, e, shape)
	mayReachFurther := shape.OnChange && span.To != sample.Forever // A value is restated as far as the signs of life go.
	if span.Empty() || replaces && !mayReachFurther || len(earlier) == len(others) {
		return span, replaces
	}
	further, replacesLater := series.News(others, e, shape) // A later one may have been recorded first.
	if mayReachFurther {
		span = span.Hull(further)
	}
	// Beside a later copy of itself, it would seem to replace nothing.
	mayBeCopy := func(other log.Entry) bool {
		return e.Form == log.Field && isLater(other) && other.Flags&log.Carry == 0 && !other.Span.Clip(e.Span).Empty()
	}
	return span, replaces || replacesLater || slices.ContainsFunc(others, mayBeCopy)
}

// readSoFar returns the shapes of some groups, and how far each may have been read.
func (l *lane) readSoFar(kinds sample.Kinds) (shapes []series.Shape, read []sample.Time) {
	l.lock()
	defer l.unlock()
	for kind := range kinds.All() {
		through := sample.Now() // If it has moved, the audit reports the entry as well.
		if c := l.channel(kind); c != nil {
			through = max(c.served, c.frontier(through))
		}
		shapes, read = append(shapes, l.table.Shape(sample.Group{Turbine: l.turbine, Kind: kind})), append(read, through)
	}
	return shapes, read
}

// byKind cuts entries down to each of some kinds, in one pass over their data.
func byKind(entries []log.Entry, kinds sample.Kinds) map[sample.KindID][]log.Entry {
	var lists [][]log.Entry
	var alone []sample.Kinds
	for kind := range kinds.All() {
		lists, alone = append(lists, make([][]log.Entry, int(kind)+1-len(lists))...), append(alone, make([]sample.Kinds, int(kind)+1-len(alone))...)
		alone[kind] = sample.KindsOf(kind)
	}
	for _, e := range entries {
		part := e
		part.Data = nil
		for kind := range kinds.All() {
			if part.Kinds = alone[kind]; e.Kinds.Has(kind) {
				lists[kind] = append(slices.Grow(lists[kind], len(entries)-len(lists[kind])), part)
			}
		}
		for kind, data := range e.ByKind {
			if !kinds.Has(kind) || !e.Kinds.Has(kind) {
				continue
			}
			if last := &lists[kind][len(lists[kind])-1]; last.Data == nil {
				last.Data = data
			} else {
				last.Data = append(last.Data, data...)
			}
		}
	}
	out := map[sample.KindID][]log.Entry{}
	for kind := range kinds.All() {
		out[kind] = lists[kind]
	}
	return out
}
