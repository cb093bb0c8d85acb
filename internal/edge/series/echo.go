package series

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
)

// IsEcho reports whether each of an entry's samples of some periodic kinds repeats one of some others, in stamp and value,
// where values change too often for a clock that has stepped back to give the same.
func IsEcho(e *log.Entry, others []log.Entry, shapes []Shape) bool {
	const leastChanges = 8
	inOrder := func(a, b cell) int { return cmp.Or(cmp.Compare(a.sensor, b.sensor), cmp.Compare(a.at, b.at)) }
	var own, had []cell
	changes := 0
	for _, shape := range shapes {
		own, had = appendCellsOf(own[:0], e, shape), had[:0]
		for i := 0; i < len(others) && len(own) > 0; i++ {
			if other := &others[i]; other.Form == log.Field && other.Flags == 0 && other.ID != e.ID {
				had = appendCellsOf(had, other, shape)
			}
		}
		slices.SortFunc(had, inOrder)
		for _, c := range own {
			i, found := slices.BinarySearchFunc(had, c, inOrder)
			if !found || c.offset != 0 || had[i].offset != 0 || had[i].value != c.value || had[i].quality != c.quality {
				return false
			}
			if i > 0 && had[i-1].sensor == c.sensor && had[i-1].value != c.value {
				changes++
			}
		}
	}
	return changes >= leastChanges
}

func appendCellsOf(cells []cell, e *log.Entry, shape Shape) []cell {
	for kind, section := range e.FieldSections {
		if kind == shape.Kind {
			cells, _ = appendCells(cells, section, math.MaxUint16+1)
		}
	}
	return cells
}
