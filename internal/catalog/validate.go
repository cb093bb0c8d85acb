package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/windsnap/windsnap/internal/sample"
)

// The stated limits of a catalogue.
const (
	MaxKinds    = 4096 // Dropped ones included.
	MaxCount    = 1024 // Sensors of one kind.
	MaxModels   = 64
	MaxFarms    = 200
	MaxTurbines = 1000 // On one farm.
	MaxNumber   = 65535
	MaxName     = 80 // Characters.
	// MinHz is a sample in ten minutes, rounded down. It bounds how far back a rule must read.
	// A slower sensor must be declared as reporting on change.
	MinHz, MaxHz = 0.0016, 1000.0

	mostNameWords = 8
)

// textFault says why a text can't serve as a name or tag, or returns "". The rules
// keep a name usable in a rule, and plain text in a spreadsheet.
func textFault(what, text string) string {
	first, _ := utf8.DecodeRuneInString(text)
	switch {
	case strings.TrimSpace(text) == "":
		return "the " + what + " is empty"
	case utf8.RuneCountInString(text) > MaxName || len(strings.Fields(text)) > mostNameWords:
		return fmt.Sprintf("the %s %.30q... is longer than %d characters or %d words", what, text, MaxName, mostNameWords)
	case strings.ContainsRune("=+-@#", first) || unicode.IsSpace(first):
		return fmt.Sprintf("the %s %q can't begin with %q", what, text, first)
	case strings.ContainsAny(text, "\"“”„«»″|\ufffd") || strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Sprintf("the %s %q holds a double quote, a | or a character that can't be read", what, text)
	}
	return ""
}

func rateFault(hz float64, onChange bool) string {
	switch {
	case !(hz > 0 && hz <= MaxHz):
		return fmt.Sprintf("the rate must be above 0 and at most %v Hz", MaxHz)
	case hz < MinHz && !onChange:
		return fmt.Sprintf("%v Hz is too slow: the slowest rate is %v Hz, a sample in ten minutes, unless 'on change' is yes", hz, MinHz)
	}
	return ""
}

// faults lists what is wrong with a kind taken alone.
func (k *Kind) faults() []string {
	out := []string{textFault("name", k.Name), textFault("component", k.Component), rateFault(k.Hz, k.OnChange)}
	if k.Unit != "" {
		out = append(out, textFault("unit", k.Unit))
	}
	for _, tag := range slices.Concat(k.Aliases, k.Tags) {
		out = append(out, textFault("tag", tag))
		if strings.Contains(tag, ";") && !slices.Equal(splitNames(tag), []string{tag}) {
			out = append(out, fmt.Sprintf("the tag %q holds a semicolon, other than after the namespace of an OPC UA node id", tag))
		}
	}
	for _, name := range k.Former {
		out = append(out, textFault("former name", name))
	}
	for _, text := range slices.Concat(k.FormerComponents, k.Retired) {
		if text != "" {
			out = append(out, textFault("former component or tag", text))
		}
	}
	out = slices.Concat(out, k.stateFaults(), k.nodeFaults(), []string{k.registerFault(), k.noValueFault()})
	if k.Count < 1 || k.Places() > MaxCount {
		out = append(out, fmt.Sprintf("the count must be from 1 to %d", MaxCount))
	} else if len(k.Tags) > 0 && len(k.Tags) != k.Count {
		out = append(out, fmt.Sprintf("there are %d tags for %d sensors: give one for each, or put a tag for the whole set under 'aliases'", len(k.Tags), k.Count))
	}
	for _, r := range [][2]float64{{k.Min, k.Max}, {k.UsualMin, k.UsualMax}} {
		if !(r[0] <= r[1]) || math.IsInf(r[1]-r[0], 0) {
			out = append(out, fmt.Sprintf("the range %v to %v must be two numbers, the lower first", r[0], r[1]))
		}
	}
	if !slices.Contains([]Class{Analog, Counter, Switch, State, Direction}, k.Class) {
		out = append(out, fmt.Sprintf("the kind %.30q is not one of counter, switch, state and direction: leave it empty for an ordinary sensor", k.Class))
	}
	return slices.DeleteFunc(out, func(s string) bool { return s == "" })
}

