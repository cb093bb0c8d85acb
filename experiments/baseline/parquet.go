package main

import (
	"bytes"
	"log"
	"math"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// format is a way to lay samples out in Parquet. A row is an evenly spaced series: its
// first time and number, its step, and a list of values.
type format struct {
	name string
	// differences stores each value as the converter's steps since the last, in zigzag
	// form. The reader must know each kind's step. Otherwise values are floats.
	differences bool
	values      encoding.Encoding
	codec       *zstd.Codec
}

var formats = func() (all []format) {
	for _, form := range []string{"floats", "differences"} {
		for _, values := range []encoding.Encoding{&parquet.Plain, &parquet.ByteStreamSplit, &parquet.RLEDictionary} {
			for _, level := range []zstd.Level{zstd.SpeedDefault, zstd.SpeedBestCompression} {
				all = append(all, format{form + "/" + values.String() + "/" + level.String(), form == "differences", values, &zstd.Codec{Level: level}})
			}
		}
	}
	return all
}()

// The schema sorts its columns by name, so this is also their order.
var labels = []string{"kind", "sensor", "seq", "step", "time", "turbine"}

func (f format) schema() *parquet.Schema {
	leaf := parquet.Leaf(parquet.FloatType)
	if f.differences {
		leaf = parquet.Leaf(parquet.Int32Type)
	}
	group := parquet.Group{"value": parquet.Repeated(parquet.Encoded(leaf, f.values))}
	for _, label := range labels {
		group[label] = parquet.Encoded(parquet.Int(64), &parquet.DeltaBinaryPacked)
	}
	return parquet.NewSchema("samples", group)
}

type turbineRuns struct {
	place
	runs       []byte
	resolution float64
}

// groupBytes is how many bytes of raw samples repay a row group's entry in the footer.
const groupBytes = 40_000

// encode writes a file. A kind with many samples gets a row group, and so a dictionary, of its own.
func (f format) encode(groups []turbineRuns) []byte {
	var out bytes.Buffer
	w := parquet.NewGenericWriter[any](&out, f.schema(), parquet.Compression(f.codec),
		parquet.PageBufferSize(1<<20), parquet.DataPageStatistics(false), parquet.SkipPageBounds("value"))
	var values []parquet.Value
	unflushed := 0
	for i, g := range groups {
		if unflushed >= groupBytes && g.Kind != groups[i-1].Kind {
			must.Do(w.Flush())
			unflushed = 0
		}
		unflushed += len(g.runs)
		columns := w.ColumnWriters()
		for run := range sample.Runs(g.runs) {
			if run.Times != nil || run.Quality != nil || run.Wide {
				log.Fatal("these layouts hold only good, evenly spaced float32 samples")
			}
			for sensor := range run.Sensors {
				for column, label := range []int64{int64(run.Kind), int64(run.First + sensor), int64(run.Seq), int64(run.Step), int64(run.Start), int64(g.Turbine)} {
					values = append(values[:0], parquet.Int64Value(label).Level(0, 0, column))
					must.Get(columns[column].WriteRowValues(values))
				}
				values = f.appendValues(values[:0], run, sensor, g.resolution)
				must.Get(columns[len(labels)].WriteRowValues(values))
			}
		}
	}
	must.Do(w.Close())
	return out.Bytes()
}

func (f format) appendValues(values []parquet.Value, run *sample.Run, sensor int, resolution float64) []parquet.Value {
	var last int64
	for row := range run.Count {
		value := parquet.FloatValue(float32(run.Value(row, sensor)))
		if f.differences {
			code := int64(math.Round(run.Value(row, sensor) / resolution))
			value, last = parquet.Int32Value(int32(protowire.EncodeZigZag(code-last))), code
		}
		values = append(values, value.Level(min(row, 1), 1, len(labels)))
	}
	return values
}

// verify reads a file back, and compares its values with those written.
func (f format) verify(data []byte, groups []turbineRuns) {
	reader := parquet.NewGenericReader[any](bytes.NewReader(data))
	defer reader.Close()
	rows := make([]parquet.Row, 1)
	for _, g := range groups {
		for run := range sample.Runs(g.runs) {
			for sensor := range run.Sensors {
				if n, _ := reader.ReadRows(rows); n != 1 || len(rows[0]) != len(labels)+run.Count {
					log.Fatal("a file lacks samples that were written")
				}
				var code int64
				for row, value := range rows[0][len(labels):] {
					got := value.Float()
					if f.differences {
						code += protowire.DecodeZigZag(uint64(value.Uint32()))
						got = float32(float64(code) * g.resolution)
					}
					if float64(got) != run.Value(row, sensor) {
						log.Fatal("a file does not read back as written")
					}
				}
			}
		}
	}
}

// writeAll fills in the files, and checks every tenth. Only the writing is timed: the
// samples are in memory by then.
func writeAll(model *sim.Model, files []*file, f format) {
	var all errgroup.Group
	all.SetLimit(4)
	for i, file := range files {
		all.Go(func() error {
			var groups []turbineRuns
			for _, p := range file.pieces {
				groups = append(groups, turbineRuns{p.place, model.Turbine(p.farm, p.Turbine).AppendRuns(nil, p.Kind, p.span), model.Resolution(p.Kind)})
			}
			start := time.Now()
			file.data = f.encode(groups)
			file.took = time.Since(start)
			if i%10 == 0 {
				f.verify(file.data, groups)
			}
			return nil
		})
	}
	must.Do(all.Wait())
}
