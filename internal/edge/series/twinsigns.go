package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A report-on-change sensor is heard by its changes, and by its source's signs of life. A twin's legs bring each of those twice,
// and the later must not be heard on its arrival. Signs can't be compared as samples are, since each leg's are cut differently.
// So one is a copy if the other leg has shown life for its time, and its own has not: what goes back over its own times may be a clock's step.
// Signs name no leg. They go by the process that took them, since the legs have no edge in common.

const (
	// CopiesFrom is how late a sign must be, to be looked at.
	CopiesFrom = sample.Second
	// untoldFor is how long a leg may have gone on after its last sign, since kinds in other lanes are told only once a second.
	untoldFor = 1200 * sample.Millisecond
	// A leg that keeps its lag to within lagLeeway, for longer than that, goes at a clock's pace and not a backlog's.
	lagLeeway = 750 * sample.Millisecond
	// So much is remembered of each witness.
	mostTakers, mostLifeSpans = 16, 32
)

// SetBeat has a twin's sign say for which heartbeat it stands, by its source's time. Its own may be that of its arrival.
func (r *Reading) SetBeat(source sample.Time) { r.Status = max(1, uint32(source/sample.Millisecond)) }

// ShownLife is the times for which the legs of one turbine's twins have shown life. The zero ShownLife has none.
type ShownLife struct{ byWitness map[witness][]*shownBy }

type witness struct {
	lastvalue.Origin
	kind   sample.KindID
	isBeat bool
}

func witnessOf(r *Reading, kind sample.KindID) witness {
	return witness{r.origin(), kind, r.Mode == Alive && r.Status != 0}
}

// shownBy is what one process has taken. heard leaves out the copies.
type shownBy struct {
	taker uint64
	heard sample.Spans
	// reached is from its first time to its latest, and before what that was until the last arrival.
	reached, before sample.Span
	arrived         sample.Time
	isFalling       bool // The arrival before the last began earlier than all.
	// skipped is the pauses in its times, which a backlog may yet fill in any order.
	skipped sample.Spans
	// Its signs have kept about one lag since some arrival.
	lag, lagSince sample.Time
}

// lifeOf returns the time for which a reading shows life, and how late it is.
func lifeOf(e *log.Entry, r *Reading) (span sample.Span, lag sample.Time, ok bool) {
	switch {
	case r.Mode == Alive && r.Status != 0:
		at := sample.Time(r.Status) * sample.Millisecond
		return sample.Span{From: at - 1, To: at}, sample.Time(int32(uint32(e.Arrived/sample.Millisecond)-r.Status)) * sample.Millisecond, true
	case r.Mode == Alive && r.Value == 0:
		span = e.Span
	case r.Mode == Alive:
		span = sample.Span{From: r.Farm() - sample.Time(r.Value), To: r.Farm()}
	case r.Mode == Timed && r.hasLeg() && e.Flags == log.Changes && r.Traits&lastvalue.Current == 0:
		span = sample.Span{From: r.Farm() - 1, To: r.Farm()}
	}
	return span, e.Arrived - span.To, !span.Empty()
}

// HasLateLife reports whether an entry may have such a copy for some report-on-change kinds.
func HasLateLife(e *log.Entry, onChange sample.Kinds) bool {
	for kind := range onChange.All() {
		for r := range readingsOf(e, kind) {
			if _, lag, ok := lifeOf(e, r); ok && lag > CopiesFrom {
				return true
			}
		}
	}
	return false
}

// LifeQuery asks for the entries in which the other leg may have shown the same life.
func LifeQuery(e *log.Entry, onChange sample.Kinds) log.Query {
	return log.Query{Turbine: e.Turbine, Kinds: onChange, Span: sample.Span{From: e.Span.From - AliveGap, To: e.Span.To + AliveGap}, OnlyField: true}
}

// Learn takes those, as far as other processes took them.
func (all *ShownLife) Learn(found []log.Entry, e *log.Entry, onChange sample.Kinds) {
	for i := range found {
		if other := &found[i]; other.ID.Taker != e.ID.Taker && other.Flags&^log.Changes == 0 {
			for kind := range onChange.All() {
				for r := range readingsOf(other, kind) {
					if span, _, ok := lifeOf(other, r); ok && !r.lags() && r.isHeard() {
						by := all.of(witnessOf(r, kind), other.ID.Taker)
						by.heard = withLife(by.heard, span)
					}
				}
			}
		}
	}
}

// Take learns from an entry, for some report-on-change kinds. It returns one in which the copies are marked.
func (all *ShownLife) Take(e *log.Entry, onChange sample.Kinds) *log.Entry {
	return withMarks(e, onChange, func(kind sample.KindID, r *Reading) bool { return all.take(e, kind, r) })
}

