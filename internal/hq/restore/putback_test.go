package restore

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAFarmCountsAsPutBackOnlyIfEveryCopyWas(t *testing.T) {
	type logs = []*records.LogHealth
	stopped := func(born, from, to sample.Time) *records.LogHealth {
		return &records.LogHealth{Born: born, Synced: from, Stops: sample.Spans{{From: from, To: to}}}
	}
	atWork, restarted, old := &records.LogHealth{Born: 1, Synced: 50}, stopped(1, 50, 70), stopped(1, 20, 70)
	setBack := &records.LogHealth{Born: 1, Synced: 60, Stops: restarted.Stops}
	for name, c := range map[string]struct {
		said []logs
		want sample.Span
	}{
		"one edge restarts":            {[]logs{{atWork}, {restarted}}, sample.Span{}},
		"its clock is then set back":   {[]logs{{atWork}, {restarted}, {setBack}, {setBack}}, sample.Span{}},
		"it is put back":               {[]logs{{atWork}, {old}, {old}}, sample.Span{From: 20, To: 70}},
		"it has a new disk":            {[]logs{{atWork}, {stopped(70, 0, 70)}}, sample.Span{}},
		"one of three is put back":     {[]logs{{atWork, atWork, atWork}, {old, restarted, nil}}, sample.Span{}},
		"two are, and report in turn":  {[]logs{{atWork, atWork, atWork}, {old, nil, nil}, {nil, stopped(1, 25, 80), nil}}, sample.Span{From: 25, To: 70}},
		"the farm has seen to the one": {[]logs{{atWork, atWork}, {old, atWork}, {stopped(70, 20, 70), atWork}, {nil, old}}, sample.Span{}},
	} {
		var record index.Farm
		for _, said := range c.said {
			var health records.Health
			for i, log := range said {
				health.Edges = append(health.Edges, records.EdgeHealth{Name: fmt.Sprint(i), Log: log})
			}
			NotePutBack(&record, &health)
		}
		if record.PutBack != c.want {
			t.Errorf("%s: it has lost %v, want %v", name, record.PutBack, c.want)
		}
	}
}
