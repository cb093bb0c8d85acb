package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
)

// Lapsed returns a Lost notice for each of the chosen sensors that had a value by its time, and has no such notice yet.
func Lapsed(had []log.Entry, shape Shape, lost Reading, chosen func(sensor int) bool) (notices []Reading) {
	g := gather(had, shape)
	for i := range g.sensors {
		s := &g.sensors[i]
		hadValue := slices.ContainsFunc(s.kept, func(l logged) bool { return min(l.arrived, l.Farm()) < lost.Time })
		isLogged := slices.ContainsFunc(s.notices, func(l logged) bool { return l.Mode == Lost && l.Time == lost.Time })
		if chosen(i) && hadValue && !isLogged {
			lost.Sensor = uint16(i)
			notices = append(notices, lost)
		}
	}
	return notices
}
