//go:build known

package simulation

import "testing"

// This is expected to fail in about 1 run of 20: see known/README.md.
func TestKnownARecordFollowsAMoveOfABacklogThatCameNewestFirst(t *testing.T) {
	play(t, pauseHiddenByAnOffset(newestFirst), nil, standing(1))
}
