package ontrends

import (
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// input reads the watched turbines' rows.
type input struct {
	*Job
	watched []int
	gates   map[plan.Key][]closure // By turbine, feeder or farm.
	rolls   map[plan.Key]*roll     // By alert key.
}

func (j *Job) open() (*input, error) {
	in := &input{j, j.Watched(j.Catalog, j.Farm), map[plan.Key][]closure{}, map[plan.Key]*roll{}}
	return in, in.readGates()
}

// holderOf returns the place whose rows of some sensors a turbine goes by, or nil.
func holderOf(cat *catalog.Catalog, farm, turbine int, s plan.Sensors) *catalog.Turbine {
	holder := cat.Farm(farm).Turbine(turbine)
	if s.OfFarm {
		holder = cat.HolderOf(cat.Farm(farm), holder, s.Kind)
	}
	if !cat.Has(holder, s.Kind) {
		return nil
	}
	return holder
}

// read returns a line for each of some sensors that each watched turbine has or goes by, in which take has set the periods that have rows.
func (in *input) read(list []plan.Sensors, take func(l *Line, at int, s trend.Stat)) (lines []Line, err error) {
	for _, sensors := range list {
		byHolder, hasRow, whole := map[int][]Line{}, map[int][]bool{}, map[int][]wholeness{}
		for _, id := range in.watched {
			holder := holderOf(in.Catalog, in.Farm, id, sensors)
			for i := range in.Catalog.Kinds[sensors.Kind].Count {
				if holder != nil && (sensors.Only == nil || slices.Contains(sensors.Only, i)) {
					l := Line{Key: plan.Key{Turbine: id, Kind: sensors.Kind, Sensor: i + 1}, Values: unknowns(int(in.To - in.From))}
					byHolder[holder.ID] = append(byHolder[holder.ID], l)
					whole[holder.ID] = append(whole[holder.ID], in.newWholeness(holder.ID, sensors.Kind))
				}
			}
		}
		for holder := range byHolder {
			hasRow[holder] = make([]bool, in.To-in.From)
		}
		if err := in.Source.Following(in.Catalog, in.Farm)(sensors.Kind, in.From, in.To, func(r *trend.Row) error {
			own, at := byHolder[r.Group.Turbine], int(r.Period-in.From)
			wholes := whole[r.Group.Turbine]
			for i := range own {
				hasRow[r.Group.Turbine][at] = true
				s := r.Stat(own[i].Key.Sensor - 1)
				if wholes[i].note(at, s); s.Count > 0 {
					take(&own[i], at, s)
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
		for _, holder := range slices.Sorted(maps.Keys(byHolder)) {
			for i, l := range byHolder[holder] {
				in.Holes.add(sample.Group{Turbine: holder, Kind: sensors.Kind}, in.From, whole[holder][i].isWhole, in.gateOf(l.Key))
			}
			if lines = append(lines, byHolder[holder]...); in.standsIn {
				in.standIn(byHolder[holder], hasRow[holder])
			}
		}
	}
	return lines, nil
}

// load reads what a function needs of each period. With none, that is the mean.
func (in *input) load(list []plan.Sensors, fn plan.Func) ([]Line, error) {
	return in.read(list, func(l *Line, at int, s trend.Stat) {
		if in.gateOf(l.Key)[at].isClosed() {
			return
		}
		switch l.Values[at] = float64(s.Mean); fn {
		case plan.Max:
			l.Values[at] = float64(s.Max)
		case plan.Min:
			l.Values[at] = float64(s.Min)
		case plan.Peak:
			l.Values[at] = max(math.Abs(float64(s.Min)), math.Abs(float64(s.Max)))
		case plan.RMS, plan.StdDev:
			if l.deviations == nil {
				l.deviations = make([]float64, len(l.Values))
			}
			if l.deviations[at] = float64(s.Deviation); !isKnown(l.deviations[at]) {
				l.Values[at] = math.NaN()
			}
		}
		if in.extreme != "" && !isKnown(l.Values[at]) {
			l.Values[at] = float64(s.Mean)
		}
	})
}
