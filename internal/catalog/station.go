package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A station, such as a met mast or a substation, has sensors that belong to its whole farm. It is listed among the
// turbines, since its samples come and are kept as theirs are. Its model has only kinds that are OfFarm, and no turbine's has any.

// firstStation is the number that a farm's first gets, if the layout gives it none.
const firstStation = 60001

// HolderOf returns the place whose sensors of a kind a turbine goes by: itself, one of its farm's stations, or nil.
func (c *Catalog) HolderOf(f *Farm, t *Turbine, kind sample.KindID) *Turbine {
	if c.Has(t, kind) {
		return t
	}
	return c.StationWith(f, kind)
}

// StationWith returns the one of a farm that has a kind, or nil.
func (c *Catalog) StationWith(f *Farm, kind sample.KindID) *Turbine {
	if f == nil || int(kind) >= len(c.Kinds) || !c.Kinds[kind].OfFarm {
		return nil
	}
	for i := range slices.Backward(f.Turbines) {
		if t := &f.Turbines[i]; t.Station && c.Has(t, kind) {
			return t
		}
	}
	return nil
}

// StationsWith lists, rising, those of a farm that have any of some kinds.
func (c *Catalog) StationsWith(farm int, kinds []sample.KindID) (ids []int) {
	for _, kind := range kinds {
		if station := c.StationWith(c.Farm(farm), kind); station != nil && !slices.Contains(ids, station.ID) {
			ids = append(ids, station.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// IsStation reports whether a number is one's. The catalogue may be nil.
func (c *Catalog) IsStation(farm, id int) bool {
	return c != nil && cmp.Or(c.Farm(farm).Turbine(id), &Turbine{}).Station
}

// TurbineCount leaves out the stations.
func (f *Farm) TurbineCount() (n int) {
	for i := range f.Turbines {
		if !f.Turbines[i].Station {
			n++
		}
	}
	return n
}

// twinFault is for a station whose sensors an earlier one has too.
func (f *Farm) twinFault(t *Turbine) string {
	for i := 0; t.Station && f.Turbines[i].ID < t.ID; i++ {
		if other := &f.Turbines[i]; other.Station && other.Model == t.Model {
			return fmt.Sprintf("%q has the same sensors, so a rule could not tell them apart: give each station of a farm its own rows in the sensor sheet, with other names", other.Name)
		}
	}
	return ""
}

// checkStations is for a new version. One that joins two, for a record, may fail it.
func (c *Catalog) checkStations() error {
	var faults Faults
	for _, id := range c.InUse() {
		has := func(m Model) bool { return slices.Contains(m.Kinds, id) }
		if k := &c.Kinds[id]; k.OfFarm && slices.ContainsFunc(c.Models[slices.IndexFunc(c.Models, has)+1:], has) {
			faults.add("kind %d: a sensor of the farm is in one model only", id)
		}
	}
	for _, f := range c.Farms {
		for i := range f.Turbines {
			t := &f.Turbines[i]
			reason := f.twinFault(t)
			if t.Station && t.Name == "" || slices.ContainsFunc(c.Models[t.Model].Kinds, func(id sample.KindID) bool { return c.Kinds[id].OfFarm != t.Station }) {
				reason = "a station has a name and only sensors of the farm, and a turbine has none of those"
			}
			if reason != "" {
				faults.add("farm %d, number %d: %s", f.ID, t.ID, reason)
			}
		}
	}
	return faults.err()
}

// stationModel takes the name that a row of the sensor sheet gives.
func (im *importer) stationModel(name string) int {
	model := im.model(name)
	if !slices.Contains(im.stations, model) {
		im.stations = append(im.stations, model)
	}
	return model
}

// station reads a row of the layout sheet that names one. It keeps the number that it had, if the row gives none.
func (im *importer) station(s *sheet, farm, previous *Farm) Turbine {
	name := s.text("station")
	t := Turbine{Station: true, Name: cmp.Or(s.text("turbine name"), name)}
	if i := slices.IndexFunc(im.stations, func(m int) bool { return Fold(im.cat.Models[m].Name) == Fold(name) }); i >= 0 {
		t.Model = im.stations[i]
	} else {
		s.fault("station", "no row of the sensor sheet has %.40q under 'station'", name)
		return t
	}
	if s.text("turbine") != "" {
		t.ID = s.id("turbine")
		return t
	}
	t.ID = firstStation
	for _, other := range slices.Concat(cmp.Or(previous, &Farm{}).Turbines, cmp.Or(farm, &Farm{}).Turbines) {
		if other.Station && Fold(other.Name) == Fold(t.Name) && farm.lacks(other.ID) {
			t.ID = other.ID
			break
		}
		t.ID = max(t.ID, other.ID+1)
	}
	return t
}

// lacks is for a farm, or nil, whose turbines are not yet in order.
func (f *Farm) lacks(id int) bool {
	return f == nil || !slices.ContainsFunc(f.Turbines, func(t Turbine) bool { return t.ID == id })
}

func (c *Catalog) isStations(m *Model) bool { return len(m.Kinds) > 0 && c.Kinds[m.Kinds[0]].OfFarm }
