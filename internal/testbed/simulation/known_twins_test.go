//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md.

// The lane's primary and its standby have the first copies, and both go as the source stops.
func TestKnownATwinsCopiesHideNoSilenceWhileTheFirstAreOutOfReach(t *testing.T) {
	s := silentTwin(secondFeed{holds: 25 * second}, 20*second)
	s.edges = 5
	s.add(away(kill, 1, 41_000, 100_000), away(kill, 2, 41_000, 100_000))
	play(t, s, nil, nil)
}
