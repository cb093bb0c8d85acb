package edge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestOnlyAStormsNoticesWaitForTheLedgersBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		notices, left   int
		backlog, waited time.Duration
	}{
		"a storm":                       {notices: 600, left: 1, backlog: time.Second, waited: time.Second},
		"a storm with no quorum":        {notices: 600, left: 600},
		"a backlog that never ends":     {notices: 600, left: 600, backlog: time.Hour, waited: backlogPatience},
		"a lone alert beside a backlog": {notices: 1, left: 1, backlog: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, list := newReplica(1, nil, nil), make([]state.Notice, c.notices)
				for i := range list {
					list[i].Alert = records.Alert{Farm: 1, Rule: 1, Time: sample.Time(i + 1)}
				}
				began := time.Now()
				applying := func() bool {
					if time.Since(began) < c.backlog {
						return true
					}
					for i := 1; c.backlog > 0 && i < len(list); i++ {
						r.State.Alerts[list[i].Alert.ID()] = &state.Alert{Alert: list[i].Alert}
					}
					return false
				}
				left := r.afterBacklog(list, applying)
				if waited := time.Since(began); len(left) != c.left || waited != c.waited {
					t.Errorf("%d notices were left after %v, want %d after %v", len(left), waited, c.left, c.waited)
				}
			})
		})
	}
}
