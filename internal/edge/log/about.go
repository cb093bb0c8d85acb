package log

import (
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	aboutName = "about"
	// version is that of all the folder's files. Version 1 lacks some kinds of entry, has no squeezed batches, and has a block for every packed segment.
	// Version 2 has no parked messages, and no change that was held up.
	version = 3
)

// about is what a log knows beside its entries. Its file is one blob.
type about struct {
	Version int
	Born    sample.Time
	Last    Stamp            // It had synced this far. No stamp is given twice, even if every entry has been dropped.
	Lost    map[int]lossRows // By turbine. The map is replaced, never changed.
	// Unnamed are the times of entries that are too damaged to tell what they were.
	Unnamed sample.Spans
	// Stops is the latest spans from the log's last stamp to its next opening. It has no stamp in those.
	Stops sample.Spans `cbor:",omitempty"`
	// Crashes is the latest of those that came without warning. IsClosed says that the present one did not.
	Crashes  sample.Spans `cbor:",omitempty"`
	IsClosed bool         `cbor:",omitempty"`
	Roll     []rolled     `cbor:",omitempty"`
	// MendedAfter, if set, is the time after which the farm has made up for all of the log's damage.
	MendedAfter sample.Time `cbor:",omitempty"`
}

// keptStops is how many restarts may pass before the farm can tell a log which stamps it once had.
const keptStops = 64

// noteOpened saves the stop before any commit, since a second crash must neither hide it nor pass for a clean stop.
func (l *Log) noteOpened() {
	withStop := func(stops sample.Spans) sample.Spans {
		stops = stops.Add(sample.Span{From: sample.Time(l.last), To: sample.Now()})
		return stops[max(0, len(stops)-keptStops):]
	}
	wasClosed := l.about.IsClosed
	l.about.Stops, l.about.IsClosed, l.openedAt = withStop(l.about.Stops), false, l.last
	if !wasClosed && l.last != 0 {
		l.about.Crashes = withStop(l.about.Crashes)
	}
	l.aboutUnsaved = l.saveAbout(l.about) != nil
}

// noteClosed lets the next Open tell damage to the last commit from a torn write.
func (l *Log) noteClosed() {
	l.tidying <- struct{}{}
	defer func() { <-l.tidying }()
	next := l.about
	next.Last, next.IsClosed = max(next.Last, l.Synced()), true
	_ = l.saveAbout(next) // Without it, the stop is like a crash.
}

// Stops returns the latest times in which the log was closed.
func (l *Log) Stops() sample.Spans {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.about.Stops
}

// Crashes returns the latest stops that were not clean. Nothing shows whether the disk has kept the last commit before one.
func (l *Log) Crashes() sample.Spans {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.about.Crashes
}

// OnceHad takes the farm's word that this log had synced a stamp before it was opened. If it has no such stamp,
// its disk is an old copy, and it counts as born when that was put in. An error says only that a restart may forget this.
func (l *Log) OnceHad(stamp Stamp) error {
	l.tidying <- struct{}{}
	defer func() { <-l.tidying }()
	next := l.about
	if stamp > l.openedAt {
		next.Born = sample.Now()
	}
	for _, stop := range next.Stops {
		if stop.Has(sample.Time(stamp)) {
			next.Born = max(l.about.Born, stop.To)
		}
	}
	if next.Born == l.about.Born {
		return nil
	}
	l.mu.Lock()
	l.about = next
	l.mu.Unlock()
	err := l.saveAbout(next)
	l.aboutUnsaved = err != nil
	return err
}

func (a *about) lost(q Query) []Loss {
	lost := a.Lost[q.Turbine].within(q)
	for _, span := range a.Unnamed.Clip(q.Span) {
		lost = append(lost, Loss{Kinds: q.Kinds, Span: span, Reason: records.DiskFailed})
	}
	return lost
}

// lostThrough returns the last time within a span that was lost for a reason, or zero.
func (a *about) lostThrough(reason records.Reason, within sample.Span) (through sample.Time) {
	if reason == records.DiskFailed {
		through = lastOf(a.Unnamed.Clip(within))
	}
	for _, rows := range a.Lost {
		for _, row := range rows {
			if row.Reason == reason {
				through = max(through, lastOf(row.Spans.Clip(within)))
			}
		}
	}
	return through
}

func lastOf(spans sample.Spans) sample.Time {
	if len(spans) == 0 {
		return 0
	}
	return spans[len(spans)-1].To
}

// hasDropped reports whether a budget has ever cost an entry.
func (a *about) hasDropped() bool {
	for _, rows := range a.Lost {
		if slices.ContainsFunc(rows, func(row lossRow) bool { return row.Reason == records.HoldFull || row.Reason == records.OutboxFull }) {
			return true
		}
	}
	return false
}

// loseUnnamed notes that the entries between two stamps can't be read.
func (a *about) loseUnnamed(from, to Stamp) {
	// Live samples are dated a little before they arrive.
	a.Unnamed = a.Unnamed.Add(sample.Span{From: sample.Time(from) - sample.Second, To: sample.Time(to)})
}

// NoteLost durably adds to the losses, by turbine. It is for samples that were lost before they came to this log.
func (l *Log) NoteLost(losses map[int][]Loss) error {
	if len(losses) == 0 {
		return nil
	}
	l.tidying <- struct{}{}
	defer func() { <-l.tidying }()
	drafts := map[int]lossDraft{}
	for turbine, list := range losses {
		drafts[turbine] = l.about.Lost[turbine].draft()
		for _, loss := range list {
			for kind := range loss.Kinds.All() {
				drafts[turbine].add(kind, loss.Reason, loss.Span, Batch)
			}
		}
	}
	next := l.about.with(drafts)
	if err := l.saveAbout(next); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.about = next
	return nil
}

// with returns a copy in which some turbines have new losses.
func (a about) with(drafts map[int]lossDraft) about {
	lost := map[int]lossRows{}
	maps.Copy(lost, a.Lost)
	for turbine, draft := range drafts {
		lost[turbine] = draft.rows()
	}
	a.Lost = lost
	return a
}

func (l *Log) saveAbout(a about) error {
	if l.damagedAgain.Load() {
		a.MendedAfter = 0
	}
	blob, _ := appendBlob(nil, records.Marshal(a))
	return l.writeFile(aboutName, blob)
}

func (l *Log) writeFile(name string, content []byte) error {
	file, err := durable.Replace(l.opts.FS, l.path(name), content)
	if err != nil {
		return fmt.Errorf("write %s: %w", l.path(name), err)
	}
	return file.Close()
}
