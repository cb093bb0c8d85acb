package presence

import (
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A process has been frozen if it has not looked at its clock for leastFreeze. It looks at every beat.
	leastFreeze = 500 * sample.Millisecond
	// LongFreeze is one that a gateway may not wait out.
	LongFreeze = 2 * sample.Second
	// catchUp is how long a process may take to read what came while it was frozen.
	catchUp = 2 * sample.Second
)

// Freezes notices when a process has stood still. Each call is a look at the clock, so whichever
// goroutine wakes first learns of a freeze. It is safe for concurrent use.
type Freezes struct {
	mu       sync.Mutex
	looked   time.Time
	last     sample.Span
	wokeLong sample.Time
}

// look is called with f.mu held.
func (f *Freezes) look(now time.Time) {
	if now.Before(f.looked) {
		return // Another goroutine has overtaken this one.
	}
	// Only the wall clock goes on while a whole machine is suspended, and only the other is never put back.
	gap := sample.Span{From: sample.At(f.looked), To: sample.At(now)}
	if away := max(gap.Len(), sample.Time(now.Sub(f.looked))); away > leastFreeze && !f.looked.IsZero() {
		if gap.From-f.last.To > catchUp {
			f.last.From = gap.From
		}
		f.last.To = gap.To
		if away >= LongFreeze {
			f.wokeLong = gap.To
		}
	}
	f.looked = now
}

// Last returns the last freeze. Those between which the process had no time to catch up are one.
func (f *Freezes) Last(now time.Time) sample.Span {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.look(now)
	return f.last
}

// WokeFromLong returns when the last long freeze ended, or zero.
func (f *Freezes) WokeFromLong(now time.Time) sample.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.look(now)
	return f.wokeLong
}

// UnreadSince returns the earliest time at which what is read now may have come.
func (f *Freezes) UnreadSince(now time.Time) sample.Time {
	at := sample.At(now)
	if last := f.Last(now); at-last.To <= catchUp {
		return min(last.From, at)
	}
	return at
}
