package check

import (
	"testing"

	"github.com/windsnap/windsnap/audit/record"
)

func TestASwitchClearsOnlyWhileItIsKnown(t *testing.T) {
	const tick = record.Tick
	rule := record.Rule{Limit: 0.5, Clear: record.Second}
	for _, c := range []struct {
		name         string
		after, until record.Time
		episodes     int
	}{
		{"restated as shut before the gap", 30 * tick, 100 * tick, 2},
		{"shut for a second, but not restated then", 29 * tick, 100 * tick, 1},
		{"shut for a second after the gap", 29 * tick, 80 * tick, 2},
	} {
		door := []point{{10 * tick, 1, true}, {15 * tick, 0, true}, {100 * tick, 1, true}}
		if got := test(rule, interrupt(door, c.after, c.until), nil, true); len(got) != c.episodes {
			t.Errorf("a door that is %s has the episodes %v", c.name, got)
		}
	}
}
