package export

import (
	"bytes"
	"math"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// Readers skip row groups and pages by their bounds. They ignore bounds that are NaN.
func TestParquetBoundsHoldEveryValue(t *testing.T) {
	const rows = 200_000
	for name, isNaN := range map[string]func(row int) bool{
		"none":        func(int) bool { return false },
		"the first":   func(row int) bool { return row == 0 },
		"some":        func(row int) bool { return row%1000 >= 940 },
		"whole pages": func(row int) bool { return row < rows*3/4 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSheet(&Manifest{}, &Table{Streams: []Stream{{}}}, nil)
			values := make([]float64, rows)
			for row := range values {
				if values[row] = float64(60 + row%7 + row/1000); row%1000 == 400 {
					values[row] *= 2
				}
				if isNaN(row) {
					values[row] = math.NaN()
				}
				s.tracks[0].add(point{sample.Point{Time: sample.Time(row + 1), Seq: uint64(row), Value: values[row]}, true})
			}
			var data bytes.Buffer
			must.Do(s.writeRows(&data))
			file := must.Get(parquet.OpenFile(bytes.NewReader(data.Bytes()), int64(data.Len())))
			check := func(what string, low, high parquet.Value, values []float64) {
				for _, v := range values {
					if v < low.Double() || v > high.Double() {
						t.Fatalf("%s has %v, and says %v to %v", what, v, low, high)
					}
				}
			}
			chunk := file.RowGroups()[0].ColumnChunks()[valueColumn].(*parquet.FileColumnChunk)
			if low, high, ok := chunk.Bounds(); ok {
				check("the row group", low, high, values)
			}
			bounds, pages := must.Get(chunk.ColumnIndex()), must.Get(chunk.OffsetIndex())
			for page := pages.NumPages() - 1; page >= 0; page-- {
				first := pages.FirstRowIndex(page)
				check("a page", bounds.MinValue(page), bounds.MaxValue(page), values[first:])
				values = values[:first]
			}
		})
	}
}
