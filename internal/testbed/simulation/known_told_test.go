//go:build known

package simulation

import "testing"

// The leader dies just after the backlog has gone on, while the farm holds its pieces.
func TestKnownAStalledBacklogsPauseStaysUndatedUnderANewLeader(t *testing.T) {
	playUndatedPause(t, away(kill, 1, 500_000, 505_000))
}
