package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// These say only when a Feed goes on. What comes after it has is judged again.
const (
	leastPatience = 2 * sample.Second
	mostPatience  = 30 * sample.Second
	// trail is how far behind the clock a Feed stays where nothing says that a sample is due.
	trail = 250 * sample.Millisecond
	// giveUpAfter is how long past its patience a Feed waits for one sensor, while others report.
	giveUpAfter = 3 * sample.Second
	// fillsWithin is how soon a source that has gone beyond a gap sends what lies before, if that is of the same flush.
	fillsWithin = 500 * sample.Millisecond
	// mostAhead is how fast a source's clock can be without getting an offset.
	mostAhead = 2 * sample.Second
)

// mostUnpacked is how many bytes of entries a Feed unpacks at a time. They take about forty times as much then.
const mostUnpacked = 256 << 10

// Feed is the live end of one group. It gives each span once, as soon as it is whole.
// It belongs to one goroutine.
type Feed struct {
	group  group
	steady steady
	// unread is steady entries that the group has not been given. It takes them only if it is needed.
	unread        parts
	unreadDropped sample.Time // The end of the last that it was never given.
	unpacked      int         // The bytes that it has been given, towards mostUnpacked.
	through       sample.Time
	heard         sample.Time // The frontier of hearings, which is never beyond that.
	heardCaveats  bool        // steady.hadCaveats, for that frontier.
	holed         sample.Time // The end of the last hole that it left.
	stoppedFrom   sample.Time // Zero, unless it has nothing but a hole from then on.
	spanned       sample.Time // The latest end of a batch, or of a sign of life that values go by.
	// spans is the habit of batches and signs of life, and samples that of the group's own field samples.
	spans, samples habit
	pauses         habit // Between arrivals.
	clock          clock
	confined       sample.Span
	firstVoided    int // How many entries had been voided when it began.
	lagging        lagging
	lull           Lull
	lateChanges    map[lastvalue.Origin]sample.Span
	waiting
	passing
	signing
}

// IsOutdated reports whether signs of life have been voided that it may have counted. Only a new feed can leave those out.
func (f *Feed) IsOutdated() bool {
	return f.group.shape.OnChange && len(f.group.voided) > f.firstVoided
}

// AddMissed takes entries that went to other edges, and leaves out those that bear only on what it has passed.
func (f *Feed) AddMissed(entries []log.Entry) {
	shape := f.group.shape
	bears := func(e *log.Entry) bool {
		return shape.OnChange || e.Span.To >= f.heard-shape.memory() || e.Arrived > f.heard
	}
	for _, e := range distinct(entries, shape.Kind, bears) {
		f.Add(e)
	}
}

// Add takes an entry, and may keep its data. It reports whether the entry may bear on what lies
// behind the frontier, which is not given again: News can tell.
func (f *Feed) Add(e *log.Entry) (behind bool) { return f.AddPart(new(*e), e.Data) }

// AddPart is Add for an entry that it may keep, and whose sections of the feed's kind have been found.
func (f *Feed) AddPart(e *log.Entry, sections []byte) (behind bool) {
	f.confined, f.isIdle = sample.Span{}, false
	if !e.Kinds.Has(f.group.shape.Kind) {
		return false
	}
	if behind = f.addPart(e, sections); f.lull.Until != 0 && (behind || !f.keepsLull(part{e, sections})) {
		f.lull = Lull{}
	}
	return behind
}

