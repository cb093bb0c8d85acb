package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// found is the entries from which a span of a channel is read.
type found struct {
	*keep.Gathered
	// stale is where a report-on-change group may have changed in entries that could not be read.
	stale []staleSpan
	// unsure says that the values in force at the end may have been changed on edges that are away.
	unsure bool
	// isForRules says that no record is made from it.
	isForRules bool
	// goneAt, unless zero, is from when values are unknown for good, which no carry says yet.
	goneAt sample.Time
}

type staleSpan struct {
	keep.Missing
	// overtaken is the time of the first change that has arrived only after the loss, or sample.Forever. Headquarters may have other values from then on.
	overtaken sample.Time
}

func (f *found) overtaken(shape series.Shape) sample.Time {
	first, lost := sample.Forever, f.LostThrough()
	for i, e := range f.Entries {
		if e.Flags == log.Changes && e.Span.From < lost && lost < e.Arrived {
			for _, p := range slices.Concat(series.Samples(f.Entries[i:i+1], shape)...) {
				first = min(first, p.Time)
			}
		}
	}
	return first
}

// restsOn returns from when entries bear on a span. For a report-on-change group, that is the last carry before it.
func (f *found) restsOn(shape series.Shape, span sample.Span) sample.Time {
	if !shape.OnChange {
		return span.From
	}
	carries, _ := carriesIn(f.Entries, shape.Kind)
	if n, _ := slices.BinarySearch(carries, span.From+1); n > 0 {
		return carries[n-1]
	}
	return -sample.Forever
}

// doubt works out what a report-on-change group's missing entries mean for a span.
// A change that may be missing bears on all later times, up to the next carry. With no such carry, it adds a notice.
func (f *found) doubt(shape series.Shape, span sample.Span) {
	doubts := f.Doubts(shape.Kind)
	if len(doubts) == 0 {
		return
	}
	carries, hasValues := carriesIn(f.Entries, shape.Kind)
	since := sample.Span{From: f.restsOn(shape, span), To: sample.Forever}
	f.unsure = f.MayLackChangesThrough() == sample.Forever
	// While both copies are away, a feed goes on by the last values that it has, so that alerting does. Those from before a loss don't count.
	if lost := f.LostThrough(); f.Blind() && hasValues && lost != 0 && f.EndsValues(lost) && (len(carries) == 0 || carries[len(carries)-1] < lost) {
		f.addNotice(shape, keep.Missing{Span: sample.Span{To: lost}, Reason: records.CopiesLost})
	}
	hasValues = hasValues && (!f.Blind() || span.To != sample.Forever)
	overtaken := f.overtaken(shape)
	for _, d := range doubts {
		d.Span = d.Span.Clip(since)
		if d.Span.Empty() {
			continue
		}
		next, _ := slices.BinarySearch(carries, d.Span.To)
		switch {
		case !d.Lasts:
		case next < len(carries):
			d.Span.To = carries[next]
		case d.Reason == records.EdgesAway:
			f.unsure = true
			fallthrough
		default:
			if hasValues {
				f.addNotice(shape, d)
			}
		}
		f.stale = append(f.stale, staleSpan{d, overtaken})
	}
}

func (f *found) addNotice(shape series.Shape, d keep.Missing) {
	f.Add(series.Gone(shape, d.Span.To, d.Reason))
	if d.Reason != records.EdgesAway && (f.goneAt == 0 || d.Span.To < f.goneAt) {
		f.goneAt = d.Span.To
	}
}

// staleThrough returns the end of the last span in which a change may be missing.
func (f *found) staleThrough() (through sample.Time) {
	for _, stale := range f.stale {
		through = max(through, stale.Span.To)
	}
	return through
}

// lostThrough is staleThrough, but for changes whose copies may all be on edges that are away.
func (f *found) lostThrough() sample.Time {
	if f.Blind() {
		return min(f.staleThrough(), f.LostThrough())
	}
	return f.staleThrough()
}

