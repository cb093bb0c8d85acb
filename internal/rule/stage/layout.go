package stage

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// layout says which instances a task has at each step, and what each is made from.
// An instance's position in its level is its column.
type layout struct {
	cond     *plan.Condition
	cat      *catalog.Catalog
	farm     *catalog.Farm
	turbines []int
	read     []plan.Key
	levels   []level // One for each step.
}

// level is the instances that one step gives.
type level struct {
	keys   []plan.Key
	inputs [][]int     // For each key, rising columns of the level before.
	period sample.Time // Outputs are at its multiples.
}

// finePeriod gives each sample of the fleet's fastest sensors an output of its own.
const finePeriod = 10 * sample.Millisecond

// newLayout lays out the partition's sensors for which wanted is true.
func newLayout(c *plan.Condition, cat *catalog.Catalog, farm int, p Partition, wanted func(plan.Key) bool) *layout {
	l := newReading(c, cat, farm, p, wanted)
	l.addLevels(firstPeriod(c, fastest(c, cat, farm, p)))
	return l
}

func everyKey(plan.Key) bool { return true }

// turbines lists those of the partition that a rule selects. One may have none of its sensors.
func (p Partition) turbines(c *plan.Condition, cat *catalog.Catalog, farm int) []int {
	switch {
	case p.Turbine == 0:
		return c.Watched(cat, farm)
	case cat.Farm(farm).Turbine(p.Turbine) != nil && (c.Turbines == nil || slices.Contains(c.Turbines[farm], p.Turbine)):
		return []int{p.Turbine}
	}
	return nil
}

// fastest returns the highest rate of any sensor that a rule reads on a partition's turbines.
func fastest(c *plan.Condition, cat *catalog.Catalog, farm int, p Partition) (hz float64) {
	l := &layout{cat: cat, farm: cat.Farm(farm)}
	for _, id := range p.turbines(c, cat, farm) {
		for _, key := range l.sensors(id, c.Read) {
			hz = max(hz, cat.Hz(l.farm.Turbine(id), key.Kind))
		}
	}
	return hz
}

// newReading returns a layout that has its sensors, and no levels yet.
func newReading(c *plan.Condition, cat *catalog.Catalog, farm int, p Partition, wanted func(plan.Key) bool) *layout {
	l := &layout{cond: c, cat: cat, farm: cat.Farm(farm)}
	for _, id := range p.turbines(c, cat, farm) {
		before := len(l.read)
		for _, key := range l.sensors(id, c.Read) {
			if (p.Component == "" || cat.Kinds[key.Kind].Component == p.Component) && wanted(key) {
				l.read = append(l.read, key)
			}
		}
		if len(l.read) > before {
			l.turbines = append(l.turbines, id)
		}
	}
	return l
}

// addLevels lays out the steps. Those before any that is onTicks have the given period.
func (l *layout) addLevels(period sample.Time) {
	keys := l.read
	for i := range l.cond.Steps {
		s := &l.cond.Steps[i]
		next := l.merge(keys, s.Group)
		if s.Peers != "" {
			next.inputs = l.peers(keys, s.Peers)
		}
		if onTicks(s) {
			period = plan.Tick
		}
		next.period, keys = period, next.keys
		l.levels = append(l.levels, next)
	}
}

// keyLayout lays out only what some alert keys of one partition are calculated from.
func keyLayout(c *plan.Condition, cat *catalog.Catalog, farm int, keys ...plan.Key) *layout {
	// A cause without a sensor stands for all of its turbine's.
	type cause struct {
		turbine, sensor int
		name            string
	}
	causes, sensors := map[cause]bool{}, map[int]bool{}
	for _, key := range keys {
		sensors[key.Sensor] = true
		for _, turbine := range c.Causes(cat, farm, key, sample.Span{}, 0).Turbines {
			if key.Sensor == 0 {
				causes[cause{turbine: turbine}] = true
			} else {
				causes[cause{turbine, key.Sensor, cat.Kinds[key.Kind].Name}] = true
			}
		}
	}
	return newLayout(c, cat, farm, PartitionOf(c, cat, keys[0]), func(k plan.Key) bool {
		return sensors[0] && causes[cause{turbine: k.Turbine}] || sensors[k.Sensor] && causes[cause{k.Turbine, k.Sensor, cat.Kinds[k.Kind].Name}]
	})
}

// onTicks reports whether a step gives an output every plan.Tick. The others keep
// their input's pace.
func onTicks(s *plan.Step) bool { return s.Window > 0 || s.Peers != "" }

// firstPeriod is the pace of steps that come before any that is onTicks.
func firstPeriod(c *plan.Condition, hz float64) sample.Time {
	limit := finePeriod
	if slices.ContainsFunc(c.Steps, func(s plan.Step) bool { return onTicks(&s) }) {
		limit = plan.Tick
	}
	return periodFor(hz, limit)
}

// periodFor returns the longest divisor of a tick, up to a limit, that keeps up with a rate.
func periodFor(hz float64, limit sample.Time) sample.Time {
	for _, ms := range [...]sample.Time{100, 50, 25, 20, 10, 5, 4, 2} {
		if period := ms * sample.Millisecond; period <= limit && float64(ms)*hz <= 1000 {
			return period
		}
	}
	return sample.Millisecond
}

