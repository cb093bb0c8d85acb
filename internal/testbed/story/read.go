package story

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// readBy has the edges read the turbines of a story that has been told, unless the protocol is empty.
func (s *Story) readBy(protocol sim.Wiring) error {
	isGateways := func(e sim.Event) bool {
		return slices.Contains([]sim.Type{sim.Reboot, sim.Gap, sim.Silence, sim.Outage, sim.Death, sim.Clock}, e.Type)
	}
	switch {
	case protocol == "":
		return nil
	case !protocol.IsRead():
		return fmt.Errorf("edges read by %s or %s, not by %q", sim.OPCUA, sim.Modbus, protocol)
	case s.Wiring != sim.OneGateway || slices.ContainsFunc(s.Events, isGateways):
		return fmt.Errorf("%s is about gateways, so it can't be played without them", s.Name)
	}
	s.Wiring = protocol
	for i := 0; protocol == sim.Modbus && i < len(s.Alerts); i++ {
		s.Alerts[i].Within += sim.BatchEvery
	}
	return nil
}
