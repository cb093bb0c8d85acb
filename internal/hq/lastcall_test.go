package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestARecordIsOnTimeHoweverLongItsStepsWait(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope := r.alert(r.rule(gearboxRule), 1, 2, sample.Now())
		f := r.connected(1)
		f.raise(scope)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.wait(40 * time.Second)
		leave, err := r.any().OccupyJudges(r.Context())
		r.check(err)
		f.seal(scope, scope.Window.To)
		f.wait(250 * time.Second)
		f.noVerdict(scope)
		f.wait(8 * time.Second)
		f.awaitVerdict(scope, records.Partial, 1, 0)
		first := r.picture(r.any(), scope, 1)
		raw := r.served(first)
		if reasons(first) != "not_checked" || raw == 0 {
			r.Errorf("it serves %d samples, and lacks %+v", raw, first.Missing)
		}

		f.wait(time.Minute)
		leave()
		f.awaitVerdict(scope, records.Complete, 2, promptly)
		second := r.picture(r.any(), scope, 2)
		if steps := second.DerivedStreams(); r.served(second) <= raw || len(first.Missing) != len(steps) || first.Missing[0].Span != steps[0].Span {
			r.Errorf("it lacked %+v, and now has the steps %+v", first.Missing, steps)
		}
	})
}

func TestARecordThatWentUncheckedIsRevisedThoughNothingMoreComes(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope := r.alert(r.rule(oilRule), 1, 2, sample.Now())
		scope.Alert.Standing = records.Confirmed
		f := r.connected(1)
		f.raise(scope)
		f.wait(40 * time.Second)
		leave, err := r.any().OccupyJudges(r.Context())
		r.check(err)
		f.wait(258 * time.Second)
		f.awaitVerdict(scope, records.Partial, 1, 0)
		leave()
		f.wait(time.Minute)
		f.awaitVerdict(scope, records.Partial, 2, 0)
		first, second := reasons(r.picture(r.any(), scope, 1)), reasons(r.picture(r.any(), scope, 2))
		if first != "not_arrived not_checked" || second != "not_arrived" {
			r.Errorf("its reasons were %q, and are %q", first, second)
		}
	})
}
