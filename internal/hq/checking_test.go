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
