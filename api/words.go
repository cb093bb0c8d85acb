package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// list names the numbers that aren't zero: "farm 3, turbine 41".
func list(names []string, numbers ...int) string {
	var parts []string
	for i, n := range numbers {
		if n != 0 {
			parts = append(parts, fmt.Sprintf("%s %d", names[i], n))
		}
	}
	return strings.Join(parts, ", ")
}

// Subject says what a shelf covers: "farm 3, turbine 41, rule 7".
func (s Shelf) Subject() string { return s.SubjectIn(nil) }

// SubjectIn is Subject with a catalogue's name for the turbine.
func (s Shelf) SubjectIn(cat *Catalog) string {
	place := (&Alert{Farm: s.Farm, Key: Key{Turbine: s.Turbine}}).PlaceIn(cat)
	return strings.Trim(place+", "+list([]string{"rule"}, s.Rule), ", ")
}

// Place says where an alert is: "farm 3, turbine 41", or "farm 3, turbine 41 (HOT_T41)".
func (a *Alert) Place() string { return a.PlaceIn(nil) }

// PlaceIn is Place with a catalogue's names, where the alert doesn't carry them.
func (a *Alert) PlaceIn(cat *Catalog) string {
	if a.ByHand != nil && len(a.ByHand.Turbines) > 1 {
		return fmt.Sprintf("farm %d, %s", a.Farm, Turbines(cat, a.Farm, a.ByHand.Turbines...))
	}
	place := list([]string{"farm", "feeder", "turbine"}, a.Farm, a.Feeder, a.Turbine)
	if name := cmp.Or(a.TurbineName, cat.TurbineName(a.Farm, a.Turbine)); a.Station || cat.IsStation(a.Farm, a.Turbine) {
		place = fmt.Sprintf("farm %d, %s", a.Farm, name)
	} else if name != "" {
		place += " (" + name + ")"
	}
	return place
}

// String rounds to six digits, for a person to read. It rounds no whole digit: an alarm code or a counter must keep them all.
func (f Float) String() string {
	if math.IsNaN(float64(f)) {
		return "unknown"
	}
	if size := math.Abs(float64(f)); size >= 1e5 && size <= 1<<53 {
		return strconv.FormatFloat(float64(f), 'f', 0, 64)
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(float64(f), 'e', 5, 64), 64)
	if size := math.Abs(rounded); size != 0 && (size < 1e-6 || size > 1e12) {
		return strconv.FormatFloat(rounded, 'g', -1, 64)
	}
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

// Reading gives the alert's value with its unit or its word: "96.2 °C", "3130 (pitch fault)".
func (a *Alert) Reading() string {
	if a.ValueWord != "" {
		return fmt.Sprintf("%s (%s)", a.Value, a.ValueWord)
	}
	if a.Unit == "" || math.IsNaN(float64(a.Value)) {
		return a.Value.String()
	}
	return a.Value.String() + " " + a.Unit
}

// NamedReading says what the value is, too: "gear oil temp, difference from farm: 14.3 °C".
func (a *Alert) NamedReading() string {
	name := cmp.Or(a.ValueName, a.SensorName)
	if name != a.SensorName && !a.Silent {
		name += ":"
	}
	return strings.TrimSpace(name + " " + a.Reading())
}

// Count writes a number with its noun: "1 turbine", "1,260 turbines".
func Count[N int | int64](n N, noun string) string {
	digits := strconv.FormatInt(int64(n), 10)
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	switch {
	case noun == "":
		return digits
	case n == 1:
		return digits + " " + noun
	}
	return digits + " " + noun + "s"
}

// Size writes a number of bytes: "1.3 MB".
func Size(bytes int64) string {
	switch n := float64(bytes); {
	case n >= 1e9:
		return fmt.Sprintf("%.1f GB", n/1e9)
	case n >= 1e6:
		return fmt.Sprintf("%.1f MB", n/1e6)
	case n >= 1e3:
		return fmt.Sprintf("%.0f kB", n/1e3)
	}
	return fmt.Sprintf("%d B", bytes)
}

// Numbered names rising numbers, with runs shortened: "turbine 4", "turbines 1-3, 7".
func Numbered(noun string, numbers []int) string {
	return runs(noun, numbers, func(int) string { return "" })
}

// Turbines is Numbered with the names in a catalogue, which may be nil: "turbines 1-3 (A1 to A3), 7 (B1), met mast".
func Turbines(cat *Catalog, farm int, ids ...int) string {
	var turbines []int
	var stations []string
	for _, id := range ids {
		if cat.IsStation(farm, id) {
			stations = append(stations, cat.TurbineName(farm, id))
		} else {
			turbines = append(turbines, id)
		}
	}
	if turbines != nil || stations == nil {
		stations = append([]string{runs("turbine", turbines, func(id int) string { return cat.TurbineName(farm, id) })}, stations...)
	}
	return strings.Join(stations, ", ")
}

// runs follows each run of numbers with the names of its ends, if they have any.
func runs(noun string, numbers []int, nameOf func(int) string) string {
	var parts []string
	for i := 0; i < len(numbers); {
		last := i
		for last+1 < len(numbers) && numbers[last+1] == numbers[last]+1 {
			last++
		}
		var ends, names []string
		for _, end := range slices.Compact([]int{numbers[i], numbers[last]}) {
			ends = append(ends, strconv.Itoa(end))
			names = append(names, cmp.Or(nameOf(end), strconv.Itoa(end)))
		}
		part := strings.Join(ends, "-")
		if !slices.Equal(names, ends) {
			part += " (" + strings.Join(names, " to ") + ")"
		}
		parts, i = append(parts, part), last+1
	}
	if len(numbers) != 1 {
		noun += "s"
	}
	return noun + " " + strings.Join(parts, ", ")
}
