package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// logLapses makes a value unknown from an import after which a change of it may not have been kept, until it is next reported.
// If it can't be sure of that, the next carry tries again. The caller holds c.carrying.
func (s *Stages) logLapses(ctx context.Context, c *channel) {
	var times []sample.Time
	s.Ledger.Read(func(farm *state.State) { times = farm.Lapses.Of(c.group) })
	for _, at := range slices.Compact(slices.Sorted(slices.Values(times))) {
		if at <= c.lapsedThrough {
			continue
		}
		had := s.entries(ctx, c, sample.Span{From: at - 1, To: at}, false)
		var notices []series.Reading
		s.Background.Do(ctx, func() { notices = series.Lapsed(had.Entries, c.shape, times) })
		notices = slices.DeleteFunc(notices, func(notice series.Reading) bool { return notice.Time != at })
		if s.logNotices(ctx, c, notices) != nil || had.unsure {
			return
		}
		c.lapsedThrough = at
	}
}