func (f *Feed) addPart(e *log.Entry, sections []byte) (behind bool) {
	g := &f.group
	f.stoppedFrom = 0
	f.noteArrival(part{e, sections})
	f.noteHeardFrom(part{e, sections})
	carriesOn := e.Span.From == f.spanned
	if e.Form == log.Batch {
		f.noteSpan(e, f.spanned)
	}
	if f.passes(part{e, sections}) {
		return true
	}
	if f.hasWaited { // With no hearing times to give, a resend need not keep the backlog behind it from being steady.
		f.steady.outside.arrived = 0
	}
	wasSteady, known := f.isSteady(), f.steady.known
	first, extends := f.steady.add(part{e, sections})
	if extends && !known.Empty() {
		f.confined = g.shape.reachedBy(e)
	}
	if extends && first > f.steady.outside.end && (wasSteady || first <= f.through) {
		f.unread.add(part{e, sections})
		f.samples.note(e.Arrived, first)
		return first <= f.through
	}
	if e.Form == log.Batch && e.Flags&log.Void == 0 {
		f.readUnread()
		g.addBatch(part{e, sections})
		endsHole := e.Before != "" || e.Span.From > f.through && !carriesOn && f.nearHole()
		return e.Span.From < f.through || endsHole
	}
	if e.Form == log.Field && g.shape.OnChange && e.Flags == 0 {
		return f.addSigns(part{e, sections}.entry())
	}
	if behind = f.addUnsteady(part{e, sections}.entry(), false); behind {
		f.unsettled = f.through
		if !g.shape.OnChange && e.Flags == 0 && hasPolls(e, g.shape.Kind) { // An edge writes those only if the farm lacks them.
			f.confined = Reach(g.shape, e)
		}
	}
	return behind
}

// noteSpan takes a batch or signs of life, and how far their source had come.
func (f *Feed) noteSpan(e *log.Entry, reached sample.Time) {
	if e.Span.To > reached {
		f.spans.note(e.Arrived, max(e.Span.From, reached))
		f.spanned = max(f.spanned, e.Span.To)
	}
}

// addUnsteady takes a void or a field entry, and is told whether that is a sign of life.
func (f *Feed) addUnsteady(e *log.Entry, sign bool) (behind bool) {
	g := &f.group
	f.readUnread()
	if e.Flags&log.Void != 0 {
		g.add(e)
		f.holed = f.through // It may have left one.
		return true
	}

	defer f.noteUnpacked(len(e.Data))
	alive := g.origins.Alive(f.through)
	earliest := g.addField(e)
	revives := g.sensors != nil && !slices.Equal(alive, g.origins.Alive(f.through))
	closesGap := f.settle(e)
	f.lagging.noteChanges(e, g.sensors)
	f.noteLateChanges(e)
	forgotten := sign && g.sensors != nil && e.Span.From < f.through-g.shape.reach()
	mayBelie := e.Flags&log.Changes != 0 && min(earliest, e.Arrived) <= f.holed+1+column.RestateEvery
	return e.Flags&log.Carry == 0 && (earliest <= f.through || revives || closesGap || forgotten || mayBelie || g.hasRivalsBehind(earliest, f.through))
}

// Confined returns a span outside which the last entry has changed nothing, if that is plain to see: as when
// a backlog comes in order. Otherwise it is empty, and only News can tell.
func (f *Feed) Confined() sample.Span { return f.confined }

// isSteady reports whether the frontier lies in a steady chain.
func (f *Feed) isSteady() bool { return f.steady.covers(sample.Span{From: f.through, To: f.through}) }

func (f *Feed) readUnread() {
	for list := f.unread.list(); len(list) > 0; {
		count, bytes := 0, 0
		for ; count < len(list) && bytes < mostUnpacked; count++ {
			bytes += len(list[count].data)
		}
		f.group.addParts(list[:count])
		f.noteUnpacked(bytes)
		list = list[count:]
	}
	f.unread = parts{}
}

// noteUnpacked has the group forget what the frontier has passed, whenever it has taken much. A backlog comes faster than the frontier moves.
func (f *Feed) noteUnpacked(bytes int) {
	if f.unpacked += bytes; f.unpacked >= mostUnpacked && !f.group.shape.OnChange {
		f.unpacked, f.group.forgot = 0, 0
		f.group.forget(f.heard)
	}
}

// nearHole reports whether the frontier lies in a hole, or has only just left one.
func (f *Feed) nearHole() bool { return f.holed > f.through-f.group.shape.memory() }

