package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// One log has a change that was moved, and a notice of each later minute. Another has the carry, and has dropped the void from its answer.
func TestAMovedChangeFindsItsVoidHoweverManyOldEntriesFollow(t *testing.T) {
	s := story{shape: switches}
	s.send(5*second, says(5*second, 1))
	ghost := *s.send(10*second, says(10*second, 0))
	void := *s.add(12*second, log.Entry{
		Form: log.Field, Flags: log.Void | log.Changes, Span: between(10*second-1, 16*second),
		Data: log.AppendSection(nil, kind, AppendReadings(nil, []Reading{voidOf(ghost.ID)})),
	})
	at := between(10*sample.Minute-1, 10*sample.Minute)
	had := []log.Entry{ghost, *s.add(10*sample.Minute, log.Entry{Form: log.Field, Flags: log.Carry, Span: at, Data: Carry(s.entries, s.shape, at.To)})}
	for minute := sample.Time(1); minute < 9; minute++ {
		had = append(had, *s.send(minute*sample.Minute, Reading{Time: t0 + minute*sample.Minute, Gateway: 7, Mode: Follow}))
	}
	reads := 0
	had = append(had, OldVoids(had, kind, at.To, func(span sample.Span) []log.Entry {
		reads++
		return slices.DeleteFunc([]log.Entry{void}, func(e log.Entry) bool { return e.Span.Clip(span).Empty() })
	})...)
	if last := Latest(had, s.shape)[0]; last.Value != 1 || reads > 5 {
		t.Errorf("after %d reads, the last value is %v", reads, last.Value)
	}
}
