package log

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Mend takes the farm's word that it has two copies again of all that this log has lost to damage, after some time.
// That was so when the log had had some Mishaps, and holds until it finds more damage.
func (l *Log) Mend(after sample.Time, mishaps int) {
	after = max(after, 1)
	if l.LacksThrough(records.DiskFailed) <= after || l.mended().From <= after {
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

// LacksThrough returns a time after which the log has found nothing lost for some reasons, or zero.
func (l *Log) LacksThrough(reasons ...records.Reason) (through sample.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, reason := range reasons {
		through = max(through, l.about.lostThrough(reason))
		for _, s := range l.segments {
			if reason == records.DiskFailed && len(s.damaged) > 0 {
				through = max(through, lastOf(rolledOf(s).Spans))
			}
		}
	}
	return through
}
