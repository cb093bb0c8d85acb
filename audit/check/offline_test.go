package check

import (
	"testing"

	"github.com/windsnap/windsnap/audit/record"
)

func TestASwitchClearsOnlyWhileItIsKnown(t *testing.T) {
	const tick = record.Tick
	for _, c := range []struct {
		name                string
		clear, after, until record.Time
		episodes            int
	}{
		{"restated as shut before the gap", 10 * tick, 30 * tick, 100 * tick, 2},
		{"shut for a second, but not restated then", 10 * tick, 29 * tick, 100 * tick, 2},
		{"due to clear 1.5 s after it was last restated", 20 * tick, 29 * tick, 100 * tick, 2},
		{"due to clear later than that", 21 * tick, 29 * tick, 100 * tick, 1},
		{"shut for too short a time after the gap", 21 * tick, 29 * tick, 80 * tick, 1},
		{"shut for long enough after the gap", 21 * tick, 29 * tick, 70 * tick, 2},
	} {
		door := []point{{10 * tick, 1, true}, {15 * tick, 0, true}, {100 * tick, 1, true}}
		if got := test(record.Rule{Limit: 0.5, Clear: c.clear}, interrupt(door, c.after, c.until), nil, true); len(got) != c.episodes {
			t.Errorf("a door that is %s has the episodes %v", c.name, got)
		}
	}
}
