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
	d.known = nil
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

func TestASpanThatTwoPullsHadIsNotSentAfterItIsSaved(t *testing.T) {
	asked := cutOf("hand", 1, 0, 1)
	asked.Wants[0].ByHand = true
	d := drive(40*second, nil, asked)
	d.known = sample.Spans{{To: sample.Forever}}
	slow, _ := d.next(d.now, 1<<20, func(satlink.Class, int64) int { return 0 })
	d.setCuts(d.now, []*cut.Cut{asked, cutOf("alert", 1, 0, 1)}, func(*plan.Part) []sample.Group { return []sample.Group{{Turbine: 1}} })
	d.run(second)
	d.failed(slow[0], d.now)
	d.run(5 * second)
	if _, total := d.covered(); total != plan.Window(t0).Len() {
		t.Errorf("sent %v", d.sent)
	}
}

func TestAReclaimedSpanStaysDoubted(t *testing.T) {
	asked, g := cutOf("hand", 1, 0, 1), sample.Group{Turbine: 1}
	asked.Wants[0].ByHand, asked.Wants[0].Edition, asked.Wants[0].Replaces = true, 5, true
	d := drive(40*second, []records.Have{{Group: g, Spans: sample.Spans{plan.Window(t0)}}}, asked)
	d.known = sample.Spans{{To: sample.Forever}}
	idle := func(satlink.Class, int64) int { return 0 }
	queued, _ := d.next(d.now, 1<<20, idle)
	d.pulled(queued[0], &records.Piece{Group: g, Span: queued[0].span}, 5, d.now)

	d.setCuts(d.now, []*cut.Cut{asked, cutOf("alert", 1, 0, 1)}, func(*plan.Part) []sample.Group { return []sample.Group{g} })
	if pulls, _ := d.next(d.now, 1<<20, idle); len(pulls) != 1 || !pulls[0].doubted {
		t.Errorf("headquarters must be asked first; got %+v", pulls)
	}
}

func TestASpanThatIsSavedWhileAnAlertPullsItCrossesOnlyForLateSamples(t *testing.T) {
	for edition, want := range map[uint64]sample.Time{0: 10 * second, 5: plan.Window(t0).Len()} {
		asked, alert, late, g := cutOf("hand", 1, -10*second, 1), cutOf("alert", 1, 0, 1), cutOf("late", 1, 0, 1), sample.Group{Turbine: 1}
		asked.Wants[0].ByHand, late.Wants[0].Edition, late.Wants[0].Replaces = true, edition, true
		d := drive(40*second, nil, asked)
		d.known = sample.Spans{{To: sample.Forever}}
		idle, groups := func(satlink.Class, int64) int { return 0 }, func(*plan.Part) []sample.Group { return []sample.Group{g} }
		queued, _ := d.next(d.now, 1<<20, idle)
		piece := &records.Piece{Group: g, Span: queued[0].span}
		d.pulled(queued[0], piece, 0, d.now)
		d.setCuts(d.now, []*cut.Cut{asked, alert}, groups)
		pulls, _ := d.next(d.now, 1<<20, idle)

		d.saved(piece, 0)
		d.setCuts(d.now, []*cut.Cut{asked, alert, late}, groups)
		if edition > 0 {
			d.failed(pulls[0], d.now)
		} else if !d.splitSaved(pulls[0], d.now) {
			t.Fatal("the saved part is sent again")
		}
		d.run(second)
		if sent, _ := d.covered(); sent.Len() != want {
			t.Errorf("in edition %d, sent %v", edition, d.sent)
		}
	}
}
