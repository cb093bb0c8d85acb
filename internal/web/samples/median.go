package samples

import (
	"cmp"
	"math"
	"sort"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const maxMedianStreams = 256

// Median gives one series, named as the first of its streams: their median at the end of each bucket.
func (s *Server) Median(c *serve.Call) (any, error) {
	p := c.Params()
	revision, pick, err := readSelection(p, maxMedianStreams, cmp.Or(p.Number("buckets", maxBuckets), usualBuckets))
	if err != nil {
		return nil, err
	}
	var m *median
	err = s.eachStream(c, revision, pick, func(v view, read stream) {
		if m == nil {
			m = &median{view: v, first: read, values: make([][]float64, v.buckets)}
		}
		m.add(read)
	})
	if err != nil {
		return nil, err
	}
	return m.series(), nil
}

// median has the values that some streams are known to have at the end of each bucket, and at the alert.
type median struct {
	view
	first   stream
	values  [][]float64
	atAlert []float64
}

func (m *median) end(bucket int) sample.Time {
	return m.span.From + m.span.Len()*sample.Time(bucket+1)/sample.Time(m.buckets)
}

func (m *median) add(read stream) {
	m.atAlert = read.appendKnown(m.atAlert, m.origin)
	for i := range m.values {
		m.values[i] = read.appendKnown(m.values[i], m.end(i))
	}
}

// appendKnown adds the good value that a stream has at some time, if any.
func (read *stream) appendKnown(values []float64, at sample.Time) []float64 {
	next := sort.Search(len(read.points), func(i int) bool { return read.points[i].Time > at })
	if next == 0 || next == len(read.points) && !read.isHeld && read.points[next-1].Time < at {
		return values
	}
	if last := read.points[next-1]; last.IsGood() && !read.gaps.Meets(sample.Span{From: last.Time, To: at}) {
		return append(values, last.Value)
	}
	return values
}

func (m *median) series() api.Series {
	var points []sample.Point
	var gaps sample.Spans
	for i, values := range m.values {
		if len(values) == 0 {
			gaps = gaps.Add(sample.Span{From: m.end(i - 1), To: m.end(i)})
		} else {
			points = append(points, sample.Point{Time: m.end(i), Value: m.middleOf(values)})
		}
	}
	out := m.thin(points, gaps)
	out.Stream, out.AtAlert = streamOf(m.first.id), api.Float(m.middleOf(m.atAlert))
	return out
}

func (m *median) middleOf(values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	stage.Sort(values, m.first.scale != trend.Line)
	low, high := values[(len(values)-1)/2], values[len(values)/2]
	if m.first.isCode {
		high = low
	}
	return m.first.scale.Wrap(low/2 + high/2)
}
