package grid

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// row is a turbine's, while it is made.
type row struct {
	api.GridTurbine
	farm   *api.GridFarm
	event  sample.Time
	faults faults
}

func (r *row) note(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(r.Notes, text) {
		r.Notes = append(r.Notes, text)
	}
}

func (r *row) during(span sample.Span) string {
	return fmt.Sprintf("%+.2f to %+.2f s", (span.From + 1 - r.event).Seconds(), (span.To - r.event).Seconds())
}

// firstWith returns the index of the first block that has a wanted kind, or -1.
func firstWith(blocks []*block, wanted func(*catalog.Kind) bool) int {
	return slices.IndexFunc(blocks, func(b *block) bool {
		return slices.ContainsFunc(b.kinds, func(id sample.KindID) bool { return wanted(&b.cat.Kinds[id]) })
	})
}

// read returns a turbine's streams of some kinds, and notes in its row what they lack.
// The span is what their snapshots should have, and at least the event itself.
func (s Server) read(c *serve.Call, r *row, blocks []*block, what string, wanted func(*catalog.Kind) bool) (signals []signal, span sample.Span, err error) {
	span = sample.Span{From: r.event - levelTime, To: r.event + nearTime}
	first := firstWith(blocks, wanted)
	if first < 0 {
		r.note("%s has its %s.", s.noSnapshot(), what)
		return nil, span, nil
	}
	cat := blocks[first].cat
	for i := range cat.Kinds {
		kind := &cat.Kinds[i]
		if !slices.Contains(blocks[first].ofGrid, kind.ID) || !wanted(kind) || !cat.Has(cat.Farm(r.farm.Farm).Turbine(r.Turbine), kind.ID) {
			continue
		}
		tracks, covered, err := s.readKind(c, r, blocks, kind)
		if err != nil {
			return nil, span, err
		}
		for _, one := range covered {
			span = span.Hull(one)
		}
		for _, t := range tracks {
			one, bad := t.signal()
			one.faults = r.faults[kind.ID]
			if signals = append(signals, one); len(bad) > 0 {
				r.note("Its %s has no good value for %.2f s of %s.", kind.Name, bad.Len().Seconds(), r.during(bad[0].Hull(bad[len(bad)-1])))
			}
		}
	}
	return signals, span, nil
}

// readKind joins the snapshots of one kind, and opens only those that may add to it. It also returns the time that they are of.
func (s Server) readKind(c *serve.Call, r *row, blocks []*block, kind *catalog.Kind) (tracks []track, covered sample.Spans, err error) {
	place, window := assemble.Place{Farm: r.farm.Farm, Group: sample.Group{Turbine: r.Turbine, Kind: kind.ID}}, plan.Window(r.event)
	tracks = slices.Repeat([]track{{kind: kind}}, kind.Count)
	lacking, tried := sample.Spans{window}, map[string]sample.Spans{}
	var pictures []*assemble.Picture
	for _, b := range blocks {
		if !slices.Contains(b.kinds, kind.ID) {
			continue
		}
		for _, from := range b.sources {
			// The alerts of one snapshot share its samples.
			if !lacking.Meets(from.span) || from.Snapshot != "" && !lacking.Minus(tried[from.Snapshot]).Meets(from.span) {
				continue
			}
			if from.picture == nil {
				if from.picture, err = s.HQ.Picture(c.Context(), from.ID(), 0); err != nil {
					return nil, nil, err
				}
			}
			if lacking, err = fill(tracks, from.picture, place, window); err != nil {
				return nil, nil, err
			}
			pictures, covered = append(pictures, from.picture), covered.Add(from.span.Clip(window))
			tried[from.Snapshot] = tried[from.Snapshot].Add(from.span)
			if name := cmp.Or(from.Snapshot, "one that has no id yet"); !slices.Contains(r.farm.Snapshots, name) {
				r.farm.Snapshots = append(r.farm.Snapshots, name)
			}
		}
	}
	for _, pic := range pictures {
		annotate(r, pic, place, lacking)
	}
	for _, hole := range lacking.Minus(covered) {
		if hole == window {
			r.note("%s has its %s.", s.noSnapshot(), kind.Name)
		} else if isAtEdge := hole.From == window.From || hole.To == window.To; !isAtEdge || hole.Len() > nearTime {
			r.note("%s has its %s from %s.", s.noSnapshot(), kind.Name, r.during(hole))
		}
	}
	return tracks, covered, nil
}

// fill adds a picture's samples to a group's tracks, and returns the time that any of them still lacks.
func fill(tracks []track, pic *assemble.Picture, place assemble.Place, window sample.Span) (lacking sample.Spans, err error) {
	var span sample.Span
	if i := slices.IndexFunc(pic.Groups(), func(g assemble.Group) bool { return g.Place == place }); i >= 0 {
		span = pic.Groups()[i].Span
	}
	reader := pic.Reader()
	for i := range tracks {
		if !span.Empty() && i < pic.Catalog.Kinds[place.Kind].Count {
			id := assemble.StreamID{Farm: place.Farm, Key: plan.Key{Turbine: place.Turbine, Kind: place.Kind, Sensor: i + 1}}
			points, err := reader.Points(nil, id)
			if err != nil {
				return nil, err
			}
			if len(points) > 0 {
				points[0].Time = max(points[0].Time, span.From) // A restated value stood until then.
			}
			var missing sample.Spans
			for _, m := range pic.Missing {
				if m.Covers(id) {
					missing.Put(m.Span)
				}
			}
			tracks[i].add(points, missing.Holes(span), window)
		}
		lacking = lacking.Union(tracks[i].saved.Holes(window))
	}
	return lacking, nil
}

// annotate notes why a picture has nothing of the time that a group lacks, and what it doubts.
func annotate(r *row, pic *assemble.Picture, place assemble.Place, lacking sample.Spans) {
	name := pic.Catalog.Kinds[place.Kind].Name
	for _, m := range pic.Missing {
		if m.Step == 0 && m.Place() == place {
			for _, span := range lacking.Clip(m.Span) {
				r.note("Its %s lacks %s. %s", name, r.during(span), cmp.Or(m.Detail, assemble.Words(m.Reason)))
			}
		}
	}
	for _, caveat := range pic.Caveats {
		switch {
		case caveat.Place != place:
		case caveat.Timing.IsDoubtful():
			r.note("The times of its %s may be wrong (%s).", name, caveat.Timing)
		case caveat.Unsure.IsGuess():
			r.note("Its %s may have been misread.", name)
		case caveat.Unsure != "":
			r.note("Its %s may be out of date.", name)
		}
	}
	for _, clock := range pic.Clocks {
		if clock.Farm == place.Farm && clock.Turbine == place.Turbine {
			r.note("%+.3f s were added to a clock of its.", clock.Offset.Seconds())
		}
	}
}
