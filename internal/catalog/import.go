package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

const defaultModel = "standard"

// Import builds the version after previous from a sensor sheet and a layout sheet,
// saved as CSV. A nil sheet leaves that half as it is; previous is nil for a first
// version. A sensor keeps its kind id unless its name, component, unit or class
// changes, or its count falls. Faults in the sheets come back together, as Faults.
func Import(previous *Catalog, sensors, layout io.Reader) (*Catalog, error) {
	if previous == nil {
		if sensors == nil || layout == nil {
			return nil, errors.New("a first catalogue needs both a sensor sheet and a layout sheet")
		}
		previous = &Catalog{}
	}
	if sensors == nil {
		sensors = bytes.NewReader(previous.SensorSheet())
	}
	if layout == nil {
		layout = bytes.NewReader(previous.LayoutSheet())
	}
	im := &importer{cat: &Catalog{Version: previous.Version + 1}}
	im.readSensors(sensors)
	im.readLayout(layout)
	im.checkModelsAreUsed()
	c, err := im.finish(previous)
	if err == nil {
		err = c.Validate()
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

type importer struct {
	cat    *Catalog
	rows   []sensorRow
	faults Faults
}

func (im *importer) faultAt(f *form, line int, reason string) {
	im.faults.add("%s, line %d: %s", f.name, line, reason)
}

// model returns the index of the model of that name, adding it if it is new.
func (im *importer) model(name string) int {
	i := slices.IndexFunc(im.cat.Models, func(m Model) bool { return Fold(m.Name) == Fold(name) })
	if i < 0 && len(im.cat.Models) == MaxModels {
		im.faults.add("a catalogue has %d models at most", MaxModels)
		return 0
	} else if i < 0 {
		i, im.cat.Models = len(im.cat.Models), append(im.cat.Models, Model{Name: name})
	}
	return i
}

// checkModelsAreUsed catches a misspelt model, which would leave turbines without that row's sensors.
func (im *importer) checkModelsAreUsed() {
	used := map[int]bool{}
	for _, f := range im.cat.Farms {
		for _, t := range f.Turbines {
			used[t.Model] = true
		}
	}
	if im.faults != nil {
		return
	}
	for _, r := range im.rows {
		for _, m := range r.models {
			if !used[m] {
				used[m] = true
				im.faultAt(&sensorForm, r.line, fmt.Sprintf("no turbine in the layout is of the model %q", im.cat.Models[m].Name))
			}
		}
	}
}

// finish gives each row its kind id, and lists it in its models.
func (im *importer) finish(previous *Catalog) (*Catalog, error) {
	if len(im.rows) > MaxKinds {
		im.faults.add("a catalogue has %d kinds of sensor at most", MaxKinds)
	}
	if im.faults != nil {
		return nil, im.faults
	}
	c := im.cat
	c.Kinds = slices.Clone(previous.Kinds)
	lines, earlier := map[sample.KindID]int{}, map[string][]*Kind{}
	for i := range previous.Kinds {
		k := &previous.Kinds[i]
		earlier[Fold(k.Name)] = append(earlier[Fold(k.Name)], k)
	}
	for _, r := range im.rows {
		var models []*Model
		for m := range c.Models {
			if r.models == nil || slices.Contains(r.models, m) {
				models = append(models, &c.Models[m])
			}
		}
		r.ID = sample.KindID(len(c.Kinds))
		for _, old := range earlier[Fold(r.Name)] {
			// Of several that fit, the one that the same model had wins.
			if lines[old.ID] == 0 && r.continues(old) && (int(r.ID) == len(c.Kinds) || previous.modelHas(models[0].Name, old.ID)) {
				r.ID = old.ID
			}
		}
		if int(r.ID) == len(c.Kinds) {
			c.Kinds = append(c.Kinds, Kind{})
		}
		c.Kinds[r.ID], lines[r.ID] = r.Kind, r.line
		for _, m := range models {
			m.Kinds = append(m.Kinds, r.ID)
		}
	}
	for _, m := range c.Models {
		slices.Sort(m.Kinds)
	}
	c.clashes(func(kind sample.KindID, reason string) { im.faultAt(&sensorForm, lines[kind], reason) })
	if im.faults != nil {
		return nil, im.faults
	}
	return c, nil
}

func (c *Catalog) modelHas(name string, kind sample.KindID) bool {
	return slices.ContainsFunc(c.Models, func(m Model) bool { return Fold(m.Name) == Fold(name) && slices.Contains(m.Kinds, kind) })
}
