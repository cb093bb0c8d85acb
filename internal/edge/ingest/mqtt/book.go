package mqtt

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// inFlight is how long after its time an entry may reach the logs, and still be acknowledged. It has room for the edges' clocks.
	inFlight = 15 * sample.Second
	// keepSlips is how long one that doesn't wait is remembered.
	keepSlips = mostOvertaken + inFlight
	// reloadEvery is how often the logs are read in full while some are away, or the shelf is stale.
	reloadEvery = 10 * sample.Second
)

// mostEntries bounds a book. The rest stay in the logs until there is room.
var mostEntries = 1 << 18

// lookBacks are how far the logs are read, in turn, until a mark says that nothing waits before that.
var lookBacks = [...]sample.Time{2 * keepSlips, 30 * sample.Minute, 4 * sample.Hour, state.LateLimit}

// book is an edge's copy of what the logs have parked of a node. It may be lost at any time.
type book struct {
	entries map[uint64]*entry
	// offered has those that the node may yet follow.
	offered []*entry
	// early has the marks that came before their slips.
	early map[uint64]*entry
	// unmarked is what has been read here, until the logs say so.
	unmarked mark
	// nodeBirth is the latest on any edge, or zero.
	nodeBirth slip
	// lastEvent is when the latest birth or death came. isDue says that one may have settled something.
	lastEvent sample.Time
	isDue     bool
	// lastWaiting is when the latest slip was logged that has waited, and through the latest mark's Through.
	lastWaiting, through sample.Time
	// lastLogged is when the latest slip of any sort was, and kinWatched when its clerk last looked for births under other keys.
	lastLogged, kinWatched sample.Time
	// isWhole says that it has all that was logged until looked, less inFlight. loaded is when that was last tried.
	isWhole        bool
	looked, loaded sample.Time
	peeked         sample.Time // When any of it was last read.

	last  *recollection
	shelf shelf
	// counted is its share in the bytes that all the edge's books have.
	counted    int64
	inAll      *atomic.Int64
	hasBacklog bool

	lastWrite *field.Write
	lastBatch *batch
	retold    sample.Time // When it last told the others again.
	listed    sample.Time // When this edge last logged that the node has data waiting.
}

type entry struct {
	slip
	isOwn             bool // This process has parked it.
	isRead, isRefused bool
	tried             sample.Time // When a write was given its samples, which may yet fail.
}

func (e *entry) waits(now sample.Time) bool { return e.Waits && !e.isRead && now-e.tried > inFlight }

func (b *book) enter(s slip, isOwn bool) {
	id := s.id()
	waits := s.Waits && b.early[id] == nil
	if b.lastLogged = max(b.lastLogged, s.Logged); s.Waits {
		b.lastWaiting = max(b.lastWaiting, s.Logged)
	}
	switch room := b.room(); {
	case b.entries[id] != nil:
		return
	case !s.isData():
		b.shelf.reopen()
	case len(b.entries) >= room && waits:
		b.shelf.put(&s, false)
		return
	case len(b.entries) >= room/2 && !waits && !isOwn && sample.Now()-s.Logged > inFlight, len(b.entries) >= room:
		return
	}
	e := &entry{slip: s, isOwn: isOwn}
	if early := b.early[id]; early != nil {
		e.isRead, e.isRefused = true, early.isRefused
	}
	if b.entries[id] = e; !isOwn {
		b.offered = append(b.offered, e)
	}
	if s.Type == nodeBirth && s.Came > b.nodeBirth.Came && !b.isOvertaken(&s) {
		b.nodeBirth = s
	}
	if s.isBirth() {
		b.last = newRecollection()
	}
	if !s.isData() {
		b.lastEvent = max(b.lastEvent, s.Came)
	}
	b.isDue = b.isDue || s.Came <= b.lastEvent+mostOvertaken
}

