package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// No watch ends a wait that has run out, as one does whose edge has lost the lane. Alerts name it as input that they lack.

// endLeftOver ends those whose sources have since got beyond them, each after a last look. It needs the lane's lock.
func (l *lane) endLeftOver(undated []state.Undated, now sample.Time) {
	m, lookedAt := &l.dates, l.waits.lookedAt
	l.waits.lookedAt = nil
	for i := range undated {
		u := &undated[i]
		hole := records.Skip{Group: u.Group, Span: u.Hole}
		switch {
		case !l.isLeftOver(u):
			continue
		case !slices.Contains(lookedAt, hole) && u.Settled != 0:
			m.callForLook(u.Settled, now)
		case m.open == 0:
			l.reportWait(u.Group, series.Wait{Hole: u.Hole})
		}
		l.waits.lookedAt = append(l.waits.lookedAt, hole)
	}
}

func (l *lane) isLeftOver(u *state.Undated) bool {
	if u.Group.Turbine != l.turbine || u.Group.Kind == unreadKinds || u.IsMove() {
		return false
	}
	_, hasChanged := l.waits.unreported[records.Skip{Group: u.Group, Span: u.Hole}]
	c := l.channel(u.Group.Kind)
	return !hasChanged && c != nil && c.reached > u.Until && (c.watch == nil || c.watch.Until == 0 || c.watch.Hole.From > u.Arrived)
}
