package pubsub

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// shortBatch is the longest live batch that waits for the next, to share its entries.
const shortBatch = 125 * time.Millisecond

// An idle target is primary of no shard that a rule reads, so no alert waits for it.
func idleTarget(t *target) bool { return t.pace == mesh.OnBeat }
func busyTarget(t *target) bool { return !idleTarget(t) }
func everyTarget(*target) bool  { return true }

// pile is the last batches of a session, while they wait to share an entry. An entry costs
// holders and tasks more in bookkeeping than in bytes. Idle targets get short live batches
// two at a time, and every target gets a replay a second at a time.
type pile struct {
	count  int // None can be acknowledged meanwhile, so they stay the last.
	replay bool
	since  time.Time // Zero for a replay.
}

// sendLatest sends the batch that has just come, or adds it to the pile.
func (s *session) sendLatest() {
	last := len(s.unacked) - 1
	b, p := &s.unacked[last], &s.pile
	replay := replayed(b.Span) && b.follows()
	if !b.follows() || p.replay && !replay {
		s.sendPile(last)
	}
	switch {
	case p.count > 0:
	case replay:
		p.replay = true
	case s.mayWait(b):
		p.since = time.Now()
	default:
		s.send(last, last+1, everyTarget)
		return
	}
	p.count++
	full := b.Span.To-s.unacked[last+1-p.count].Span.From >= replayEntry
	if !p.replay {
		s.send(last, last+1, busyTarget)
		full = p.count == 2
	}
	if full {
		s.sendPile(last + 1)
	}
}

// follows reports whether a batch can share an entry with the one before.
func (b *batch) follows() bool { return b.Span.From == b.after && b.Before == "" && b.Note == nil }

// mayWait reports whether a live batch can be kept from the idle targets until the next comes.
func (s *session) mayWait(b *batch) bool {
	return s.paceOf(b) == mesh.OnBeat && b.Span.From > sample.Now()-sample.Second && b.Span.Len() <= sample.Time(shortBatch) &&
		slices.ContainsFunc(s.targets, func(t target) bool { return t.needed && idleTarget(&t) })
}

// sendPile sends the pile, which ends just before an index of s.unacked.
func (s *session) sendPile(end int) {
	switch p := s.pile; {
	case p.replay:
		s.send(end-p.count, end, everyTarget)
	case p.count > 0:
		s.send(end-p.count, end, idleTarget)
	}
	s.pile = pile{}
}

// paceOf is the least pace of a batch, whatever its target.
func (s *session) paceOf(b *batch) mesh.Pace {
	if slices.ContainsFunc((*s.node.ends.Load())[s.source.Turbine], b.Span.Has) {
		return mesh.Now
	}
	return batchPace(b.Span, b.NoteUntil)
}

// batchPace is the pace of a batch, with a note that lasts until a time or with zero for
// none, and of its acknowledgement. A replay, and a noted batch's client, wait for that before
// they send more. A live one can afford two steps, which every turbine shares, and a backlog can't.
func batchPace(span sample.Span, until sample.Time) mesh.Pace {
	switch {
	case until == 0 && replayed(span):
		return mesh.Soon
	case until == 0:
		return mesh.OnBeat
	case until > sample.Now():
		return mesh.Soon
	}
	return mesh.Now
}

// send gives some targets one entry each, with their shards' parts of the unacknowledged
// batches from lo up to hi. If there are several, they touch and have no notes.
func (s *session) send(lo, hi int, pick func(*target) bool) {
	first, last := &s.unacked[lo], &s.unacked[hi-1]
	pace, split := s.paceOf(last), false
	before := max(0, slices.Index(reasons[:], first.Before)) // A gap with no reason reads as lost copies.
	for i := range s.targets {
		t := &s.targets[i]
		if t.away || t.has >= s.safe+hi || !pick(t) {
			continue
		}
		if !split {
			s.split(s.unacked[lo:hi])
			split = true
		}
		s.node.Mesh.Send(t.edge, kindEntry, max(pace, t.pace), func(dst []byte) []byte {
			dst = appendWords(dst, s.stream, uint64(s.safe+hi), s.writer, uint64(first.Span.From), uint64(last.Span.To),
				uint64(before), uint64(first.after), uint64(last.NoteUntil))
			var note []byte
			if last.Spread || t.shards[0] == s.shards[0] {
				note = last.Note
			}
			dst = append(appendWords(dst, uint64(len(note))), note...)
			for _, shard := range t.shards {
				dst = appendWords(dst, shardKey(shard), 0)
				at := len(dst)
				for _, encoded := range s.parts[shard.Component] {
					dst = append(dst, encoded...)
				}
				le.PutUint64(dst[at-8:], uint64(len(dst)-at))
			}
			return dst
		})
	}
}

// split sorts the batches' runs into s.parts.
func (s *session) split(batches []batch) {
	for _, shard := range s.shards {
		s.parts[shard.Component] = s.parts[shard.Component][:0]
	}
	for i := range batches {
		for kind, encoded := range sample.ByKind(batches[i].Runs) {
			component := s.routing.Layout[kind]
			s.parts[component] = append(s.parts[component], encoded)
		}
	}
}
