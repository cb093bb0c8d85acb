package uplink

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestOldWindowByHandCostsOnlyWhatHeadquartersLacks(t *testing.T) {
	asked := cutOf("hand", 1, 0, 1)
	asked.Wants[0].ByHand = true
	d, window := drive(2*sample.Hour, nil, asked), plan.Window(t0)
	d.run(second)
	inquiry := d.inquiry()
	if len(d.sent) > 0 || !slices.Equal(inquiry, sample.Spans{window}) || d.inquiry() != nil {
		t.Fatalf("sent %v, and asked about %v", d.sent, inquiry)
	}
	have := records.Have{Group: sample.Group{Turbine: 1}, Spans: sample.Spans{{From: window.From, To: t0}}}
	d.learn(&records.Holdings{Of: inquiry, Have: []records.Have{have}})
	d.run(second)
	if sent, total := d.covered(); !slices.Equal(sent, sample.Spans{{From: t0, To: window.To}}) || total != plan.After || len(d.settle(d.now, nil)) != 1 {
		t.Errorf("sent %v", d.sent)
	}
}
