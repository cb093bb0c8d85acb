package ingest

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestTimesRiseAcrossWholeAndPartRuns(t *testing.T) {
	type run struct{ first, sensors, at int }
	for _, c := range []struct {
		runs  []run
		rises bool
	}{
		{[]run{{0, 3, 10}, {0, 3, 11}}, true},
		{[]run{{0, 3, 10}, {0, 3, 10}}, false},
		{[]run{{0, 3, 10}, {1, 1, 10}}, false},
		{[]run{{1, 1, 10}, {0, 3, 10}}, false},
		{[]run{{1, 1, 10}, {1, 2, 10}}, false},
		{[]run{{1, 1, 20}, {0, 1, 10}, {0, 3, 15}}, false},
		{[]run{{1, 2, 20}, {0, 1, 10}, {0, 3, 21}, {2, 1, 22}}, true},
	} {
		var check checker
		check.setKinds([]catalog.Kind{{Count: 3}})
		b := batchproto.Batch{Span: sample.Span{From: 1, To: 100}}
		for _, r := range c.runs {
			b.Runs = (&sample.Run{First: r.first, Sensors: r.sensors, Count: 1, Start: sample.Time(r.at), Values: make([]byte, 4*r.sensors)}).Append(b.Runs)
		}
		if _, err := check.check(&b, 100); (err == nil) != c.rises {
			t.Errorf("%v: %v", c.runs, err)
		}
	}
}

// FuzzBatch holds whatever the checker accepts to the promises of Batch, the slow way.
func FuzzBatch(f *testing.F) {
	even := sample.Run{Kind: 0, First: 1, Sensors: 2, Count: 2, Start: 110, Step: 10, Values: make([]byte, 16)}
	uneven := sample.Run{Kind: 1, Sensors: 1, Count: 1, Times: []byte{150, 7: 0}, Wide: true, Values: make([]byte, 8), Quality: []byte{1}}
	f.Add(batchproto.Batch{Span: sample.Span{From: 100, To: 200}, Runs: uneven.Append(even.Append(nil))}.Append(nil)[5:])
	kinds, _ := Source{Turbine: 1, Components: []string{"gearbox", "pitch"}}.Kinds(catalog.Reference(1, 1), 1)
	f.Fuzz(func(t *testing.T, body []byte) {
		var c checker
		c.setKinds(kinds)
		b, err := batchproto.ParseBatch(append([]byte(nil), body...))
		if err != nil {
			return
		}
		if _, refusal := c.check(&b, sample.Forever); refusal != nil {
			return
		}
		latest := map[[2]int]sample.Time{}
		for r := range sample.Runs(b.Runs) {
			for sensor := r.First; sensor < r.First+r.Sensors; sensor++ {
				for _, p := range r.AppendPoints(nil, sensor) {
					key := [2]int{int(r.Kind), sensor}
					if !b.Span.Has(p.Time) || p.Time <= latest[key] || sensor >= len(c.kinds[r.Kind].each) {
						t.Fatalf("accepted %+v of %v in %v", p, key, b.Span)
					}
					latest[key] = p.Time
				}
			}
		}
	})
}
