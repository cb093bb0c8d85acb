package source

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A look reads what arrived in longestLook, unless it spans a stall, and for lookBefore before that, which is settled.
	longestLook, lookBefore = 12 * sample.Minute, 20 * sample.Second
	// keepPatience bounds a wait for two disks, or for the ledger.
	keepPatience = 10 * time.Second
)

// look dates a turbine's unsettled samples, and moves those of this edge's lanes that are elsewhere.
type look struct {
	*lane
	stages *Stages
	since  sample.Time  // All that had arrived by then is settled.
	table  *route.Table // The lane's, as the look began.
	kinds  sample.Kinds // Those of the turbine that it looks at.
	step   *lookStep    // Nil unless it goes backwards.
	// changed says that it has set an offset or moved a sample, and mayChange that later samples may have it do so.
	changed, mayChange bool
}

// copyKey tells a copy from what gateways send meanwhile.
type copyKey struct {
	arrived sample.Time
	span    sample.Span
}

// take reports whether it has done all that is needed for now.
func (l *look) take(ctx context.Context) (done bool) {
	all, _ := l.kindsOf(l.table, l.turbine)
	l.kinds = all
	through, isLast := l.reach(ctx)
	if !l.mend(ctx) {
		return false
	}
	if !isLast {
		if live := l.ofLiveKinds(ctx); live.kinds != "" {
			l.kinds = all.Minus(live.kinds)
			if end, spans := l.reach(ctx); !spans {
				l.kinds = all
			} else if through, isLast = end, true; !live.date(ctx, through, isLast) {
				return false
			}
			l.changed, l.mayChange = live.changed, live.mayChange
		}
	}
	if !isLast && l.hasFoundAFastClock(ctx) {
		if through, isLast = sample.Now()+2*sample.Minute, true; !l.dateBackwards(ctx, through) {
			return false
		}
	} else if !l.date(ctx, through, isLast) {
		return false
	}
	if !l.dates.mend.resumes {
		l.endMoves(l.table.PlacedAt, through-sample.Minute)
	}
	if !isLast {
		l.since = through - sample.Minute
	}
	return isLast
}

// date moves what has arrived up to some time, and reports whether it could.
func (l *look) date(ctx context.Context, through sample.Time, isLast bool) bool {
	of, arrived := l.subject(), sample.Span{From: l.lastHeard() - lookBefore, To: through}
	if of.own == "" {
		return true
	}
	if l.step != nil && l.step.from > l.since {
		arrived.From = l.step.from - lookBefore
	}
	headers := l.gather(ctx, log.Query{Kinds: of.kinds, Span: arrived, Bare: true, Unchecked: true}, of.terms.Clocks)
	l.step.note(headers)
	if l.isPlain(ctx, of, headers) {
		return true
	}
	bytes := samplesIn(headers, of.shapes) * gatheredSize
	c := l.correct(ctx, arrived, bytes)
	// Offsets go first. Takers then misdate no more, and if another lane's primary has measured the same error, its figure stands.
	if c != nil && len(c.Clocks) > 0 && isLast {
		l.changed = true
		if !l.post(ctx, c.Clocks) {
			return false
		}
		c = l.correct(ctx, arrived, bytes)
	}
	if c == nil || !l.move(ctx, c) {
		return false
	}
	l.step.noteMoved(c.Copies)
	l.changed, l.mayChange = l.changed || len(c.Voids) > 0, l.mayChange || c.Unsettled
	return true
}

// reach returns the arrival up to which it reads. Only a backlog's end can date its start, so a look spans a stall,
// which it knows by how little came between its first longestLook and its last.
func (l *look) reach(ctx context.Context) (through sample.Time, isLast bool) {
	const mostBytes = 8 << 20
	first, now, bytes := l.since+longestLook, sample.Now(), 0
	// Its steps begin short, since a backlog may be coming at many times the clock's pace.
	for between := (sample.Span{From: first, To: first}); between.To < now-longestLook && l.kinds != ""; {
		between = sample.Span{From: between.To, To: min(between.To+min(2*between.Len()+5*sample.Second, longestLook), now-longestLook)}
		for _, e := range l.Keeper.Gather(ctx, log.Query{Turbine: l.turbine, Kinds: l.kinds, Span: between, Arrived: true}).Entries {
			bytes += len(e.Only(l.kinds).Data)
		}
		if bytes > mostBytes {
			return first, false
		}
	}
	return max(first, now+2*sample.Minute), true
}

