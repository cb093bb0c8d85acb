package samples

import (
	"cmp"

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

// median has the values that some streams are known to have at the end of each bucket.
type median struct {
	view
	first  stream
	values [][]float64
}

func (m *median) end(bucket int) sample.Time {
	return m.span.From + m.span.Len()*sample.Time(bucket+1)/sample.Time(m.buckets)
}

func (m *median) add(read stream) {
	next := 0
	for i := range m.values {
		at := m.end(i)
		for next < len(read.points) && read.points[next].Time <= at {
			next++
		}
		if next == 0 || next == len(read.points) && !read.isHeld && read.points[next-1].Time < at {
			continue
		}
		last := read.points[next-1]
		if last.IsGood() && !read.gaps.Meets(sample.Span{From: last.Time, To: at}) {
			m.values[i] = append(m.values[i], last.Value)
		}
	}
}

func (m *median) series() api.Series {
	var points []sample.Point
	var gaps sample.Spans
	for i, values := range m.values {
		if n := len(values); n == 0 {
			gaps = gaps.Add(sample.Span{From: m.end(i - 1), To: m.end(i)})
		} else {
			stage.Sort(values, m.first.scale != trend.Line)
			low, high := values[(n-1)/2], values[n/2]
			if m.first.isCode {
				high = low
			}
			points = append(points, sample.Point{Time: m.end(i), Value: m.first.scale.Wrap(low/2 + high/2)})
		}
	}
	out := m.thin(points, gaps)
	out.Stream = streamOf(m.first.id)
	return out
}