// clashes reports each kind that shares a name or tag with another of its model, or
// shares a name with a kind that a rule could not treat alike.
func (c *Catalog) clashes(report func(kind sample.KindID, reason string)) {
	for _, m := range c.Models {
		owners := map[string]Sensor{}
		for _, id := range m.Kinds {
			k := &c.Kinds[id]
			claim := func(name string, index int) {
				if k.Count == 1 {
					index = 0
				}
				if other, taken := owners[Fold(name)]; taken && other != (Sensor{id, index}) {
					report(id, fmt.Sprintf("%q is already a name or tag of %q", name, c.Kinds[other.Kind].Name))
				}
				owners[Fold(name)] = Sensor{id, index}
			}
			for _, name := range append([]string{k.Name}, k.Aliases...) {
				claim(name, Whole)
			}
			for i, tag := range k.Tags {
				claim(tag, i)
			}
			for i := 0; i < k.Count && k.Count > 1; i++ {
				claim(k.SensorName(i), i)
			}
		}
	}
	first := map[string]*Kind{}
	for _, id := range c.InUse() {
		k := &c.Kinds[id]
		if other := first[Fold(k.Name)]; other == nil {
			first[Fold(k.Name)] = k
		} else if other.OfFarm || k.OfFarm {
			report(id, fmt.Sprintf("a station's sensor needs a name of its own, and there is another %q: rename one", k.Name))
		} else if other.Unit != k.Unit || other.Class != k.Class {
			report(id, fmt.Sprintf("another model has %q with a different unit or kind, so one limit can't suit both: give this one another name", k.Name))
		}
	}
}

// turbineFault says what is wrong with a turbine of a farm whose turbines are in order.
func (c *Catalog) turbineFault(f *Farm, t *Turbine) string {
	switch {
	case t.ID < 1 || t.ID > MaxNumber || t.Feeder < 0 || t.Feeder == 0 && !t.Station || t.Feeder > MaxNumber:
		return fmt.Sprintf("turbines and feeders are numbered from 1 to %d", MaxNumber)
	case t.Model < 0 || t.Model >= len(c.Models):
		return "its model is not in the catalogue"
	case !rising(t.Neighbours):
		return "its neighbours must be listed once each, in rising order"
	case t.Hz != 0 && rateFault(t.Hz, false) != "":
		return rateFault(t.Hz, false)
	}
	if reason := cmp.Or(f.nameFault(t), t.addressFault()); reason != "" {
		return reason
	}
	for _, n := range t.Neighbours {
		if n == t.ID || f.Turbine(n) == nil {
			return fmt.Sprintf("neighbour %d is not another turbine of farm %d", n, f.ID)
		}
	}
	return ""
}

// nameFault says why a turbine's name, if it has one, would not tell it from the others.
func (f *Farm) nameFault(t *Turbine) string {
	if t.Name == "" {
		return ""
	}
	if reason := textFault("turbine's name", t.Name); reason != "" {
		return reason
	}
	if strings.ContainsAny(t.Name, listSeparators) {
		return fmt.Sprintf("the turbine's name %q holds a comma or a semicolon", t.Name)
	}
	if n, err := strconv.Atoi(t.Name); err == nil && n != t.ID && f.Turbine(n) != nil {
		return fmt.Sprintf("the name %q is the number of another turbine", t.Name)
	}
	for i := range f.Turbines {
		if other := &f.Turbines[i]; other.ID < t.ID && strings.EqualFold(other.Name, t.Name) {
			return fmt.Sprintf("turbine %d is called %q already", other.ID, t.Name)
		}
	}
	return ""
}

func rising[T ~int | ~uint16](ids []T) bool {
	for i := 1; i < len(ids); i++ {
		if ids[i] <= ids[i-1] {
			return false
		}
	}
	return true
}

// Validate checks a catalogue that came from outside, such as one posted as JSON.
// Every other method may assume that it has passed.
func (c *Catalog) Validate() error { return c.validate(false) }

