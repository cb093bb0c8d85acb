package story

import "slices"

// Device is the script of a turbine that the edges poll by Modbus. It has one sensor, of Coolant.
type Device struct {
	Number   int
	episodes []Span
}

// Value is the sensor's whole degrees at a tick.
func (d *Device) Value(tick int) int {
	if slices.ContainsFunc(d.episodes, func(s Span) bool { return s.Has(tick) }) {
		return 100
	}
	return 60
}
