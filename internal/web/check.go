package web

import (
	"context"
	"slices"
	"unicode/utf16"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

func (s *Server) checkRule(c *call) (any, error) {
	var req api.CheckRequest
	if err := c.readUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	config, err := s.config()
	if err != nil {
		return nil, err
	}
	if req.Cursor == nil {
		check := checkOf(req.Text, s.checkLive(c.Context(), req.Text, config.Catalog))
		if req.Text == "" {
			for _, starter := range lang.Starters(config.Catalog) {
				check.Starters = append(check.Starters, api.Starter(starter))
			}
		}
		return check, nil
	}
	// Someone is typing, so this waits for no farm.
	check := checkOf(req.Text, lang.Check(req.Text, config.Catalog, nil))
	offer := lang.Complete(req.Text, bytesBefore(req.Text, *req.Cursor), config.Catalog)
	for _, item := range offer.Items {
		check.Completions = append(check.Completions, api.Completion{Spot: spotOf(req.Text, offer.Start, item.End), Text: item.Text, Detail: item.Detail})
	}
	return check, nil
}

// maxLiveSensors bounds, for each turbine, the values that a check brings over the links.
const maxLiveSensors = 256

// readings is a lang.Live that notes which kinds it was asked for.
type readings struct {
	values map[assemble.Place][]float64
	asked  []sample.KindID
}

func (r *readings) Latest(farm int, g sample.Group) []float64 {
	if !slices.Contains(r.asked, g.Kind) {
		r.asked = append(r.asked, g.Kind)
	}
	return r.values[assemble.Place{Farm: farm, Group: g}]
}

// checkLive checks a rule once to learn which current values it could use, and again with them.
func (s *Server) checkLive(ctx context.Context, text string, cat *catalog.Catalog) lang.Result {
	var live readings
	result := lang.Check(text, cat, &live)
	gauges, ok := s.Backend.(Gauges)
	if !ok || result.Plan == nil || live.asked == nil {
		return result
	}
	for _, gate := range result.Plan.While {
		for _, read := range gate.Sensors {
			live.Latest(0, sample.Group{Kind: read.Kind})
		}
	}
	sensors := 0
	for _, kind := range live.asked {
		sensors += cat.Kinds[kind].Count
	}
	if sensors > maxLiveSensors {
		return result
	}
	live.values = gauges.Readings(ctx, live.asked)
	return lang.Check(text, cat, &live)
}

func checkOf(text string, r lang.Result) *api.Check {
	check := &api.Check{Outcome: string(r.Outcome), Tidy: r.Tidy, Message: r.Message, ReadBack: r.ReadBack, Notes: r.Notes}
	if r.Plan != nil {
		check.Cost = new(api.Cost(r.Cost))
	}
	if p := r.Problem; p != nil {
		check.Spot, check.Fix, check.Marked = new(spotOf(text, p.Start, p.End)), p.Fix, p.Mark(text)
	}
	return check
}

// spotOf converts positions in bytes to UTF-16 code units.
func spotOf(text string, start, end int) api.Spot {
	units := func(bytes int) int { return len(utf16.Encode([]rune(text[:bytes]))) }
	return api.Spot{Start: units(start), End: units(end)}
}

// bytesBefore converts a position in UTF-16 code units to bytes.
func bytesBefore(text string, units int) int {
	for i, r := range text {
		if units -= utf16.RuneLen(r); units < 0 {
			return i
		}
	}
	return len(text)
}
