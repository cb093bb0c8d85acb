package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/api"
)

// wantLimitKept has each machine of some groups asked for 20 snapshots at once.
func wantLimitKept(t *testing.T, s *script, groups ...int) {
	t.Helper()
	var taken atomic.Int32
	playUnchecked(t, s, func(r *run) {
		for _, g := range groups {
			for _, m := range r.groups[g].machines {
				for range 20 {
					r.at(10*second, func() {
						if _, err := m.api.TakeSnapshot(r.ctx, api.SnapshotRequest{Farm: 1, Turbines: []int{1}}); err == nil {
							taken.Add(1)
						}
					})
				}
			}
		}
	}, func(r *run) {
		if taken.Load() != 20 {
			r.Errorf("%d snapshots by hand were taken, against a limit of 20", taken.Load())
		}
	})
}

func TestRequestsAtSeveralMachinesKeepToTheLimit(t *testing.T) {
	for group := range 2 {
		s := small(rawLimit)
		s.hq = 3
		t.Run(fmt.Sprint(group), func(t *testing.T) { wantLimitKept(t, s, group) })
	}
}
