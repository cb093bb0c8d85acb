package series

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Heirs has, by index, the sensors that have taken the place of one kind's, with the same unit.
type Heirs map[int]catalog.Sensor

// HeirsOf takes some kinds that a turbine has lost, and those that it had afterwards, in rising order. It returns each one's heirs.
func HeirsOf(cat *catalog.Catalog, gone, fitted []sample.KindID) map[sample.KindID]Heirs {
	all, heirs := Lineages{lines: map[records.SensorID]lineage{}, kinds: map[sample.KindID]*catalog.Kind{}}, map[sample.KindID]Heirs{}
	for _, kind := range gone {
		heirs[kind] = Heirs{}
		for i := range cat.Kinds[kind].Places() {
			was := tenure{Kind: &cat.Kinds[kind], index: uint16(i)}
			all.lines[was.sensor()] = lineage{was}
		}
	}
	then := &catalog.Catalog{Kinds: cat.Kinds, Models: []catalog.Model{{Kinds: fitted}}}
	all.add(catalog.Former{Catalog: then, Through: sample.Forever}, &catalog.Turbine{})
	for _, line := range all.lines {
		if was, is := line[0], line.last(); len(line) > 1 && was.Unit == is.Unit {
			heirs[was.ID][int(was.index)] = catalog.Sensor{Kind: is.ID, Index: int(is.index)}
		}
	}
	return heirs
}

// Runs returns a run's samples as the heirs'. It reports false if some have none.
func (heirs Heirs) Runs(r *sample.Run) (runs []sample.Run, isWhole bool) {
	first, inRow := heirs[r.First], true
	for i := range r.Sensors {
		heir, ok := heirs[r.First+i]
		inRow = inRow && ok && heir == catalog.Sensor{Kind: first.Kind, Index: first.Index + i}
	}
	if inRow {
		run := *r
		run.Kind, run.First = first.Kind, first.Index
		return []sample.Run{run}, true
	}
	for i := r.First; i < r.First+r.Sensors; i++ {
		if heir, ok := heirs[i]; ok {
			run, _ := r.Column(i)
			run.Kind, run.First = heir.Kind, heir.Index
			runs = append(runs, run)
		}
	}
	return runs, len(runs) == r.Sensors
}

// Append appends a run's samples as the heirs'.
func (heirs Heirs) Append(dst []byte, r *sample.Run) []byte {
	parts, _ := heirs.Runs(r)
	for i := range parts {
		dst = parts[i].Append(dst)
	}
	return dst
}

// appendRuns appends a span of some runs, as the heirs'.
func (heirs Heirs) appendRuns(dst, runs []byte, span sample.Span) []byte {
	for whole := range sample.Runs(runs) {
		if clipped := whole.Clip(span); clipped.Count > 0 {
			dst = heirs.Append(dst, &clipped)
		}
	}
	return dst
}

// indexes lists those of the heirs of some adjacent sensors.
func (heirs Heirs) indexes(first, count int) (list []int) {
	for i := first; i < first+count; i++ {
		if heir, ok := heirs[i]; ok {
			list = append(list, heir.Index)
		}
	}
	return list
}
