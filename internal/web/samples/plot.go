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
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	maxPlotStreams = 64
	maxBuckets     = 4096
	usualBuckets   = 1000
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
	revision, pick, err := readSelection(p, maxPlotStreams, cmp.Or(p.Number("buckets", maxBuckets), usualBuckets))
	if err != nil {
		return nil, err
	}
	return s.series(c, revision, pick)
}

// selection chooses streams of a snapshot, and a span of them.
type selection func(*assemble.Scope) ([]assemble.StreamID, view)

func readSelection(p *serve.Params, mostStreams, buckets int) (revision int, pick selection, err error) {
	revision = p.Number("revision", math.MaxInt32)
	from, to := offsetOf(p, "from", -sample.Forever), offsetOf(p, "to", sample.Forever)
	names := p.List("stream")
	if err := p.Done(); err != nil {
		return 0, nil, err
	}
	if len(names) == 0 || len(names) > mostStreams {
		return 0, nil, serve.BadRequest("a plot has from 1 to %d streams", mostStreams)
	}
	ids := make([]assemble.StreamID, len(names))
	for i, name := range names {
		var stream api.Stream
		if err := stream.UnmarshalText([]byte(name)); err != nil {
			return 0, nil, serve.BadRequest("%s", err)
		}
		key := plan.Key{Feeder: stream.Feeder, Turbine: stream.Turbine, Kind: sample.KindID(stream.Kind), Sensor: stream.Sensor}
		if ids[i] = (assemble.StreamID{Farm: stream.Farm, Step: stream.Step, Key: key}); streamOf(ids[i]) != stream || stream.Step < 0 {
			return 0, nil, serve.NotFound("the snapshot has no stream %s", name)
		}
	}
	return revision, func(scope *assemble.Scope) ([]assemble.StreamID, view) {
		at, span := scope.Alert.Time, scope.Window
		if from != -sample.Forever {
			span.From = at + from - 1
		}
		if to != sample.Forever {
			span.To = at + to
		}
		return ids, view{at, span, buckets}
	}, nil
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
	return s.series(c, revision, func(scope *assemble.Scope) ([]assemble.StreamID, view) {
		return streamsOn(scope, cmp.Or(farm, scope.Alert.Farm), turbine), view{origin: scope.Alert.Time, span: scope.Window}
	})
}

func streamsOn(scope *assemble.Scope, farm, turbine int) []assemble.StreamID {
	return rawStreams(scope, func(at assemble.Place) bool { return at.Farm == farm && at.Turbine == turbine })
}

func rawStreams(scope *assemble.Scope, isWanted func(assemble.Place) bool) (ids []assemble.StreamID) {
	for _, g := range scope.Groups() {
		if isWanted(g.Place) {
			for sensor := range scope.Catalog.Kinds[g.Kind].Count {
				ids = append(ids, assemble.StreamID{Farm: g.Farm, Key: plan.Key{Turbine: g.Turbine, Kind: g.Kind, Sensor: sensor + 1}})
			}
		}
	}
	return ids
}

func (s *Server) series(c *serve.Call, revision int, pick selection) ([]api.Series, error) {
	out := []api.Series{}
	err := s.eachStream(c, revision, pick, func(v view, read stream) {
		thin := v.thin
		if read.isHeld {
			thin = v.thinHeld
		}
		series := thin(read.points, read.gaps)
		series.Stream = streamOf(read.id)
		out = append(out, series)
	})
	return out, err
}

// stream is all that a snapshot has of one. Its points last until the next is read.
type stream struct {
	id     assemble.StreamID
	of     *assemble.Picture
	points []sample.Point
	gaps   sample.Spans
	isHeld bool // It reports only its changes.
	isCode bool // Nothing lies between two of its values.
	scale  trend.Scale
}

// streamIn returns one with no points yet.
func streamIn(scope *assemble.Scope, id assemble.StreamID) stream {
	if id.Step > 0 {
		return stream{id: id}
	}
	kind := &scope.Catalog.Kinds[id.Key.Kind]
	return stream{id: id, isHeld: kind.OnChange, isCode: kind.HasEvents(), scale: trend.ScaleOf(kind)}
}

// eachStream reads some streams of the alert in the path, and nothing else of it.
func (s *Server) eachStream(c *serve.Call, revision int, pick selection, visit func(view, stream)) error {
	a, err := s.alerts.FindAlert(c, c.PathValue("alert"))
	if err != nil {
		return err
	}
	scope, err := s.Scope(&a)
	if err != nil {
		return err
	}
	ids, v := pick(scope)
	if v.span.Len() <= 1 {
		return serve.BadRequest("from must be less than to")
	}
	var pic *assemble.Picture
	switch {
	case s.HQ != nil && (revision != 0 || model.HasRecord(&a)):
		pic, err = s.HQ.Picture(c.Context(), a.ID(), revision)
	case revision != 0:
		err = s.NotHQ()
	default:
		if scope = narrow(scope, ids); scope.Parts == nil {
			return serve.NotFound("the snapshot has no stream of those that were asked for")
		}
		pic, err = s.Backend.Survey(c.Context(), scope)
	}
	if err != nil {
		return err
	}

	reader := pic.Reader()
	var points []sample.Point
	for _, id := range ids {
		if err := c.Context().Err(); err != nil {
			return err
		}
		points, err = reader.Points(points[:0], id)
		if errors.Is(err, assemble.ErrNoStream) {
			return serve.NotFound("the snapshot has no stream %s", streamOf(id))
		} else if err != nil {
			return err
		}
		var gaps sample.Spans
		for j := range pic.Missing {
			if m := &pic.Missing[j]; m.Covers(id) {
				gaps = gaps.Add(m.Span)
			}
		}
		read := streamIn(pic.Scope, id)
		read.of, read.points, read.gaps = pic, points, gaps
		visit(v, read)
	}
	return nil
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
