package promise

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// stretch is consecutive samples of one stream.
type stretch struct {
	incarnation uint32
	first, last uint64
	from, to    sample.Time // The times of the first and the last.
}

// track is what a download has of one stream.
type track struct {
	step sample.Time
	// times is set for a sensor with its own times. Any other stream has a sample every step.
	times timetable
	// known is when a report-on-change sensor's value is first given, restated or not.
	known     sample.Time
	stretches []stretch
	points    []oracle.Point // Only for derived streams and their causes.
}

// add appends later samples. It reports false if they go back in time or in number.
func (t *track) add(s stretch) bool {
	if len(t.stretches) > 0 {
		end := &t.stretches[len(t.stretches)-1]
		if s.from <= end.to || s.incarnation == end.incarnation && s.first <= end.last {
			return false
		} else if s.incarnation == end.incarnation && s.first == end.last+1 {
			end.last, end.to = s.last, s.to
			return true
		}
	}
	t.stretches = append(t.stretches, s)
	return true
}

// covered returns the times in which no sample is lacking. A nil track is empty.
func (t *track) covered() (spans sample.Spans) {
	if t != nil {
		for _, s := range t.stretches {
			span := sample.Span{From: s.from - t.step, To: s.to + t.step - 1}
			if t.times != nil {
				span = sample.Span{From: t.times.Before(s.from), To: t.times.After(s.to) - 1}
			}
			spans = spans.Add(span)
		}
	}
	return spans
}

// hasIn reports whether any sample lies in a span.
func (t *track) hasIn(span sample.Span) bool {
	return t != nil && slices.ContainsFunc(t.stretches, func(s stretch) bool {
		next := s.from + max(0, (span.From-s.from+t.step)/t.step)*t.step
		if t.times != nil {
			next = t.times.After(max(span.From, s.from-1))
		}
		return next <= min(s.to, span.To)
	})
}

func (t *track) hasRange(r api.Range) bool {
	return t != nil && r.First <= r.Last && slices.ContainsFunc(t.stretches, func(s stretch) bool {
		return s.incarnation == r.Incarnation && s.first <= r.First && r.Last <= s.last
	})
}

// download is a download whose raw samples have been compared with those sent.
type download struct {
	api.Manifest
	tracks   map[api.Stream]*track
	whole    map[group]sample.Spans // The times in which none of a group's sensors lacks a sample.
	consumed map[api.Stream][]api.Range
	samples  int64 // Raw ones.
}

func newDownload(m api.Manifest) *download {
	return &download{Manifest: m, tracks: map[api.Stream]*track{}, whole: map[group]sample.Spans{}, consumed: map[api.Stream][]api.Range{}}
}

func (d *download) track(s api.Stream, step sample.Time) *track {
	if d.tracks[s] == nil {
		d.tracks[s] = &track{step: step}
	}
	return d.tracks[s]
}

// fetch reads a download. With an alert, it keeps that alert's derived samples and their causes.
func (c *checker) fetch(ctx context.Context, hq Headquarters, request client.SampleRequest, subject any, a *alert) (*download, error) {
	body, err := hq.OpenSamples(ctx, request, "binary")
	if err != nil {
		return nil, err
	}
	defer body.Close()
	in, err := client.ReadDownload(body)
	if err != nil {
		return nil, err
	}
	d := newDownload(in.Manifest)
	c.checkTimings(subject, d)
	var causes []int
	if a != nil && len(a.rule.plan.Steps) > 0 {
		causes = inputKinds(c.on(a.rule, a.Farm), a.Key)
	}
	shares := make([]*share, workers())
	var comparing sync.WaitGroup
	for i := range shares {
		shares[i] = newShare(in.Manifest)
		comparing.Go(func() { c.takeRuns(subject, shares[i]) })
	}
	err = in.Read(func(farm, turbine int, r *api.Run) error {
		g := group{farm, turbine, int(r.Kind)}
		shares[uint(31*g.turbine+g.kind)%uint(len(shares))].runs <- rawRun{g, r.Append(nil), slices.Contains(causes, g.kind) && farm == a.Farm}
		return nil
	}, func(s *api.Sample) error {
		c.keepDerived(subject, d, a, s)
		return nil
	})
	for _, s := range shares {
		close(s.runs)
	}
	comparing.Wait()
	for _, s := range shares {
		maps.Copy(d.tracks, s.tracks)
		maps.Copy(d.whole, s.whole)
		d.samples += s.samples
	}
	return d, err
}

