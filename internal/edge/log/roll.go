package log

import (
	"maps"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// mostRolledSpans bounds what is remembered of a block's times. The latest are joined.
const mostRolledSpans = 4

// rolled is a block that the log has written, so that it is missed if its file goes or can't be read.
type rolled struct {
	_           struct{} `cbor:",toarray"`
	First, Last Stamp
	Spans       sample.Spans // Holds its entries' own times, which for a backlog are long before their stamps.
}

func rolledOf(s *segment) rolled {
	r := rolled{First: s.first, Last: s.last}
	for _, turbine := range slices.Sorted(maps.Keys(s.parts)) {
		for _, span := range s.parts[turbine].Spans {
			r.Spans = cover(r.Spans, span, Field)
		}
	}
	if len(r.Spans) > mostRolledSpans {
		r.Spans[mostRolledSpans-1].To = r.Spans[len(r.Spans)-1].To
		r.Spans = r.Spans[:mostRolledSpans]
	}
	return r
}

// rollWith returns the roll with a block that has been written.
func (a *about) rollWith(s *segment) []rolled {
	return append(a.rollWithout(s), rolledOf(s))
}

// rollWithout returns the roll without some neighbouring blocks.
func (a *about) rollWithout(gone ...*segment) []rolled {
	first, last := gone[0].first, gone[len(gone)-1].last
	return slices.DeleteFunc(slices.Clone(a.Roll), func(r rolled) bool { return first <= r.First && r.First <= last })
}

// enrol has the tidying save that a block has been written. The caller holds l.mu.
func (l *Log) enrol(s *segment) {
	l.about.Roll, l.aboutUnsaved = l.about.rollWith(s), true
}

// callRoll notes as lost the blocks that Open has not found, or could not read.
func (l *Log) callRoll() {
	for _, r := range l.about.Roll {
		i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].last >= r.First })
		if i < len(l.segments) && l.segments[i].first <= r.First {
			continue
		}
		l.trouble(records.DiskFailed, "a file of the sample log is missing or unreadable", "from", sample.Time(r.First).UTC())
		l.about.Unnamed = l.about.Unnamed.Union(r.Spans)
		l.last, l.aboutUnsaved = max(l.last, r.Last), true
	}
	l.about.Roll = nil
	for _, s := range l.segments {
		if s.packed {
			l.about.Roll = append(l.about.Roll, rolledOf(s))
		}
	}
}
