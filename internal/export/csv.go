package export

import (
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// excelRows is how many rows fit under the header of a sheet. Excel drops any more.
const excelRows = 1<<20 - 1

// csvColumn is a stream, and whether a column for its quality follows it.
type csvColumn struct {
	cursor
	flagged bool
}

// writeCSV gives each stream a column, and each instant at which any has a sample a row.
func writeCSV(b *bundle, s *sheet) []string {
	options, zero := s.manifest.Options, sample.Time(s.manifest.alert().Time)
	header, columns, now := []string{"time (UTC)", "time from alert (s)"}, make([]csvColumn, len(s.tracks)), sample.Forever
	for i := range s.tracks {
		t, c := &s.tracks[i], &columns[i]
		c.cursor = t.cursor()
		c.flagged = t.has(func(p *point) bool { return p.Quality != 0 || !finite(p.Value) })
		if header = append(header, t.heading()); c.flagged {
			header = append(header, t.Name+" quality")
		}
		c.nextNew()
		now = min(now, c.Time)
	}
	for part := 1; part == 1 || now < sample.Forever; part++ {
		name := "csv/" + s.Name + ".csv"
		if part > 1 {
			name = fmt.Sprintf("csv/%s-sheet%d.csv", s.Name, part)
		}
		b.text(name, func(w io.Writer) {
			l := newLines(w, options)
			l.rounds = s.manifest.Version < keepsShortNumbers
			l.text(header...)
			l.end()
			for rows := 0; now < sample.Forever && (!l.excel || rows < excelRows); rows++ {
				l.time(api.Time(now))
				l.seconds(now - zero)
				now = writeRow(l, columns, now)
			}
		})
	}
	return nil
}

// writeRow ends a line with the samples at an instant, and returns the next instant.
func writeRow(l *lines, columns []csvColumn, now sample.Time) sample.Time {
	next := sample.Forever
	for i := range columns {
		c := &columns[i]
		if c.Time == now {
			if l.number(c.Value, c.wide); c.flagged {
				l.line = append(l.line, qualityWords(&c.point)...)
				l.empty()
			}
			c.nextNew()
		} else if l.empty(); c.flagged {
			l.empty()
		}
		next = min(next, c.Time)
	}
	l.end()
	return next
}

func (s *Stream) heading() string {
	if s.Unit == "" {
		return s.Name
	}
	return s.Name + " (" + s.Unit + ")"
}

func qualityWords(p *point) string {
	var words []string
	for bit, word := range [...]string{"bad", "uncertain", "restated"} {
		if p.Quality&(1<<bit) != 0 {
			words = append(words, word)
		}
	}
	switch {
	case math.IsNaN(p.Value):
		words = append(words, "no value")
	case math.IsInf(p.Value, 1):
		words = append(words, "infinity")
	case math.IsInf(p.Value, -1):
		words = append(words, "minus infinity")
	}
	return strings.Join(words, " / ")
}