// withMarks shows a function each reading of some kinds. That reports whether it has changed one.
func withMarks(e *log.Entry, kinds sample.Kinds, mark func(sample.KindID, *Reading) bool) *log.Entry {
	if !e.Kinds.Meets(kinds) {
		return e
	}
	marked, hasMarks := new(*e), false
	marked.Data = nil
	for kind, section := range e.FieldSections {
		var readings []Reading
		if kinds.Has(kind) {
			readings = slices.Collect(Readings(log.SectionBody(section)))
		}
		marks := 0
		for i := range readings {
			if mark(kind, &readings[i]) {
				marks++
			}
		}
		if marks == 0 {
			marked.Data = append(marked.Data, section...)
			continue
		}
		marked.Data, hasMarks = log.AppendSection(marked.Data, kind, AppendReadings(nil, readings)), true
	}
	if !hasMarks {
		return e
	}
	return marked
}

// take reports whether it has marked a reading.
func (all *ShownLife) take(e *log.Entry, kind sample.KindID, r *Reading) bool {
	span, lag, ok := lifeOf(e, r)
	if !ok {
		return false
	}
	who := witnessOf(r, kind)
	own := all.of(who, e.ID.Taker)
	isNew := own.moveTo(span, e.Arrived, r.Mode != Alive)
	if r.lags() || !r.isHeard() {
		return false
	}
	shown := span
	if r.Mode == Alive && !who.isBeat {
		shown = sample.Span{From: span.From + untoldFor, To: span.To - untoldFor}
		if shown.Empty() {
			shown = sample.Span{From: span.To - untoldFor - 1, To: span.To - untoldFor}
		}
	}
	hasShown := func(other *shownBy) bool {
		return other != own && (other.heard.Covers(shown) || other.heard.Covers(span))
	}
	switch isCopy := lag > CopiesFrom && isNew && slices.ContainsFunc(all.byWitness[who], hasShown); {
	case !isCopy:
		own.heard = withLife(own.heard, span)
		return false
	default:
		r.markAsCopy()
		return true
	}
}

// moveTo takes the span of a leg's sign, and reports whether the leg has not been there before.
// Another process may have taken its earlier times. A backlog goes on falling through those, and a clock jumps back once. Changes may be far apart.
func (by *shownBy) moveTo(span sample.Span, arrived sample.Time, isChange bool) (isNew bool) {
	if arrived > by.arrived {
		by.before, by.arrived, by.isFalling = by.reached, arrived, by.reached.From < by.before.From
	}
	if lag := arrived - span.To; max(lag-by.lag, by.lag-lag) > lagLeeway {
		by.lag, by.lagSince = lag, arrived
	}
	fills := arrived-by.lagSince <= lagLeeway && by.skipped.Meets(sample.Span{From: span.To - 1, To: span.To})
	if !by.reached.Empty() && span.From > by.reached.To+AliveGap {
		by.skipped = by.skipped.Add(sample.Span{From: by.reached.To, To: span.From + untoldFor})
		by.skipped = by.skipped[max(0, len(by.skipped)-mostLifeSpans):]
	}
	by.reached = by.reached.Hull(span)
	falls := span.From < by.before.From && (isChange || by.isFalling || span.To >= by.before.From-AliveGap)
	if falls || fills || span.To > by.before.To {
		return true
	}
	if span.To < by.before.To-AliveGap { // What it had shown may be of a clock's first run.
		by.heard, by.skipped = by.heard.Clip(sample.Span{To: span.To}), by.skipped.Clip(sample.Span{To: span.To})
	}
	return false
}

func (r *Reading) markAsCopy() {
	if r.Mode == Alive && r.Status != 0 {
		r.Guess = IsNew
	} else {
		r.Catalog |= isLeg | laggingLeg
	}
}

// WithLateUnheard marks all that an entry has of which the other leg may have been first, for an edge that can't ask.
func WithLateUnheard(e *log.Entry, onChange sample.Kinds) *log.Entry {
	const late = 4 * sample.Second // A twin that is only a little behind must not seem silent.
	return withMarks(e, e.Kinds, func(kind sample.KindID, r *Reading) bool {
		switch _, lag, ok := lifeOf(e, r); {
		case onChange.Has(kind) && ok && lag > late:
			r.markAsCopy()
		case !onChange.Has(kind) && r.Mode == Timed && e.Arrived-e.Span.To > late:
			r.Mode = Last
		default:
			return false
		}
		return true
	})
}

func (all *ShownLife) of(who witness, taker uint64) *shownBy {
	list := all.byWitness[who]
	if i := slices.IndexFunc(list, func(one *shownBy) bool { return one.taker == taker }); i >= 0 {
		return list[i]
	}
	if all.byWitness == nil {
		all.byWitness = map[witness][]*shownBy{}
	}
	own := &shownBy{taker: taker}
	all.byWitness[who] = append(list[max(0, len(list)+1-mostTakers):], own)
	return own
}

// withLife adds a span, and the pause before it if that is no silence.
func withLife(spans sample.Spans, span sample.Span) sample.Spans {
	if before := spans.Clip(sample.Span{From: span.From - AliveGap, To: span.From}); len(before) > 0 {
		span.From = before[0].From
	}
	spans = spans.Add(span)
	return spans[max(0, len(spans)-mostLifeSpans):]
}
