package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/parquet-go/parquet-go"

	"github.com/windsnap/windsnap/api"
)

// TrendFile writes rows of trends, some at a time.
type TrendFile interface {
	Add([]api.TrendRow) error
	Close() error
}

// NewTrendFile begins one in CSV, Excel, Parquet or, with any other format, as the JSON of an api.Trends.
func NewTrendFile(out io.Writer, o Options, stepSeconds int) TrendFile {
	switch o.Format {
	case Parquet:
		return trendParquet{parquet.NewGenericWriter[trendRow](out, parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1), parquet.MaxRowsPerRowGroup(1<<18))}
	case CSV, Excel:
		f := &trendSheet{out: out, cells: map[string][]byte{}}
		f.lines = newLines(&f.waiting, o)
		f.text("time", "farm", "turbine", "sensor", "unit", "mean", "min", "max", "deviation", "count", "imported")
		f.end()
		return f
	}
	return &trendJSON{out: out, before: fmt.Appendf(nil, `{"step_s":%d,"rows":[`, stepSeconds)}
}

type trendJSON struct {
	out    io.Writer
	before []byte // The start of the file, until that has been written.
}

func (f *trendJSON) Add(rows []api.TrendRow) error {
	list, err := json.Marshal(rows)
	if err != nil || len(rows) == 0 {
		return err
	}
	if list = list[:len(list)-1]; f.before == nil {
		list[0] = ','
	} else {
		list, f.before = append(f.before, list[1:]...), nil
	}
	_, err = f.out.Write(list)
	return err
}

func (f *trendJSON) Close() error {
	_, err := f.out.Write(append(f.before, "]}\n"...))
	return err
}

type trendSheet struct {
	*lines
	out     io.Writer
	waiting bytes.Buffer
	cells   map[string][]byte // Each name and unit, as it is written.
}

func (f *trendSheet) Add(rows []api.TrendRow) error {
	for i := range rows {
		r := &rows[i]
		f.time(r.Time)
		f.id(r.Farm, r.Turbine)
		for _, text := range [...]string{r.Sensor, r.Unit} {
			if start := len(f.line); f.cells[text] == nil {
				f.text(text)
				f.cells[text] = bytes.Clone(f.line[start:])
			} else {
				f.line = append(f.line, f.cells[text]...)
			}
		}
		for _, v := range [...]*float32{r.Mean, r.Min, r.Max, r.Deviation} {
			if v == nil {
				f.empty()
			} else {
				f.number(float64(*v), false)
			}
		}
		f.id(r.Count)
		f.line = strconv.AppendBool(f.line, r.Imported)
		f.empty()
		f.end()
	}
	return f.Close()
}

func (f *trendSheet) Close() error {
	_, err := f.waiting.WriteTo(f.out)
	return err
}

type trendRow struct {
	Time      int64    `parquet:"time,timestamp(nanosecond),delta"`
	Farm      int32    `parquet:"farm,delta"`
	Turbine   int32    `parquet:"turbine,delta"`
	Sensor    string   `parquet:"sensor,dict"`
	Unit      string   `parquet:"unit,dict"`
	Mean      *float32 `parquet:"mean"`
	Min       *float32 `parquet:"min"`
	Max       *float32 `parquet:"max"`
	Deviation *float32 `parquet:"deviation"`
	Count     int64    `parquet:"count,optional"`
	Imported  bool     `parquet:"imported"`
}

type trendParquet struct {
	*parquet.GenericWriter[trendRow]
}

func (f trendParquet) Add(rows []api.TrendRow) error {
	list := make([]trendRow, len(rows))
	for i, r := range rows {
		list[i] = trendRow{int64(r.Time), int32(r.Farm), int32(r.Turbine), r.Sensor, r.Unit, r.Mean, r.Min, r.Max, r.Deviation, int64(r.Count), r.Imported}
	}
	_, err := f.Write(list)
	return err
}
