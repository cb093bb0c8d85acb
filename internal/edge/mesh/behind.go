package mesh

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

// Behind returns how far this edge's clock is behind those of most edges in reach, or zero if that is under a second.
func Behind(statuses map[string]presence.Status) sample.Time {
	var clocks []sample.Time
	for _, status := range statuses {
		clocks = append(clocks, status.Clock)
	}
	slices.Sort(clocks)
	if behind := clocks[(len(clocks)-1)/2]; behind >= sample.Second {
		return behind
	}
	return 0
}
