package rules

import (
	"maps"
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
		if live, err = s.readingsFor(c, config.Catalog, req.Text); err != nil {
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

// maxLiveSensors bounds, for each turbine, the values that a check brings over the links at one time.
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

// readingsFor checks some texts to learn which current values a check could use, and fetches those.
// It returns nil if it asks no farm.
func (s *Server) readingsFor(c *serve.Call, cat *catalog.Catalog, texts ...string) (lang.Live, error) {
	gauges, ok := s.Backend.(model.Gauges)
	if !ok {
		return nil, nil
	}
	var kinds []sample.KindID
	for _, text := range texts {
		if err := s.Compute(c, func() error {
			kinds = append(kinds, kindsToCheck(s.Names.Of(cat), text)...)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	if kinds == nil {
		return nil, nil
	}
	slices.Sort(kinds)
	live := &readings{values: map[assemble.Place][]float64{}}
	for kinds = slices.Compact(kinds); len(kinds) > 0; {
		n := len(kinds)
		for sensorsOf(cat, kinds[:n]) > maxLiveSensors {
			n--
		}
		maps.Copy(live.values, gauges.Readings(c.Context(), kinds[:n]))
		kinds = kinds[n:]
	}
	return live, nil
}

// readingsToSave is readingsFor those of some texts that nobody has confirmed, and that are not in force already.
func (s *Server) readingsToSave(c *serve.Call, confirmed bool, texts ...string) (lang.Live, error) {
	if confirmed {
		return nil, nil
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	inForce := map[string]bool{}
	for i := range config.Rules {
		inForce[config.Rules[i].Text] = true
	}
	return s.readingsFor(c, config.Catalog, slices.DeleteFunc(texts, func(text string) bool { return inForce[text] })...)
}

// kindsToCheck returns those whose current values a text's check could use, unless they are too many.
func kindsToCheck(names *lang.Vocabulary, text string) []sample.KindID {
	var live readings
	result := names.Check(text, &live)
	if result.Plan == nil || live.asked == nil {
		return nil
	}
	for _, gate := range result.Plan.While {
		for _, read := range gate.Sensors {
			live.Latest(0, sample.Group{Kind: read.Kind})
		}
	}
	if sensorsOf(names.Catalog(), live.asked) > maxLiveSensors {
		return nil
	}
	return live.asked
}

func sensorsOf(cat *catalog.Catalog, kinds []sample.KindID) (sensors int) {
	for _, kind := range kinds {
		sensors += cat.Kinds[kind].Count
	}
	return sensors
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
