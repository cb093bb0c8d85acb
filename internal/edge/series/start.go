package series

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// NewFeed returns a feed whose frontier is at a time. It takes what the log has from Around that time on.
func NewFeed(shape Shape, had []log.Entry, from sample.Time) *Feed {
	shape = shape.Present()
	entries := voidsFirst(distinct(had, shape.Kind, func(*log.Entry) bool { return true }))
	if old := countOld(shape, entries, from); old > 0 {
		if f, isChained := startFeed(shape, entries, old, from); isChained {
			return f
		}
	}
	f, _ := startFeed(shape, entries, 0, from)
	return f
}

// countOld returns how many of the first entries need no decoding, if a chain follows them. They came promptly, so they show only the source's habits.
func countOld(shape Shape, entries []*log.Entry, from sample.Time) (old int) {
	isPrompt := func(e *log.Entry) bool {
		return e.Form == log.Field && e.Flags == 0 && !shape.OnChange && e.Arrived-e.Span.From <= fillsWithin && e.Span.From < from
	}
	prompt := 0
	for prompt < len(entries) && isPrompt(entries[prompt]) {
		prompt++
	}
	if prompt == 0 {
		return 0
	}
	needed := min(from, entries[prompt-1].Span.To) - shape.steadyMemory() - 3*shape.margin()
	for old < prompt && entries[old].Span.To < needed {
		old++
	}
	return old
}

// startFeed decodes all but some old entries. It reports whether the rest begin with a chain that is long enough to stand for those.
func startFeed(shape Shape, entries []*log.Entry, old int, from sample.Time) (f *Feed, isChained bool) {
	f = &Feed{group: group{shape: shape}, steady: steady{shape: shape}, through: from, heard: from, holed: from, signing: signing{began: from}}
	for _, e := range entries[:old] {
		f.noteArrival(partOf(e))
		f.samples.note(e.Arrived, e.Span.From+1)
		f.unreadDropped = max(f.unreadDropped, e.Span.To)
	}
	for _, e := range entries[old:] {
		f.Add(e)
		f.steady.forgetNewest(from)
		f.passBacklog()
		isChained = isChained || f.steady.outside.end == 0 && f.steady.known.Clip(sample.Span{From: f.unreadDropped, To: from}).Len() >= shape.steadyMemory()
	}
	f.firstVoided = len(f.group.voided)
	return f, isChained
}

// passBacklog drops the steady entries that lie far behind both the frontier and the rest of their chain. Only their arrival still counts.
func (f *Feed) passBacklog() {
	g := &f.group
	old := min(f.heard, f.steady.slowest) - g.shape.memory() - 2*mostPatience
	for _, e := range f.unread.list() {
		if e.Span.To >= old {
			return
		}
		if e.Arrived > f.heard {
			for r := range readingsOf(e.entry(), g.shape.Kind) {
				g.hearUntimely(int(r.Sensor), e.Arrived)
			}
		}
		f.unread.dropFirst()
		f.unreadDropped = max(f.unreadDropped, e.Span.To)
	}
}

// noteArrival learns what an entry's header shows.
func (f *Feed) noteArrival(e part) {
	if e.Flags&(log.Carry|log.Unsent|log.Void) == 0 {
		f.pauses.note(e.Arrived, cmp.Or(f.pauses.last, e.Arrived-e.Span.Len()))
		f.clock.note(e.Entry)
	}
	f.lagging.note(e, f.group.shape)
}
