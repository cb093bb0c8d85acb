package uplink

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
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

func TestAlertDoesNotWaitForAPieceThatWasQueuedByHand(t *testing.T) {
	asked := cutOf("hand", 1, -10*second, 1)
	asked.Wants[0].ByHand = true
	d := drive(40*second, nil, asked)
	d.known = sample.Spans{{To: sample.Forever}}
	idle := func(satlink.Class, int64) int { return 0 }
	queued, _ := d.next(d.now, 1<<20, idle)
	d.pulled(queued[0], &records.Piece{Group: queued[0].group, Span: queued[0].span}, 0, d.now)

	d.setCuts(d.now, []*cut.Cut{asked, cutOf("alert", 1, 0, 1e8)}, func(*plan.Part) []sample.Group { return []sample.Group{{Turbine: 1}} })
	pulls, _ := d.next(d.now, 1<<20, idle)
	if len(pulls) != 1 || pulls[0].span != plan.Window(t0) || pulls[0].job.rank >= queued[0].job.rank {
		t.Errorf("want the alert's whole window, ahead of what is queued; got %+v", pulls)
	}
}
