package export

import (
	"cmp"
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
	if m.Picture != nil {
		lines = append(lines, courseRemarks(a)...)
	}
	return lines
}

// remarks says what a reader of the samples must know, although nothing is missing. The catalogue may be nil.
func (m *Manifest) remarks(cat *catalog.Catalog) []string {
	c, remarks := m.contents(), []string{}
	for _, clock := range c.Clocks[:min(len(c.Clocks), mostRemarked)] {
		remarks = append(remarks, fmt.Sprintf(
			"The times of %s are NOT as sent: an offset of %s was added, after %s and through %s.",
			sensorsAt(cat, c, clock.Farm, clock.Turbine, clock.Sensors), time.Duration(clock.Offset), clock.After, clock.Through))
	}
	if rest := len(c.Clocks) - mostRemarked; rest > 0 {
		remarks = append(remarks, fmt.Sprintf("%s lists %s more.", manifestFile, api.Count(rest, "offset")))
	}
	remarks = append(remarks, timingRemarks(cat, c)...)
	remarks = append(remarks, unsureRemarks(cat, c)...)
	remarks = append(remarks, statusRemarks(cat, c)...)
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

// timingRemarks says which times can't be taken as they stand. An export of a release before 0.4.0 has no timing at all.
func timingRemarks(cat *api.Catalog, c *api.Contents) (remarks []string) {
	if c.Timing == api.NotRecorded {
		remarks = append(remarks, fmt.Sprintf("The samples %s.", api.TimingWords(c.Timing, 0)))
	}
	timings := slices.DeleteFunc(c.TimingsByTurbine(), func(t api.Timing) bool { return t.Timing == api.Measured })
	for _, t := range timings[:min(len(timings), mostRemarked)] {
		remarks = append(remarks, fmt.Sprintf("The times of %s are marked %s, after %s and through %s. %s",
			sensorsAt(cat, c, t.Farm, t.Turbine, t.Sensors), strings.ToUpper(t.Timing), t.After, t.Through, t.Detail))
	}
	if len(timings) > mostRemarked {
		remarks = append(remarks, fmt.Sprintf("%s marks the times of more streams.", streamsFile))
	}
	if n := len(c.CheckedByTiming); n > 0 {
		remarks = append(remarks, fmt.Sprintf("Periodic streams of %s %s.", api.Count(n, "turbine"), api.CheckedByTimingWords))
	}
	return remarks
}

// kindNames names the kinds of some sensors in brackets, or returns "".
func sensorsAt(cat *api.Catalog, c *api.Contents, farm, turbine int, sensors []api.Sensors) string {
	place := fmt.Sprintf("farm %d, %s", farm, api.Turbines(cat, farm, turbine))
	if len(sensors) == 0 {
		return place
	}
	return place + " (sensors of " + c.KindNames(sensors) + ")"
}

// timingsOf returns the words that a raw stream's times have, and how its gaps were found. Its turbine has some timings.
func timingsOf(c *api.Contents, timings []api.Timing, id api.Stream) (words, checkedBy string) {
	if id.Step != 0 {
		return "", ""
	}
	var own []string
	for _, t := range timings {
		if t.Covers(id) && !slices.Contains(own, t.Timing) {
			own = append(own, t.Timing)
		}
	}
	checkedBy = "numbers"
	isOwn := func(k api.TurbineKinds) bool {
		return k.Farm == id.Farm && k.Turbine == id.Turbine && slices.Contains(k.Kinds, id.Kind)
	}
	if slices.ContainsFunc(c.Numbered, isOwn) || slices.ContainsFunc(c.CheckedByTiming, isOwn) {
		checkedBy = "timing"
	}
	return cmp.Or(strings.Join(own, " "), c.Timing), checkedBy
}
