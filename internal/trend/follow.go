package trend

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Following returns a Source that also gives what each sensor has had under its earlier ids.
// It gives no value twice: a turbine's rows under an id that it no longer has lack the sensors which go on under another.
func (source Source) Following(cat *catalog.Catalog, farm int) Source {
	return func(kind sample.KindID, from, to Period, visit func(*Row) error) error {
		earlier, site := cat.OtherIDs(kind), cat.Farm(farm)
		if earlier == nil {
			return source(kind, from, to, visit)
		}
		for ; from < to; from = from.Floor(Day) + Day {
			next := min(to, from.Floor(Day)+Day)
			day := joining{kind: &cat.Kinds[kind], rows: map[rowPlace]*Row{}}
			err := source(kind, from, next, func(r *Row) error {
				row := day.add(r, nil)
				for _, later := range earlier {
					if cat.Replaces(site.Turbine(r.Group.Turbine), later.Kind, kind) {
						row.leaveOut(later.Places)
					}
				}
				return nil
			})
			for _, old := range earlier {
				err = cmp.Or(err, source(old.Kind, from, next, func(r *Row) error {
					if cat.Replaces(site.Turbine(r.Group.Turbine), kind, old.Kind) {
						day.add(r, old.Places)
					}
					return nil
				}))
			}
			if err == nil {
				err = day.give(visit)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// leaveOut empties the sensors that have a place in another kind.
func (r *Row) leaveOut(places []int) {
	for sensor, place := range places {
		if place >= 0 {
			r.Stats[sensor] = Stat{}
		}
	}
}

type rowPlace struct {
	period  Period
	turbine int
}

// joining makes one kind's rows out of those of several ids, which come with the latest first.
type joining struct {
	kind *catalog.Kind
	rows map[rowPlace]*Row
}

// add takes a row of a forerunner with its places, or else of the kind itself. It returns the row so far.
func (j *joining) add(r *Row, places []int) *Row {
	at := rowPlace{r.Period, r.Group.Turbine}
	row := j.rows[at]
	if row == nil {
		row = &Row{Group: sample.Group{Turbine: at.turbine, Kind: j.kind.ID}, Period: at.period, Version: r.Version, Scale: ScaleOf(j.kind), Stats: make([]Stat, j.kind.Count)}
		j.rows[at] = row
	}
	for sensor := range row.Stats {
		if places == nil {
			row.Stats[sensor] = r.Stat(sensor)
		} else if places[sensor] >= 0 {
			row.Stats[sensor] = j.join(row.Stats[sensor], r.Stat(places[sensor]))
		}
	}
	return row
}

// join adds up the two parts of the time in which an id changed. A backlog is kept under both ids, and counts once.
func (j *joining) join(later, earlier Stat) Stat {
	switch {
	case later.Count == 0:
		return earlier
	case earlier.Count == 0, later == earlier, earlier.Imported:
		return later
	case later.Imported:
		return earlier
	}
	var sum Sum
	sum.AddStat(ScaleOf(j.kind), later)
	sum.AddStat(ScaleOf(j.kind), earlier)
	return sum.Stat(ScaleOf(j.kind))
}

// give visits the rows by time and turbine.
func (j *joining) give(visit func(*Row) error) error {
	for _, at := range slices.SortedFunc(maps.Keys(j.rows), func(a, b rowPlace) int { return cmp.Or(cmp.Compare(a.period, b.period), a.turbine-b.turbine) }) {
		if err := visit(j.rows[at]); err != nil {
			return err
		}
	}
	return nil
}
