package export

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
)

// mostRemarked is how many offsets, and how many kinds for each, are put into words. The manifest lists all.
const mostRemarked = 8

// remarks says what a reader of the samples must know, although nothing is missing.
func (m *Manifest) remarks() []string {
	c, remarks := m.contents(), []string{}
	for _, clock := range c.Clocks[:min(len(c.Clocks), mostRemarked)] {
		remarks = append(remarks, fmt.Sprintf(
			"The times of farm %d, turbine %d%s are NOT as sent: an offset of %s was added, after %s and through %s.",
			clock.Farm, clock.Turbine, kindNames(c, clock.Sensors), time.Duration(clock.Offset), clock.After, clock.Through))
	}
	if rest := len(c.Clocks) - mostRemarked; rest > 0 {
		remarks = append(remarks, fmt.Sprintf("%s lists %s more.", manifestFile, api.Count(rest, "offset")))
	}
	if n := len(c.Numbered); n > 0 {
		remarks = append(remarks, fmt.Sprintf(
			"Streams of %s came with no sequence numbers. Theirs are windsnap's, and %s lists them.", api.Count(n, "turbine"), manifestFile))
	}
	if p := m.Picture; p != nil && p.Provenance.RecomputedValue != nil && *p.Provenance.RecomputedValue != p.Alert.Value {
		remarks = append(remarks, fmt.Sprintf(
			"The alert was raised with the value %v. At its time, these samples give %v.", p.Alert.Value, *p.Provenance.RecomputedValue))
	}
	return remarks
}

// kindNames names the kinds of some sensors in brackets, or returns "".
func kindNames(c *api.Contents, sensors []api.Sensors) string {
	var names []string
	for _, kind := range c.Kinds {
		if slices.ContainsFunc(sensors, func(s api.Sensors) bool { return s.Kind == int(kind.ID) }) {
			names = append(names, kind.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	if len(names) > mostRemarked {
		names = append(names[:mostRemarked], "and others")
	}
	return " (sensors of " + strings.Join(names, ", ") + ")"
}
