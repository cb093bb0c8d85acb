package rules

import (
	"slices"
	"unicode/utf16"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func (s *Server) CheckRule(c *serve.Call) (any, error) {
	var req api.CheckRequest
	if err := c.ReadUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	// Someone who is typing waits for no farm.
	var live lang.Live
	if req.Cursor == nil {
		if live, err = s.readingsFor(c, req.Text, config.Catalog); err != nil {
			return nil, err
		}
	}
	return s.Costly(func(*serve.Call) (any, error) {
		names := s.Names.Of(config.Catalog)
		check := checkOf(req.Text, names.Check(req.Text, live))
		switch {
		case req.Cursor != nil:
			offer := names.Complete(req.Text, bytesBefore(req.Text, *req.Cursor))
			for _, item := range offer.Items {
				check.Completions = append(check.Completions, api.Completion{Spot: spotOf(req.Text, offer.Start, item.End), Text: item.Text, Detail: item.Detail})
			}
		case req.Text == "":
			for _, starter := range names.Starters() {
				check.Starters = append(check.Starters, api.Starter(starter))
			}
		}
		return check, nil
	})(c)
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

// readingsFor checks a rule to learn which current values a check could use, and fetches those.
// It returns nil if it asks no farm.
func (s *Server) readingsFor(c *serve.Call, text string, cat *catalog.Catalog) (lang.Live, error) {
	gauges, ok := s.Backend.(model.Gauges)
	if !ok {
		return nil, nil
	}
	var live readings
	var result lang.Result
	err := s.Compute(c, func() error {
		result = s.Names.Of(cat).Check(text, &live)
		return nil
	})
	if err != nil || result.Plan == nil || live.asked == nil {
		return nil, err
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
		return nil, nil
	}
	return &readings{values: gauges.Readings(c.Context(), live.asked)}, nil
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