// ofLiveKinds returns a look at the kinds that came on time during a stall, from then on. What their gateways sent before
// has no bearing on the backlog, and must not keep a look from spanning that.
func (l *look) ofLiveKinds(ctx context.Context) *look {
	live := &look{lane: l.lane, stages: l.stages, table: l.table, since: sample.Now() - 2*longestLook}
	before := sample.Span{From: live.since - sample.Minute, To: live.since}
	for _, e := range l.Keeper.Gather(ctx, log.Query{Turbine: l.turbine, Kinds: l.kinds, Span: before, Arrived: true, Bare: true, Unchecked: true}).Entries {
		if e.Form == log.Batch || e.Flags == 0 && dating.OnTime(e.Arrived-e.Span.To, 0) {
			live.kinds = live.kinds.Or(e.Kinds.And(l.kinds))
		}
	}
	return live
}

// correct holds about some bytes. It returns nil if ctx ends.
func (l *look) correct(ctx context.Context, arrived sample.Span, bytes int) *series.Correction {
	ctx, leave := sched.Hold(ctx, bytes)
	defer leave()
	return l.workOut(ctx, series.Correct, func(kinds sample.Kinds, clocks []records.Clock) []log.Entry {
		return l.gather(ctx, log.Query{Kinds: kinds, Span: arrived}, clocks)
	})
}

// lastHeard returns the look's start or, if the farm had heard nobody just before that, when it last had. Only the stamps of then can show a step back.
func (l *look) lastHeard() sample.Time {
	for _, deaf := range l.table.Deaf {
		if deaf.From < l.since && deaf.To > l.since-lookBefore && deaf.From > l.since-longestLook {
			return deaf.From
		}
	}
	return l.since
}

// corrector is series.Correct, or one like it.
type corrector func([]log.Entry, []series.Shape, series.Lineages, sample.Kinds, dating.Terms, sample.Time) *series.Correction

// subject is what a look goes by.
type subject struct {
	own, kinds sample.Kinds // Those that it may move, and those that it reads.
	shapes     []series.Shape
	lineages   series.Lineages
	terms      dating.Terms
}

func (l *look) subject() *subject {
	_, own := l.kindsOf(l.table, l.turbine)
	of := &subject{own: own.And(l.kinds), kinds: l.kinds, terms: dating.Terms{Settled: l.since}}
	if of.own == "" {
		return of
	}
	if l.step != nil {
		of.terms.Settled, of.terms.Dated = l.step.from, l.step.dated
	}
	var onChange sample.Kinds
	for kind := range l.kinds.All() {
		of.shapes = append(of.shapes, l.table.Shape(sample.Group{Turbine: l.turbine, Kind: kind}))
		if of.shapes[len(of.shapes)-1].OnChange {
			onChange = onChange.Or(sample.KindsOf(kind))
		}
	}
	if !of.own.Meets(onChange) { // Only changes go by other lanes' samples.
		of.kinds = of.own.Or(onChange)
		of.shapes = slices.DeleteFunc(of.shapes, func(shape series.Shape) bool { return !of.own.Has(shape.Kind) })
	}
	of.lineages = series.LineagesOf(l.table.Former, l.table.Catalog, l.table.Farm, l.turbine)
	of.kinds = of.kinds.Or(of.lineages.Kinds())
	l.Ledger.Read(func(farm *state.State) { of.terms.Clocks = farm.Clocks[l.turbine] })
	return of
}

// workOut returns the correction of this edge's lanes, for the entries that read gives of some kinds.
func (l *look) workOut(ctx context.Context, correct corrector, read func(sample.Kinds, []records.Clock) []log.Entry) *series.Correction {
	of := l.subject()
	if of.own == "" {
		return new(series.Correction)
	}
	entries := read(of.kinds, of.terms.Clocks)
	turn, err := sched.Take(ctx)
	if err != nil {
		return nil
	}
	defer turn.Leave()
	of.terms.Yield = turn.Yield
	return correct(entries, of.shapes, of.lineages, of.own, of.terms, sample.Now())
}

