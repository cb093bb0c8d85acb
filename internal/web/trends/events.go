package trends

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	usualEvents    = 100
	usualEventSpan = 7 * dayBefore
	dayBefore      = 24 * sample.Hour

	onlyCodes, onlySwitches = "codes", "switches"
)

// Events writes a page of the turbines' event log.
func (s Server) Events(c *serve.Call) error {
	p := c.Params()
	farm, turbines, sensors, except, codes := p.Number("farm", catalog.MaxNumber), p.List("turbine"), p.List("sensor"), p.List("except"), p.List("code")
	options := export.Options{Format: p.Choice("format", "json", export.CSV, export.Excel), DecimalComma: p.Choice("decimal", "point", "comma") == "comma"}
	isFile := mediaTypes[options.Format] != ""
	search, only := eventSearchOf(p, isFile), p.Choice("only", onlyCodes, onlySwitches)
	if err := p.Done(); err != nil {
		return err
	}
	config, err := s.Config()
	if err != nil {
		return err
	}
	search.cat = config.Catalog
	if search.places, err = s.places(config, farm, turbines); err != nil {
		return err
	}
	if search.sensors, err = s.eventSensors(search.cat, sensors, except); err != nil {
		return err
	}
	if err := search.setCodes(codes, len(sensors) > 0); err != nil {
		return err
	}
	search.keepOnly(only)
	found, err := s.findEvents(c, &search)
	if err != nil {
		return err
	}
	if isFile {
		c.Attach(mediaTypes[options.Format], export.EventsFile)
		return export.WriteEvents(c, options, found)
	}
	answer, err := json.Marshal(found)
	if err != nil {
		return err
	}
	return s.Send(c, "application/json", append(answer, '\n'))
}

// EventsBefore returns those of some streams' turbines, in a window and the day before it, by the catalogue of that time. What can't be had is a gap.
// If they don't fit a page, codes have one and switches another, since switches would crowd out the codes.
func (s Server) EventsBefore(c *serve.Call, then *catalog.Catalog, streams []assemble.StreamID, window sample.Span) []api.EventLog {
	search := eventSearch{span: sample.Span{From: window.From - dayBefore, To: window.To}, limit: api.MaxEvents}
	turbines := map[int][]int{}
	for _, id := range streams {
		if place, found := slices.BinarySearch(turbines[id.Farm], id.Key.Turbine); !found && id.Key.Turbine != 0 {
			turbines[id.Farm] = slices.Insert(turbines[id.Farm], place, id.Key.Turbine)
		}
	}
	for _, farm := range slices.Sorted(maps.Keys(turbines)) {
		search.places = append(search.places, store.Query{Farm: farm, Turbines: turbines[farm]})
	}
	config, err := s.Config()
	find := func(only string) (page api.EventLog) {
		if err == nil {
			search.cat = then.Foreseeing(config.Catalog)
			search.sensors = allEventSensors(search.cat)
			search.keepOnly(only)
			page, err = s.findEvents(c, &search)
		}
		if err != nil {
			page.Gaps = []api.EventGap{{Span: publicSpan(search.span), Reason: api.GapNoRecord, Text: "The event log could not be read: " + err.Error()}}
		}
		return page
	}
	switch all := find(""); {
	case all.Next != "":
		return []api.EventLog{find(onlyCodes), find(onlySwitches)}
	case err != nil || len(search.sensors) > 0:
		return []api.EventLog{all}
	}
	return nil
}

// keepOnly narrows a search to onlyCodes or onlySwitches, or with "" leaves it.
func (q *eventSearch) keepOnly(only string) {
	maps.DeleteFunc(q.sensors, func(id sample.KindID, _ []bool) bool {
		return only != "" && q.cat.Kinds[id].IsCode() != (only == onlyCodes)
	})
}

func (s Server) findEvents(c *serve.Call, search *eventSearch) (api.EventLog, error) {
	return search.find(func(q store.Query, visit visitor) error {
		return s.Compute(c, func() error { return s.Backend.ReadTrends(c.Context(), q, visit) })
	})
}

