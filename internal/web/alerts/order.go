package alerts

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// savingSeconds is about how long a snapshot takes from its last sample's leaving to its record.
const savingSeconds = 2

// byHandOf describes a request for a snapshot.
func byHandOf(asked *records.ByHand) *api.ByHand {
	out := &api.ByHand{By: asked.By, Note: asked.Note, MoreOf: asked.MoreOf, Window: serve.SpanOf(asked.Window), Turbines: turbinesOf(asked.Parts), Reason: string(asked.Reason), Rule: asked.Rule}
	for _, key := range asked.Sensors {
		out.Sensors = append(out.Sensors, serve.KeyOf(key))
	}
	return out
}

// costOf estimates parts that don't overlap, on one farm.
func costOf(cat *catalog.Catalog, parts []plan.Part) api.Cost {
	cost := api.Cost{Farms: 1}
	var samples float64
	for _, part := range parts {
		for _, g := range part.Groups(cat) {
			count := cat.Kinds[g.Kind].Count
			cost.Sensors += count
			samples += float64(count) * cat.Hz(cat.Farm(part.Farm).Turbine(g.Turbine), g.Kind) * part.Span.Len().Seconds()
		}
	}
	cost.Samples = int64(samples)
	cost.Bytes = cost.Samples * lang.LinkBitsPerSample / 8
	cost.LinkSeconds = math.Round(8000*float64(cost.Bytes)/lang.LinkBitsPerSecond) / 1000
	return cost
}

// LogFrom returns how far back a farm's logs reach, or zero if no edge has said. An edge that has dropped
// nothing sets no bound: if it began later than the others, they have what it lacks.
func LogFrom(health *records.Health) (from sample.Time) {
	var dropped sample.Time
	for _, edge := range health.Edges {
		if edge.HoldFrom != 0 {
			from = min(cmp.Or(from, edge.HoldFrom), edge.HoldFrom)
		}
		if edge.HoldDropped {
			dropped = max(dropped, edge.HoldFrom)
		}
	}
	return max(from, dropped)
}

// orderOf says what a request holds, what it costs, and what stands in its way.
func (s *Server) orderOf(c *serve.Call, asked *model.Alert) (api.SnapshotOrder, error) {
	scope, err := s.Scope(asked)
	if err != nil {
		return api.SnapshotOrder{}, err
	}
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return api.SnapshotOrder{}, err
	}
	farm, window := fleet.Farm(asked.Farm), scope.Window
	order := api.SnapshotOrder{Farm: farm.ID, Window: serve.SpanOf(window), At: api.Time(asked.Time), Cost: costOf(scope.Catalog, scope.Parts), LogFrom: api.Time(LogFrom(&farm.Health))}
	order.ReadBack = fmt.Sprintf("Farm %d, %s: %s, from %s for %s. That is about %s.", farm.ID, api.Turbines(scope.Catalog, farm.ID, turbinesOf(scope.Parts)...),
		sensorsIn(scope, order.Cost.Sensors), serve.UTC(window.From+1), roughly(window.Len()-1), api.Size(order.Cost.Bytes))
	order.ReadBack += unevenWords(scope, farm.ID)
	if model.HasRecord(asked) {
		return order, nil
	}
	if farm.LinkUp {
		order.ReadySeconds = readyIn(&farm.Health, order.Cost.Bytes, window)
		order.ReadBack += fmt.Sprintf(" It should be saved in about %s, unless alerts need the link.", roughly(sample.Time(order.ReadySeconds)*sample.Second))
	} else {
		order.Warnings = append(order.Warnings, s.linkWarning(farm.ID))
	}
	from := sample.Time(order.LogFrom)
	switch {
	case from == 0:
		order.Warnings = append(order.Warnings, "The farm has not said how far back its log reaches.")
	case s.HQ != nil && !farm.LinkUp:
		order.ReadBack += fmt.Sprintf(" When the farm was last heard, its log reached back to %s.", serve.UTC(from))
	default:
		order.ReadBack += fmt.Sprintf(" The farm's log reaches back to %s, which is %s ago.", serve.UTC(from), roughly(sample.Now()-from))
	}
	if window.From < from {
		lacking := roughly(min(from, window.To) - window.From)
		order.Warnings = append(order.Warnings, fmt.Sprintf("The window's first %s is older than the log. Expect that to be missing, except where another snapshot has it.", lacking))
	}
	return order, nil
}

// sensorsIn counts a scope's sensors, and names their kinds if those are few.
func sensorsIn(scope *assemble.Scope, count int) string {
	const mostNamed = 6
	var names []string
	for _, part := range scope.Parts {
		for _, kind := range part.Kinds {
			if name := scope.Catalog.Kinds[kind].Name; !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	if len(names) > mostNamed {
		return fmt.Sprintf("%s of %d kinds", api.Count(count, "sensor"), len(names))
	}
	return fmt.Sprintf("%s (%s)", api.Count(count, "sensor"), strings.Join(names, ", "))
}

// unevenWords names the turbines that get more kinds of sensor than others, if any do.
func unevenWords(scope *assemble.Scope, farm int) string {
	var all sample.Kinds
	kindsOn := map[int]sample.Kinds{}
	for _, part := range scope.Parts {
		for _, g := range part.Groups(scope.Catalog) {
			kindsOn[g.Turbine] = kindsOn[g.Turbine].Or(sample.KindsOf(g.Kind))
			all = all.Or(sample.KindsOf(g.Kind))
		}
	}
	var whole []int
	for _, turbine := range turbinesOf(scope.Parts) {
		if kindsOn[turbine] == all {
			whole = append(whole, turbine)
		}
	}
	switch len(whole) {
	case len(kindsOn):
		return ""
	case 0:
		return " No turbine has all of those kinds."
	}
	return fmt.Sprintf(" It has all of those kinds only on %s.", api.Turbines(scope.Catalog, farm, whole...))
}

func (s *Server) linkWarning(farm int) string {
	if s.HQ == nil {
		return "The link is down. The farm keeps the samples, and sends them when it returns."
	}
	return fmt.Sprintf("Farm %d's link is down, or half or more of its edge machines are. The request waits for it, and meanwhile the farm's log moves on. "+
		"If it is the link, ask at the farm itself, where the samples are kept at once.", farm)
}

// readyIn estimates the seconds until a farm has sent some bytes of a window, behind all else that it has waiting.
func readyIn(health *records.Health, bytes int64, window sample.Span) float64 {
	sending := 8 * float64(bytes+health.BacklogBytes) / cmp.Or(health.LinkBits, lang.LinkBitsPerSecond)
	untilEnd := (window.To - sample.Now()).Seconds()
	untilStart := max(0, untilEnd-plan.After.Seconds()) // Nothing leaves earlier.
	return math.Ceil(max(untilEnd, untilStart+sending) + savingSeconds)
}

// roughly gives a length of time, as "45 s", "12 min" or "3.5 h".
func roughly(t sample.Time) string {
	switch d := time.Duration(t); {
	case d < 3*time.Minute:
		return fmt.Sprintf("%.0f s", max(1, d.Seconds()))
	case d < 3*time.Hour:
		return fmt.Sprintf("%.3g min", math.Round(10*d.Minutes())/10)
	default:
		return fmt.Sprintf("%.3g h", math.Round(10*d.Hours())/10)
	}
}