// sensors lists the selected sensors that a turbine has or goes by, by kind and index.
func (l *layout) sensors(turbine int, list []plan.Sensors) []plan.Key {
	var out []plan.Key
	for _, s := range list {
		holder := l.farm.Turbine(turbine)
		if s.OfFarm {
			holder = l.cat.HolderOf(l.farm, holder, s.Kind)
		}
		if !l.cat.Has(holder, s.Kind) {
			continue
		}
		for i := range l.cat.Kinds[s.Kind].Count {
			if s.Only == nil || slices.Contains(s.Only, i) {
				out = append(out, plan.Key{Turbine: holder.ID, Kind: s.Kind, Sensor: i + 1})
			}
		}
	}
	slices.SortFunc(out, compareKeys)
	return slices.Compact(out)
}

func compareKeys(a, b plan.Key) int {
	return cmp.Or(a.Feeder-b.Feeder, a.Turbine-b.Turbine, int(a.Kind)-int(b.Kind), a.Sensor-b.Sensor)
}

// widen returns the key that stands for key's group.
func (l *layout) widen(key plan.Key, group plan.Level) plan.Key {
	switch {
	case group == plan.Farm:
		return plan.Key{}
	case group == "" || key.Turbine == 0:
		return key
	case group == plan.Feeder:
		return plan.Key{Feeder: l.farm.Turbine(key.Turbine).Feeder}
	}
	return plan.Key{Turbine: key.Turbine}
}

// final returns the alert key that the key of a sensor, or of any step, ends up in.
func (l *layout) final(key plan.Key) plan.Key {
	for i := range l.cond.Steps {
		key = l.widen(key, l.cond.Steps[i].Group)
	}
	return l.widen(key, testGroup(l.cond))
}

func (l *layout) merge(keys []plan.Key, group plan.Level) level {
	members := map[plan.Key][]int{}
	var out level
	for column, key := range keys {
		key = l.widen(key, group)
		if members[key] == nil {
			out.keys = append(out.keys, key)
		}
		members[key] = append(members[key], column)
	}
	slices.SortFunc(out.keys, compareKeys)
	for _, key := range out.keys {
		out.inputs = append(out.inputs, members[key])
	}
	return out
}

// peers lists for each key its own column and those of its likes on other turbines.
// Kinds match by name, since each model of turbine may have its own.
func (l *layout) peers(keys []plan.Key, among plan.Level) [][]int {
	type class struct {
		name   string
		sensor int
	}
	classOf := func(key plan.Key) class {
		if key.Sensor == 0 {
			return class{}
		}
		return class{l.cat.Kinds[key.Kind].Name, key.Sensor}
	}
	likes := map[class][]int{}
	for column, key := range keys {
		likes[classOf(key)] = append(likes[classOf(key)], column)
	}
	out := make([][]int, len(keys))
	for column, key := range keys {
		all := likes[classOf(key)]
		if among != plan.Neighbours || key.Turbine == 0 {
			out[column] = all
			continue
		}
		for _, other := range all {
			if other == column || slices.Contains(l.farm.Turbine(key.Turbine).Neighbours, keys[other].Turbine) {
				out[column] = append(out[column], other)
			}
		}
	}
	return out
}

// before returns the keys that a step reads. len(Steps) stands for the detector.
func (l *layout) before(step int) []plan.Key {
	if step == 0 {
		return l.read
	}
	return l.levels[step-1].keys
}

// needed lists the columns of a step from which an alert key is calculated.
func (l *layout) needed(key plan.Key, step int) []int {
	var columns []int
	for column, k := range l.before(len(l.levels)) {
		if l.widen(k, testGroup(l.cond)) == key {
			columns = append(columns, column)
		}
	}
	for i := len(l.levels) - 1; i > step; i-- {
		var inputs []int
		for _, column := range columns {
			inputs = append(inputs, l.levels[i].inputs[column]...)
		}
		slices.Sort(inputs)
		columns = slices.Compact(inputs)
	}
	return columns
}

// turbinesOf lists the turbines that a key stands for.
func (l *layout) turbinesOf(key plan.Key) []int {
	if key.Turbine != 0 {
		return []int{key.Turbine}
	}
	return slices.DeleteFunc(slices.Clone(l.turbines), func(id int) bool {
		return key.Feeder != 0 && l.farm.Turbine(id).Feeder != key.Feeder
	})
}

// partner finds the sensor that a key is paired with: the only one, the one in the
// same place of an equally long list, or the one with the same number.
func (l *layout) partner(key plan.Key, other []plan.Sensors) (plan.Key, bool) {
	others := l.sensors(key.Turbine, other)
	if len(others) == 1 {
		return others[0], true
	}
	own := l.sensors(key.Turbine, l.cond.Read)
	i := slices.Index(own, key)
	if len(own) != len(others) {
		i = slices.IndexFunc(others, func(k plan.Key) bool { return k.Sensor == key.Sensor })
	}
	if i < 0 {
		return plan.Key{}, false
	}
	return others[i], true
}

// signed reports whether the directions that a step reads run from -180 to 180,
// and not from 0 to 360.
func (l *layout) signed(step int) bool {
	return l.cat.Kinds[l.cond.Read[0].Kind].Min < 0 ||
		slices.ContainsFunc(l.cond.Steps[:step], func(s plan.Step) bool { return s.Op != plan.Take && s.Op != plan.Rolling })
}
