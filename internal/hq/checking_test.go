package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestARecordIsPartialAtItsDeadlineIfItsFarmStillOwesLateSamples(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, scope := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		scope.Alert.Checking = true
		f.raise(scope)
		f.wait(3 * time.Minute)
		f.noVerdict(scope)
		f.awaitVerdict(scope, records.Partial, 1, 2*time.Minute)
		scope.Alert.Checking, scope.Alert.Rev = false, scope.Alert.Rev+1
		f.raise(scope)
		f.awaitVerdict(scope, records.Complete, 2, time.Second)
	})
}

func TestASnapshotByHandOfASavedTimeWaitsForItsFarmsWord(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, saved := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Hour)
		f.send(records.Up{Pieces: r.pieces(saved, 1, always)})
		asked := byHand(1, saved)
		r.check(r.any().TakeSnapshot(r.Context(), *asked.Alert))
		f.wait(10 * time.Second)
		f.noVerdict(asked)
		f.raise(asked)
		f.awaitVerdict(asked, records.Complete, 1, time.Second)
	})
}

// A move's pieces cross one by one. A revision between two of them would lack the samples that had left one and not yet come in the other.
func TestACompleteRecordIsRevisedOnlyOnceAllLateSamplesHaveCrossed(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), 60*sample.Second)
		f.ship(1, r.pieces(scope, 1, always)...)
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		changed, _ := r.causes(scope, scope.Window.To-sample.Second)
		scope.Alert.Checking, scope.Alert.Rev = true, scope.Alert.Rev+1
		f.raise(scope)
		f.ship(2, changed)
		f.stays(scope, 1)
		scope.Alert.Checking, scope.Alert.Rev = false, scope.Alert.Rev+1
		f.raise(scope)
		f.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}
