package log

import (
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// Header is an entry with no data, and where it is in this log.
type Header struct {
	Stamp Stamp
	Entry
}

// Before returns the headers of the newest segment's entries before a stamp, by turbine and then by stamp.
// They don't speak for kinds that are known to be damaged. next is the stamp for the next call, or zero at the end.
func (l *Log) Before(stamp Stamp) (parts [][]Header, next Stamp) {
	l.mu.Lock()
	var views []*view
	for _, s := range slices.Backward(l.segments) {
		if s.first < stamp {
			views, next = viewsOf(s), s.first
			break
		}
	}
	l.mu.Unlock()
	for _, v := range views {
		headers, err := l.headersOf(v)
		if errors.Is(err, errSifted) {
			return l.Before(stamp)
		}
		headers = slices.DeleteFunc(headers, func(h Header) bool { return h.Stamp >= stamp })
		if len(headers) > 0 {
			parts = append(parts, headers)
		}
	}
	return parts, next
}

func (l *Log) headersOf(v *view) (headers []Header, err error) {
	if err := l.open(v); err != nil {
		return nil, err
	}
	v.close()
	var damaged sample.Kinds
	var spots []spot
	if v.file != nil {
		l.mu.Lock()
		spots = v.segment.damaged
		l.mu.Unlock()
	}
	for _, c := range v.chunks {
		if slices.Contains(spots, spot{place: c.place}) {
			damaged = damaged.Or(sample.KindsOf(c.kind))
		}
	}
	headers = make([]Header, 0, len(v.records))
	for _, r := range v.records {
		h := Header{r.stamp, r.Entry}
		h.Data = nil
		if damaged != "" {
			h.Kinds = h.Kinds.Minus(damaged)
		}
		if len(spots) > 0 {
			for b := range bundlesOf(r) {
				if slices.Contains(spots, spot{b.place, true}) {
					h.Kinds = h.Kinds.Minus(b.among(h.Kinds))
				}
			}
		}
		if h.Kinds != "" {
			headers = append(headers, h)
		}
	}
	return headers, nil
}

// Load returns the entries of some headers, cut down to their kinds, as far as the log can still read them.
// The headers are from one part that Before has given.
func (l *Log) Load(headers []Header) (entries []Header) {
	l.mu.Lock()
	var v *view
	for _, s := range l.segments {
		if s.first <= headers[0].Stamp && headers[0].Stamp <= s.last && s.parts[headers[0].Turbine] != nil {
			v = viewOf(s, s.parts[headers[0].Turbine])
		}
	}
	l.mu.Unlock()
	if v == nil {
		return nil
	}
	switch err := l.open(v); {
	case errors.Is(err, errSifted):
		return l.Load(headers)
	case err != nil:
		return nil
	}
	defer v.close()
	asked := map[Stamp]sample.Kinds{}
	for i := range headers {
		asked[headers[i].Stamp] = headers[i].Kinds
	}
	wanted := make([]sample.Kinds, len(v.records))
	for row, r := range v.records {
		wanted[row] = both(r.Kinds, asked[r.stamp])
	}
	loaded, _ := l.load(v, wanted)
	for _, r := range loaded {
		entries = append(entries, Header{r.stamp, r.Only(asked[r.stamp])})
	}
	return entries
}

// Holding is what a log says of some entries that another has. Its lists go with those entries.
type Holding struct {
	// Lacks is the kinds that it does not have, or knows to be damaged.
	Lacks []sample.Kinds
	// Expired is those of them that are too old for its budgets. It would have dropped them.
	Expired []sample.Kinds
	// Short says that its disk has no room, whatever its budgets.
	Short bool
	// Newest is the last stamp of those that it has. They may not be synced yet.
	Newest Stamp
}

// identity tells entries apart. An id alone would not: what was converted from release 0.1.0 has no unique one.
type identity struct {
	id      ID
	arrived sample.Time
	span    sample.Span
}

func (e *Entry) identity() identity { return identity{e.ID, e.Arrived, e.Span} }

// Holds looks for some entries of one turbine, which need no data.
func (l *Log) Holds(entries []Entry) Holding {
	has, newest := l.kindsHeld(entries)
	room := l.room()
	l.forgone.mu.Lock()
	defer l.forgone.mu.Unlock()
	room.pins = l.pinsWithRoom(room.outboxFull)
	h := Holding{Lacks: make([]sample.Kinds, len(entries)), Expired: make([]sample.Kinds, len(entries)), Short: room.short, Newest: newest}
	for i := range entries {
		e := entries[i]
		if kinds := has[e.identity()]; !holds(kinds, e.Kinds) {
			e.Kinds = e.Kinds.Minus(kinds)
			h.Lacks[i], h.Expired[i] = e.Kinds, room.expired(&e, l.forgone.declined)
		}
	}
	return h
}

func (l *Log) kindsHeld(entries []Entry) (has map[identity]sample.Kinds, newest Stamp) {
	has = make(map[identity]sample.Kinds, len(entries))
	for i := range entries {
		has[entries[i].identity()] = ""
	}
	for _, v := range l.viewsAround(entries) {
		headers, err := l.headersOf(v)
		if errors.Is(err, errSifted) {
			return l.kindsHeld(entries)
		}
		for i := range headers {
			key := headers[i].identity()
			if kinds, isAsked := has[key]; isAsked {
				has[key], newest = with(headers[i].Kinds, kinds), max(newest, headers[i].Stamp)
			}
		}
	}
	return has, newest
}

// viewsAround returns the parts that may have some entries of one turbine.
func (l *Log) viewsAround(entries []Entry) (views []*view) {
	if len(entries) == 0 {
		return nil
	}
	var spans sample.Spans
	var arrived sample.Span
	for i := range entries {
		e := &entries[i]
		spans = cover(spans, e.extent(), e.Form)
		arrived = arrived.Hull(sample.Span{From: e.Arrived - 1, To: e.Arrived})
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		if !s.mayHaveArrivals(arrived) {
			continue
		}
		p := s.parts[entries[0].Turbine]
		if p != nil && meet(p.Arrived, arrived) && slices.ContainsFunc(p.Spans, spans.Meets) {
			views = append(views, viewOf(s, p))
		}
	}
	return views
}

// room is which entries a log would keep, if it were given them.
type room struct {
	short, outboxFull bool
	from              sample.Time // Those that arrived earlier need a pin.
	pins              pins
}

func (l *Log) room() (r room) {
	const slack = 2 * maxSegment // A log at its limit goes up and down by a segment.
	usage, now := l.Usage(), sample.Now()
	tight := l.freeSpace() < lowSpace+slack
	keepsEnough := usage.Oldest != 0 && usage.Oldest < now-sample.Time(enough)
	r.short = tight && !keepsEnough
	if usage.Dropped && (tight && keepsEnough || usage.Kept > usage.Budget-slack) {
		r.from = sample.At(time.Now().Add(-recent))
		if usage.Oldest != 0 {
			r.from = min(r.from, usage.Oldest)
		}
	}
	r.outboxFull = usage.Pinned >= l.opts.PinBudget
	return r
}

// pinsWithRoom returns only the first rank, if the outbox is full.
func (l *Log) pinsWithRoom(outboxFull bool) pins {
	l.mu.Lock()
	defer l.mu.Unlock()
	if outboxFull {
		return l.pins[:min(len(l.pins), 1)]
	}
	return l.pins
}

// expired returns the kinds of an entry for which there is no room, and adds them to declined.
func (r *room) expired(e *Entry, declined map[sample.Group]sample.Span) sample.Kinds {
	// carried is longer than any reading stays in force before a Carry repeats it, while its lane has a primary.
	const carried = sample.Minute
	if e.Arrived >= r.from {
		return ""
	}
	reach := e.extent()
	if e.lasts() {
		reach.To += carried
	}
	var kinds []sample.KindID
	for kind := range e.Kinds.All() {
		if g := (sample.Group{Turbine: e.Turbine, Kind: kind}); rankOf(r.pins.of(g), reach) < 0 {
			kinds = append(kinds, kind)
			declined[g] = declined[g].Hull(reach)
		}
	}
	return sample.KindsOf(kinds...)
}

// Mishaps counts the times that this process has found damage, has dropped recent entries for want of disk, or is asked to keep what it has done without.
// Each may have left another log with the only copy of something.
func (l *Log) Mishaps() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mishaps
}

func (l *Log) noteMishap() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mishaps++
}
