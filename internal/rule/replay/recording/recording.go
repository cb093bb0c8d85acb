// Package recording reads a wide CSV file as one turbine's runs of samples: a column
// of times, and a column for each sensor.
//
// An empty cell is no sample, and one such as "nan" is a sample with no value.
// Memory does not grow with the file.
package recording

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Farm and Turbine are the ids of the recording's turbine in its catalogue.
const Farm, Turbine = 1, 1

// A batch has about batchCells cells, and at least fewestRows rows.
const batchCells, fewestRows = 1 << 16, 64

const mostWorkers = 8

// Recording is an open file.
type Recording struct {
	// Catalog has the kinds of the fleet's catalogue under the same ids, and then one
	// for each other column. Its only turbine has those that the file has, at the
	// rates of the file's first rows.
	Catalog *catalog.Catalog
	// Start is the time of the first row.
	Start sample.Time
	// Absolute says that times count from the Unix epoch, not from the file's own zero.
	Absolute bool
	// Text names the columns that hold no numbers, and so are not sensors. Unnamed has those with values and no heading.
	Text, Unnamed []string

	table   *csvfile.Reader
	clock   *csvfile.Clock
	columns []*column
	rows    []Row      // Of the batch that Next will return.
	cells   []string   // The batch's text, by row and then column.
	ready   chan error // Says that this batch has been read.
	last    Row
}

// Row is the place of one row of data.
type Row struct {
	Time   sample.Time
	Number int // Among the rows of data, from 1.
	Line   int // In the file, from 1.
}

// Batch is some consecutive rows. It never changes.
type Batch struct {
	Rows []Row
	Runs []sample.Run // At most one for each sensor, in float64.
}

type column struct {
	csvfile.Column
	index     int // In the file.
	qualities []csvfile.Qualities
	sensor    catalog.Sensor
	marks     []catalog.Kind // By which it knows a mark for "no value".
	fault     error          // It matters only if the column is read.

	seq           uint64
	times, values []byte
	firstTimes    []sample.Time // Of its samples, until two have shown its rate.
	lastTime      sample.Time
	slowSteps     int // How many of its last samples in a row came after the one before had gone stale.
}

// Open reads the first rows, to learn the columns and their rates. A column that is
// named as one of fleet's sensors, or by its tag, becomes that sensor.
func Open(in io.Reader, fleet *catalog.Catalog, o csvfile.Options) (*Recording, error) {
	t, err := csvfile.Open(in, o)
	if err != nil {
		return nil, err
	}
	r := &Recording{table: t, clock: t.Clock(), ready: make(chan error, 1)}
	qualities := t.Qualities(nil)
	isQuality := map[int]bool{}
	for _, columns := range qualities {
		for _, q := range columns {
			isQuality[q.Column] = true
		}
	}
	for i, c := range t.Columns {
		switch {
		case r.clock.Has(i) || t.Label(i) == "" || c.Text && isQuality[i]:
		case c.Name == "":
			r.Unnamed = append(r.Unnamed, t.Label(i))
		case c.Text:
			r.Text = append(r.Text, c.Heading)
		default:
			r.columns = append(r.columns, &column{Column: c, index: i, qualities: qualities[i]})
		}
	}
	if len(r.columns)+len(fleet.Kinds) > math.MaxUint16 {
		return nil, errors.New("the recording has too many columns")
	}
	if err := r.read(); err != nil {
		return nil, err
	}
	if len(r.rows) == 0 || len(r.columns) == 0 {
		return nil, errors.New("the recording has no samples: it needs a column of times, and a column of numbers for each sensor")
	}
	r.Start, r.Absolute, r.Catalog = r.rows[0].Time, r.clock.Absolute, describe(r.columns, r.rows, fleet)
	r.ready <- nil
	return r, nil
}

// Select leaves out every kind for which wanted is false, so that its cells cost
// little and may hold anything. Call it before Next.
func (r *Recording) Select(wanted func(sample.KindID) bool) {
	r.columns = slices.DeleteFunc(r.columns, func(c *column) bool { return !wanted(c.sensor.Kind) })
}

