package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
)

// Lapsed returns a Doubt for each sensor of which a value had arrived by its time, and that has no such notice yet.
func Lapsed(had []log.Entry, shape Shape, doubt Reading) (notices []Reading) {
	g := gather(had, shape)
	doubt.Mode = Doubt
	for i := range g.sensors {
		s := &g.sensors[i]
		hadValue := slices.ContainsFunc(s.kept, func(l logged) bool { return l.arrived < doubt.Time })
		isLogged := slices.ContainsFunc(s.value.Notices(), func(n lastvalue.Notice) bool { return n.Kind == lastvalue.Doubt && n.Time == doubt.Time })
		if hadValue && !isLogged {
			doubt.Sensor = uint16(i)
			notices = append(notices, doubt)
		}
	}
	return notices
}
