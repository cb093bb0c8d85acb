package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// Lull says that a channel's readers could make nothing of its samples up to some time, while those stay in a range.
// A stretch of a second costs little more than one of a tenth, so its feed then lets them gather. The zero Lull is none.
type Lull struct {
	Until  sample.Time
	Values stage.Range
}

// longestLull is how far a frontier may trail the clock for that. It is over a second, so that a lane's turn comes first.
const longestLull = 1200 * sample.Millisecond

// Lull begins one, if all that the feed has yet to give is plain, and in its range. It ends with the next stretch, or any entry that is not.
func (f *Feed) Lull(l Lull) {
	g := &f.group
	f.lull = Lull{}
	if f.heard != f.through || f.lead() != 0 || f.IsWaiting() {
		return
	}
	var isPlain bool
	switch {
	case f.isSteady():
		isPlain = len(g.batches) == 0 && l.hasCells(f.steady.cells)
	case g.sensors == nil && len(f.unread.all) == 0:
		isPlain = !slices.ContainsFunc(g.batches, func(b batch) bool { return b.span.To > f.through && !l.hasRuns(b.runs) })
	case g.shape.OnChange: // Its signs of life may make a value known, unsure or unknown, but bring no other.
		isPlain = len(g.batches)+len(f.unread.all) == 0 && (l.Values == stage.AllValues() || !slices.ContainsFunc(g.sensors, l.lacksSome))
	}
	if isPlain {
		f.lull = Lull{Until: min(l.Until, f.through+longestLull), Values: l.Values}
	}
}

// EndLull ends it early.
func (f *Feed) EndLull() { f.lull = Lull{} }

// IsLulled reports whether nobody needs what Take would give.
func (f *Feed) IsLulled(now sample.Time) bool { return now < f.lull.Until }

// keepsLull reports whether an entry that the feed has just taken is plain, and in the range.
func (f *Feed) keepsLull(e part) bool {
	g := &f.group
	switch {
	case e.Flags != 0 || f.lead() != 0 || e.Span.To > f.lull.Until:
		return false
	case e.Form == log.Batch:
		return g.sensors == nil && f.lull.hasRuns(g.batches[len(g.batches)-1].runs)
	case g.shape.OnChange:
		return true
	}
	return f.isSteady() && f.steady.cellsOf(e.Entry) != nil && f.lull.hasCells(f.steady.newest)
}

func (l *Lull) has(v float64) bool { return l.Values.Low <= v && v <= l.Values.High }

func (l *Lull) lacksSome(s sensor) bool {
	return slices.ContainsFunc(s.kept, func(kept logged) bool { return kept.IsSample() && !l.has(kept.Value) })
}

func (l *Lull) hasCells(cells []cell) bool {
	for i := range cells {
		if !l.has(cells[i].value) {
			return false
		}
	}
	return true
}

func (l *Lull) hasRuns(runs []byte) bool {
	return l.Values == stage.AllValues() || l.Values.Covers(stage.RangeOf(runs))
}