// Notes says which samples were left out for their quality. Call it once Next has returned io.EOF.
func (r *Recording) Notes() []string { return r.table.QualityNotes() }

// Next returns the next rows, or io.EOF. It then reads one batch ahead in the
// background.
func (r *Recording) Next() (*Batch, error) {
	err := <-r.ready
	if err == nil && len(r.rows) == 0 {
		err = io.EOF
	}
	b := &Batch{Rows: r.rows}
	isFirst := len(r.rows) > 0 && r.rows[0].Number == 1
	for _, c := range r.columns {
		kind := &r.Catalog.Kinds[c.sensor.Kind]
		if run := c.run(); run.Count > 0 {
			for i := range c.marks {
				c.marks[i].FlagNoValues(&run)
			}
			b.Runs, c.seq = append(b.Runs, run), c.seq+uint64(run.Count)
		}
		err = cmp.Or(err, c.fault, c.checkRate(kind, isFirst), c.checkPace(kind))
	}
	if err != nil {
		r.ready <- err
		return nil, err
	}
	go func() { r.ready <- r.read() }()
	return b, nil
}

func (r *Recording) read() error {
	rows := max(fewestRows, batchCells/len(r.table.Columns))
	r.cells = r.cells[:0]
	for r.rows = make([]Row, 0, rows); len(r.rows) < rows && r.table.Next(); {
		t, err := r.clock.Time()
		switch {
		case err != nil:
			return err
		case r.last.Number > 0 && t == r.last.Time:
			return r.table.Errorf(r.clock.Columns[0], "the time is the same as on line %d: each row needs a time of its own, so save the times with all their digits, and each turbine in a file of its own", r.last.Line)
		case r.last.Number > 0 && t < r.last.Time:
			return r.table.Errorf(r.clock.Columns[0], "the time is earlier than on line %d: sort the rows from oldest to newest", r.last.Line)
		}
		r.last = Row{t, r.last.Number + 1, r.table.Line()}
		r.rows = append(r.rows, r.last)
		for _, c := range r.columns {
			r.cells = append(r.cells, r.cell(c))
		}
	}
	// Turning text into numbers is most of the work, and columns don't depend on each other.
	var workers sync.WaitGroup
	n := min(len(r.columns), runtime.GOMAXPROCS(0), mostWorkers)
	for worker := range n {
		workers.Go(func() {
			for i := worker * len(r.columns) / n; i < (worker+1)*len(r.columns)/n; i++ {
				r.parse(i)
			}
		})
	}
	workers.Wait()
	return r.table.Err()
}

// cell returns a column's text in the current row. A sample that rules must ignore has no value.
func (r *Recording) cell(c *column) string {
	if isGood, err := r.table.IsGood(c.qualities); !isGood {
		c.fault = cmp.Or(c.fault, err)
		return "nan"
	}
	return r.table.Text(c.index)
}

// parse reads one column of the batch's cells.
func (r *Recording) parse(i int) {
	c, rows := r.columns[i], r.rows
	times, values := make([]byte, 0, 8*len(rows)), make([]byte, 0, 8*len(rows))
	for row := range rows {
		cell := r.cells[row*len(r.columns)+i]
		if cell == "" {
			continue
		}
		v, fault := r.table.Parse(c.index, cell)
		if fault != "" {
			c.fault = &csvfile.Error{Line: rows[row].Line, Column: c.Heading, Reason: fault}
			break
		}
		times = binary.LittleEndian.AppendUint64(times, uint64(rows[row].Time))
		values = binary.LittleEndian.AppendUint64(values, math.Float64bits(v))
	}
	c.times, c.values = times, values
}

func (c *column) run() sample.Run {
	run := sample.Run{
		Kind: c.sensor.Kind, First: c.sensor.Index, Sensors: 1, Count: len(c.values) / 8,
		Seq: c.seq, Times: c.times, Wide: true, Values: c.values,
	}
	if run.Count > 0 {
		run.Start = run.Time(0)
	}
	return run
}
