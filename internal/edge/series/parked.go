package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// quietAfter is how long a source must have sent nothing, for its hole to be one that a backlog may fill.
	quietAfter = sample.Second
	// stallAfter is how long a parked frontier waits for its backlog, or the rest of that, once the source has been heard again.
	stallAfter = 3 * sample.Second
	// It puts off at most this much of what a source sends live meanwhile, which bounds its memory.
	longestPutOff, mostPutOff = 3 * sample.Minute, 8192
	// resumedAtOnce is how many of those entries it takes at one go.
	resumedAtOnce = 32
)

// Parked is a second frontier of a feed. It stays where the source went quiet, and gives a backlog as if that were live.
// It waits for as long as the source is quiet, with no growth. Like the times above, that says only who judges what, and when.
type Parked struct {
	feed *Feed
	// putOff is live entries that came ahead of the backlog. Among that, they would keep it from being steady.
	putOff parts
	// stirredAt is when the source was first heard again, or the frontier has since moved. It is zero while the source is quiet.
	stirredAt sample.Time
	// hasGivenUp says that it waits for no gap any more.
	hasGivenUp bool
}

// Park returns nil unless the next Take with goOn would go on without a source that is quiet or behind, or that the farm has yet to read.
func (f *Feed) Park(now sample.Time, isUnread bool) *Parked {
	isQuiet := f.pauses.last != 0 && now-f.pauses.last >= quietAfter
	isBehind := f.clock.newest != 0 && f.clock.newest < f.byClock(now) // It may be sending, ever later.
	if !isQuiet && !isBehind && !isUnread || f.byClock(now) <= max(f.through, f.whole(now, now-fillsWithin)) {
		return nil
	}
	return &Parked{feed: f.clone()}
}

// Feed is for questions about what it has given.
func (p *Parked) Feed() *Feed { return p.feed }

// horizon is the time from which an entry has no bearing on the span up to some other.
func (p *Parked) horizon(t sample.Time) sample.Time {
	return t + p.feed.group.shape.reach() + sample.Second
}

// Add takes an entry that the feed has just had, and which may have been behind that one's frontier.
// It reports whether the entry leaves all that it has given as it was.
func (p *Parked) Add(e *log.Entry, sections []byte, of *Feed, wasBehind bool, now sample.Time) (isInOrder bool) {
	if e.Flags&log.Carry != 0 { // It has had all that those sum up.
		return true
	}
	f := p.feed
	f.SetDoubtedThrough(of.group.doubtedThrough)
	if p.stirredAt == 0 && (e.Flags == 0 || e.Flags == log.Changes && wasBehind) {
		p.stirredAt = now
	}
	if list := p.putOff.list(); e.Flags == 0 && e.Span.From > p.horizon(f.through) {
		if follows := len(list) == 0 || e.Span.From >= list[len(list)-1].Span.From; follows && !wasBehind {
			p.hasGivenUp = p.hasGivenUp || len(list) >= mostPutOff || len(list) > 0 && e.Span.From-list[0].Span.From > longestPutOff
			p.putOff.add(part{e, sections})
			return true
		}
		p.hasGivenUp = p.hasGivenUp || wasBehind && !f.group.shape.OnChange // It is out of order.
	}
	if e.Form == log.Batch && e.Flags == 0 && f.group.batches.has(batchOf(part{e, sections}.entry(), f.group.shape.Kind)) {
		return true // Most backlogs begin with a resend.
	}
	cells := of.cellsOf(e)
	if f.mayRepeat(e) && (cells == nil || slices.ContainsFunc(cells, func(c cell) bool { return c.at <= f.through })) {
		had := f.countKept(e.Span.From)
		return !f.AddPart(e, sections) || f.countKept(e.Span.From) == had
	}
	f.steady.decoded = cells
	defer func() { f.steady.decoded = nil }()
	return !f.AddPart(e, sections)
}

// mayRepeat reports whether an entry begins just behind the frontier, and could change nothing there but by a new sample.
func (f *Feed) mayRepeat(e *log.Entry) bool {
	g := &f.group
	isRecent := e.Span.From < f.through && e.Span.From > f.through-g.shape.steadyMemory() && e.Arrived > f.steady.all.arrived
	return isRecent && e.Form == log.Field && e.Flags == 0 && !g.shape.OnChange && !f.nearHole() && len(g.batches) == 0 && f.steady.session == 0
}

// countKept counts the samples from some time up to the frontier, each once.
func (f *Feed) countKept(from sample.Time) (count int) {
	f.readUnread()
	for i := range f.group.sensors {
		lo, hi := f.group.sensors[i].within(sample.Span{From: from, To: f.through})
		count += hi - lo
	}
	return count
}

// Take returns the next stretch, up to a limit, and false if there is none. isUnread says that the farm has yet to read more of the source.
func (p *Parked) Take(now, limit sample.Time, isUnread bool) (Stretch, bool) {
	if p.stirredAt == 0 {
		return Stretch{}, false
	}
	if isUnread {
		p.stirredAt = now
	}
	p.hasGivenUp = p.hasGivenUp || now-p.stirredAt > stallAfter
	f, to := p.feed, limit
	for resumed := 0; ; resumed++ {
		if whole := f.whole(now, now-fillsWithin); !p.hasGivenUp { // That also readies it to be read.
			to = min(limit, whole)
		}
		list := p.putOff.list()
		if len(list) == 0 || list[0].Span.From > p.horizon(to) {
			break
		}
		if resumed == resumedAtOnce {
			to, p.stirredAt = min(to, list[0].Span.From-p.horizon(0)-1), now
			break
		}
		f.AddPart(list[0].Entry, list[0].data)
		p.putOff.dropFirst()
	}
	if to <= f.through {
		return Stretch{}, false
	}
	p.stirredAt, f.lagging, f.lateChanges = now, lagging{}, nil
	return f.give(to, now, true), true
}
