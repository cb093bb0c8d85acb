package export

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// noValue marks a missing sample in a FLOAT32 data file.
const noValue = -math.MaxFloat32

const microsecond = sample.Time(time.Microsecond)

// channel is an analog channel. One with doubtful samples also has a status channel.
type channel struct {
	resampler
	status    int // Its index plus one, or zero.
	low, high float32
}

// writeCOMTRADE writes a record of IEEE C37.111-2013, with FLOAT32 data at one rate.
func writeCOMTRADE(b *bundle, s *sheet) []string {
	g, channels, statuses := gridOf(s), make([]channel, len(s.tracks)), 0
	for i := range s.tracks {
		channels[i] = channel{resampler: newResampler(&s.tracks[i]), low: math.MaxFloat32, high: -math.MaxFloat32}
		if s.tracks[i].has(doubtful) {
			statuses++
			channels[i].status = statuses
		}
	}
	// A timestamp has 32 bits, and counts microseconds times the multiplier.
	multiplier := 1 + sample.Time(g.rows)*g.step/microsecond/math.MaxUint32
	var changed tally
	name := "comtrade/" + s.Name
	b.text(name+".dat", func(w io.Writer) {
		var record []byte
		for n := range g.rows {
			record = le.AppendUint32(record[:0], uint32(n+1))
			record = le.AppendUint32(record, uint32((sample.Time(n)*g.step+microsecond/2)/microsecond/multiplier))
			flags := make([]byte, (statuses+15)/16*2)
			for i := range channels {
				c := &channels[i]
				p := c.at(g.start+sample.Time(n)*g.step, g.step, &changed)
				if p != nil && doubtful(p) {
					flags[(c.status-1)/8] |= 1 << ((c.status - 1) % 8)
				}
				record = le.AppendUint32(record, math.Float32bits(c.narrow(p, &changed)))
			}
			_, _ = w.Write(append(record, flags...))
		}
	})
	for i := range channels {
		channels[i].finish(&changed)
	}
	changes := changed.words(g)
	b.text(name+".cfg", func(w io.Writer) { writeConfig(w, s, g, channels, statuses, multiplier) })
	b.text(name+".hdr", func(w io.Writer) {
		say(w, "%s", s.manifest.headline())
		say(w, "%s", s.manifest.Status())
		for _, remark := range s.manifest.Remarks {
			say(w, "%s", remark)
		}
		if len(changes) == 0 {
			say(w, "Nothing in this record was resampled or rounded.")
		}
		for _, change := range changes {
			say(w, "%s", change)
		}
		say(w, "A missing sample is -3.4028235E38. The exact samples are in %s.", s.exactFile())
	})
	return changes
}

func doubtful(p *point) bool { return p.Quality&(sample.Bad|sample.Uncertain) != 0 }

func (c *channel) narrow(p *point, changed *tally) float32 {
	if p == nil {
		return noValue
	}
	v := float32(p.Value)
	if !finite(float64(v)) || v == noValue {
		changed.blanked++
		return noValue
	}
	if float64(v) != p.Value {
		changed.rounded++
	}
	c.low, c.high = min(c.low, v), max(c.high, v)
	return v
}

func writeConfig(w io.Writer, s *sheet, g grid, channels []channel, statuses int, multiplier sample.Time) {
	m, station := s.manifest, s.Name
	if m.State != api.Complete {
		station += " (" + m.State + ")"
	}
	say(w, "%s,%s,2013", field(station, 64), field("windsnap "+m.id(), 64))
	say(w, "%d,%dA,%dD", len(channels)+statuses, len(channels), statuses)
	for i, c := range channels {
		if c.low > c.high {
			c.low, c.high = 0, 0
		}
		// The values need no scaling (a = 1, b = 0), have no skew, and are primary ones.
		say(w, "%d,%s,,%s,%s,1,0,0,%s,%s,1,1,P", i+1, field(c.Name, 128), c.ID, field(cmp.Or(c.Unit, "NONE"), 32), bound(c.low, -1), bound(c.high, 1))
	}
	for _, c := range channels {
		if c.status > 0 {
			say(w, "%d,%s bad or uncertain,,%s,0", c.status, field(c.Name, 100), c.ID)
		}
	}
	const layout = "02/01/2006,15:04:05.000000"
	say(w, "0") // The catalogue does not give the line frequency.
	say(w, "1")
	say(w, "%s,%d", g.hz(), g.rows)
	say(w, "%s", g.start.UTC().Format(layout))
	say(w, "%s", m.alert().Time.UTC().Format(layout))
	say(w, "FLOAT32")
	say(w, "%d", multiplier)
	say(w, "0,0") // Times are in UTC.
	say(w, "B,3") // The clock is known only to be within 10 s, and says nothing of leap seconds.
}

// bound writes the end of a range in the 13 characters allowed, rounding outward.
func bound(v float32, outward float64) string {
	if text := strconv.FormatFloat(float64(v), 'G', -1, 64); len(text) <= 13 {
		return text
	}
	return strconv.FormatFloat(float64(v)+float64(outward*math.Abs(float64(v))*1e-6), 'G', 7, 64)
}

// field fits text to a file that has commas between its fields, and no quoting.
func field(text string, limit int) string {
	runes := []rune(strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) || unicode.IsControl(r) }), " "))
	return string(runes[:min(len(runes), limit)])
}

// say writes a line as COMTRADE and Notepad want it.
func say(w io.Writer, format string, args ...any) { fmt.Fprintf(w, format+"\r\n", args...) }
