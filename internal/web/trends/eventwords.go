package trends

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// arrivesWithin is how old an event is, at most, when it reaches headquarters on a calm day.
const arrivesWithin = 15 * sample.Minute

var gapTexts = map[string]string{
	api.GapUnseen:     "no samples came, or the farm lost them",
	api.GapBadQuality: "the samples were bad or uncertain",
	api.GapUnsure:     "the last report may have been out of date",
	api.GapNoRecord:   "nothing was seen or logged, or that has yet to reach this machine",
}

// page words what a sweep has found.
func (s *sweep) page() api.EventLog {
	covered, page := s.span, api.EventLog{Events: []api.TurbineEvent{}, Gaps: []api.EventGap{}}
	if s.found.isOver {
		last := s.found.list[s.limit-1]
		covered.From, page.Next = last.time-1, s.nextPage(last.eventID)
	}
	page.Since, page.Until = api.Time(covered.From+1), api.Time(covered.To)
	for i := range s.found.list {
		page.Events = append(page.Events, s.found.list[i].inWords(s.cat))
	}
	s.gaps.trim()
	page.MoreGaps = s.gaps.isOver && s.gaps.next.span.To > covered.From
	for _, g := range s.gaps.list {
		if g.span.To <= covered.From {
			break
		} else if g.reason != api.GapLeftOut {
			g.span = g.span.Clip(covered)
		}
		page.Gaps = append(page.Gaps, g.inWords(s.cat, g.span.To == covered.To && covered.To > sample.Now()-arrivesWithin)...)
	}
	return page
}

// inWords returns one for each set of sensors that some turbines have in it.
func (g *foundGap) inWords(cat *catalog.Catalog, isRecent bool) (gaps []api.EventGap) {
	names := map[int][]string{}
	for _, group := range slices.SortedFunc(maps.Keys(g.sensors), func(a, b sample.Group) int { return cmp.Compare(a.Kind, b.Kind) }) {
		names[group.Turbine] = append(names[group.Turbine], sensorNames(&cat.Kinds[group.Kind], g.sensors[group])...)
	}
	for _, turbine := range slices.Sorted(maps.Keys(names)) {
		if at := slices.IndexFunc(gaps, func(like api.EventGap) bool { return slices.Equal(like.Sensors, names[turbine]) }); at >= 0 {
			gaps[at].Turbines = append(gaps[at].Turbines, turbine)
			continue
		}
		gap := api.EventGap{Span: publicSpan(g.span), Farm: g.farm, Turbines: []int{turbine}, Sensors: names[turbine], Reason: g.reason, Changes: g.changes}
		gap.Text = gapText(&gap, isRecent)
		gaps = append(gaps, gap)
	}
	return gaps
}

func publicSpan(s sample.Span) api.Span {
	return api.Span{After: api.Time(s.From), Through: api.Time(s.To)}
}

func sensorNames(kind *catalog.Kind, sensors []int) (names []string) {
	if len(sensors) == kind.Count && slices.Max(sensors) < kind.Count {
		return []string{kind.Name}
	}
	for _, sensor := range sensors {
		names = append(names, kind.SensorName(sensor))
	}
	return names
}

func gapText(g *api.EventGap, isRecent bool) string {
	text := gapTexts[g.Reason]
	if g.Reason == api.GapLeftOut {
		text = fmt.Sprintf("chattering, with %s counted and not listed", api.Count(g.Changes, "change"))
	} else if g.Reason == api.GapNoRecord && isRecent {
		text += ". Each ten minutes' events come about two minutes after those are over"
	}
	const mostNamed = 6
	names := strings.Join(g.Sensors[:min(len(g.Sensors), mostNamed)], ", ")
	if len(g.Sensors) > mostNamed {
		names += fmt.Sprintf(" and %d more", len(g.Sensors)-mostNamed)
	}
	return names + ": " + text
}

// wordFor is the catalogue's, or else says whether a switch is on.
func wordFor(kind *catalog.Kind, v float64) string {
	word := kind.WordFor(v)
	if word == "" && kind.Class == catalog.Switch {
		return map[float64]string{0: "off", 1: "on"}[v]
	}
	return word
}

func reading(v float64, word string) string {
	if word == "" {
		return api.Float(v).String()
	}
	return fmt.Sprintf("%s (%s)", api.Float(v), word)
}

func (e *foundEvent) inWords(cat *catalog.Catalog) api.TurbineEvent {
	kind := &cat.Kinds[e.Kind]
	out := api.TurbineEvent{
		Time: api.Time(e.time), Farm: e.farm, Turbine: e.Turbine, Sensor: kind.SensorName(e.sensor),
		Value: api.Float(e.Value), Word: wordFor(kind, e.Value), After: api.Time(e.After),
	}
	if e.IsFirst {
		out.Text = fmt.Sprintf("%s was %s when first seen", out.Sensor, reading(e.Value, out.Word))
		return out
	}
	out.Was, out.WasWord = new(api.Float(e.Was)), wordFor(kind, e.Was)
	out.Text = fmt.Sprintf("%s went from %s to %s", out.Sensor, reading(e.Was, out.WasWord), reading(e.Value, out.Word))
	if e.After != 0 {
		out.Text += ", at some time after " + out.After.UTC().Format("2006-01-02 15:04:05Z")
	}
	return out
}
