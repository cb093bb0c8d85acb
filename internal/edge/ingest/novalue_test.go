package ingest

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestABatchsMarkForNoValueIsABadSample(t *testing.T) {
	check := checker{rows: []catalog.Kind{{Count: 2, Min: -50, Max: 200}}}
	check.setKinds(check.rows)
	b := batchproto.Batch{Span: sample.Span{From: 1, To: 100}}
	for i, values := range [][2]float32{{120, 201}, {-3276.8, 120}, {120, 120}, {120, -9999}, {120, 120}} {
		r := sample.Run{Sensors: 2, Count: 1, Start: sample.Time(10 + i)}
		for _, v := range values {
			r.Values = binary.LittleEndian.AppendUint32(r.Values, math.Float32bits(v))
		}
		if i == 3 {
			r.Quality = []byte{byte(sample.Uncertain), byte(sample.Restated)}
		}
		b.Runs = r.Append(b.Runs)
	}
	if _, err := check.check(&b, 100); err != nil {
		t.Fatal(err)
	}
	got := ""
	for runs := b.Runs; len(runs) > 0; {
		var r sample.Run
		runs = runs[must.Get(r.Parse(runs)):]
		got += fmt.Sprintf("%.5g/%d %.5g/%d, ", r.Value(0, 0), r.QualityAt(0, 0), r.Value(0, 1), r.QualityAt(0, 1))
	}
	if want := "120/0 201/0, -3276.8/1 120/0, 120/0 120/0, 120/2 -9999/5, 120/0 120/0, "; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
