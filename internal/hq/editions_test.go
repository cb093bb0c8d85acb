package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func TestAnOldTimeByHandWaitsForTheFarmsCheck(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, old := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-30*sample.Hour)
		f.send(records.Up{Pieces: r.pieces(old, 1, always)})
		asked := byHand(1, old)
		r.check(r.any().TakeSnapshot(r.Context(), *asked.Alert))
		f.raise(asked)
		f.wait(10 * time.Second)
		f.noVerdict(asked)
		asked.Alert.Checking, asked.Alert.Rev = false, 1
		f.raise(asked)
		f.awaitVerdict(asked, records.Complete, 1, time.Second)
	})
}

func TestAnEditionWithFewerSamplesTakesNoneAway(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, scope := r.farm(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
		f.connect(r.any(), records.Hello{Release: records.Release})
		f.raise(scope)
		var first, second records.Up
		for _, piece := range r.pieces(scope, 1, always) {
			first.Pieces, first.Marks = append(first.Pieces, piece), append(first.Marks, snapshottest.Marked(piece, 1).Mark)
			piece.Data = nil
			second.Pieces, second.Marks = append(second.Pieces, piece), append(second.Marks, snapshottest.Marked(piece, 2).Mark)
		}
		f.send(first)
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		count := r.served(r.picture(r.any(), scope, 1))
		f.send(second)
		f.wait(time.Minute)
		if p := r.picture(r.any(), scope, 0); !p.Complete() || r.served(p) != count {
			r.Errorf("it has %d samples of %d, and lacks %+v", r.served(p), count, p.Missing)
		}
	})
}

func TestAFarmHearsOfARevisionThatItMissed(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, scope := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-sample.Minute)
		f.raise(scope)
		f.awaitVerdict(scope, records.Partial, 1, 5*time.Minute)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 2, promptly)
		next := r.farm(1)
		next.connect(r.any(), records.Hello{Oldest: scope.Alert.Time})
		next.awaitVerdict(scope, records.Complete, 2, promptly)

		r.check(r.any().UnlistRevised(r.Context(), scope.Alert.ID()))
		r.farm(1).connect(r.any(), records.Hello{Release: records.OldestPeer})
		time.Sleep(time.Second)
		upgraded := r.farm(1)
		upgraded.connect(r.any(), records.Hello{Oldest: scope.Alert.Time})
		upgraded.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}

func TestAnOldTimeByHandIsPartialUntilTheFarmHasCheckedIt(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, old := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now()-30*sample.Hour)
		f.send(records.Up{Pieces: r.pieces(old, 1, always)})
		asked := byHand(1, old)
		r.check(r.any().TakeSnapshot(r.Context(), *asked.Alert))
		f.awaitVerdict(asked, records.Partial, 1, 5*time.Minute)
		f.raise(asked)
		f.wait(time.Hour)
		asked.Alert.Checking, asked.Alert.Rev = false, 1
		f.raise(asked)
		f.awaitVerdict(asked, records.Complete, 2, time.Second)
		first, second := r.picture(r.any(), asked, 1), r.picture(r.any(), asked, 2)
		if len(first.Missing) != len(asked.Groups()) || first.Missing[0].Reason != assemble.NotChecked || !first.Missing[0].Open {
			r.Errorf("the first revision lacks %+v", first.Missing)
		}
		if !second.Complete() || r.served(first) != r.served(second) {
			r.Errorf("the first has %d samples. The second has %d, and lacks %+v", r.served(first), r.served(second), second.Missing)
		}
	})
}
