package api

import (
	"fmt"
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
func (s Shelf) Subject() string {
	return list([]string{"farm", "turbine", "rule"}, s.Farm, s.Turbine, s.Rule)
}

// Place says where an alert is: "farm 3, turbine 41".
func (a *Alert) Place() string {
	return list([]string{"farm", "feeder", "turbine"}, a.Farm, a.Feeder, a.Turbine)
}