// isOvertaken reports whether a message was sent before the latest NBIRTH, on a connection that was open by then.
func (b *book) isOvertaken(s *slip) bool {
	return s.Connected < b.nodeBirth.Came && s.isOvertakenBy(&b.nodeBirth)
}

func (b *book) offer(id uint64) {
	if e := b.entries[id]; e != nil {
		b.offered = append(b.offered, e)
	}
}

// offerSince is for a new birth, which some messages may have overtaken.
func (b *book) offerSince(t sample.Time) {
	b.offered = slices.DeleteFunc(slices.Collect(maps.Values(b.entries)), func(e *entry) bool { return e.Came < t })
}

// finish takes a slip that this edge is done with.
func (b *book) finish(id uint64, isRefused bool) {
	if isRefused {
		b.unmarked.Refused = append(b.unmarked.Refused, id)
	} else {
		b.unmarked.Read = append(b.unmarked.Read, id)
	}
	if b.entries[id] == nil {
		b.shelf.doubt()
	}
	b.noteDone(id, isRefused, sample.Now())
}

// hasNews reports whether some marks are done with a slip, and the book has not known that.
func (b *book) hasNews(marks []mark) bool {
	isNews := func(id uint64) bool {
		e := cmp.Or(b.entries[id], b.early[id])
		return e == nil || e.Waits && !e.isRead
	}
	return slices.ContainsFunc(marks, func(m mark) bool {
		return slices.ContainsFunc(m.Read, isNews) || slices.ContainsFunc(m.Refused, isNews)
	})
}

// noteDone reports whether the slip is this process's, and it had not known.
func (b *book) noteDone(id uint64, isRefused bool, now sample.Time) (isNews bool) {
	e := b.entries[id]
	if e == nil {
		if b.early == nil {
			b.early = map[uint64]*entry{}
		}
		b.early[id] = &entry{isRefused: isRefused, tried: now}
		return false
	}
	isNews = e.isOwn && !e.isRead
	e.isRead, e.isRefused = true, e.isRefused || isRefused
	return isNews
}

// merge takes marks that were logged up to some time. It reports whether another edge has read something that this one parked.
func (b *book) merge(marks []mark, logged, now sample.Time) (isReadElsewhere bool) {
	for _, m := range marks {
		for _, id := range m.Read {
			isReadElsewhere = b.noteDone(id, false, logged) || isReadElsewhere
		}
		for _, id := range m.Refused {
			b.noteDone(id, true, logged)
		}
		b.through = max(b.through, m.Through)
	}
	for _, m := range marks {
		if m.Slip != nil && m.Slip.Logged > min(b.through, now-keepSlips) {
			b.enter(*m.Slip, false)
		}
	}
	return isReadElsewhere
}

// prune drops the slips that bear on none that waits, and returns when the oldest of those was logged, or sample.Forever.
func (b *book) prune(now sample.Time) (oldest sample.Time) {
	oldest = b.shelf.oldest(now)
	for _, e := range b.entries {
		if e.Waits && !e.isRead && now-e.Logged < state.LateLimit {
			oldest = min(oldest, e.Logged)
		}
	}
	isFull := len(b.entries) >= b.room() || b.shelf.isDue || b.shelf.isStale
	maps.DeleteFunc(b.entries, func(_ uint64, e *entry) bool {
		return e.Logged < min(oldest, now)-keepSlips || isFull && e.isData() && (e.isRead || !e.Waits)
	})
	maps.DeleteFunc(b.early, func(_ uint64, e *entry) bool { return now-e.tried > keepSlips })
	b.count()
	return oldest
}

