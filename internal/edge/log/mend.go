package log

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Mend takes the farm's word that it has two copies again of all that this log has lost to damage, after some time.
// That was so when the log had had some Mishaps, and holds until it finds more damage.
func (l *Log) Mend(after sample.Time, mishaps int) {
	after = max(after, 1)
	if l.DamagedThrough() <= after {
		return
	}
	l.tidying <- struct{}{}
	defer func() { <-l.tidying }()
	l.mu.Lock()
	if l.mishaps == mishaps {
		l.about.MendedAfter = after
		l.damagedAgain.Store(false)
	}
	l.mu.Unlock()
	l.aboutUnsaved = l.saveAbout(l.about) != nil
}

// mended returns the time whose damage the farm has made up for.
func (l *Log) mended() sample.Span {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.about.MendedAfter == 0 || l.damagedAgain.Load() {
		return sample.Span{From: sample.Forever, To: sample.Forever}
	}
	return sample.Span{From: l.about.MendedAfter, To: sample.Forever}
}

func (l *Log) markMended(found *Found) {
	if len(found.Lost) == 0 {
		return
	}
	mended := l.mended()
	for i, loss := range found.Lost {
		part := loss.Span.Clip(mended)
		if loss.Reason != records.DiskFailed || part.Empty() {
			continue
		}
		found.Lost[i].Span, found.Lost[i].Mended = part, true
		if loss.Span.To = part.From; !loss.Span.Empty() {
			found.Lost = append(found.Lost, loss)
		}
	}
}

// DamagedThrough returns a time after which the farm has made up for all the damage that the log has found, or zero.
func (l *Log) DamagedThrough() sample.Time {
	unmended := sample.Span{From: -sample.Forever, To: l.mended().From}
	l.mu.Lock()
	defer l.mu.Unlock()
	through := l.about.lostThrough(records.DiskFailed, unmended)
	for _, s := range l.segments {
		if len(s.damaged) > 0 {
			through = max(through, lastOf(rolledOf(s).Spans.Clip(unmended)))
		}
	}
	return through
}

// DroppedThrough returns a time after which the log's budgets have cost it nothing, or zero.
func (l *Log) DroppedThrough() sample.Time {
	ever := sample.Span{From: -sample.Forever, To: sample.Forever}
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.about.lostThrough(records.HoldFull, ever), l.about.lostThrough(records.OutboxFull, ever))
}
