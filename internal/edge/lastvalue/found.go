package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A message that seemed to be lost may only have been overtaken. Its Lost is Numbered, and has a Source of its own.
// A Found with that origin and time takes it back, whichever is added first.

// mostFindable is how many of each a carry keeps.
const mostFindable = 16

func (n *Notice) isFindable() bool { return n.Kind == Lost && n.Traits&Numbered != 0 }

func (n *Notice) isPairedWith(other Notice) bool {
	return n.Time == other.Time && n.Origin == other.Origin
}

func (s *Sensor) addFound(found Notice) {
	s.found.add(found)
	s.notices = slices.DeleteFunc(s.notices, func(n Notice) bool { return n.isFindable() && found.isPairedWith(n) })
}

func (s *Sensor) isFound(n *Notice) bool {
	return n.isFindable() && slices.ContainsFunc(s.found.through(n.Time).after(n.Time-1), n.isPairedWith)
}

// foundInForce returns the last few up to a time, whose Losts may still be on their way.
func (s *Sensor) foundInForce(t sample.Time) notices {
	list := s.found.through(t).after(s.AffirmedAt(t))
	return list[max(0, len(list)-mostFindable):]
}
