package main

import (
	"bytes"
	"log"
	"sync"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// format is a way to lay samples out in Parquet.
type format struct {
	name string
	// perSample gives each sample a row, with its time and number. Otherwise a row is
	// an evenly spaced series: its first time and number, its step, and a list of values.
	perSample bool
	values    encoding.Encoding
	codec     *zstd.Codec
}

var formats = func() (all []format) {
	for _, layout := range []string{"sample", "series"} {
		for _, values := range []encoding.Encoding{&parquet.Plain, &parquet.ByteStreamSplit, &parquet.RLEDictionary} {
			for _, level := range []zstd.Level{zstd.SpeedDefault, zstd.SpeedBestCompression} {
				all = append(all, format{layout + "/" + values.String() + "/" + level.String(), layout == "sample", values, &zstd.Codec{Level: level}})
			}
		}
	}
	return all
}()

// The schema sorts its columns by name, so this is also their order.
var labels = []string{"kind", "sensor", "seq", "step", "time", "turbine"}

func (f format) schema() *parquet.Schema {
	group := parquet.Group{"value": parquet.Encoded(parquet.Leaf(parquet.FloatType), f.values)}
	if !f.perSample {
		group["value"] = parquet.Repeated(group["value"])
	}
	for _, label := range labels {
		group[label] = parquet.Encoded(parquet.Int(64), &parquet.DeltaBinaryPacked)
	}
	return parquet.NewSchema("samples", group)
}

type turbineRuns struct {
	place
	runs []byte
}

// encode writes a file with a row group for each kind, so that each has its own dictionary.
func (f format) encode(groups []turbineRuns) []byte {
	var out bytes.Buffer
	w := parquet.NewGenericWriter[any](&out, f.schema(), parquet.Compression(f.codec),
		parquet.PageBufferSize(1<<20), parquet.DataPageStatistics(false))
	var values []parquet.Value
	for i, g := range groups {
		if i > 0 && g.Kind != groups[i-1].Kind {
			must.Do(w.Flush())
		}
		columns := w.ColumnWriters()
		for run := range sample.Runs(g.runs) {
			if run.Times != nil || run.Quality != nil || run.Wide {
				log.Fatal("these layouts hold only good, evenly spaced float32 samples")
			}
			for sensor := range run.Sensors {
				rows := 1
				if f.perSample {
					rows = run.Count
				}
				first := []int64{int64(run.Kind), int64(run.First + sensor), int64(run.Seq), int64(run.Step), int64(run.Start), int64(g.Turbine)}
				for column, step := range []int64{0, 0, 1, 0, int64(run.Step), 0} {
					values = values[:0]
					for row := range int64(rows) {
						values = append(values, parquet.Int64Value(first[column]+row*step).Level(0, 0, column))
					}
					must.Get(columns[column].WriteRowValues(values))
				}
				must.Get(columns[len(labels)].WriteRowValues(f.appendValues(values[:0], run, sensor)))
			}
		}
	}
	must.Do(w.Close())
	return out.Bytes()
}

func (f format) appendValues(values []parquet.Value, run *sample.Run, sensor int) []parquet.Value {
	for row := range run.Count {
		repetition, definition := min(row, 1), 1
		if f.perSample {
			repetition, definition = 0, 0
		}
		values = append(values, parquet.FloatValue(float32(run.Value(row, sensor))).Level(repetition, definition, len(labels)))
	}
	return values
}

// verify reads a file back, and compares its values with those written.
func verify(data []byte, groups []turbineRuns) {
	reader := parquet.NewGenericReader[any](bytes.NewReader(data))
	defer reader.Close()
	var got []float32
	rows := make([]parquet.Row, 16)
	for n := 1; n > 0; {
		n, _ = reader.ReadRows(rows)
		for _, row := range rows[:n] {
			for _, v := range row[len(labels):] {
				got = append(got, v.Float())
			}
		}
	}
	for _, g := range groups {
		for run := range sample.Runs(g.runs) {
			for i := range run.Sensors * run.Count {
				if len(got) == 0 || float64(got[0]) != run.Value(i%run.Count, i/run.Count) {
					log.Fatal("a file does not read back as written")
				}
				got = got[1:]
			}
		}
	}
}

// writeAll fills in the files of the snapshots, and checks the first of each. Only the
// writing is timed: the samples are in memory by then.
func writeAll(model *sim.Model, snapshots []*snapshot, f format) {
	var all sync.WaitGroup
	slots := make(chan struct{}, 6)
	for _, s := range snapshots {
		for i, file := range s.files {
			slots <- struct{}{}
			all.Go(func() {
				defer func() { <-slots }()
				var groups []turbineRuns
				for _, p := range file.places {
					groups = append(groups, turbineRuns{p, model.Turbine(p.farm, p.Turbine).AppendRuns(nil, p.Kind, s.scope[p])})
				}
				start := time.Now()
				file.data = f.encode(groups)
				if file.took = time.Since(start); i == 0 {
					verify(file.data, groups)
				}
			})
		}
	}
	all.Wait()
}