// readBook brings the book up to date. If it is whole, and only what was logged since some time is news, it reads no more than that.
func (n *edgeNode) readBook(ctx context.Context, w *field.Write, since sample.Time) (isReadElsewhere bool) {
	b, now, isReloading := &n.book, w.Arrived, false
	read := func(span sample.Span) (through sample.Time, isWhole bool) {
		found, isWhole := w.Parked(ctx, n.key, log.ParkedMarks, span)
		marks := make([]mark, len(found))
		for i, record := range found {
			marks[i] = unmarshal[mark](record)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		if !isReloading && b.hasNews(marks) {
			b.shelf.doubt()
		}
		isReadElsewhere = b.merge(marks, min(span.To, now), now) || isReadElsewhere
		b.isWhole = b.isWhole && isWhole
		return b.through, isWhole
	}
	// Only the clerk touches looked, peeked and loaded.
	if since != sample.Forever { // Marks are logged with no word to the others.
		since = min(since, b.peeked-lookEvery/4)
	}
	b.peeked = now
	n.mu.Lock()
	isReopened := b.shelf.isDue || b.shelf.isStale && now-b.loaded >= reloadEvery
	n.mu.Unlock()
	if now-b.looked < keepSlips && !isReopened {
		if now-b.looked >= lookEvery {
			since, b.looked = min(since, b.looked-inFlight), now
		}
		n.mu.Lock()
		wasWhole := b.isWhole
		n.mu.Unlock()
		if since == sample.Forever {
			return false
		}
		if _, isWhole := read(sample.Span{From: since - 1, To: sample.Forever}); wasWhole || now-b.loaded < reloadEvery && (!isWhole || now-b.loaded < lookEvery) {
			return isReadElsewhere
		}
	}
	listed, isWhole := w.Parked(ctx, n.key, log.ParkedNodes, sample.Span{To: sample.Forever})
	step := state.LateLimit
	if isLong := sample.Time(len(listed))*listEvery > longestRead; isLong || isReopened {
		if n.takeBacklog(ctx); isLong {
			step = longestRead
		}
	}
	n.mu.Lock()
	b.isWhole, b.isDue, b.looked, b.loaded, b.shelf = isWhole, true, now, now, shelf{}
	n.mu.Unlock()
	isReloading = true
	to, isDone := sample.Forever, false
	for _, back := range lookBacks {
		for to > now-back && !isDone {
			from := max(now-back, min(to, now)-step)
			through, _ := read(sample.Span{From: from, To: to})
			to, isDone = from, len(listed) == 0 || through >= from
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	b.shelf.isDue = false // Its births are no news.
	return isReadElsewhere
}

// payloads reads those of some slips from the logs, a few seconds' worth at a time.
type payloads struct {
	key    uint64
	wanted sample.Span
	loaded map[uint64][]byte
}

func newPayloads(key uint64, entries []entry) *payloads {
	p := &payloads{key: key}
	for i := range entries {
		if e := &entries[i]; e.hasPayload() {
			p.wanted = p.wanted.Hull(sample.Span{From: e.Logged - 1, To: e.Logged})
		}
	}
	return p
}

// message returns a slip's. If there is none, isGone says that no edge's return will bring it.
func (p *payloads) message(ctx context.Context, w *field.Write, s *slip) (m *incoming, isGone bool) {
	const atOnce = 3 * sample.Second
	m = &incoming{slip: *s, isParked: true, isLate: true}
	if !s.hasPayload() {
		if m.seq = uint64(s.Seq); s.IsStamped {
			m.millis = uint64(s.Stamp / sample.Millisecond)
		}
		return m, false
	}
	if p.loaded[s.id()] == nil {
		var found [][]byte
		found, isGone = w.Parked(ctx, p.key, log.ParkedPayloads, p.wanted.Clip(sample.Span{From: s.Logged - sample.Second, To: s.Logged + atOnce}))
		p.loaded = map[uint64][]byte{}
		for _, record := range found {
			parked := unmarshal[parkedPayload](record)
			p.loaded[parked.ID] = parked.Payload
		}
	}
	if m.payload = p.loaded[s.id()]; m.payload == nil {
		return nil, isGone && w.Arrived-s.Logged > inFlight
	}
	m.message, _ = parseMessage(m.payload) // It has been parsed before.
	return m, false
}
