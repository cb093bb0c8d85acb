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
	// version is that of all the folder's files.
	version = 1
)

// about is what a log knows beside its entries. Its file is one blob.
type about struct {
	Version int
	Born    sample.Time
	Last    Stamp            // No stamp is given twice, even if every entry has been dropped.
	Lost    map[int]lossRows // By turbine. The map is replaced, never changed.
	// Unnamed are the times at which entries arrived that are too damaged to tell what they were.
	Unnamed sample.Spans
}

func (a *about) lost(q Query) []Loss {
	lost := a.Lost[q.Turbine].within(q)
	for _, span := range a.Unnamed.Clip(q.Span) {
		lost = append(lost, Loss{Kinds: q.Kinds, Span: span, Reason: records.DiskFailed})
	}
	return lost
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