// settle sorts in an entry's samples, and learns from their lag.
// It reports whether they change a gap in which the frontier lies.
func (f *Feed) settle(e *log.Entry) (closesGap bool) {
	g := &f.group
	inHole := !g.shape.OnChange && f.nearHole()
	oldest, remembered := sample.Forever, max(f.through-g.shape.memory(), f.unreadDropped)
	for i := range g.sensors {
		s := &g.sensors[i]
		if s.settled == len(s.kept) {
			continue
		}
		for _, l := range s.kept[s.settled:] {
			if s.hasNone(l.Farm(), remembered) {
				oldest = min(oldest, l.Farm())
			}
		}
		var gap sample.Span
		if inHole {
			before := sensor{kept: s.kept[:s.settled]}
			gap = before.gapBehind(f.through, g.shape.Period)
		}
		s.settle()
		closesGap = closesGap || inHole && gap != s.gapBehind(f.through, g.shape.Period)
	}
	// The time of a value that has long been in force says nothing of lag.
	longInForce := g.shape.OnChange && e.Arrived-oldest > mostPatience
	if oldest != sample.Forever && !longInForce && e.Flags&log.Carry == 0 {
		f.samples.note(e.Arrived, oldest)
	}
	return closesGap
}

// Through returns the frontier.
func (f *Feed) Through() sample.Time { return f.through }

// Lag returns how late the source's samples have repeatedly been of late.
func (f *Feed) Lag() sample.Time { return max(f.spans.lag, f.samples.lag) }

// Patience returns how far behind the clock the frontier may wait for missing samples.
func (f *Feed) Patience() sample.Time { return min(leastPatience+f.Lag(), mostPatience) }

// HadStopped reports whether the source has been heard, and was already overdue at some time.
func (f *Feed) HadStopped(at sample.Time) bool { return f.pauses.last != 0 && f.isOverdue(at) }

func (f *Feed) isOverdue(at sample.Time) bool { return at-f.pauses.last > leastPatience+f.pauses.lag }

// Take returns the next stretch, as Read would give it, and false if there is none. It goes as far as
// the data is whole. With goOn it also goes up to Patience before now, and leaves open holes.
// Where the source's clock is a little fast, it goes by that.
// Once nothing has arrived for longer than is usual, it no longer allows for the source's lag.
// Nor does it for a gap that the source has gone beyond.
// The stretch has hearing times only if HeardThrough has kept up with it.
func (f *Feed) Take(now sample.Time, goOn bool) (Stretch, bool) {
	var waited sample.Time
	if goOn {
		waited = now - fillsWithin
	}
	to := f.whole(now, waited)
	if goOn {
		to = max(to, f.byClock(now), f.heldTooLong(now))
	}
	if to <= f.through {
		return Stretch{}, false
	}
	return f.give(to, now, f.heard == f.through && f.lead() == 0), true
}

// byClock returns how far the frontier may go on without its source.
func (f *Feed) byClock(now sample.Time) sample.Time {
	patience := f.Patience()
	if f.isOverdue(now) {
		patience = leastPatience
	}
	return min(now+f.clock.ahead-patience, f.furthestHole())
}

// give moves the frontier, with or without that of hearings.
func (f *Feed) give(to, now sample.Time, isHeard bool) Stretch {
	stretch := f.read(sample.Span{From: f.through, To: to}, isHeard)
	stretch.Emptied = stretch.Emptied.Union(f.group.emptied.Clip(stretch.Span)) // Headquarters may have had those samples from the lane's last primary.
	f.through, f.lull = to, Lull{}
	if n := len(stretch.Holes); n > 0 {
		f.holed = stretch.Holes[n-1].Span.To
	}
	if f.noteGaps(stretch.Holes, now); isHeard {
		f.heard, f.heardCaveats = to, f.steady.hadCaveats
	}
	f.forget()
	return stretch
}

// IdleUntil is for a feed whose Take has just given nothing. It gives no more by that time, unless it gets an entry.
func (f *Feed) IdleUntil() sample.Time {
	goesByData := f.isSteady() || f.group.sensors == nil
	if !goesByData || f.IsWaiting() || f.heard < f.through || f.clock.ahead > leastPatience-trail {
		return 0
	}
	return f.through + trail
}

// whole returns how far from the frontier no sample is missing, except before one that had arrived by waited.
func (f *Feed) whole(now, waited sample.Time) sample.Time {
	if f.isSteady() {
		return f.steady.whole(now - trail)
	}
	if f.hasStoppedBy(f.through) {
		return f.through
	}
	if f.steady.all.end < f.through && len(f.unread.all) > 0 { // A backlog is coming, and the frontier may not move until it has.
		f.forget()
	}
	g := &f.group
	if isFarBack := f.steady.all.end+g.shape.margin() < f.through; isFarBack && len(f.unread.all) > 0 && len(g.batches) == 0 {
		g.settle()
		return f.through // Its chain may yet get there, and then needs no unpacking.
	}
	f.readUnread()
	if g.isStill(f.through) && now >= g.still.from {
		return max(f.through, f.changesWhole(now, true))
	}
	g.settle()
	covered := g.batches.coveredFrom(f.through)
	switch {
	case g.sensors == nil:
		return covered
	case g.shape.OnChange:
		return max(covered, f.changesWhole(now, false))
	}
	return max(covered, f.periodicWhole(now, waited))
}

