package keep

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// carryPause is the longest time between two carries of a lane that has had a primary throughout.
const carryPause = 25 * sample.Second

// Missing is a span of which some entries may be in no log that has answered.
type Missing struct {
	Span   sample.Span
	Reason records.Reason // EdgesAway while they may yet come back.
	// Lasts says that a change in it may have stayed in force after it. A log's budget lets go of one only once
	// a carry has replaced it, and that loss covers all its time.
	Lasts bool
}

// Explain returns the logs' losses of a kind that may have been of the last copy. The first reason for a time counts.
// One log's loss is none if the other copy's disk has been there ever since, or a census has made up for it. It is not final until every log has answered.
func (g *Gathered) Explain(kind sample.KindID) (missing []Missing) {
	for i := range g.logs {
		for _, loss := range g.logs[i].Lost {
			if !loss.Kinds.Has(kind) || loss.Mended {
				continue
			}
			like := Missing{Reason: loss.Reason, Lasts: loss.Reason == records.DiskFailed}
			final := g.lostByOthers(i, kind).Clip(loss.Span)
			switch {
			case loss.Reason == records.CopiesLost: // That is the farm's word, and not one log's.
				final = sample.Spans{loss.Span}
			case g.uncovered > 0:
				missing = appendMissing(missing, final.Holes(loss.Span), Missing{Reason: records.EdgesAway, Lasts: like.Lasts})
			case loss.Reason == records.DiskFailed:
				final = final.Add(loss.Span.Clip(sample.Span{From: -sample.Forever, To: g.unpairedDamage}))
			default:
				final = final.Add(loss.Span.Clip(sample.Span{From: -sample.Forever, To: g.unpaired}))
			}
			missing = appendMissing(missing, final, like)
		}
	}
	return append(missing, g.lone...)
}

// WhyNoCopy is the reason for entries that went with their edges. They aren't lost while one may return with them.
func (g *Gathered) WhyNoCopy() records.Reason {
	if len(g.Away) > 0 {
		return records.EdgesAway
	}
	return records.CopiesLost
}

// Doubts returns the times of which a field entry of a kind may be missing, even where nothing shows a hole.
// That is where as many logs as there are copies are away, newer or report a loss, and no other was at work on the kind.
func (g *Gathered) Doubts(kind sample.KindID) (doubts []Missing) {
	var batched, atWork, witnessed sample.Spans
	for i := range g.Entries {
		if e := &g.Entries[i]; e.Form == log.Batch && e.Kinds.Has(kind) {
			batched = batched.Add(e.Span)
		}
	}
	through := g.MayLackChangesThrough()
	if through == sample.Forever {
		return appendMissing(nil, batched.Holes(allTime), Missing{Reason: records.EdgesAway})
	}
	if len(g.Lost)+len(g.lone) == 0 && through == -sample.Forever {
		return nil
	}
	for i := range g.logs {
		own := g.logs[i].atWork(kind, through)
		atWork = atWork.Union(own)
		witnessed = witnessed.Union(own.Minus(lostOf(&g.logs[i], kind)))
	}
	sound := witnessed.Union(batched)
	for _, m := range g.Explain(kind) {
		spans := sample.Spans{m.Span}
		if m.Reason == records.CopiesLost { // Of entries that were never acknowledged, so they may have come again.
			spans = spans.Minus(atWork)
		}
		doubts = appendMissing(doubts, spans.Minus(sound), m)
	}
	return appendMissing(doubts, sound.Holes(sample.Span{From: -sample.Forever, To: through}), Missing{Reason: g.WhyNoCopy(), Lasts: g.EndsValues(through)})
}

var allTime = sample.Span{From: -sample.Forever, To: sample.Forever}

func appendMissing(list []Missing, spans sample.Spans, like Missing) []Missing {
	for _, like.Span = range spans {
		list = append(list, like)
	}
	return list
}

func lostOf(found *oneLog, kind sample.KindID) (lost sample.Spans) {
	for _, loss := range found.Lost {
		if loss.Kinds.Has(kind) {
			lost = lost.Add(loss.Span)
		}
	}
	return lost
}

// lostByOthers leaves out what has been mended: that has had two copies again since, and each is lost in its own name.
func (g *Gathered) lostByOthers(except int, kind sample.KindID) (lost sample.Spans) {
	for i := range g.logs {
		for _, loss := range g.logs[i].Lost {
			if i != except && loss.Kinds.Has(kind) && !loss.Mended {
				lost = lost.Add(loss.Span)
			}
		}
	}
	return lost
}

// atWork returns the times at which a log's entries show that it was given all of a kind's, as they came.
// A carry is dated a little back. One that was made after disks were lost shows no work from before that.
func (l *oneLog) atWork(kind sample.KindID, lost sample.Time) (spans sample.Spans) {
	var carries, taken []sample.Span
	for e := range l.all() {
		switch {
		case e.Form != log.Field || !e.Kinds.Has(kind):
		case e.Flags == log.Carry: // The ledger of release 0.1.0 had every change, until it was converted to this log.
			spans = spans.Add(sample.Span{From: e.Span.To, To: l.born})
		case e.Copied:
		case e.Flags&log.Carry != 0:
			at := e.Span.To
			if e.Arrived > lost {
				at = max(at, lost)
			}
			carries = append(carries, sample.Span{From: at, To: at})
		case e.Flags&^log.Changes == 0:
			taken = append(taken, e.Span)
		}
	}
	return spans.Union(l.bridged(carries, carryPause)).Union(l.bridged(taken, series.AliveGap))
}

// bridged joins some spans with the pauses between them, where those are no longer than a limit.
// If the log has stopped in a pause, its lane may have been elsewhere for all of that.
func (l *oneLog) bridged(parts []sample.Span, longest sample.Time) (spans sample.Spans) {
	slices.SortFunc(parts, func(a, b sample.Span) int { return cmp.Compare(a.From, b.From) })
	end := -sample.Forever
	for _, part := range parts {
		if end >= part.From-longest && !l.stops.Meets(sample.Span{From: end, To: part.From}) {
			part.From = min(part.From, end)
		}
		spans, end = spans.Add(part), max(end, part.To)
	}
	return spans
}
