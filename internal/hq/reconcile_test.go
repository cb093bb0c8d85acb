package hq_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

var today = records.Hello{Release: records.Release}

func (f *farm) doubted() map[records.AlertID]int {
	f.connect(f.r.any(), today)
	time.Sleep(time.Second)
	revs := map[records.AlertID]int{}
	for _, down := range f.forget() {
		maps.Copy(revs, down.Doubted)
	}
	return revs
}

func TestAFarmIsAskedAboutEndedAlertsThatMayHaveChanged(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule), r.connected(1)
		provisional, confirmed := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())
		provisional.Alert.Standing, provisional.Alert.Rev = records.Provisional, 3
		provisional.Alert.Cleared, confirmed.Alert.Cleared = sample.Now(), sample.Now()
		f.raise(provisional, confirmed)
		onlyProvisional := map[records.AlertID]int{provisional.Alert.ID(): 3}
		if got := f.doubted(); !maps.Equal(got, onlyProvisional) {
			r.Errorf("it asked about %v", got)
		}
		backup := r.backup()
		time.Sleep(time.Minute)
		r.restore(backup)
		if got := f.doubted(); len(got) != 2 {
			r.Errorf("after a restore, it asked about %v", got)
		}
		if got := f.doubted(); !maps.Equal(got, onlyProvisional) {
			r.Errorf("the next time, it asked about %v", got)
		}
	})
}

func TestAnAlertThatItsFarmHasForgottenEnds(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		rule, f := r.rule(oilRule), r.connected(1)
		active, cleared, pending, foreign := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now()), r.alert(rule, 1, 3, sample.Now()), r.alert(rule, 2, 1, sample.Now())
		active.Alert.Standing, pending.Alert.Snapshot = records.Provisional, ""
		f.raise(active, cleared, pending)
		r.connected(2).raise(foreign)
		r.check(r.any().Act(r.Context(), 1, []records.Action{{Alert: cleared.Alert.ID(), Clear: true, Ack: records.Ack{By: "ada", At: sample.Now()}}}))

		ids := []records.AlertID{active.Alert.ID(), cleared.Alert.ID(), pending.Alert.ID(), foreign.Alert.ID()}
		f.send(records.Up{Forgotten: ids})
		for i, want := range []string{"its farm no longer has it", "ada", "", ""} {
			if a := must.Get(r.any().Alert(r.Context(), ids[i])); a.ClearedBy != want || (a.Cleared == 0) != (want == "") || a.WaitsForFarm {
				r.Errorf("alert %d is %+v", i, a)
			}
		}
		if a := must.Get(r.any().Alert(r.Context(), ids[0])); a.Standing != records.Unjudged {
			r.Errorf("the provisional one is %+v", a)
		}
		if got := f.doubted(); len(got) != 0 {
			r.Errorf("it goes on asking about %v", got)
		}
	})
}

func TestAFarmGetsItsOffsetsBack(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.connected(1)
		f.send(records.Up{Offsets: []records.Clock{{Turbine: 1, Offset: sample.Hour, At: 20}, {Turbine: 2, Offset: sample.Hour, At: 20}}})
		f.send(records.Up{Offsets: []records.Clock{{Turbine: 1, Offset: sample.Minute, At: 10}, {Turbine: 2, At: 30}}})
		f.connect(r.any(), today)
		var got []sample.Time
		for _, clock := range f.awaitDown("the offsets", func(d *records.Down) bool { return d.Offsets != nil }).Offsets {
			got = append(got, clock.Offset)
		}
		if !slices.Equal(got, []sample.Time{sample.Hour, 0}) {
			r.Errorf("it got %v", got)
		}
	})
}

func TestAnAlertThatRetentionHasDeletedStaysDeleted(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule), r.connected(1)
		old := r.alert(rule, 1, 1, sample.Now())
		old.Alert.Cleared = sample.Now()
		f.send(records.Up{Alerts: []records.Alert{*old.Alert}, Pieces: r.pieces(old, 1, always)})
		f.awaitVerdict(old, records.Complete, 1, promptly)
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 1}))
		r.powerOff(r.machines...)
		time.Sleep(48 * time.Hour)
		r.boot(r.machines[0])
		r.witnessDate()
		time.Sleep(2 * time.Minute)
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 2}))

		backlog := r.alert(rule, 1, 2, old.Alert.Time)
		backlog.Alert.Cleared, old.Alert.Resent, old.Alert.Rev = old.Alert.Cleared, true, 1
		r.connected(1).raise(old, backlog)
		if all := must.Get(r.any().Alerts(r.Context(), model.Query{})); len(all) != 1 || all[0].ID() != backlog.Alert.ID() {
			r.Errorf("the alerts are %+v", all)
		}
	})
}