// share is the groups of a download whose raw samples one goroutine compares.
type share struct {
	*download
	runs chan rawRun

	decimals
	values    []byte
	sent, got []sample.Point
}

type rawRun struct {
	group
	encoded []byte
	isCause bool
}

func newShare(m api.Manifest) *share {
	return &share{download: newDownload(m), runs: make(chan rawRun, 256)}
}

func (c *checker) takeRuns(subject any, d *share) {
	for next := range d.runs {
		var r api.Run
		must.Get(r.Parse(next.encoded))
		c.takeRun(subject, d, next.group, &r, next.isCause)
	}
	for g := range d.whole {
		whole := sample.Spans{{From: 0, To: sample.Forever}}
		for sensor := range c.cat.Kinds[g.kind].Count {
			whole = whole.Minus(whole.Minus(d.tracks[g.stream(sensor)].covered()))
		}
		d.whole[g] = whole
	}
}

// takeRun compares a run with what was sent, and adds it to its sensors' tracks.
func (c *checker) takeRun(subject any, d *share, g group, r *api.Run, isCause bool) {
	t := c.model.Turbine(g.farm, g.turbine)
	if t == nil || !slices.Contains(t.Kinds(), r.Kind) || r.First+r.Sensors > c.cat.Kinds[r.Kind].Count {
		c.broken(Contiguous, subject, "has samples of %v, which does not exist", g.stream(r.First))
		return
	}
	d.samples, d.whole[g] = d.samples+int64(r.Count*r.Sensors), nil
	if wiring := c.model.Wiring(); wiring.OwnTimes() || wiring.IsRead() {
		for column := range r.Sensors {
			c.takeOwnTimes(subject, d, g, r, r.First+column, isCause)
		}
		return
	}
	d.values = c.compareRun(subject, d.download, g, r, d.values[:0])
	for column := range r.Sensors {
		stream := g.stream(r.First + column)
		track := d.track(stream, t.Step(r.Kind))
		if !track.add(stretch{r.Incarnation, r.Seq, r.Seq + uint64(r.Count) - 1, r.Time(0), r.End()}) {
			c.broken(Contiguous, subject, "repeats or reorders samples of %v at %s", stream, clock(r.Time(0)))
		} else if isCause {
			for row := range r.Count {
				track.points = append(track.points, oracle.Point{Time: r.Time(row), Value: r.Value(row, column)})
			}
		}
	}
}

// checkTimings wants no right clock corrected. compareRun holds every sample to its true time, so no mark is ever needed.
// One for lateness may be true, on a busy computer.
func (c *checker) checkTimings(subject any, d *download) {
	for _, t := range d.contents().Timings {
		isCorrected := t.Timing == api.Measured || t.Timing == api.Estimated
		isPolled := t.Timing == api.Arrival && c.model.Wiring() == sim.Modbus
		if t.Timing != api.Unverified && !isPolled && (!isCorrected || !c.clockWrong(t.Farm, t.Turbine)) {
			c.broken(Contiguous, subject, "calls the times of turbine %d %s, and they were sent with right ones", t.Turbine, t.Timing)
		}
	}
}

