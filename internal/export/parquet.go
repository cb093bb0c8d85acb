package export

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/windsnap/windsnap/internal/sample"
)

// row is one sample in Parquet. A dictionary suits values because converters have few steps.
type row struct {
	Stream      string  `parquet:"stream,dict"`
	Turbine     int32   `parquet:"turbine,delta"`
	Name        string  `parquet:"name,dict"`
	Time        int64   `parquet:"time,timestamp(nanosecond),delta"`
	Value       float64 `parquet:"value,dict"`
	Quality     int32   `parquet:"quality,delta"`
	Incarnation int64   `parquet:"incarnation,delta"`
	Seq         uint64  `parquet:"seq,delta"`
	Offset      int64   `parquet:"offset_ns,delta"`
	Wide        bool    `parquet:"float64"`
}

// The columns of a row, in order.
const (
	streamColumn = iota
	turbineColumn
	nameColumn
	timeColumn
	valueColumn
	qualityColumn
	incarnationColumn
	seqColumn
	offsetColumn
	wideColumn
)

const batchRows = 1024

func (t *Table) exactFile() string { return "parquet/" + t.Name + ".parquet" }

func writeParquet(b *bundle, s *sheet) (err error) {
	b.add(s.exactFile(), zip.Store, func(out io.Writer) { err = s.writeRows(out) })
	return err
}

func (s *sheet) writeRows(out io.Writer) (err error) {
	w := parquet.NewGenericWriter[row](out, parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1),
		parquet.MaxRowsPerRowGroup(1<<20), parquet.KeyValueMetadata("windsnap.state", s.manifest.State))
	rows := make([]row, 0, batchRows)
	flush := func() {
		if err == nil {
			_, err = w.Write(rows)
		}
		rows = rows[:0]
	}
	for i := range s.tracks {
		t := &s.tracks[i]
		id := t.ID.String()
		for p := range t.all() {
			rows = append(rows, row{
				id, int32(t.ID.Turbine), t.Name, int64(p.Time), p.Value, int32(p.Quality), int64(p.Incarnation), p.Seq, int64(p.Offset), p.wide,
			})
			if len(rows) == batchRows {
				flush()
			}
		}
	}
	flush()
	return errors.Join(err, w.Close())
}

// readParquet fills a sheet's tracks. It refuses rows that are not those of the
// manifest's streams, in its order, in its numbers and by rising time.
func readParquet(data []byte, s *sheet) (err error) {
	defer recovered(&err)
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	if !parquet.EqualNodes(file.Schema(), parquet.SchemaOf(row{})) {
		return errors.New("its columns are not those of an export")
	}
	r := parquet.NewReader(file)
	defer r.Close()
	buffer := make([]parquet.Row, batchRows)
	var rows []parquet.Row
	more := func() bool {
		for len(rows) == 0 && err == nil {
			var n int
			n, err = r.ReadRows(buffer)
			rows = slices.Clip(buffer[:n])
		}
		return len(rows) > 0
	}
	for i := range s.tracks {
		t := &s.tracks[i]
		id, count, last := t.ID.String(), 0, sample.Time(0)
		for ; count <= t.Samples && more() && string(rows[0][streamColumn].ByteArray()) == id; rows = rows[1:] {
			p, err := t.parse(rows[0], last)
			if err != nil {
				return fmt.Errorf("sample %d of %s %w", p.Seq, id, err)
			}
			t.add(p)
			count, last = count+1, p.Time
		}
		if count != t.Samples && (err == nil || errors.Is(err, io.EOF)) {
			return fmt.Errorf("%s does not have the %d samples that the manifest gives it", id, t.Samples)
		}
	}
	if more() {
		return errors.New("it has samples that the manifest does not list")
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (t *track) parse(r parquet.Row, last sample.Time) (point, error) {
	p := point{sample.Point{
		Time: sample.Time(r[timeColumn].Int64()), Offset: sample.Time(r[offsetColumn].Int64()), Seq: r[seqColumn].Uint64(),
		Value: r[valueColumn].Double(), Incarnation: uint32(r[incarnationColumn].Int64()), Quality: sample.Quality(r[qualityColumn].Int32()),
	}, r[wideColumn].Boolean()}
	switch {
	case p.Time <= last:
		return p, errors.New("is not later than the one before it")
	case !spanOf(t.Span).Has(p.Time):
		return p, errors.New("lies outside the stream's span")
	case string(r[nameColumn].ByteArray()) != t.Name || int(r[turbineColumn].Int32()) != t.ID.Turbine:
		return p, errors.New("has another stream's name or turbine")
	case !p.wide && p.Value == p.Value && float64(float32(p.Value)) != p.Value:
		return p, errors.New("is marked as a float32, and is not one")
	}
	return p, nil
}
