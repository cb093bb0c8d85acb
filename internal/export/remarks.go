package export

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
)

// mostRemarked is how many offsets, and how many kinds for each, are put into words. The manifest lists all.
const mostRemarked = 8

// about says where the samples are from and why they were saved, for a reader who has no windsnap.
func (m *Manifest) about(cat *catalog.Catalog) (lines []string) {
	a := m.alert()
	if name := cat.Farm(a.Farm).Name; name != "" {
		lines = append(lines, fmt.Sprintf("Farm %d is %s.", a.Farm, name))
	}
	var rules []api.Rule
	switch {
	case a.ByHand != nil:
	case m.Picture != nil:
		rules = []api.Rule{m.Picture.Provenance.Rule}
	default:
		rules = m.Snapshot.Rules
	}
	for _, rule := range rules {
		// A rule's line ends part its steps, so they stay.
		text := strings.Join(strings.FieldsFunc(rule.Text, func(r rune) bool { return r == '\r' || r == '\n' }), "\r\n    ")
		lines = append(lines, fmt.Sprintf("Rule %d, version %d: %s", rule.ID, rule.Version, text))
	}
	return lines
}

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