func (f *Feed) read(span sample.Span, heard bool) Stretch {
	heard = heard && !f.hasWaited
	if f.steady.covers(span) {
		return f.steady.read(span, heard, f.passedIn(span))
	}
	if f.hasStoppedBy(span.From) {
		return f.group.shape.stoppedIn(span)
	}
	f.readUnread()
	if g := &f.group; g.isStill(f.through) && g.hasNothing(span) {
		return Stretch{Span: span}
	}
	stretch := f.group.read(span, heard)
	f.noteStopped(&stretch)
	return stretch
}

// forget drops what no longer bears on the time after either frontier.
func (f *Feed) forget() {
	if len(f.unread.all) == 0 || f.heard >= f.group.forgot+sample.Second { // Otherwise it gets nothing new.
		f.group.forget(f.heard)
	}
	heard := f.forgetArrivals()
	f.steady.forget(f.heard, heard)
	old := f.heard - f.group.shape.steadyMemory()
	for _, e := range f.unread.list() {
		if e.Span.To >= old || e.Arrived > heard {
			break
		}
		f.unread.dropFirst()
		f.unreadDropped = e.Span.To
	}
}

// steadyMemory is memory for the samples of a chain. Only its sensors' pace and a seam go by those.
func (shape Shape) steadyMemory() sample.Time {
	return min(shape.memory(), max(shape.paceShown(), records.OnTime+2*shape.margin()))
}

// periodicWhole returns how far every sensor that has lately reported is unbroken.
func (f *Feed) periodicWhole(now, waited sample.Time) sample.Time {
	g := &f.group
	var newest sample.Time
	for i := range g.sensors {
		newest = max(newest, g.sensors[i].newest())
	}
	if newest == 0 {
		return f.through
	}
	lately := newest - g.shape.Period - f.Patience() - giveUpAfter
	whole := sample.Forever
	for i := range g.sensors {
		if s := &g.sensors[i]; s.newest() > max(0, lately) {
			whole = min(whole, s.unbrokenFrom(f.through, now+f.clock.ahead-trail, waited, g.shape.Period))
		}
	}
	return whole
}

// changesWhole returns how far no more changes are to be expected. A change itself never waits.
func (f *Feed) changesWhole(now sample.Time, isStill bool) sample.Time {
	g := &f.group
	unfollowed := now - trail
	sendsOften := now-f.samples.last < f.Patience()
	if sendsOften {
		unfollowed -= f.samples.lag
	}
	var changed sample.Time
	reached := make([]sample.Time, 0, 16) // By each sensor's gateway.
	if isStill {
		changed = g.still.changed
		for _, r := range g.still.reaches {
			reached = append(reached, r.at(unfollowed))
		}
	}
	for i := 0; i < len(g.sensors) && !isStill; i++ {
		s := g.sensors[i].served()
		n := s.servedThrough(now + mostAhead)
		if n == 0 {
			continue
		}
		change := &s.kept[n-1]
		changed = max(changed, change.at())
		furthest := -sample.Forever
		for _, reporter := range s.value.Reporters(change.change(), now+1, &g.origins) {
			if r, isWatched := g.watchOf(reporter, now+1); isWatched {
				furthest = max(furthest, r.at(unfollowed))
			}
		}
		if furthest == -sample.Forever {
			furthest = unfollowed + aheadBy(change.Farm(), change.arrived)
		}
		reached = append(reached, furthest)
	}
	if len(reached) == 0 {
		return f.through
	}
	lately := slices.Max(reached) - f.Patience() - giveUpAfter
	reached = slices.DeleteFunc(reached, func(t sample.Time) bool { return t < lately })
	return max(min(slices.Min(reached), max(f.furthestHole(), f.spanned)), changed)
}