// compareRun checks that a run's numbers, times and values are those that were sent.
func (c *checker) compareRun(subject any, d *download, g group, r *api.Run, scratch []byte) []byte {
	t, stream := c.model.Turbine(g.farm, g.turbine), g.stream(r.First)
	start, step := t.TimeOf(r.Kind, r.Incarnation, r.Seq), t.Step(r.Kind)
	span := sample.Span{From: start - 1, To: start + sample.Time(r.Count-1)*step}
	sent := slices.Collect(t.Layout(r.Kind, span))
	if len(sent) != 1 || sent[0].Count != r.Count || sent[0].Incarnation != r.Incarnation || start <= sample.At(c.rec.Start) {
		c.broken(Contiguous, subject, "has samples of %v at %s, numbered from %d in incarnation %d, that were never sent", stream, clock(r.Time(0)), r.Seq, r.Incarnation)
		return scratch
	}
	for row := range r.Count {
		at := start + sample.Time(row)*step
		if source := t.SourceTime(at); r.Time(row)-r.Offset != source || r.Offset != 0 && source == at || max(r.Time(row)-at, at-r.Time(row)) > clockTolerance {
			c.broken(Contiguous, subject, "has sample %d of %v at %v with an offset of %d ns, and it was taken at %v", r.Seq+uint64(row), stream, api.Time(r.Time(row)), r.Offset, api.Time(at))
			break
		}
		// Evenly spaced rows that start right end right, unless the source's clock steps among them.
		if row > 0 && r.Times == nil && t.SourceTime(span.To)-span.To == t.SourceTime(start)-start {
			break
		}
	}
	if r.Offset != 0 && !slices.ContainsFunc(d.contents().Clocks, func(k api.Clock) bool {
		return k.Farm == g.farm && k.Turbine == g.turbine && k.Offset == int64(r.Offset)
	}) {
		c.broken(Contiguous, subject, "moves the times of %v by %d ns, and does not say so", stream, r.Offset)
	}
	scratch = t.AppendValues(scratch, r.Kind, start, r.Count)
	width := 4 * c.cat.Kinds[g.kind].Count
	for row := range r.Count {
		if r.Wide || !bytes.Equal(r.Values[4*row*r.Sensors:][:4*r.Sensors], scratch[row*width+4*r.First:][:4*r.Sensors]) ||
			r.Quality != nil && slices.Max(r.Quality[row*r.Sensors:][:r.Sensors]) != 0 {
			c.broken(Contiguous, subject, "has a value in the kind of %v at %s that is not the one sent", stream, clock(r.Time(row)))
			break
		}
	}
	return scratch
}

func (d *download) contents() *api.Contents {
	switch {
	case d.Picture != nil:
		return &d.Picture.Contents
	case d.Snapshot != nil:
		return &d.Snapshot.Contents
	}
	return &api.Contents{}
}

// keepDerived checks a derived sample's number and flag, and keeps it to be recomputed.
func (c *checker) keepDerived(subject any, d *download, a *alert, s *api.Sample) {
	if a == nil || s.Stream.Step < 1 || s.Stream.Step > len(a.rule.plan.Steps) {
		c.broken(NoMissingCause, subject, "has samples of %v, which its rule does not calculate", s.Stream)
		return
	}
	t := d.tracks[s.Stream]
	if t == nil {
		t = d.track(s.Stream, c.on(a.rule, a.Farm).Spacing(s.Stream.Step, s.Stream.Key))
	}
	at, unknown := sample.Time(s.Time), math.IsNaN(float64(s.Value))
	if at != sample.Time(s.Seq)*t.step || !t.add(stretch{s.Incarnation, s.Seq, s.Seq, at, at}) {
		c.broken(Contiguous, subject, "has output %d of %v at %v, which is out of step", s.Seq, s.Stream, s.Time)
		return
	}
	if unknown != (s.Quality == api.Bad) || !unknown && len(s.Consumed) == 0 {
		c.broken(NoMissingCause, subject, "has %v at %s with the value %v, quality %d and %d causes", s.Stream, clock(at), s.Value, s.Quality, len(s.Consumed))
	}
	t.points = append(t.points, oracle.Point{Time: at, Value: float64(s.Value)})
	for _, r := range s.Consumed {
		// Ranges that overlap are joined, since a download has millions.
		ranges := d.consumed[r.Stream]
		if n := len(ranges) - 1; n >= 0 && ranges[n].Incarnation == r.Incarnation && r.First >= ranges[n].First && r.First <= ranges[n].Last+1 && r.First <= r.Last {
			ranges[n].Last = max(ranges[n].Last, r.Last)
		} else {
			d.consumed[r.Stream] = append(ranges, r)
		}
	}
}
