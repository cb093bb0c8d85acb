package export

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// A plot's drawing area, in the units of its SVG. case.html lays the axes around it.
const plotWidth, plotHeight = 480, 150

// plot is some lines over one span, for a page with no script.
type plot struct {
	Title, Unit string
	Lines       []*line
	More        int // Lines that are left out.
	// Levels are limits, and Marks moments. XTicks and YTicks label the axes.
	Levels, Marks, XTicks, YTicks []tick

	span sample.Span
}

type tick struct {
	At    float64
	Label string
}

// line keeps the extremes and the last value of each column of a plot, so that no peak is lost.
type line struct {
	Name, Path string
	columns    []column
	isBroken   bool
}

type column struct {
	x                      int
	first, low, high, last float64
	starts                 bool // Nothing joins it to the one before.
}

func (p *plot) x(t sample.Time) float64 {
	return math.Round(10*plotWidth*float64(t-p.span.From)/float64(max(1, p.span.Len()))) / 10
}

func (p *plot) newLine(name string) *line {
	p.Lines = append(p.Lines, &line{Name: name, isBroken: true})
	return p.Lines[len(p.Lines)-1]
}

// add takes values by rising time. One that is not finite breaks the line.
func (p *plot) add(l *line, t sample.Time, v float64) {
	x, n := int(p.x(t)), len(l.columns)-1
	switch {
	case !finite(v) || t < p.span.From || t > p.span.To:
		l.isBroken = true
		return
	case n >= 0 && l.columns[n].x == x:
		c := &l.columns[n]
		c.low, c.high, c.last = min(c.low, v), max(c.high, v), v
	default:
		l.columns = append(l.columns, column{x, v, v, v, v, l.isBroken})
	}
	l.isBroken = false
}

// finish scales the lines to fit with some limits, and reports whether there is anything to see.
func (p *plot) finish(limits []api.Limit) bool {
	low, high := math.Inf(1), math.Inf(-1)
	for _, l := range p.Lines {
		for _, c := range l.columns {
			low, high = min(low, c.low), max(high, c.high)
		}
	}
	if low > high {
		return false
	}
	for _, limit := range limits {
		low, high = min(low, float64(limit.Value)), max(high, float64(limit.Value))
	}
	margin := cmp.Or(max((high-low)/20, math.Abs(high)/1e4), 1)
	if low, high = low-margin, high+margin; !finite(high - low) {
		return false
	}
	y := func(v float64) float64 { return math.Round(10*plotHeight*((high-v)/(high-low))) / 10 }
	for _, l := range p.Lines {
		l.draw(y)
	}
	for _, limit := range limits {
		p.Levels = append(p.Levels, tick{y(float64(limit.Value)), fmt.Sprint(limit.Name, " ", limit.Value)})
	}
	for _, v := range roundSteps(low, high) {
		p.YTicks = append(p.YTicks, tick{y(v), strconv.FormatFloat(v, 'g', 7, 64)})
	}
	return true
}

// draw holds each value until the next.
func (l *line) draw(y func(float64) float64) {
	var path []byte
	for i, c := range l.columns {
		if c.starts {
			path = fmt.Appendf(path, "M%d %g", c.x, y(c.first))
		}
		if c.starts && (i == len(l.columns)-1 || l.columns[i+1].starts) {
			path = append(path, "l-2-2l4 4l-2-2l2-2l-4 4l2-2"...) // A cross, since a lone value would not show.
		}
		if path = fmt.Appendf(path, "H%d", c.x); y(c.low) != y(c.high) {
			path = fmt.Appendf(path, "V%gV%g", y(c.low), y(c.high))
		}
		path = fmt.Appendf(path, "V%g", y(c.last))
	}
	l.Path, l.columns = string(path), nil
}

// roundSteps returns a few round numbers of a range.
func roundSteps(low, high float64) (values []float64) {
	step := math.Pow(10, math.Floor(math.Log10((high-low)/3)))
	for _, factor := range []float64{2, 2.5, 2} {
		if (high-low)/step > 6 {
			step *= factor
		}
	}
	for n := math.Ceil(low / step); n*step <= high && len(values) < 8; n++ {
		values = append(values, cmp.Or(n*step, 0)) // Never minus zero.
	}
	return values
}

// secondsFrom labels the time axis from a moment, and marks that.
func (p *plot) secondsFrom(at sample.Time) {
	for _, s := range roundSteps((p.span.From - at).Seconds(), (p.span.To - at).Seconds()) {
		p.XTicks = append(p.XTicks, tick{p.x(at + sample.Time(s*float64(sample.Second))), fmt.Sprintf("%+.6g s", s)})
	}
	p.mark(at)
}

// dates labels the time axis at round hours or days.
func (p *plot) dates() {
	const day = 24 * sample.Hour
	step, layout := (p.span.Len()/day/5+1)*day, "2 Jan"
	if p.span.Len() < 3*day {
		step, layout = 12*sample.Hour, "2 Jan 15:04"
	}
	for t := p.span.From/step*step + step; t <= p.span.To; t += step {
		p.XTicks = append(p.XTicks, tick{p.x(t), t.UTC().Format(layout)})
	}
}

func (p *plot) mark(at sample.Time) {
	if n := len(p.Marks); p.span.Has(at) && (n == 0 || p.Marks[n-1].At != p.x(at)) {
		p.Marks = append(p.Marks, tick{At: p.x(at)})
	}
}