// gather returns what arrived in a query's span, and what lies among its samples: their voids, and the originals of its resends.
func (l *look) gather(ctx context.Context, query log.Query, clocks []records.Clock) []log.Entry {
	const mostSpans = 16
	arrived := query.Span
	query.Turbine, query.Arrived, query.OnlyField = l.turbine, true, true
	entries := l.Keeper.Gather(ctx, query).Entries
	var past sample.Spans
	shifts := lastSteps(clocks)
	for _, e := range entries {
		if e.Form != log.Field || e.Flags&(log.Void|log.Carry) != 0 || e.Arrived <= max(l.since, arrived.From) {
			continue
		}
		for _, shift := range shifts {
			isLate := !dating.OnTime(e.Arrived, e.Span.From)
			if e.Span.From+shift < arrived.From && isLate {
				past = past.Add(sample.Span{From: e.Span.From + shift - lookBefore, To: min(e.Span.To+shift, arrived.From)})
			}
		}
	}
	for _, query.Span = range past[max(0, len(past)-mostSpans):] {
		query.Arrived = false
		entries = append(entries, l.Keeper.Gather(ctx, query).Entries...)
	}
	return slices.DeleteFunc(entries, func(e log.Entry) bool { return e.Flags&log.Void == 0 && (e.Arrived > arrived.To || l.isYetToDate(&e)) })
}

// lastSteps returns zero, and how far from a resend its original lies if one of a turbine's last clocks was set in between.
func lastSteps(clocks []records.Clock) []sample.Time {
	const most = 4
	shifts := []sample.Time{0}
	for i := max(0, len(clocks)-most); i < len(clocks); i++ {
		if c := &clocks[i]; !c.ForAll() {
			before := cmp.Or(records.LastClock(clocks[:i], c.Sensors[0], sample.Forever), &records.Clock{})
			shifts = append(shifts, before.Offset-c.Offset)
		}
	}
	return shifts
}

func (l *look) post(ctx context.Context, clocks []records.Clock) bool {
	ctx, cancel := context.WithTimeout(ctx, keepPatience)
	defer cancel()
	for i := range clocks {
		if l.Ledger.Commit(ctx, state.Command{Clock: &clocks[i]}) != nil {
			return false
		}
	}
	return true
}

// move logs a correction's entries. Until the last is logged some samples are there twice, so the ledger first has snapshots wait.
func (l *look) move(ctx context.Context, c *series.Correction) bool {
	if len(c.Voids) == 0 {
		return true
	}
	l.beginMove(c, l.since)
	announce, cancel := context.WithTimeout(ctx, keepPatience)
	defer cancel()
	_, err := l.stages.AwaitReport(announce, []int{l.turbine})
	if err != nil || !l.declareAmbiguous(announce, c.Copies) {
		return false
	}
	l.noteOverlaid(spansOf(c.Copies).Minus(spansOf(c.Voids).Holes(sample.Span{To: sample.Forever})))
	defer l.noteOverlaid(nil)
	return l.keepAll(ctx, c.Copies) && l.keepAll(ctx, c.Voids)
}

// noteOverlaid keeps tasks from reading some spans meanwhile. The samples of two times are mixed there, and could raise any alert.
func (l *lane) noteOverlaid(spans sample.Spans) {
	l.lock()
	defer l.unlock()
	l.dates.overlaid = spans
}

func spansOf(entries []log.Entry) (spans sample.Spans) {
	for i := range entries {
		spans = spans.Add(entries[i].Span)
	}
	return spans
}

// keepAll reports whether some entries have reached two disks. It takes them a few at a time, as a gateway would.
func (h *host) keepAll(ctx context.Context, entries []log.Entry) bool {
	const together = 32
	for some := range slices.Chunk(entries, together) {
		if !h.keepTogether(ctx, some) {
			return false
		}
	}
	return true
}

func (h *host) keepTogether(ctx context.Context, entries []log.Entry) bool {
	ctx, cancel := context.WithTimeout(ctx, keepPatience)
	defer cancel()
	kept := make(chan struct{}, len(entries))
	for _, e := range entries {
		if h.Keeper.Keep(ctx, e, func() { kept <- struct{}{} }) != nil {
			return false
		}
	}
	for range entries {
		select {
		case <-kept:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
