package log

import (
	"context"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// forgone is what a log has done without, for its budget's sake. Another log, with more room, may have the only copy.
type forgone struct {
	mu sync.Mutex // Taken before Log.mu.
	// declined takes in all that this process has called expired. What it has dropped is in about.Lost.
	declined map[sample.Group]sample.Span
	// wanted is the part of both that was pinned at the last look. It is nil before the first.
	wanted map[sample.Group]sample.Spans
}

// noteWanted counts a mishap if more is pinned of what the log has done without. At the first look, a census is due anyway.
func (l *Log) noteWanted() {
	f := &l.forgone
	f.mu.Lock()
	defer f.mu.Unlock()
	l.mu.Lock()
	ranks, lost := l.pins, l.about.Lost
	l.mu.Unlock()
	wanted, isNews := map[sample.Group]sample.Spans{}, false
	for _, rank := range ranks {
		for g, spans := range rank {
			gone := spans.Clip(f.declined[g]).Union(lost[g.Turbine].unheld(g.Kind, spans))
			if len(gone) > 0 {
				wanted[g] = wanted[g].Union(gone)
				isNews = isNews || len(gone.Minus(f.wanted[g])) > 0
			}
		}
	}
	if isNews && f.wanted != nil {
		l.noteMishap()
	}
	f.wanted = wanted
}

// unheld returns the part of some spans of a kind that the budget has cost.
func (rows lossRows) unheld(kind sample.KindID, spans sample.Spans) (lost sample.Spans) {
	for _, row := range rows {
		if row.Reason != records.HoldFull || !row.Kinds.Has(kind) {
			continue
		}
		for _, span := range spans {
			lost = lost.Union(row.Spans.Clip(span))
		}
	}
	return lost
}

// AwaitPins returns once nothing is being dropped by earlier pins than the last, and Mishaps counts what was.
func (l *Log) AwaitPins(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case l.sifting <- struct{}{}:
		<-l.sifting
	}
	l.noteWanted()
	return nil
}
