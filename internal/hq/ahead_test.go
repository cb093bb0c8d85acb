package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnAlertThatCameWhileTheClockWasAheadKeepsItsDeadline(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, scope := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now())
		f.raise(scope)
		r.check(r.any().DateAhead(scope.Alert.ID(), sample.Hour))
		f.wait(4 * time.Minute)
		f.noVerdict(scope)
		f.awaitVerdict(scope, records.Partial, 1, time.Minute)
	})
}

func TestARecordThatWasSavedWhileTheClockWasAheadIsRevised(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, scope := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
		f.raise(scope)
		f.awaitVerdict(scope, records.Partial, 1, 5*time.Minute)
		r.check(r.any().DateAhead(scope.Alert.ID(), sample.Hour))
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)[1:]})
		f.awaitVerdict(scope, records.Partial, 2, 30*time.Second)
	})
}
