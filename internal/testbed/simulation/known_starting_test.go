//go:build known

package simulation

import "testing"

func TestKnownAFeedShowsAShortBlackoutsAlertsWhileItsEdgeWaits(t *testing.T) {
	play(t, unledAfterABlackout(3*second, -second), nil, isShownAsItIsRaised)
}

func TestKnownAnAlertSoonAfterAShortBlackoutWaitsForNoSlowDisk(t *testing.T) {
	play(t, unledAfterABlackout(3*second, 2500*milli), nil, isShownAsItIsRaised)
}
