package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
)

// wantLimitKept asks each of some groups for 19 snapshots, and then all its machines for the last at once.
func wantLimitKept(t *testing.T, s *script, groups ...int) {
	t.Helper()
	var taken atomic.Int32
	playUnchecked(t, s, func(r *run) {
		ask := func(m *machine) {
			if _, err := m.api.TakeSnapshot(r.ctx, api.SnapshotRequest{Farm: 1, Turbines: []int{1}}); err == nil {
				taken.Add(1)
			}
		}
		for _, g := range groups {
			r.at(10*second, func() {
				for range 19 {
					ask(r.groups[g].machines[0])
				}
				time.Sleep(time.Second)
				for _, m := range r.groups[g].machines {
					r.work.Go(func() { ask(m) })
				}
			})
		}
	}, func(r *run) {
		if int(taken.Load()) != 20*len(groups) {
			r.Errorf("%d snapshots by hand were taken, against a limit of 20 at each end", taken.Load())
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

func TestEachEndKeepsToTheLimitByHandWithTheLinkDown(t *testing.T) {
	for _, groups := range [][]int{{0}, {1}, {0, 1}} {
		s := small(rawLimit)
		s.add(away(linkDown, 0, 2_000, 30_000))
		t.Run(fmt.Sprint(groups), func(t *testing.T) { wantLimitKept(t, s, groups...) })
	}
}
