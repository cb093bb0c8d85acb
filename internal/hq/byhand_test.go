package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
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

func TestRetentionSparesWhatIsAskedForWhileItDeletes(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, old := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
		old.Alert.Cleared = sample.Now()
		f.raise(old)
		f.send(records.Up{Pieces: r.pieces(old, 1, always)})
		f.awaitVerdict(old, records.Complete, 1, promptly)
		count := r.served(r.picture(r.any(), old, 1))
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 1}))
		r.powerOff(r.machines...)
		time.Sleep(48 * time.Hour)
		r.boot(r.machines[0])
		r.witnessDate()

		// The request comes while the old alert's deletion is being synced, so after the sweep has listed what to keep.
		r.any().disk.Slow(400 * time.Millisecond)
		time.Sleep(time.Minute + 200*time.Millisecond)
		asked := byHand(1, old)
		r.check(r.any().TakeSnapshot(r.Context(), *asked.Alert))
		time.Sleep(time.Minute)
		if _, err := r.any().Alert(r.Context(), old.Alert.ID()); err == nil {
			r.Error("the old alert is kept")
		}
		if p := r.picture(r.any(), asked, 0); !p.Complete() || r.served(p) != count {
			r.Errorf("it has %d samples of %d, and lacks %+v", r.served(p), count, p.Missing)
		}
	})
}
