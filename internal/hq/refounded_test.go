package hq_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) awaitCut(snapshot string) {
	f.r.Helper()
	f.awaitDown("the cut of "+snapshot, func(d *records.Down) bool {
		return d.Relay != nil && slices.ContainsFunc(d.Relay.Cuts, func(c records.Cut) bool { return c.ID == snapshot })
	})
}

func TestARestoreAsksAgainForSamplesThatItHasLost(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule), r.connected(1)
		collecting := r.alert(rule, 1, 1, sample.Now())
		f.raise(collecting)
		backup := r.backup()
		f.wait(time.Minute)
		r.restore(backup)

		f.connect(r.any(), records.Hello{})
		f.awaitCut(collecting.Alert.Snapshot)
		later := r.alert(rule, 1, 2, sample.Now()-10*sample.Second)
		later.Alert.Resent = true
		f.raise(later)
		f.awaitCut(later.Alert.Snapshot)
	})
}

func TestANewLedgerLeavesASilenceItsReason(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.farm(1)
		f.connect(r.any(), records.Hello{Config: r.any().Config().Version})
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: r.any().Config().Version}})
		pieces := r.pieces(scope, 1, always)
		g, span := pieces[0].Group, pieces[0].Span
		silence, away := sample.Span{From: span.From, To: scope.Alert.Time}, sample.Span{From: scope.Alert.Time, To: span.To}
		pieces[0] = records.Piece{Group: g, Span: span, Gaps: []records.Gap{
			{Span: silence, Reason: records.SourceSilent, Open: true}, {Span: away, Reason: records.EdgesAway, Open: true},
		}}
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: pieces})
		f.wait(5 * time.Minute)

		f.connect(r.any(), records.Hello{})
		f.awaitCut(scope.Alert.Snapshot)
		f.send(records.Up{Pieces: []records.Piece{{Group: g, Span: span, Gaps: []records.Gap{{Span: span, Reason: records.CopiesLost}}}}})
		f.wait(time.Minute)
		missing := r.picture(r.any(), scope, 0).Missing
		for span, reason := range map[sample.Span]records.Reason{silence: records.SourceSilent, away: records.CopiesLost} {
			if !slices.ContainsFunc(missing, func(m assemble.Missing) bool { return m.Span == span && m.Reason == reason && !m.Open }) {
				r.Errorf("no final %s among %+v", reason, missing)
			}
		}
	})
}

func TestAPendingAlertThatItsFarmDeclinesGetsASnapshot(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		id := scope.Alert.ID()
		scope.Alert.Snapshot = ""
		f.raise(scope)
		f.send(records.Up{Declined: []records.AlertID{id}})
		adopted := must.Get(r.any().Alert(r.Context(), id))
		if adopted.Snapshot == "" || adopted.Cleared == 0 {
			r.Fatalf("it is %+v", adopted)
		}
		f.awaitCut(adopted.Snapshot)
		f.send(records.Up{Declined: []records.AlertID{id}, Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, time.Minute)
		if got := must.Get(r.any().Alert(r.Context(), id)); got.Snapshot != adopted.Snapshot || got.Cleared != adopted.Cleared {
			r.Errorf("it has become %+v", got)
		}
	})
}

// After a disk image, a farm that runs no configuration doesn't show that the rule is to be had, so the alert first gets an empty record.
func TestAFarmGivesBackTheRuleThatARestoreHasLost(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		goBack := keep()
		lost, last := r.rule(oilRule), 1
		goBack()
		f, scope := r.farm(1), r.alert(lost, 1, 1, sample.Now())
		f.connect(r.any(), records.Hello{Release: records.Release})
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		if r.any().Config().Floor == 0 {
			f.awaitVerdict(scope, records.Partial, 1, promptly)
			last++
		}
		f.wait(9 * time.Second)
		for _, answer := range []records.Answer{{Rule: lost}, {Catalog: r.cat}} {
			answer.N = f.awaitDown("a question", func(d *records.Down) bool { return d.Ask != nil }).Ask.N
			f.send(records.Up{Answer: &answer})
		}
		f.awaitVerdict(scope, records.Complete, last, time.Minute)
		if _, err := r.any().Picture(r.Context(), scope.Alert.ID(), 1); r.served(r.picture(r.any(), scope, last)) == 0 || (err == nil) != (last == 1) {
			r.Errorf("the last revision has no samples, or an empty one has changed: %v", err)
		}
		if rules := r.any().Config().Rules; len(rules) > 0 {
			r.Errorf("these are in force: %+v", rules)
		}
	})
}

func TestAnAlertGetsNoEmptyRecordWhileItsFarmMayProveToBeAhead(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		goBack := keep()
		lost := r.rule(oilRule)
		ran := r.any().Config().Version
		goBack()
		f, scope := r.farm(1), r.alert(lost, 1, 1, sample.Now())
		f.connect(r.any(), records.Hello{Release: records.Release, Config: ran})
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.giveBack(lost)
		f.awaitVerdict(scope, records.Complete, 1, time.Minute)
	})
}

func TestARulesHistorySaysWhatARestoreMayHaveLost(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule := r.rule(oilRule)
		time.Sleep(time.Hour)
		began := sample.Now()
		r.connected(1).wait(time.Minute)
		saved, ended := r.backup(), sample.Now()
		time.Sleep(time.Hour)
		r.restore(saved)
		time.Sleep(time.Second)
		history := must.Get(r.any().RuleHistory(r.Context(), rule.ID))
		if lost := history[len(history)-1].LostAfter; lost < began || lost > ended {
			r.Errorf("it has lost what came after %v, and the backup is of %v", lost, ended)
		}
	})
}

func TestWhatALedgerLeftUnjudgedStaysListedUnderTheNext(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, span := r.rule(oilRule), sample.Span{From: sample.Now() - sample.Minute, To: sample.Now()}
		r.changeAccess([]string{"admin"})
		for _, unjudged := range []sample.Spans{{span}, nil} {
			f := r.farm(1)
			f.connect(r.any(), records.Hello{})
			f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: r.any().Config().Version, Rules: []records.RuleStatus{{Rule: rule.ID, Version: rule.Version, Unjudged: unjudged}}}})
		}
		if got := r.any().get("admin", api.Prefix+"/rules/1").Body.String(); !strings.Contains(got, `"unjudged"`) {
			r.Errorf("the rule is %s", got)
		}
	})
}

func TestAnAlertThatARestoreLostIsSaidToBeSavedThoughOnlyInPart(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, scope, f := r.listen(api.HookSnapshotSaved), r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		scope.Alert.Resent = true
		f.raise(scope)
		f.awaitVerdict(scope, records.Partial, 1, 6*time.Minute)
		if f.wait(20 * time.Second); len(hook.about(scope)) != 1 {
			r.Errorf("a webhook heard %+v", hook.about(scope))
		}
	})
}