func (c *Catalog) validate(isJoined bool) error {
	switch {
	case len(c.Kinds) == 0 || len(c.Kinds) > MaxKinds:
		return fmt.Errorf("a catalogue has 1 to %d kinds of sensor", MaxKinds)
	case len(c.Models) == 0 || len(c.Models) > MaxModels && !isJoined:
		return fmt.Errorf("a catalogue has 1 to %d models", MaxModels)
	case len(c.Farms) == 0 || len(c.Farms) > MaxFarms:
		return fmt.Errorf("a catalogue has 1 to %d farms", MaxFarms)
	}
	var faults Faults
	for i := range c.Kinds {
		k := &c.Kinds[i]
		if int(k.ID) != i {
			faults.add("kind %d has the id %d: ids count from 0, in order", i, k.ID)
		}
		for _, reason := range k.faults() {
			faults.add("kind %d: %s", i, reason)
		}
	}
	for i, m := range c.Models {
		if reason := textFault("name", m.Name); reason != "" {
			faults.add("model %d: %s", i, reason)
		} else if strings.ContainsAny(m.Name, listSeparators) || !isJoined && slices.ContainsFunc(c.Models[:i], func(o Model) bool { return Fold(o.Name) == Fold(m.Name) }) {
			faults.add("model %q: a model's name is used once, and holds no comma or semicolon", m.Name)
		} else if len(m.Kinds) == 0 || !rising(m.Kinds) || int(slices.Max(m.Kinds)) >= len(c.Kinds) {
			faults.add("model %q must list one or more of the catalogue's kinds, in rising order", m.Name)
		} else if reason := curveFault(m.PowerCurve); reason != "" {
			faults.add("model %q: %s", m.Name, reason)
		}
	}
	for i := range c.Farms {
		c.validateFarm(i, &faults)
	}
	if faults == nil && !isJoined {
		c.clashes(func(kind sample.KindID, reason string) { faults.add("kind %d: %s", kind, reason) })
	}
	return faults.err()
}

func (c *Catalog) validateFarm(i int, faults *Faults) {
	f := &c.Farms[i]
	if f.ID < 1 || f.ID > MaxNumber || i > 0 && f.ID <= c.Farms[i-1].ID {
		faults.add("farm %d: farms are numbered from 1 to %d, in rising order", f.ID, MaxNumber)
	}
	if reason := textFault("name", f.Name); f.Name != "" && reason != "" {
		faults.add("farm %d: %s", f.ID, reason)
	} else if f.Name != "" && slices.ContainsFunc(c.Farms[:i], func(o Farm) bool { return Fold(o.Name) == Fold(f.Name) }) {
		faults.add("farm %d: another farm is called %q", f.ID, f.Name)
	}
	if f.TurbineCount() == 0 || len(f.Turbines) > MaxTurbines {
		faults.add("farm %d: a farm has 1 to %d turbines", f.ID, MaxTurbines)
		return
	}
	for j := range f.Turbines {
		if t := &f.Turbines[j]; j > 0 && t.ID <= f.Turbines[j-1].ID {
			faults.add("farm %d: turbines must be listed once each, in rising order", f.ID)
			return
		} else if reason := c.turbineFault(f, t); reason != "" {
			faults.add("farm %d, turbine %d: %s", f.ID, t.ID, reason)
		}
	}
}

// Follows checks that a catalogue is valid, and keeps the meaning of every id of the one before.
func (c *Catalog) Follows(previous *Catalog) error {
	if err := c.Validate(); err != nil {
		return err
	}
	for i, old := range previous.Kinds {
		if previous.isUnused() && i < len(c.Kinds) {
			old.OnChange = c.Kinds[i].OnChange
		}
		if i >= len(c.Kinds) || !c.Kinds[i].continues(&old) {
			return fmt.Errorf("kind %d must stay %q, or list that under \"former\", with the same unit and \"on_change\", and each sensor in its place: take it out of its models and append a new kind instead",
				i, old.Name)
		}
	}
	return cmp.Or(c.checkStations(), c.movedTags(previous).err())
}

// Faults is all that is wrong with a catalogue or its sheets, a sentence each.
type Faults []string

const mostFaults = 50

func (f Faults) Error() string { return strings.Join(f, "\n") }

func (f *Faults) add(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); len(*f) < mostFaults && !slices.Contains(*f, text) {
		*f = append(*f, text)
	} else if len(*f) == mostFaults {
		*f = append(*f, "there are more faults: correct these first")
	}
}

func (f Faults) err() error {
	if f == nil {
		return nil
	}
	return f
}
