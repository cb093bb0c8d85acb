package samples

import (
	"cmp"
	"math"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/departure"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// mostRanked is about two turbines' streams. A larger snapshot is ranked a turbine at a time.
	mostRanked      = 2000
	usualClockError = 10 * sample.Millisecond
	// redatedError is how far times can be wrong that are not a right clock's own.
	redatedError = 2 * sample.Second
)

// Departures says which of a snapshot's streams moved first.
func (s *Server) Departures(c *serve.Call) (any, error) {
	p := c.Params()
	revision, clockError := p.Number("revision", math.MaxInt32), offsetOf(p, "clock_error", usualClockError)
	out := api.Departures{Farm: p.Number("farm", math.MaxInt32), Turbine: p.Number("turbine", math.MaxInt32), ClockError: clockError.Seconds(), Left: []api.Departure{}}
	if clockError < 0 {
		p.Refuse("clock_error", "seconds, such as 0.1")
	}
	if err := p.Done(); err != nil {
		return nil, err
	}
	if out.Farm != 0 && out.Turbine == 0 {
		return nil, serve.BadRequest("say which turbine of that farm")
	}
	var found []departure.Ranked[assemble.Place]
	var streams []api.Stream
	var timings []api.Timing
	var origin sample.Time
	err := s.eachStream(c, revision, func(scope *assemble.Scope) ([]assemble.StreamID, view) {
		origin = scope.Alert.Time
		return toRank(scope, &out), view{origin: origin, span: scope.Window}
	}, func(v view, read stream) {
		if out.Judged+out.Unjudged == 0 {
			timings = timingsOf(read.of)
		}
		d, verdict := trend.DepartureOf(&read.of.Catalog.Kinds[read.id.Key.Kind], read.points, v.span, read.gaps)
		if verdict == departure.Unknown {
			out.Unjudged++
			return
		}
		if out.Judged++; verdict == departure.Left {
			d.Inside = lastSure(read, &d)
			doubt := doubtOf(read, timings, sample.Span{From: d.Inside - 1, To: d.At})
			found, streams = append(found, departure.Ranked[assemble.Place]{Departure: d, Clock: read.id.Place(), Doubt: doubt}), append(streams, streamOf(read.id))
		}
	})
	if err != nil {
		return nil, err
	}
	if out.Judged+out.Unjudged == 0 && out.Turbine != 0 {
		return nil, serve.NotFound("the snapshot has no stream of turbine %d", out.Turbine)
	}
	for _, i := range departure.Rank(found, clockError) {
		d := &found[i]
		out.Left = append(out.Left, api.Departure{
			Stream: streams[i], Rank: d.Rank, Tied: d.IsTied, Low: d.Low, High: d.High, Furthest: d.Furthest, Doubt: d.Doubt.Seconds(),
			Since: (d.Since - origin).Seconds(), Inside: (d.Inside - origin).Seconds(), At: (d.At - origin).Seconds(),
		})
	}
	return out, nil
}

// toRank returns the streams that were asked for. It settles on a turbine if all are too many.
func toRank(scope *assemble.Scope, asked *api.Departures) []assemble.StreamID {
	if asked.Turbine == 0 {
		groups, streams := scope.Groups(), 0
		for _, g := range groups {
			streams += scope.Catalog.Kinds[g.Kind].Count
		}
		if streams <= mostRanked {
			return rawStreams(scope, func(assemble.Place) bool { return true })
		}
		if asked.Turbine = scope.Alert.Key.Turbine; asked.Turbine == 0 {
			asked.Farm, asked.Turbine = groups[0].Farm, groups[0].Turbine
		}
	}
	asked.Farm = cmp.Or(asked.Farm, scope.Alert.Farm)
	return streamsOn(scope, asked.Farm, asked.Turbine)
}

// lastSure is a departure's Inside, or an earlier time from which its reported value may have been out of date.
func lastSure(read stream, d *departure.Departure) sample.Time {
	sure := d.Inside
	for i := range read.of.Caveats {
		c := &read.of.Caveats[i]
		if read.isHeld && c.Unsure != "" && c.Place == read.id.Place() && c.Has(read.id.Key.Sensor-1) && c.Span.To+1 >= d.Inside {
			sure = min(sure, c.UnsureSince())
		}
	}
	return max(sure, d.Since)
}

// doubtOf returns how far a stream's times in a span can be wrong, by what its record says of them.
func doubtOf(read stream, timings []api.Timing, span sample.Span) (doubt sample.Time) {
	if usual := string(read.of.Timing); usual != api.AsSent && usual != api.Measured {
		doubt = redatedError
	}
	for i := range timings {
		t := &timings[i]
		isOver := !span.Clip(sample.Span{From: sample.Time(t.After), To: sample.Time(t.Through)}).Empty()
		if !isOver || !t.Covers(streamOf(read.id)) || t.Timing == api.AsSent || t.Timing == api.Measured {
			continue
		}
		if doubt = max(doubt, redatedError, sample.Time(t.LagNS)); t.Stall != nil {
			doubt = max(doubt, sample.Time(t.Stall.Through-t.Stall.After))
		}
	}
	return doubt
}
