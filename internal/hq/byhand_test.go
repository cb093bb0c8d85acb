package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// byHand returns the scope of a request for the streams that an alert has.
func byHand(number uint64, like *assemble.Scope) *assemble.Scope {
	asked := &records.ByHand{Number: number, Catalog: like.Catalog.Version, Window: like.Window, Parts: append([]plan.Part{{Farm: 1}}, like.Parts...)}
	return assemble.NewScope(new(asked.Alert(1, 1, sample.Now(), like.Alert.Time)), nil, like.Catalog)
}

func TestByHandGoesToTheFarmUntilItComesBackAndTellsNoWebhook(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, f := r.listen(api.HookEvents()...), r.connected(1)
		like := r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
		atHQ, atFarm := byHand(1, like), byHand(2, like)
		r.check(r.any().TakeSnapshot(r.Context(), *atHQ.Alert))
		for range 2 {
			f.awaitDown("the request", func(d *records.Down) bool { return len(d.ByHand) == 1 })
			f.forget()
		}
		f.raise(atHQ, atFarm)
		f.send(records.Up{Pieces: r.pieces(like, 1, like.Parts[0].Span)})
		f.awaitVerdict(atHQ, records.Complete, 1, time.Second)
		f.awaitVerdict(atFarm, records.Complete, 1, time.Second)
		f.forget()
		f.wait(30 * time.Second)
		for _, down := range f.forget() {
			if len(down.ByHand) > 0 {
				r.Error("the request still goes to the farm")
			}
		}
		if heard := append(hook.about(atHQ), hook.about(atFarm)...); len(heard) > 0 {
			r.Errorf("a webhook heard %+v", heard)
		}
	})
}

func TestAnInquiryGetsWhatIsStoredOfItsTimes(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, old := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-3*sample.Hour)
		f.send(records.Up{Pieces: r.pieces(old, 1, old.Window)})
		f.send(records.Up{Inquiry: sample.Spans{old.Window}})
		got := f.awaitDown("the holdings", func(d *records.Down) bool { return d.Holdings != nil }).Holdings
		if !got.Of.Covers(old.Window) || len(got.Have) != len(old.Groups()) || !got.Have[0].Spans.Covers(old.Window) {
			r.Errorf("got %+v", got)
		}
	})
}
