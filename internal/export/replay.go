package export

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/replay"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// source is the raw streams of the alert's farm. It holds those that the rules read in memory.
type source struct {
	*Export
	farm   int
	cat    *catalog.Catalog
	span   sample.Span
	groups map[sample.Group]sample.Span
	wanted []sample.Group
	done   bool
	notes  io.Writer
}

// Fleet returns the catalogue against which to check rules. In Catalog, a sensor that changed its id during the snapshot has both.
func (e *Export) Fleet() (*catalog.Catalog, error) {
	cat, err := e.Catalog()
	if err != nil {
		return nil, err
	}
	ends := map[assemble.Place]sample.Time{}
	for _, table := range e.Tables {
		for _, stream := range table.Streams {
			if stream.ID.Step == 0 {
				ends[idOf(stream.ID).Place()] = spanOf(stream.Span).To
			}
		}
	}
	return cat.Unjoined(func(farm int, g sample.Group) sample.Time { return ends[assemble.Place{Farm: farm, Group: g}] }), nil
}

// Source returns the export for replay, given its Fleet, and tells notes what a
// rule will not see. Its catalogue has the whole farm, so that sensors which were not exported count as missing.
func (e *Export) Source(fleet *catalog.Catalog, notes io.Writer) (replay.Source, error) {
	s := &source{Export: e, farm: e.alert().Farm, notes: notes, groups: map[sample.Group]sample.Span{}}
	lacking, others := 0, false
	for _, table := range e.Tables {
		for _, stream := range table.Streams {
			others = others || stream.ID.Farm != s.farm
			if group, ok := s.group(&stream); ok {
				if _, seen := s.groups[group]; !seen {
					lacking += fleet.Kinds[group.Kind].Count
				}
				s.groups[group], s.span, lacking = spanOf(stream.Span), s.span.Hull(spanOf(stream.Span)), lacking-1
			}
		}
	}
	if len(s.groups) == 0 {
		return nil, errors.New("the export has no raw streams of the alert's farm")
	}
	fmt.Fprintln(notes, e.Status())
	if others {
		fmt.Fprintf(notes, "Only the streams of farm %d are replayed.\n", s.farm)
	}
	if lacking > 0 {
		fmt.Fprintln(notes, "Some kinds have only some of their sensors here. The others count as silent.")
	}
	s.cat = &catalog.Catalog{Version: fleet.Version, Kinds: fleet.Kinds, Models: fleet.Models, Farms: []catalog.Farm{*fleet.Farm(s.farm)}}
	return s, nil
}

func (s *source) group(stream *Stream) (sample.Group, bool) {
	return idOf(stream.ID).Place().Group, stream.ID.Step == 0 && stream.ID.Farm == s.farm
}

func (s *source) Describe() replay.Description {
	return replay.Description{Catalog: s.cat, Farm: s.farm, Start: s.span.From + 1, Absolute: true, OfFleet: true}
}

// Select says which of the groups were not exported.
func (s *source) Select(groups []sample.Group) {
	s.wanted = groups
	kinds, turbines := map[string]bool{}, map[int]bool{}
	for _, g := range groups {
		if _, isHere := s.groups[g]; !isHere {
			kinds[s.cat.Kinds[g.Kind].Name], turbines[g.Turbine] = true, true
		}
	}
	var labels []string
	for _, id := range slices.Sorted(maps.Keys(turbines)) {
		labels = append(labels, s.cat.TurbineLabel(s.farm, id))
	}
	if labels != nil {
		fmt.Fprintf(s.notes, "The export lacks some of the rules' input (%s) on %s (%s). It counts as unknown, so the farm's own alerts could differ.\n",
			catalog.SomeOf(slices.Sorted(maps.Keys(kinds))), api.Count(len(labels), "turbine"), catalog.SomeOf(labels))
	}
}

func (s *source) Locate(sample.Time) (row, line int) { return 0, 0 }

func (s *source) Next() (*replay.Stretch, error) {
	if s.done {
		return nil, io.EOF
	}
	s.done = true
	out, lost := &replay.Stretch{Through: s.span.To}, map[sample.Group]sample.Spans{}
	for _, g := range s.wanted {
		lost[g] = s.lost(g)
		for _, span := range lost[g] {
			out.Skips = append(out.Skips, records.Skip{Group: g, Span: span, Lost: true})
		}
	}
	wanted := func(stream Stream) bool {
		group, raw := s.group(&stream)
		_, read := lost[group]
		return raw && read
	}
	for i := range s.Tables {
		if !slices.ContainsFunc(s.Tables[i].Streams, wanted) {
			continue
		}
		sheet, err := s.sheet(&s.Tables[i])
		if err != nil {
			return nil, err
		}
		for _, t := range sheet.tracks {
			for i := 0; i < len(t.runs) && wanted(*t.Stream); i++ {
				out.Runs = append(out.Runs, replay.Run{Turbine: t.ID.Turbine, Run: t.runs[i]})
			}
		}
	}
	return out, nil
}

// lost is when a group may have sent samples that the export lacks. That is not silence.
func (s *source) lost(g sample.Group) sample.Spans {
	spans := sample.Spans{s.groups[g]}.Holes(sample.Span{From: s.span.From, To: sample.Forever})
	for _, m := range s.gaps[api.Stream{Farm: s.farm, Key: api.Key{Turbine: g.Turbine, Kind: int(g.Kind)}}] {
		if m.Count == s.cat.Kinds[g.Kind].Count && !records.Reason(m.Reason).IsSilence() && m.Reason != string(assemble.SourceRestarted) {
			spans = spans.Add(spanOf(m.Span))
		}
	}
	return spans
}
