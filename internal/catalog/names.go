package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// SensorName names one of the kind's sensors, by its index from 0: "gearbox bearing temp 3".
func (k *Kind) SensorName(index int) string {
	if k.Count == 1 {
		return k.Name
	}
	return k.Name + " " + strconv.Itoa(index+1)
}

// InUse lists, rising, the kinds that some model has.
func (c *Catalog) InUse() []sample.KindID {
	var out []sample.KindID
	for _, m := range c.Models {
		out = append(out, m.Kinds...)
	}
	slices.Sort(out)
	return slices.Compact(out)
}

// Sensor is one sensor of a kind or, with Index Whole, all of them.
type Sensor struct {
	Kind  sample.KindID
	Index int // From 0.
}

// Whole is the Index of a name that stands for several sensors.
const Whole = -1

// Names finds sensors and turbines by the names that a site gives them. It is safe for concurrent use.
type Names struct {
	cat      *Catalog
	byName   map[string][]named
	turbines map[turbineName]*Turbine
}

type turbineName struct {
	farm   int
	folded string
}

type named struct {
	Sensor
	spelling string
}

// TurbineName returns the site's name for a turbine, or "". The catalogue may be nil.
func (c *Catalog) TurbineName(farm, id int) string {
	if c == nil || c.Farm(farm).Turbine(id) == nil {
		return ""
	}
	return c.Farm(farm).Turbine(id).Name
}

// TurbineLabel is how people are told of a turbine: "10", or "10 (HOT_T10)" if the site has a name for it.
func (c *Catalog) TurbineLabel(farm, id int) string {
	if name := c.TurbineName(farm, id); name != "" {
		return fmt.Sprintf("%d (%s)", id, name)
	}
	return strconv.Itoa(id)
}

// Fold is the form in which names are compared: capitals and spacing don't count.
func Fold(name string) string { return strings.ToLower(strings.Join(strings.Fields(name), " ")) }

// Names indexes the kinds in use. Build it once for each version.
func (c *Catalog) Names() *Names {
	n := &Names{cat: c, byName: map[string][]named{}, turbines: map[turbineName]*Turbine{}}
	add := func(name string, s Sensor) {
		if key := Fold(name); key != "" {
			n.byName[key] = append(n.byName[key], named{s, name})
		}
	}
	for _, id := range c.InUse() {
		k := &c.Kinds[id]
		all := k.all()
		add(k.Name, all)
		for _, alias := range k.Aliases {
			add(alias, all)
		}
		for i, tag := range k.Tags {
			add(tag, Sensor{id, i})
		}
	}
	for _, id := range c.InUse() {
		for _, name := range c.Kinds[id].Former {
			if !n.isTaken(name, id) {
				add(name, c.Kinds[id].all())
			}
		}
	}
	for _, f := range c.Farms {
		for i := range f.Turbines {
			if t := &f.Turbines[i]; t.Name != "" {
				n.turbines[turbineName{f.ID, Fold(t.Name)}] = t
			}
		}
	}
	return n
}

// all stands for all of a kind's sensors.
func (k *Kind) all() Sensor {
	if k.Count == 1 {
		return Sensor{k.ID, 0}
	}
	return Sensor{k.ID, Whole}
}

// isTaken reports whether a name already stands for a sensor of another name than a kind's.
func (n *Names) isTaken(name string, kind sample.KindID) bool {
	return slices.ContainsFunc(n.byName[Fold(name)], func(e named) bool { return n.cat.Kinds[e.Kind].Name != n.cat.Kinds[kind].Name })
}

// Turbine returns the turbine of a farm that has a name, or else the one that a name such
// as "17", "T17" or "WTG-017" numbers. It returns nil if there is none.
func (n *Names) Turbine(farm int, name string) *Turbine {
	if len(n.turbines) > 0 {
		if t := n.turbines[turbineName{farm, Fold(name)}]; t != nil {
			return t
		}
	}
	if id, ok := TurbineNumber(name); ok {
		return n.cat.Farm(farm).Turbine(id)
	}
	return nil
}

// Typed is Turbine for what a person typed. "WTG-03" is not taken for number 3 where it may be meant as a name:
// if another farm has a turbine of that name, or if turbine 3's own name ends in another number.
func (n *Names) Typed(farm int, name string) *Turbine {
	t, folded := n.Turbine(farm, name), Fold(name)
	isPlain := strings.Trim(strings.TrimPrefix(folded, "turbine"), " 0123456789") == ""
	if t == nil || isPlain || Fold(t.Name) == folded {
		return t
	}
	_, own, isNumbered := splitNumber(t.Name)
	if len(n.FarmsWith(name)) > 0 || isNumbered && own != t.ID {
		return nil
	}
	return t
}

// FarmsWith lists the farms on which a turbine has a name.
func (n *Names) FarmsWith(name string) (farms []int) {
	for _, f := range n.cat.Farms {
		if n.turbines[turbineName{f.ID, Fold(name)}] != nil {
			farms = append(farms, f.ID)
		}
	}
	return farms
}

// splitNumber parts a name from the number that it ends in, if it does.
func splitNumber(name string) (stem string, number int, ok bool) {
	stem = strings.TrimRight(name, "0123456789")
	number, err := strconv.Atoi(name[len(stem):])
	return stem, number, err == nil
}

// TurbineNumber reads a name such as "17", "T17" or "WTG-017". It refuses other
// prefixes, since "A1" and "B1" would be different turbines.
func TurbineNumber(name string) (int, bool) {
	stem, n, ok := splitNumber(name)
	return n, ok && slices.Contains([]string{"", "t", "wt", "wtg", "turbine"}, strings.ToLower(strings.TrimRight(stem, " _-")))
}

// Find returns what a name or tag stands for, in any model. A kind's name or alias
// may be followed by a sensor's number: "pitch angle 2", "Gear_Bear_Temp_3".
// Capitals count only between names that differ in nothing else.
func (n *Names) Find(name string) []Sensor {
	if found := n.spelled(name); found != nil {
		return found
	}
	stem, number, ok := splitNumber(strings.TrimSpace(name))
	if !ok {
		return nil
	}
	var out []Sensor
	for _, s := range n.spelled(strings.TrimRight(stem, " _")) {
		if k := &n.cat.Kinds[s.Kind]; s == k.all() && k.Places() > 1 && number >= 1 && number <= k.Count {
			out = append(out, Sensor{s.Kind, number - 1})
		}
	}
	return out
}

func (n *Names) spelled(name string) []Sensor {
	all := n.byName[Fold(name)]
	exact := slices.ContainsFunc(all, func(e named) bool { return e.spelling == name })
	var out []Sensor
	for _, e := range all {
		if (!exact || e.spelling == name) && !slices.Contains(out, e.Sensor) {
			out = append(out, e.Sensor)
		}
	}
	return out
}

// Lookup returns the one sensor of a turbine that a name or tag stands for. That of a set which has grown from one sensor stands for its first.
func (n *Names) Lookup(t *Turbine, name string) (Sensor, bool) {
	found := n.Find(name)
	for _, s := range found {
		if s.Index != Whole && n.cat.Has(t, s.Kind) {
			return s, true
		}
	}
	for _, s := range found {
		if n.cat.Has(t, s.Kind) && n.cat.Kinds[s.Kind].WasOne {
			return Sensor{s.Kind, 0}, true
		}
	}
	return Sensor{}, false
}
