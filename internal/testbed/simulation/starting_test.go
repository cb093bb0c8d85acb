package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// unledAfterABlackout has edges that reach each other at once, and disks that make their election slow.
// A limit is passed so long after the power's return.
func unledAfterABlackout(dark, after sample.Time) *script {
	s := small(rawLimit)
	back := 10*second + dark
	s.add(fault{kind: blackout, at: 10 * second, length: dark, farm: 1})
	for machine := 1; machine <= 3; machine++ {
		s.add(fault{kind: slowDisk, at: back + milli, length: 7 * second, farm: 1, machine: machine, value: 3})
	}
	s.trip(rawLimit, 1, 0, back+after)
	return s
}

func TestAFeedShowsNewAlertsWhileItsEdgeWaitsForTheLedger(t *testing.T) {
	for _, after := range []sample.Time{-second, second} {
		t.Run(fmt.Sprint(after/milli), func(t *testing.T) {
			play(t, unledAfterABlackout(20*second, after), nil, isShownAsItIsRaised)
		})
	}
}

func TestAFeedShowsAShortBlackoutsAlertsWhileItsEdgeWaits(t *testing.T) {
	play(t, unledAfterABlackout(3*second, -second), nil, isShownAsItIsRaised)
}

func TestAnAlertSoonAfterAShortBlackoutWaitsForNoSlowDisk(t *testing.T) {
	play(t, unledAfterABlackout(3*second, 2500*milli), nil, isShownAsItIsRaised)
}

// isShownAsItIsRaised wants alerts that were first shown with no snapshot, and so with no leader.
func isShownAsItIsRaised(r *run) {
	r.feeds.mu.Lock()
	defer r.feeds.mu.Unlock()
	if len(r.feeds.inOrder) == 0 {
		r.Errorf("no alert was raised")
	}
	for _, h := range r.feeds.inOrder {
		if wait := h.atFarm - sample.Time(h.first.Raised); wait > second || h.first.Snapshot != "" {
			r.Errorf("%s was shown at its farm %.1f s after it was raised", r.describe(h.first), wait.Seconds())
		}
	}
}
