package state

import "github.com/windsnap/windsnap/internal/snapshot/records"

// Family implements records.Member.
func (f *Finding) Family() records.Family { return records.Family{Rule: f.Slot.Line, Kind: f.Key.Kind} }

// SwapOwn implements records.Member. The slot's turbine moves with the key's, so that all of a rule's tasks are alike.
func (f *Finding) SwapOwn(own records.Own) records.Own {
	was := records.Own{Turbine: f.Key.Turbine, Sensor: f.Key.Sensor, Value: f.Value, Time: f.Time, Raised: f.Found, Ended: f.Ended}
	f.Slot.Turbine += own.Turbine - was.Turbine
	f.Key.Turbine, f.Key.Sensor, f.Value, f.Time, f.Found, f.Ended = own.Turbine, own.Sensor, own.Value, own.Time, own.Raised, own.Ended
	return was
}
