package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestARecordWaitsForAnotherFarmsAnswer(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		rule := r.rule("read wind speed | critical if above 50 | snapshot only power from all farms")
		own, other := r.connected(1), r.connected(2)
		scope := r.alert(rule, 1, 1, sample.Now())
		own.raise(scope)
		own.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		other.send(records.Up{Pieces: r.pieces(scope, 2, always)})
		other.wait(20 * time.Second)
		other.forget()
		cut := other.awaitDown("a cut", func(d *records.Down) bool { return d.Relay != nil && len(d.Relay.Cuts) == 1 }).Relay.Cuts[0]
		for _, vain := range []records.CutAnswer{{ID: cut.ID, Rev: cut.Rev - 1}, {ID: cut.ID, Rev: cut.Rev, Open: cut.Parts}} {
			other.send(records.Up{Cuts: []records.CutAnswer{vain}})
			own.wait(time.Second)
			own.noVerdict(scope)
		}
		cut.Parts[0].Span = sample.Span{From: scope.Window.To, To: sample.Forever} // A gap in a later alert's window.
		other.send(records.Up{Cuts: []records.CutAnswer{{ID: cut.ID, Rev: cut.Rev, Open: cut.Parts[:1]}}})
		own.awaitVerdict(scope, records.Complete, 1, promptly)
	})
}

func TestARecordIsPartialWhileAnotherFarmDoubtsItsShare(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		rule := r.rule("read wind speed | critical if above 50 | snapshot only power from all farms")
		own, other := r.connected(1), r.connected(2)
		scope := r.alert(rule, 1, 1, sample.Now())
		own.raise(scope)
		own.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		other.send(records.Up{Pieces: r.pieces(scope, 2, always)})
		hasTheCut := func(d *records.Down) bool { return d.Relay != nil && len(d.Relay.Cuts) == 1 }
		cut := other.awaitDown("a cut", hasTheCut).Relay.Cuts[0]
		other.send(records.Up{Cuts: []records.CutAnswer{{ID: cut.ID, Rev: cut.Rev, Doubted: cut.Parts}}})
		own.awaitVerdict(scope, records.Partial, 1, 15*time.Second)
		other.wait(time.Minute)
		other.forget()
		other.awaitDown("the cut again", hasTheCut)
		other.send(records.Up{Cuts: []records.CutAnswer{{ID: cut.ID, Rev: cut.Rev}}})
		own.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}

func TestRelaysLeaveASlowLinkRoomForRules(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		rule := r.rule("read wind speed | critical if above 50 | snapshot only power from all farms")
		asker, slow := r.connected(1), r.connected(2)
		slow.takeConfig()
		slow.pipe.tailTakes.Store(int64(3 * time.Second))
		asker.raise(r.alert(rule, 1, 1, sample.Now()))
		time.Sleep(time.Minute)
		slow.forget()
		r.rule(oilRule)
		if config := slow.takeConfig(); len(config.Rules) != 2 {
			t.Errorf("it got %d rules", len(config.Rules))
		}
	})
}