// mistrust leaves a stretch its values, so that alerting goes on, and has all that comes of them count as provisional.
func mistrust(stretch *series.Stretch, within sample.Span, like series.Hole) {
	like.Reason, like.Open, like.Some = records.EdgesAway, true, true
	var holes sample.Spans
	for _, hole := range stretch.Holes {
		holes = holes.Add(hole.Span)
	}
	for _, like.Span = range holes.Holes(within) {
		stretch.Holes = append(stretch.Holes, like)
	}
	slices.SortFunc(stretch.Holes, byStart)
}

// revise is for a read that is sure of a channel's last values. A feed that was begun without them begins again,
// and what went by values that have turned out to be lost is done again.
func (c *channel) revise(had *found) {
	c.lock()
	defer c.unlock()
	if !c.blind || c.hasEnded() {
		return
	}
	c.blind = false
	if c.feed == nil {
		return
	}
	c.stopFeed()
	chans.Signal(c.feedsDue)
	if had.goneAt != 0 {
		late := state.Late{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: sample.Span{From: had.goneAt, To: c.served}, Replaces: true}
		c.plainlyLate = keep.AddLate(c.plainlyLate, late)
		c.oweReport()
	}
}

// carriesIn returns the times of a kind's carries, in order, and whether any field entry may have a value of it.
// A batch restates its values itself, so it is as good as a carry.
func carriesIn(entries []log.Entry, kind sample.KindID) (carries []sample.Time, hasValues bool) {
	for i := range entries {
		e := &entries[i]
		switch {
		case !e.Kinds.Has(kind):
		case e.Form == log.Batch:
			carries = append(carries, e.Span.From)
		case e.Flags&log.Carry != 0:
			carries, hasValues = append(carries, e.Span.To), true
		case e.Flags&log.Changes != 0:
			hasValues = true
		}
	}
	slices.Sort(carries)
	return carries, hasValues
}

// forget makes a hole of one span of a stretch. With keepsReports, that still has the changes that are in reach.
// They are true whatever else the edges that are away have, so their alerts needn't wait for those.
func forget(stretch *series.Stretch, stale staleSpan, keepsReports bool) {
	gone := sample.Spans{}.Add(stale.Span.Clip(stretch.Span))
	if len(gone) == 0 {
		return
	}
	var runs sample.Builder
	for whole := range sample.Runs(stretch.Runs) {
		runs.Add(new(whole.Clip(sample.Span{From: stretch.Span.From, To: gone[0].From})))
		if keepsReports && stale.Reason == records.EdgesAway {
			addReports(&runs, whole.Clip(gone[0]))
		}
		runs.Add(new(whole.Clip(sample.Span{From: gone[0].To, To: stretch.Span.To})))
	}
	holes := []series.Hole{{Span: gone[0], Reason: stale.Reason, Open: stale.Reason == records.EdgesAway}}
	if at := max(stale.overtaken-1, gone[0].From); at < gone[0].To && stale.Reason == records.CopiesLost && !keepsReports {
		holes[0].Span.To = at
		holes = append(holes, series.Hole{Span: sample.Span{From: at, To: gone[0].To}, Reason: stale.Reason, Doubted: true})
		holes = slices.DeleteFunc(holes, func(hole series.Hole) bool { return hole.Span.Empty() })
	}
	for _, hole := range stretch.Holes {
		for _, hole.Span = range gone.Holes(hole.Span) {
			holes = append(holes, hole)
		}
	}
	slices.SortFunc(holes, byStart)
	stretch.Runs, stretch.Holes = runs.Bytes(), holes
}

// addReports adds those of a run's samples that are not restated.
func addReports(runs *sample.Builder, run sample.Run) {
	for row := range run.Count {
		for column := range run.Sensors {
			if run.QualityAt(row, column)&sample.Restated == 0 {
				report, _ := new(run.Rows(row, row+1)).Column(run.First + column)
				runs.Add(&report)
			}
		}
	}
}
