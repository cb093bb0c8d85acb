package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Lapsed returns a Lost notice for each sensor that had a value at its own time among some, and has no such notice yet.
func Lapsed(had []log.Entry, shape Shape, times []sample.Time) (notices []Reading) {
	g := gather(had, shape)
	for i := range min(len(g.sensors), len(times)) {
		s, notice := &g.sensors[i], Reading{Time: times[i], Sensor: uint16(i), Mode: Lost}
		hadValue := slices.ContainsFunc(s.kept, func(l logged) bool { return l.arrived < notice.Time })
		isLogged := slices.ContainsFunc(s.notices, func(l logged) bool { return l.Mode == Lost && l.Time == notice.Time })
		if hadValue && !isLogged {
			notices = append(notices, notice)
		}
	}
	return notices
}
