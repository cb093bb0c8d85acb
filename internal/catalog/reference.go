package catalog

import (
	_ "embed"
	"io"
	"strings"
)

// referenceSensors is the reference turbine. Its usual ranges are model-labelled.
//
//go:embed reference.csv
var referenceSensors string

const turbinesPerFeeder = 10

// Reference returns a fleet of reference turbines, laid out as by InRows.
func Reference(farms, turbines int) *Catalog {
	c, err := InRows(strings.NewReader(referenceSensors), farms, turbines)
	if err != nil {
		panic(err)
	}
	c.Models[0].Name = "reference"
	return c
}

// InRows makes a fleet from a sensor sheet alone. Each farm's turbines stand in a
// row, ten to a feeder, and take the sheet's models in turn. A turbine's neighbours
// are the two on either side.
func InRows(sensors io.Reader, farms, turbines int) (*Catalog, error) {
	im := &importer{cat: &Catalog{Version: 1}}
	if im.readSensors(sensors); len(im.cat.Models) == 0 {
		im.model(defaultModel)
	}
	for id := 1; id <= farms; id++ {
		farm := Farm{ID: id}
		for t := 1; t <= turbines; t++ {
			turbine := Turbine{ID: t, Model: (t - 1) % len(im.cat.Models), Feeder: (t-1)/turbinesPerFeeder + 1}
			for n := max(1, t-2); n <= min(turbines, t+2); n++ {
				if n != t {
					turbine.Neighbours = append(turbine.Neighbours, n)
				}
			}
			farm.Turbines = append(farm.Turbines, turbine)
		}
		im.cat.Farms = append(im.cat.Farms, farm)
	}
	return im.finish(&Catalog{})
}
