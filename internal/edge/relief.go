package edge

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/presence"
)

// withEasing adds to an edge's problems that it has given up some parts of its work.
func withEasing(problems []string, parts int) []string {
	if parts == 0 {
		return problems
	}
	const slow = "It has been much slower than the other edges, so they do %d%% of its work. It takes that back as it keeps up. If this lasts, check its processor, disk and network."
	return append(slices.Clip(problems), fmt.Sprintf(slow, 100*parts/presence.AllParts))
}
