package export

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// ErrTooLong says that Excel would drop some of a table's rows.
var ErrTooLong = errors.New("the table has more rows than the 1,048,576 of an Excel sheet: narrow it by turbine, kind, component or time, or take the format csv")

// Flat is a job's streams as one CSV table, with a row for each sample and each gap. Its columns are always the same.
type Flat struct {
	*Job
	From, To sample.Time // The first and last time that it may have, counted from the alert's.
}

// Name is a name for the file. It gives the state, unless that is complete.
func (j Flat) Name() string { return strings.TrimSuffix(j.Job.Name(), "-"+j.Format+".zip") + ".csv" }

// Check returns ErrTooLong, if that is so.
func (j Flat) Check(ctx context.Context) error {
	if j.Format != Excel {
		return nil
	}
	rows := 0
	return j.eachSheet(ctx, func(s *sheet) error {
		for i := range s.tracks {
			j.eachRow(&s.tracks[i], s.zero(), func(*point) { rows++ }, func(sample.Span) { rows++ })
		}
		if rows > excelRows {
			return ErrTooLong
		}
		return nil
	})
}

// Write writes the table, a stream after another.
func (j Flat) Write(ctx context.Context, w io.Writer) error {
	header := newLines(w, j.Options)
	header.text("time", "seconds", "farm", "turbine", "sensor", "unit", "value", "word", "quality")
	if header.end(); header.err != nil {
		return header.err
	}
	return j.eachSheet(ctx, func(s *sheet) error {
		rowsOf := func(i int) ([]byte, error) { return j.rowsOf(&s.tracks[i], s.zero()), nil }
		return inOrder(ctx, j.Cores, len(s.tracks), rowsOf, func(rows []byte) error {
			_, err := w.Write(rows)
			return err
		})
	})
}

func (j *Job) eachSheet(ctx context.Context, use func(*sheet) error) error {
	m := j.manifest()
	gaps := indexGaps(m)
	for i := range m.Tables {
		s := newSheet(m, &m.Tables[i], gaps)
		if err := j.Cores.Do(ctx, func() error { return s.load(j.Picture) }); err != nil {
			return err
		}
		if err := use(s); err != nil {
			return err
		}
	}
	return nil
}

func (s *sheet) zero() sample.Time { return sample.Time(s.manifest.alert().Time) }

// eachRow visits a track's samples, and its gaps at their ends. A sensor that reports only changes begins with the one that stood.
func (j Flat) eachRow(t *track, zero sample.Time, visit func(*point), visitGap func(sample.Span)) {
	from, to := zero+max(j.From, -zero), zero+min(j.To, sample.Forever-zero)
	isHeld := t.ID.Step == 0 && j.Picture.Catalog.Kinds[t.ID.Kind].OnChange
	c, gaps := t.cursor(), t.gaps
	var p point
	for hasMore := c.nextNew(); ; {
		for ; len(gaps) > 0 && gaps[0].To < c.Time; gaps = gaps[1:] {
			if gap := gaps[0]; gap.To >= from && gap.From < to {
				visitGap(sample.Span{From: gap.From, To: min(gap.To, to)})
			}
		}
		if p = c.point; !hasMore || p.Time > to {
			return
		}
		hasMore = c.nextNew()
		if p.Time >= from || isHeld && c.Time > from && !t.gaps.Meets(sample.Span{From: p.Time, To: from}) {
			visit(&p)
		}
	}
}

// rowsOf gives a gap a row with no value, which breaks the line of a chart.
func (j Flat) rowsOf(t *track, zero sample.Time) []byte {
	var out bytes.Buffer
	l := &lines{out: &out, excel: j.Format == Excel, comma: j.DecimalComma}
	l.id(t.ID.Farm, t.ID.Turbine)
	l.text(t.Name, t.Unit)
	names := bytes.Clone(l.line)
	l.line = l.line[:0]
	begin := func(at sample.Time) {
		l.time(api.Time(at))
		l.seconds(at - zero)
		l.line = append(l.line, names...)
	}
	var codes *catalog.Kind
	if t.ID.Step == 0 && j.Picture.Catalog.Kinds[t.ID.Kind].IsCode() {
		codes = &j.Picture.Catalog.Kinds[t.ID.Kind]
	}
	j.eachRow(t, zero, func(p *point) {
		if begin(p.Time); finite(p.Value) {
			l.number(p.Value, p.wide)
		} else {
			l.empty()
		}
		if codes != nil {
			l.text(codes.WordFor(p.Value))
		} else {
			l.empty()
		}
		l.line = append(l.line, qualityWords(p)...)
		l.empty()
		l.end()
	}, func(gap sample.Span) {
		begin(gap.To)
		l.text("", "", "missing since "+api.Time(gap.From).String())
		l.end()
	})
	return out.Bytes()
}
