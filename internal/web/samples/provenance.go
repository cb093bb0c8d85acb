package samples

import (
	"fmt"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// mostChannels bounds the groups whose markers a record lists. A whole farm has thousands.
const mostChannels = 256

// provenanceOf describes a scope and its picture, which may be nil.
func provenanceOf(scope *assemble.Scope, pic *assemble.Picture) api.Provenance {
	out := api.Provenance{Rule: serve.RuleOf(scope.Rule), DataFrom: api.Time(scope.Alert.DataFrom), LeadNS: int64(scope.Alert.Lead)}
	var skips []records.Skip
	for i, seal := range scope.Alert.Seals {
		out.Seals = append(out.Seals, api.Seal{
			Step: i + 1, Through: api.Time(seal.Through), Sum: fmt.Sprintf("%016x", seal.Sum), Ended: seal.Ended, Rebuilt: seal.Rebuilt, Unmarked: seal.Unmarked,
			Passage: api.Passage{By: seal.By, Opened: api.Time(seal.Opened), Closed: api.Time(seal.Closed), Edition: seal.Edition},
		})
		skips = seal.Skips
	}
	out.Skips = alerts.SkipsOf(skips)
	if a, p := scope.Alert, &scope.Rule.Plan; p.OnTrends {
		rows := ontrends.Causes(&p.Condition, scope.Catalog, a.Farm, a.Key, a.Time)
		out.Trends = &api.TrendCauses{Turbines: rows.Turbines, Since: api.Time(rows.Span.From), Until: api.Time(rows.Span.To)}
		for _, kind := range rows.Kinds {
			out.Trends.Sensors = append(out.Trends.Sensors, scope.Catalog.Kinds[kind].Name)
		}
	}
	if pic == nil {
		return out
	}
	if value, checked := pic.Recomputed(); checked {
		out.RecomputedValue = new(api.Float(value))
	}
	return out
}

// addChannels lists the way that a saved picture's markers took.
func (s *Server) addChannels(out *api.Provenance, pic *assemble.Picture) error {
	groups := pic.Groups()
	for _, g := range groups[:min(len(groups), mostChannels)] {
		channel, err := s.channels.Of(pic, g)
		if err != nil {
			return err
		}
		out.Channels = append(out.Channels, channelOf(&channel, pic.Catalog.Kinds[g.Kind].Name))
	}
	out.ChannelsOmitted = len(groups) - len(out.Channels)
	return nil
}

func channelOf(c *assemble.Channel, name string) api.Channel {
	out := api.Channel{
		Farm: c.Farm, Turbine: c.Turbine, Kind: int(c.Kind), Name: name, Cause: c.Part == 0,
		Markers: []api.Markers{}, Positions: []api.Position{}, Digest: fmt.Sprintf("%016x", c.Digest),
	}
	for _, p := range c.Passes {
		passage := api.Passage{By: p.By, Opened: api.Time(p.Opened), Closed: api.Time(p.Closed), Edition: p.Edition}
		out.Markers = append(out.Markers, api.Markers{Passage: passage, Span: serve.SpanOf(p.Span)})
	}
	for _, p := range c.Positions {
		out.Positions = append(out.Positions, api.Position{
			FirstSensor: p.Sensors.First + 1, Count: p.Count, Incarnation: p.Incarnation, First: p.First, Last: p.Last,
		})
	}
	for _, hole := range c.Holes {
		out.Holes = append(out.Holes, serve.SpanOf(hole))
	}
	return out
}

func clockOf(c assemble.Clock) api.Clock {
	out := api.Clock{Farm: c.Farm, Turbine: c.Turbine, Offset: int64(c.Offset), Span: serve.SpanOf(c.Span)}
	for _, s := range c.Sensors {
		out.Sensors = append(out.Sensors, api.Sensors{Kind: int(s.Kind), First: s.First + 1, Count: s.Count})
	}
	return out
}

func numberedOf(k assemble.Kinds) api.TurbineKinds {
	out := api.TurbineKinds{Farm: k.Farm, Turbine: k.Turbine}
	for _, kind := range k.Kinds {
		out.Kinds = append(out.Kinds, int(kind))
	}
	return out
}
