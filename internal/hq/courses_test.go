package hq_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestRetentionKeepsALinkedSnapshotJustAsLongAsOneOfItsAlerts(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f, now := r.rule(gearboxRule), r.connected(1), sample.Now()
		save := func(scope *assemble.Scope) *assemble.Scope {
			f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
			f.awaitVerdict(scope, records.Complete, 1, promptly)
			return scope
		}
		alert := func(turbine int, at sample.Time) *assemble.Scope {
			scope := r.alert(rule, 1, turbine, at)
			scope.Alert.Cleared = at + sample.Minute
			f.seal(scope, scope.Window.To)
			return save(scope)
		}
		link := func(number uint64, at sample.Time, of ...*assemble.Scope) *assemble.Scope {
			part := of[0].Parts[0]
			part.Span = plan.Window(at)
			asked := records.ByHand{Number: number, By: records.ByWindsnap, Reason: records.OfOnset, Catalog: of[0].Catalog.Version, Window: part.Span, Parts: []plan.Part{{Farm: 1}, part}}
			linked := asked.Alert(1, part.Turbines[0], now, at)
			up := records.Up{Alerts: []records.Alert{linked}}
			for _, scope := range of {
				up.Courses = append(up.Courses, records.Course{Alert: scope.Alert.ID(), Rev: now, Links: []records.Link{{Reason: records.OfOnset, Time: at, To: linked.ID()}}})
			}
			f.send(up)
			return save(assemble.NewScope(&linked, nil, of[0].Catalog))
		}
		held, fellow, expired := alert(1, now-sample.Hour), alert(2, now-sample.Hour), alert(3, now-3*sample.Hour)
		shared := link(1, now-2*sample.Hour, held, fellow)
		link(2, now-4*sample.Hour, expired)
		count := r.served(r.picture(r.any(), shared, 1))
		review := func(isHeld bool) {
			r.check(r.any().Review(r.Context(), []records.AlertID{held.Alert.ID()}, func(model.Review) (model.Review, error) { return model.Review{Hold: isHeld}, nil }))
		}
		leftAfter := func(days time.Duration) (ids []records.AlertID) {
			r.powerOff(r.machines...)
			time.Sleep(days * 24 * time.Hour)
			r.boot(r.machines[0])
			r.witnessDate()
			time.Sleep(2 * time.Minute)
			alerts, _ := r.any().Alerts(r.Context(), model.Query{})
			linked, _ := r.any().Alerts(r.Context(), model.Query{ByHand: true})
			for _, a := range slices.Concat(alerts, linked) {
				ids = append(ids, a.ID())
			}
			return ids
		}

		review(true)
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 30}))
		if left := leftAfter(40); !slices.Equal(left, []records.AlertID{held.Alert.ID(), shared.Alert.ID()}) {
			r.Fatalf("%v are left, want the held alert and its linked snapshot", left)
		}
		if p := r.picture(r.any(), shared, 1); count == 0 || r.served(p) != count {
			r.Errorf("the linked snapshot has %d samples of %d", r.served(p), count)
		}
		review(false)
		if left := leftAfter(1); len(left) > 0 {
			r.Errorf("with no hold, %v are left", left)
		}
	})
}
