package stage

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Reading is the value of one instance that a detector tests. It is NaN if that is unknown.
type Reading struct {
	Key   plan.Key
	Value float64
}

// Tested returns the latest value, at a time, of each instance that is tested for an alert key.
// An alert's value is one of them, unless it IsSilence. A rule with steps tests the last of those
// that Recompute gave. Any other tests the samples that read gives.
func Tested(c *plan.Condition, cat *catalog.Catalog, farm int, key plan.Key, at, dataFrom sample.Time,
	read func(sample.Group) []byte, steps [][]Stream,
) []Reading {
	var tested []Reading
	if len(c.Steps) > 0 {
		for _, s := range steps[len(steps)-1] {
			reading := Reading{s.Key, unknown}
			if n := sort.Search(len(s.Points), func(i int) bool { return s.Points[i].Time > at }); n > 0 {
				reading.Value = s.Points[n-1].Value
			}
			tested = append(tested, reading)
		}
		return tested
	}
	l := keyLayout(c, cat, farm, key)
	span := sample.Span{From: max(dataFrom, min(plan.Window(at).From, at-plan.StaleAfter(c.Read))), To: at}
	for _, column := range l.needed(key, -1) {
		sensor := l.read[column]
		runs := read(sample.Group{Turbine: sensor.Turbine, Kind: sensor.Kind})
		tested = append(tested, Reading{sensor, latestValue(runs, sensor.Sensor-1, span)})
	}
	return tested
}

func latestValue(runs []byte, sensor int, span sample.Span) float64 {
	value, latest := unknown, span.From
	for r := range sample.Runs(runs) {
		row, column := r.RowsThrough(span.To)-1, sensor-r.First
		if column < 0 || column >= r.Sensors || row < 0 || r.Time(row) <= latest {
			continue
		}
		value, latest = finite(r.Value(row, column)), r.Time(row)
		if r.QualityAt(row, column)&(sample.Bad|sample.Uncertain) != 0 {
			value = unknown
		}
	}
	return value
}

// IsSilence reports whether an alert's value is the seconds of one of its rule's "silent" tests.
func IsSilence(c *plan.Condition, severity plan.Severity, value float64) bool {
	return slices.ContainsFunc(c.Tests, func(test plan.Test) bool {
		return test.Check == plan.Silent && test.Severity == severity && c.QuietFor(&test).Seconds() == value
	})
}
