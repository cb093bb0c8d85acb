package edge

import (
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Standing is since when this process has had its role in the view.
func (s sink) Standing() sample.Time {
	if table := s.table.Load(); table != nil {
		return table.Member.Since
	}
	return 0
}

// Declared returns the digest that release 0.4.0 kept of a device's last birth, or zero.
func (s sink) Declared(device uint64) (digest uint64) {
	s.Read(func(farm *state.State) { digest = farm.Births.Of(device) })
	return digest
}
