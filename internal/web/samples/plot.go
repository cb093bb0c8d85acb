package samples

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	maxPlotStreams = 64
	maxBuckets     = 4096
	maxPlotSeconds = 24 * 60 * 60
	// quickStreams is a few times what an alert saves by default.
	quickStreams = 200
)

// offsetOf returns a number of seconds on either side of an alert.
func offsetOf(p *serve.Params, name string, otherwise sample.Time) sample.Time {
	text := p.Text(name)
	if text == "" {
		return otherwise
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || !(math.Abs(seconds) <= maxPlotSeconds) {
		p.Refuse(name, "seconds from the alert, such as -2.5")
		return otherwise
	}
	return sample.Time(math.Round(seconds * float64(sample.Second)))
}

func (s *Server) Plot(c *serve.Call) (any, error) {
	p := c.Params()
	revision, buckets := p.Number("revision", math.MaxInt32), cmp.Or(p.Number("buckets", maxBuckets), 1000)
	from, to := offsetOf(p, "from", -sample.Forever), offsetOf(p, "to", sample.Forever)
	names := p.List("stream")
	if err := p.Done(); err != nil {
		return nil, err
	}
	if len(names) == 0 || len(names) > maxPlotStreams {
		return nil, serve.BadRequest("a plot has from 1 to %d streams", maxPlotStreams)
	}
	ids := make([]assemble.StreamID, len(names))
	for i, name := range names {
		var stream api.Stream
		if err := stream.UnmarshalText([]byte(name)); err != nil {
			return nil, serve.BadRequest("%s", err)
		}
		key := plan.Key{Feeder: stream.Feeder, Turbine: stream.Turbine, Kind: sample.KindID(stream.Kind), Sensor: stream.Sensor}
		if ids[i] = (assemble.StreamID{Farm: stream.Farm, Step: stream.Step, Key: key}); streamOf(ids[i]) != stream || stream.Step < 0 {
			return nil, serve.NotFound("the snapshot has no stream %s", name)
		}
	}
	return s.series(c, revision, func(scope *assemble.Scope) ([]assemble.StreamID, view) {
		at, span := scope.Alert.Time, scope.Window
		if from != -sample.Forever {
			span.From = at + from - 1
		}
		if to != sample.Forever {
			span.To = at + to
		}
		return ids, view{at, span, buckets}
	})
}

// Extremes gives the count, lowest and highest of each of one turbine's streams.
func (s *Server) Extremes(c *serve.Call) (any, error) {
	p := c.Params()
	revision, farm, turbine := p.Number("revision", math.MaxInt32), p.Number("farm", math.MaxInt32), p.Number("turbine", math.MaxInt32)
	if err := p.Done(); err != nil {
		return nil, err
	}
	if turbine == 0 {
		return nil, serve.BadRequest("say which turbine")
	}
	return s.series(c, revision, func(scope *assemble.Scope) (ids []assemble.StreamID, v view) {
		for _, g := range scope.Groups() {
			if g.Farm == cmp.Or(farm, scope.Alert.Farm) && g.Turbine == turbine {
				for sensor := range scope.Catalog.Kinds[g.Kind].Count {
					ids = append(ids, assemble.StreamID{Farm: g.Farm, Key: plan.Key{Turbine: turbine, Kind: g.Kind, Sensor: sensor + 1}})
				}
			}
		}
		return ids, view{origin: scope.Alert.Time, span: scope.Window}
	})
}

// series reads some streams of the alert in the path, and nothing else of it.
func (s *Server) series(c *serve.Call, revision int, pick func(*assemble.Scope) ([]assemble.StreamID, view)) ([]api.Series, error) {
	a, err := s.alerts.FindAlert(c, c.PathValue("alert"))
	if err != nil {
		return nil, err
	}
	scope, err := s.Scope(&a)
	if err != nil {
		return nil, err
	}
	ids, v := pick(scope)
	if v.span.Len() <= 1 {
		return nil, serve.BadRequest("from must be less than to")
	}
	var pic *assemble.Picture
	switch {
	case s.HQ != nil && (revision != 0 || model.HasRecord(&a)):
		pic, err = s.HQ.Picture(c.Context(), a.ID(), revision)
	case revision != 0:
		err = s.NotHQ()
	default:
		if scope = narrow(scope, ids); scope.Parts == nil {
			return nil, serve.NotFound("the snapshot has no stream of those that were asked for")
		}
		pic, err = s.Backend.Survey(c.Context(), scope)
	}
	if err != nil {
		return nil, err
	}

	out, reader := make([]api.Series, len(ids)), pic.Reader()
	var points []sample.Point
	for i, id := range ids {
		if err := c.Context().Err(); err != nil {
			return nil, err
		}
		points, err = reader.Points(points[:0], id)
		if errors.Is(err, assemble.ErrNoStream) {
			return nil, serve.NotFound("the snapshot has no stream %s", streamOf(id))
		} else if err != nil {
			return nil, err
		}
		var gaps sample.Spans
		for j := range pic.Missing {
			if m := &pic.Missing[j]; m.Covers(id) {
				gaps = gaps.Add(m.Span)
			}
		}
		if id.Step == 0 && pic.Catalog.Kinds[id.Key.Kind].OnChange {
			out[i] = v.thinHeld(points, gaps)
		} else {
			out[i] = v.thin(points, gaps)
		}
		out[i].Stream = streamOf(id)
	}
	return out, nil
}

// narrow returns as much of a scope as some streams need, so that checking what has
// arrived of them costs the same in a snapshot of any size.
func narrow(scope *assemble.Scope, ids []assemble.StreamID) *assemble.Scope {
	out := *scope
	if slices.ContainsFunc(ids, func(id assemble.StreamID) bool { return id.Step > 0 }) {
		out.Parts = slices.Clone(scope.Parts[:1])
	} else {
		out.Rule, out.Parts = nil, nil
	}
	wanted := map[assemble.Place]bool{}
	for _, id := range ids {
		if id.Step == 0 {
			wanted[id.Place()] = true
		}
	}
	for _, g := range scope.Groups() {
		if wanted[g.Place] {
			out.Parts = append(out.Parts, plan.Part{Farm: g.Farm, Turbines: []int{g.Turbine}, Kinds: []sample.KindID{g.Kind}, Span: g.Span})
		}
	}
	return &out
}

// quickScope returns a small scope whole. It cuts a large one down to its causes, and
// counts the streams that are left out.
func quickScope(scope *assemble.Scope) (*assemble.Scope, int) {
	related := 0
	for _, g := range scope.Groups() {
		if g.Part > 0 {
			related += scope.Catalog.Kinds[g.Kind].Count
		}
	}
	if related <= quickStreams {
		return scope, 0
	}
	causes := *scope
	causes.Parts = scope.Parts[:1]
	return &causes, related
}
