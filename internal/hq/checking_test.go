package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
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

// Rules judge samples at once, so a farm seals again over those whose times are in doubt, and holds back their pieces.
func TestACompleteRecordIsNotRevisedForSealsOverSamplesInDoubt(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.sealedInDoubt()
		f.stays(scope, 1)
		scope.Alert.Checking, scope.Alert.Rev = false, scope.Alert.Rev+1
		f.raise(scope)
		f.wait(grace / 2)
		_, asBefore := r.causes(scope)
		r.judge(scope, 3, asBefore)
		f.raise(scope)
		f.stays(scope, 1)
	})
}

func TestACompleteRecordTurnsPartialIfItsFarmsCheckNeverEnds(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.sealedInDoubt()
		f.wait(4 * time.Minute)
		f.awaitVerdict(scope, records.Partial, 2, promptly)
	})
}

// sealedInDoubt gives an alert a complete record, and then seals of other samples, which its farm is checking.
func (f *farm) sealedInDoubt() *assemble.Scope {
	scope := f.judged(f.r.rule(meanRule), sample.Minute)
	f.ship(1, f.r.pieces(scope, 1, always)...)
	f.awaitVerdict(scope, records.Complete, 1, promptly)
	_, misplaced := f.r.causes(scope, scope.Window.To-sample.Second)
	f.r.judge(scope, 2, misplaced)
	scope.Alert.Checking = true
	f.raise(scope)
	return scope
}

func TestARevisionWaitsForAsLongAsItsFarmMayHoldPiecesBack(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, scope := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
		f.raise(scope)
		f.awaitVerdict(scope, records.Partial, 1, 5*time.Minute)
		scope.Alert.Checking, scope.Alert.Rev = true, scope.Alert.Rev+1
		f.raise(scope)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.wait(time.Duration(records.LongestHold) + 30*time.Second)
		scope.Alert.Checking, scope.Alert.Rev = false, scope.Alert.Rev+1
		f.raise(scope)
		f.awaitVerdict(scope, records.Complete, 2, time.Second)
	})
}
