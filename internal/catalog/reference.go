package catalog

import (
	_ "embed"
	"encoding/csv"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

//go:embed reference.csv
var referenceSensors string

const turbinesPerFeeder = 10

// Reference returns a fleet of reference turbines. They stand in a row, ten to a
// feeder, and a turbine's neighbours are the two on either side.
func Reference(farms, turbines int) *Catalog {
	rows, err := csv.NewReader(strings.NewReader(referenceSensors)).ReadAll()
	if err != nil {
		panic(err)
	}
	c := &Catalog{Version: 1, Models: []Model{{Name: "reference"}}}
	for i, row := range rows[1:] {
		number := func(column int) float64 {
			v, _ := strconv.ParseFloat(row[column], 64)
			return v
		}
		c.Kinds = append(c.Kinds, Kind{
			ID: sample.KindID(i), Name: row[0], Component: row[1], Count: int(number(2)), Unit: row[3],
			Hz: number(4), Min: number(5), Max: number(6), Class: Class(row[7]),
			Aliases: strings.FieldsFunc(row[8], func(r rune) bool { return r == ';' }),
		})
		c.Models[0].Kinds = append(c.Models[0].Kinds, sample.KindID(i))
	}
	for id := 1; id <= farms; id++ {
		farm := Farm{ID: id}
		for t := 1; t <= turbines; t++ {
			turbine := Turbine{ID: t, Feeder: (t-1)/turbinesPerFeeder + 1}
			for n := max(1, t-2); n <= min(turbines, t+2); n++ {
				if n != t {
					turbine.Neighbours = append(turbine.Neighbours, n)
				}
			}
			farm.Turbines = append(farm.Turbines, turbine)
		}
		c.Farms = append(c.Farms, farm)
	}
	return c
}
