package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// The first edge has the lane. Each silence rings 10 s after the first copy of its last sample.
func TestATwinsLaggingCopiesHideNoSilence(t *testing.T) {
	for _, story := range []struct {
		lag, length sample.Time
		failsOver   bool
	}{{35 * second, 20 * second, false}, {35 * second, minute, false}, {8 * second, 15 * second, true}, {25 * second, minute, true}} {
		for _, rounds := range []bool{false, true} {
			t.Run(fmt.Sprint(story, rounds), func(t *testing.T) {
				s := silentTwin(secondFeed{holds: story.lag, rounds: rounds}, story.length)
				if story.failsOver {
					s.add(away(kill, 1, 41_000, 100_000))
				}
				play(t, s, nil, nil)
			})
		}
	}
}

// The first edge gets its lane back while the leg lags. Its log lacks the first copies.
func TestATwinsCopiesHideNoSilenceAfterAHandBack(t *testing.T) {
	s := silentTwin(secondFeed{holds: 25 * second}, 20*second)
	s.add(away(kill, 1, 15_000, 35_000))
	play(t, s, nil, nil)
}