func eventSearchOf(p *serve.Params, isFile bool) (search eventSearch) {
	since, _ := p.Period("since")
	_, until := p.Period("until")
	until = min(cmp.Or(until, sample.Forever), sample.Now())
	switch since = cmp.Or(since, until-usualEventSpan); {
	case since > sample.Now():
		p.Refuse("since", "in the past, which in UTC ends at "+serve.UTC(sample.Now()))
	case since > until:
		p.Refuse("since", "before until")
	case since < until-longestSpan.Start():
		p.Refuse("since", "at most ten years before until")
	}
	search.span, search.limit = sample.Span{From: max(0, since-1), To: until}, usualEvents
	if isFile {
		search.limit = api.MaxEvents
	}
	search.limit = cmp.Or(p.Number("limit", api.MaxEvents), search.limit)
	if page := p.Text("page"); page != "" && !search.turnTo(page) {
		p.Refuse("page", "the next of an earlier answer")
	}
	return search
}

// allEventSensors has the kinds that are no longer in use too, and retired sensors.
func allEventSensors(cat *catalog.Catalog) map[sample.KindID][]bool {
	all := map[sample.KindID][]bool{}
	for i := range cat.Kinds {
		if kind := &cat.Kinds[i]; kind.HasEvents() {
			all[kind.ID] = slices.Repeat([]bool{true}, kind.Places())
		}
	}
	return all
}

// eventSensors says of each kind's sensors whether they have events, and pass two lists of names.
func (s Server) eventSensors(cat *catalog.Catalog, only, except []string) (map[sample.KindID][]bool, error) {
	all := allEventSensors(cat)
	set := func(names []string, isWanted bool) error {
		named, err := s.sensors(cat, names)
		isAny := false
		for kind, sensors := range named {
			for _, sensor := range sensors {
				if all[kind] == nil {
					break
				}
				all[kind][sensor], isAny = isWanted, true
			}
			for _, old := range cat.OtherIDs(kind) {
				for _, sensor := range sensors {
					if place := old.Places[sensor]; place >= 0 && all[old.Kind] != nil {
						all[old.Kind][place] = isWanted
					}
				}
			}
		}
		if err == nil && !isAny {
			return serve.BadRequest("%s has no events: only a sensor of the kind state or switch, or with states, has them", catalog.SomeOf(names))
		}
		return err
	}
	if len(only) > 0 {
		for _, sensors := range all {
			clear(sensors)
		}
		if err := set(only, true); err != nil {
			return nil, err
		}
	}
	if len(except) > 0 {
		if err := set(except, false); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(all, func(_ sample.KindID, sensors []bool) bool { return !slices.Contains(sensors, true) })
	return all, nil
}

// setCodes keeps the kinds that can give one of some numbers or words. A switch that has not been named gives only 0 and 1.
func (q *eventSearch) setCodes(codes []string, areNamed bool) error {
	if len(codes) == 0 {
		return nil
	} else if len(codes) > mostNames {
		return serve.BadRequest("give code %d times at most", mostNames)
	}
	q.codes = map[sample.KindID][]float64{}
	for _, code := range codes {
		number, err := strconv.ParseFloat(catalog.Fold(code), 64)
		isNumber, isKnown := err == nil && math.Abs(number) <= math.MaxFloat64, false
		for id := range q.sensors {
			kind := &q.cat.Kinds[id]
			if isNumber && (kind.Class != catalog.Switch || areNamed || number == 0 || number == 1) {
				q.codes[id] = append(q.codes[id], number)
			}
			for _, state := range append([]catalog.StateName{{Value: 0}, {Value: 1}}, kind.StateNames()...) {
				if word := wordFor(kind, float64(state.Value)); word != "" && catalog.Fold(word) == catalog.Fold(code) {
					q.codes[id], isKnown = append(q.codes[id], float64(state.Value)), true
				}
			}
		}
		if !isNumber && !isKnown {
			return serve.BadRequest("code must be a number, or the catalogue's word for one on those sensors, not %.60q", code)
		}
	}
	maps.DeleteFunc(q.sensors, func(id sample.KindID, _ []bool) bool { return q.codes[id] == nil })
	return nil
}
