package export

import (
	"bytes"
	"compress/flate"
	"io"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAValueThatStandsAfterAGapIsShown(t *testing.T) {
	const table = "farm1-turbine1-on-change"
	j := scene(t, door)
	shown := func(f files) (rows int) { return strings.Count(f.text("csv/"+table+".csv"), "restated") }
	f := unpack(t, j, Options{Format: CSV})
	if r := f.verify(t); shown(f) != 2 || len(r.Problems) > 0 {
		t.Errorf("the CSV file is:\n%s\n%s", f.text("csv/"+table+".csv"), r)
	}

	var missing sample.Time
	for _, m := range j.Status.Picture.Missing {
		if m.Stream.Step == 0 {
			missing += spanOf(m.Span).Len()
		}
	}
	data, blank := unpack(t, j, Options{Format: COMTRADE})["comtrade/"+table+".dat"].Data, sample.Time(0)
	for row := 20; 12*row < len(data); row++ { // The first restatement comes within a second.
		if le.Uint32(data[12*row+8:])>>31 == 1 { // Only a missing value is negative.
			blank += 100 * sample.Millisecond
		}
	}
	if blank == 0 || blank > missing+sample.Second {
		t.Errorf("%v s are missing, and COMTRADE lacks %v s", missing.Seconds(), blank.Seconds())
	}

	// An export of version 1 has no such row, and still verifies.
	f.remakeCSV(1)
	if r := f.verify(t); shown(f) != 1 || len(r.Problems) > 0 {
		t.Errorf("version 1 is:\n%s\n%s", f.text("csv/"+table+".csv"), r)
	}
}

// remakeCSV makes the export one of an earlier version.
func (f files) remakeCSV(version int) {
	f.forge(func(m *Manifest) { m.Version = version })
	e, b := f.open(), &bundle{}
	for i := range e.Tables {
		writeCSV(b, must.Get(e.sheet(&e.Tables[i])))
	}
	for _, made := range b.entries {
		f.put(made.Name, string(must.Get(io.ReadAll(flate.NewReader(bytes.NewReader(made.body))))))
	}
	f.forge(func(*Manifest) {})
}
