package series

import "github.com/windsnap/windsnap/internal/sample"

// Lateness is Lag for a source that is still that late. For one that has since caught up, it is how late its last message was.
func (f *Feed) Lateness() sample.Time {
	return min(f.Lag(), max(0, f.pauses.last-f.clock.newest)+f.pauses.lag)
}
