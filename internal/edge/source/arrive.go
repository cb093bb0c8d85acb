package source

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// landing is the kinds behind whose frontiers one entry has landed.
type landing struct {
	spares state.Spares
	from   sample.Time // It has changed nothing before.
	// It has changed the plain ones only in span. What it has done to the unsure ones must be sifted out.
	plain, unsure []sample.KindID
	span          sample.Span
}

// landings is one entry's, by whom they spare.
type landings []landing

func (all *landings) sparing(spares state.Spares, from sample.Time) *landing {
	i := slices.IndexFunc(*all, func(one landing) bool { return one.spares == spares })
	if i < 0 {
		i, *all = len(*all), append(*all, landing{spares: spares, from: from})
	}
	(*all)[i].from = min((*all)[i].from, from)
	return &(*all)[i]
}

// Arrived takes an entry that this edge has logged.
func (s *Stages) Arrived(e *log.Entry) {
	if e.Flags&(log.Carry|log.Void) == 0 {
		s.Presence.HearGateway(sample.Now())
	}
	l := s.lane(e.Turbine)
	if l == nil {
		return
	}
	l.lock()
	defer l.unlock()
	if l.stragglers.note(e); len(l.all) > 0 {
		l.arrive(time.Now(), new(*e))
	}
}

// arrive is a lane's step for an entry, which all its feeds share.
func (l *lane) arrive(now time.Time, e *log.Entry) {
	var behind landings
	for _, c := range l.all {
		if c.shape.OnChange && e.Kinds.Has(c.group.Kind) {
			c.noteReplays(e)
		}
	}
	news := l.newsIn(e, sample.At(now))
	if e.Span.From < l.unfedServed {
		behind = landings{{from: -sample.Forever, unsure: l.servedUnfed(e, news)}}
	}
	at, isWatched := sample.At(now), l.dates.note(e) && news != nil
	if isWatched {
		l.watchUnread(news, at)
	}
	l.noteSkips(e)
	l.share(e, e, news)
	if news != e && news != nil {
		l.share(news, e, news)
	}
	for _, c := range l.fed {
		if !e.Kinds.Has(c.group.Kind) {
			continue
		}
		isWatched := isWatched && c.beginWatch()
		own := c.intake(e, news)
		if own != e {
			c.feed.MissHearing()
		}
		if own != nil {
			c.take(own, at, &behind)
		}
		if isWatched {
			c.watchJump(news, at)
		}
		if c.isAwaited(at) {
			c.advanceFor(e, at)
		}
	}
	if e.Flags&(log.Carry|log.Unsent) == 0 {
		l.noteHeard(now, e)
	}
	for i := 0; i < len(behind) && e.Flags&log.Carry == 0; i++ {
		l.noteLanding(e, &behind[i])
	}
}

// advanceFor sends what an entry may have made ready. One of a backlog moves only the parked frontier: the other would go on by a sliver for each.
func (c *channel) advanceFor(e *log.Entry, now sample.Time) {
	if e.Span.To < c.feed.Through() && !c.needsFreshFeed() {
		c.tendParked(now, false)
	} else {
		c.advance(now, false)
	}
}

// servedUnfed lists an entry's kinds that have no feed, and of which somebody may have read what it changes.
func (l *lane) servedUnfed(e, news *log.Entry) (kinds []sample.KindID) {
	for _, c := range l.all {
		if own := c.intake(e, news); c.feed == nil && own != nil && c.bearsOnServed(own) && !c.replaysIdly && !c.disowns(own) {
			kinds = append(kinds, c.group.Kind)
		}
	}
	return kinds
}

// bearsOnServed reports whether an entry may change what somebody has read. A sample with no number can close a silence that lies before it.
func (c *channel) bearsOnServed(e *log.Entry) bool {
	if e.Form == log.Field {
		return e.Span.From < c.served+c.shape.Closing()
	}
	return e.Span.From < c.served
}

// share hands its sections of an entry, or of that one's news, to each channel whose feed takes those.
func (l *lane) share(of, e, news *log.Entry) {
	if len(l.fed) == 0 {
		return
	}
	var last *channel // That of the section before, while all its sections lie side by side. Those are not copied.
	end := 0
	for kind, section := range of.Sections() {
		end += len(section)
		switch c := l.channel(kind); {
		case c == nil || c.feed == nil || news != e && c.intake(e, news) != of:
			last = nil
		case c.data == nil || c == last:
			c.data, last = of.Data[end-len(section)-len(c.data):end:end], c
		default:
			c.data, last = append(c.data, section...), nil
		}
	}
}

// take gives a channel's feed its share of an entry.
func (c *channel) take(e *log.Entry, now sample.Time, all *landings) {
	if heard := c.feed.HeardBehind(e); !heard.Empty() && c.table.OnTheClock[c.group] {
		behind := all.sparing(state.Spares{}, -sample.Forever)
		behind.plain, behind.span = append(behind.plain, c.group.Kind), behind.span.Hull(heard)
	}
	isBehind := c.feed.AddPart(e, c.data)
	isInOrder := c.parked != nil && c.parked.Add(e, c.data, c.feed, isBehind, now)
	c.data, c.idleUntil = nil, 0
	if c.replaysIdly || !isBehind && (!c.bearsOnServed(e) || c.disowns(e)) {
		return
	}
	if c.feed.IsIdle(e, c.servedBeforeFeed) { // Only a carry has missed it.
		c.lateSigns = c.lateSigns.Hull(e.Span)
		return
	}
	from := -sample.Forever
	if isInOrder {
		from = c.parked.Feed().Through()
	}
	behind, span := all.sparing(c.spares(isInOrder), from), c.feed.Confined()
	if span.Empty() {
		behind.unsure = append(behind.unsure, c.group.Kind)
		return
	}
	span.From, span.To = max(span.From, from), min(span.To, max(c.served, c.feed.Through()))
	behind.plain = append(behind.plain, c.group.Kind)
	behind.span = behind.span.Hull(span)
}

// noteLanding has what came late reported.
func (l *lane) noteLanding(e *log.Entry, behind *landing) {
	if len(behind.plain) > 0 {
		late := state.Late{Turbine: e.Turbine, Kinds: sample.KindsOf(behind.plain...), Span: behind.span, Replaces: true, Spares: behind.spares}
		l.plainlyLate = keep.AddLate(l.plainlyLate, late)
	}
	if len(behind.unsure) > 0 {
		l.suspects = append(l.suspects, suspect{*e, sample.KindsOf(behind.unsure...), behind.spares, behind.from})
	}
	if len(behind.plain)+len(behind.unsure) > 0 {
		l.oweReportOf(e)
	}
	if e.Flags&log.Changes == 0 {
		return
	}
	for _, kind := range behind.unsure {
		l.channel(kind).noteChanged(e)
	}
}
