package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

const defaultModel = "standard"

// Import builds the version after previous from a sensor sheet and a layout sheet,
// saved as CSV. A nil sheet leaves that half as it is; previous is nil for a first
// version. A row keeps the id of the kind that it continues, and
// only one row can. Faults in the sheets come back together, as Faults.
func Import(previous *Catalog, sensors, layout io.Reader) (*Catalog, error) {
	c, _, err := ImportWithNotes(previous, sensors, layout)
	return c, err
}

// ImportWithNotes is Import, and also says what the sheets hold that it has not used.
func ImportWithNotes(previous *Catalog, sensors, layout io.Reader) (_ *Catalog, notes []string, _ error) {
	if previous == nil {
		if sensors == nil || layout == nil {
			return nil, nil, errors.New("a first catalogue needs both a sensor sheet and a layout sheet")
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
	im.readLayout(layout, previous)
	im.checkModelsAreUsed()
	c, err := im.finish(previous)
	if err == nil {
		err = c.Validate()
	}
	if err == nil {
		err = cmp.Or(c.checkStations(), c.movedTags(previous).err())
	}
	if err != nil {
		return nil, nil, err
	}
	for _, s := range im.sheets {
		if note := s.ignoredNote(); note != "" {
			notes = append(notes, note)
		}
	}
	return c, notes, nil
}

type importer struct {
	cat      *Catalog
	sheets   []*sheet
	rows     []sensorRow
	stations []int // The models that are theirs.
	faults   Faults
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
				reason := "no turbine in the layout is of the model %q"
				if r.OfFarm {
					reason = "no row of the layout has %q under 'station'"
				}
				im.faultAt(&sensorForm, r.line, fmt.Sprintf(reason, im.cat.Models[m].Name))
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
	lines := map[sample.KindID]int{}
	for i, old := range im.match(previous) {
		r := im.rows[i]
		if old == nil {
			r.ID, c.Kinds = sample.KindID(len(c.Kinds)), append(c.Kinds, Kind{})
		} else {
			r.ID, r.Former = old.ID, formerOf(old.Former, old.Name, r.Name)
		}
		c.Kinds[r.ID], lines[r.ID] = r.Kind, r.line
		for m := range c.Models {
			if im.isOf(&r, m) {
				c.Models[m].Kinds = append(c.Models[m].Kinds, r.ID)
			}
		}
	}
	for _, m := range c.Models {
		slices.Sort(m.Kinds)
	}
	c.NoteChanges(previous)
	c.clashes(func(kind sample.KindID, reason string) { im.faultAt(&sensorForm, lines[kind], reason) })
	if im.faults != nil {
		return nil, im.faults
	}
	return c, nil
}

func (im *importer) firstModel(r *sensorRow) string {
	for m := range im.cat.Models {
		if im.isOf(r, m) {
			return im.cat.Models[m].Name
		}
	}
	return ""
}

// isOf reports whether a model has a row's sensor.
func (im *importer) isOf(r *sensorRow, model int) bool {
	return r.models == nil && !slices.Contains(im.stations, model) || slices.Contains(r.models, model)
}
