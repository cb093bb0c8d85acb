package ingest

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestOldValuesInALiveMessageAreNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		live := log.Entry{Span: sample.Span{To: sample.Now()}}
		for name, c := range map[string]struct {
			flags log.Flags
			count int
			waits bool
		}{
			"switches":              {log.Changes, 1500, false},
			"a backlog of changes":  {log.Changes, 15_000, true},
			"a backlog of readings": {0, 1500, true},
		} {
			old := log.Entry{Flags: c.flags, Span: sample.Span{To: sample.Now() - sample.Hour}, Data: make([]byte, 20)}
			p := NewGate(2, nil).NewPlace()
			if p.Leave(append(slices.Repeat([]log.Entry{old}, c.count), live)...); p.join() != c.waits {
				t.Errorf("after %s, want a wait: %t", name, c.waits)
			}
		}
	})
}
