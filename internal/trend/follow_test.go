package trend

import (
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestTrendsFollowASensorThroughAChangeOfItsID(t *testing.T) {
	old := catalog.Kind{Name: "bearing temp", Component: "gearbox", Count: 3, Unit: "°C", Tags: []string{"A", "B", "C"}}
	measured := func(means ...float32) (stats []Stat) {
		for _, mean := range means {
			stats = append(stats, Stat{Mean: mean, Min: mean, Max: mean, Count: 1})
		}
		return stats
	}
	imported := []Stat{{Mean: 99, Count: 600, Imported: true}}
	stored := []map[Period][]Stat{{1: measured(10, 20, 30), Day: measured(10, 20, 30)}, {1: imported, Day: measured(20, 40), Day + 1: measured(1, 2)}}
	var source Source = func(kind sample.KindID, from, to Period, visit func(*Row) error) error {
		for _, p := range slices.Sorted(maps.Keys(stored[kind])) {
			if from <= p && p < to {
				_ = visit(&Row{Group: sample.Group{Turbine: 1, Kind: kind}, Period: p, Stats: stored[kind][p]})
			}
		}
		return nil
	}
	unrelated := []float32{99, 0, 20, 40, 1, 2}
	for name, c := range map[string]struct {
		unit string
		tags []string
		want []float32
	}{
		"without its middle tag": {"°C", []string{"A", "C"}, []float32{10, 30, 15, 35, 1, 2}},
		"with only its name":     {"°C", nil, []float32{10, 20, 15, 30, 1, 2}},
		"with other tags":        {"°C", []string{"X", "Y"}, unrelated},
		"in another unit":        {"K", []string{"A", "B"}, unrelated},
	} {
		cat := &catalog.Catalog{
			Kinds:  []catalog.Kind{old, {ID: 1, Name: old.Name, Component: "drive train", Count: 2, Unit: c.unit, Tags: c.tags}},
			Models: []catalog.Model{{Kinds: []sample.KindID{1}}}, Farms: []catalog.Farm{{ID: 1, Turbines: []catalog.Turbine{{ID: 1}}}},
		}
		var got []float32
		err := source.Following(cat, 1)(1, 0, 2*Day, func(r *Row) error { got = append(got, r.Stat(0).Mean, r.Stat(1).Mean); return nil })
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s, the means are %v: %v", name, got, err)
		}
	}
}

// Turbine 2 has gone from the model with three sensors to the one with two. Turbine 1 has stayed.
func TestTrendsFollowASensorWhoseOldIDIsStillAnotherModels(t *testing.T) {
	three := catalog.Kind{Name: "bearing temp", Count: 3, Unit: "°C", Tags: []string{"A", "B", "C"}}
	two := catalog.Kind{ID: 1, Name: three.Name, Count: 2, Unit: three.Unit, Tags: three.Tags[:2]}
	cat := &catalog.Catalog{
		Kinds: []catalog.Kind{three, two}, Models: []catalog.Model{{Kinds: []sample.KindID{0}}, {Kinds: []sample.KindID{1}}},
		Farms: []catalog.Farm{{ID: 1, Turbines: []catalog.Turbine{{ID: 1}, {ID: 2, Model: 1}}}},
	}
	var source Source = func(kind sample.KindID, _, _ Period, visit func(*Row) error) error {
		for turbine := 1; turbine <= 2 && kind == 0; turbine++ {
			base := float32(10 * turbine)
			_ = visit(&Row{Group: sample.Group{Turbine: turbine}, Period: 1, Stats: []Stat{{Mean: base + 1, Count: 1}, {Mean: base + 2, Count: 1}, {Mean: base + 3, Count: 1}}})
		}
		return nil
	}
	for kind, want := range [][]float32{{11, 12, 13, 23}, {21, 22}} {
		var got []float32
		err := source.Following(cat, 1)(sample.KindID(kind), 0, Day, func(r *Row) error {
			for _, stat := range r.Stats {
				if stat.Count > 0 {
					got = append(got, stat.Mean)
				}
			}
			return nil
		})
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("kind %d has the means %v, want %v: %v", kind, got, want, err)
		}
	}
}
