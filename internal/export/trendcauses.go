package export

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/trend"
)

// trendsFile has the causes of an alert on trends. They are exact, and the same in every format.
const trendsFile = "trends.csv"

func writeTrendCauses(w io.Writer, pic *assemble.Picture) {
	l := newLines(w, Options{Format: CSV})
	l.text("stream", "turbine", "sensor", "unit", "time", "mean", "min", "max", "deviation")
	l.end()
	for _, c := range pic.Trends() {
		kind, id := &pic.Catalog.Kinds[c.Key.Kind], publicID(assemble.StreamID{Farm: pic.Alert.Farm, Key: c.Key}).String()
		for p := c.From; int(p-c.From) < len(c.Mean); p++ {
			l.text(id, strconv.Itoa(c.Key.Turbine), kind.SensorName(c.Key.Sensor-1), kind.Unit)
			l.time(api.Time(p.Start()))
			s := c.Stat(p)
			for _, v := range [...]float32{s.Mean, s.Min, s.Max, s.Deviation} {
				if s.Count == 0 || math.IsNaN(float64(v)) {
					l.empty()
				} else {
					l.number(float64(v), false)
				}
			}
			l.end()
		}
	}
}

func (e *Export) readTrendCauses() (columns []ontrends.Column, err error) {
	var file bytes.Buffer
	if err := e.check(&file, trendsFile); err != nil {
		return nil, err
	}
	in := csv.NewReader(&file)
	in.FieldsPerRecord, in.ReuseRecord = 9, true
	for _, err = in.Read(); err == nil; {
		var cells []string
		if cells, err = in.Read(); err == nil {
			columns, err = addTrendCause(columns, cells)
		}
	}
	if errors.Is(err, io.EOF) {
		return columns, nil
	}
	return nil, fmt.Errorf("%s: %w", trendsFile, err)
}

func addTrendCause(columns []ontrends.Column, cells []string) ([]ontrends.Column, error) {
	var id api.Stream
	start, err := time.Parse(time.RFC3339, cells[4])
	err = errors.Join(err, id.UnmarshalText([]byte(cells[0])))
	key, period := keyOf(id.Key), trend.PeriodOf(sample.Time(start.UnixNano()))
	if len(columns) == 0 || columns[len(columns)-1].Key != key {
		columns = append(columns, ontrends.Column{Key: key, From: period})
	}
	c := &columns[len(columns)-1]
	if int(period-c.From) != len(c.Mean) {
		err = errors.Join(err, fmt.Errorf("%s is out of order at %s", id, cells[4]))
	}
	for i, list := range [...]*[]float32{&c.Mean, &c.Min, &c.Max, &c.Deviation} {
		v, bad := math.NaN(), error(nil)
		if cells[5+i] != "" {
			v, bad = strconv.ParseFloat(cells[5+i], 32)
		}
		*list, err = append(*list, float32(v)), errors.Join(err, bad)
	}
	return columns, err
}

// checkTrends calculates the value of an alert on trends again.
func (c *causeCheck) checkTrends(r *Report) error {
	recorded := c.export.Picture.Provenance.RecomputedValue
	if _, isListed := c.export.listed[trendsFile]; !isListed || recorded == nil {
		r.note("The alert's value was NOT recomputed: its record doesn't have the ten-minute values that gave it.")
		return nil
	}
	columns, err := c.export.readTrendCauses()
	if err != nil {
		return err
	}
	job := ontrends.Job{Condition: &c.Rule.Plan.Condition, Catalog: c.Catalog, Farm: c.Alert.Farm, Source: ontrends.SourceOf(columns)}
	value, err := job.Recompute(c.Alert.Key, c.Alert.Time, float64(*recorded))
	if value != float64(*recorded) {
		r.problem("%s gives the alert the value %v, and its record says %v", trendsFile, value, float64(*recorded))
	} else {
		r.note("The alert's value was recomputed bit for bit from %s.", trendsFile)
	}
	return err
}
