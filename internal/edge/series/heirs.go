package series

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Heirs returns, by index, the sensors that a turbine has in place of those of a kind that it lacks.
func Heirs(cat *catalog.Catalog, t *catalog.Turbine, gone sample.KindID) map[int]catalog.Sensor {
	all := Lineages{lines: map[records.SensorID]lineage{}, kinds: map[sample.KindID]*catalog.Kind{}}
	for i := range cat.Kinds[gone].Count {
		was := tenure{Kind: &cat.Kinds[gone], index: uint16(i)}
		all.lines[was.sensor()] = lineage{was}
	}
	all.add(catalog.Former{Catalog: cat, Through: sample.Forever}, t)
	heirs := map[int]catalog.Sensor{}
	for _, line := range all.lines {
		if len(line) > 1 {
			heirs[int(line[0].index)] = catalog.Sensor{Kind: line.last().ID, Index: int(line.last().index)}
		}
	}
	return heirs
}
