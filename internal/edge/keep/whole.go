package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
)

// IsWhole reports whether no edge's return can bring more. One that is away may have the last copy of what another has lost, or had on a former disk.
func (g *Gathered) IsWhole() bool {
	hasLost := len(g.begun) > 0 || slices.ContainsFunc(g.Lost, func(l log.Loss) bool { return !l.Mended })
	return !g.Blind() && (g.uncovered == 0 || !hasLost)
}
