package state

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	second = sample.Second
	t0     = 1000 * second
)

var live = Member{Role: Live, Boot: 1}

// ledger applies every command twice, and to a state that has been through a snapshot.
type ledger struct {
	*State
	t     *testing.T
	index uint64
	key   plan.Key
}

func newLedger(t *testing.T) *ledger {
	cat := catalog.Reference(1, 2)
	rule := lang.Check("read nacelle temp | alert if above 70 | snapshot power from whole farm", cat, nil).Plan
	l := &ledger{State: New(1), t: t, key: plan.Key{Turbine: 1, Kind: rule.Read[0].Kind, Sensor: 1}}
	l.apply(0, Command{
		View:   &ViewChange{Edges: map[string]Member{"a": live}, Incarnation: "x"},
		Config: &records.Config{Version: 1, Catalog: cat, Rules: []records.Rule{{ID: 1, Version: 1, Catalog: cat.Version, Plan: *rule}}},
	})
	return l
}

func (l *ledger) apply(at sample.Time, c Command) {
	l.t.Helper()
	c.Now, l.index = t0+at, l.index+2
	l.Apply(l.index-1, &c)
	once := records.Marshal(l.State)
	l.State = &State{}
	if err := records.Unmarshal(once, l.State); err != nil {
		l.t.Fatal(err)
	}
	if l.Apply(l.index, &c); !bytes.Equal(once, records.Marshal(l.State)) {
		l.t.Fatalf("applying %+v again changes the state", c)
	}
}

func (l *ledger) report(as Member, at sample.Time, e Event) {
	l.t.Helper()
	e.Watch, e.Key, e.Time = 1, l.key, t0+at
	l.apply(at, Command{Progress: &Progress{Edge: "a", As: as, Events: []Event{e}}})
}

func (l *ledger) wantAlerts(what string, n int) {
	l.t.Helper()
	if len(l.Alerts) != n {
		l.t.Fatalf("%s: %d alerts, want %d", what, len(l.Alerts), n)
	}
}

func TestOneAlertAnEpisode(t *testing.T) {
	l, fenced := newLedger(t), Member{Role: Live, Boot: 2}
	l.report(fenced, second, Event{Raise: plan.Alert})
	l.wantAlerts("from a fenced edge", 0)
	l.report(live, 2*second, Event{Raise: plan.Alert})
	l.report(live, 3*second, Event{Raise: plan.Alert})
	l.wantAlerts("raised again in its episode", 1)
	l.report(live, 4*second, Event{Clear: true})
	l.report(live, 3*second, Event{Raise: plan.Alert})
	l.wantAlerts("replayed after it cleared", 1)
	l.report(live, 5*second, Event{Raise: plan.Alert})
	l.wantAlerts("a new episode", 2)
	l.report(fenced, 6*second, Event{Raise: plan.Alert, Shown: true})
	l.wantAlerts("shown by a fenced edge", 3)
}

func TestAWaiverFromBeforeAClearByHandHidesNoAlert(t *testing.T) {
	l := newLedger(t)
	l.report(live, second, Event{Raise: plan.Critical})
	l.apply(5*second, Command{Actions: []records.Action{{Alert: l.Order[0], Clear: true}}})
	l.apply(6*second, Command{Progress: &Progress{Edge: "a", As: live, Waivers: []Waiver{{Watch: 1, Turbine: 1, Through: t0 + 6*second}}}})
	l.report(live, 5*second+plan.Tick, Event{Raise: plan.Critical, Shown: true})
	if l.wantAlerts("still beyond its limit", 2); l.Alerts[l.Order[1]].Cleared != 0 {
		t.Error("the new alert is not active")
	}
}

func TestAClearByHandLeavesAGraverAlertThatCameLater(t *testing.T) {
	l := newLedger(t)
	l.report(live, second, Event{Raise: plan.Warn})
	l.report(live, 2*second, Event{Raise: plan.Critical})
	warning, critical := l.Order[0], l.Order[1]
	l.apply(5*second, Command{Actions: []records.Action{{Alert: warning, Clear: true, Ack: records.Ack{By: "ada", Note: "probe"}}}})
	if got := l.Alerts[warning]; got.ClearedBy != "ada" || len(got.Notes()) != 1 {
		t.Errorf("the warning is %+v", got)
	}
	if l.Alerts[critical].Cleared != 0 {
		t.Fatal("the warning's clear ended the critical alert")
	}
	l.report(live, 6*second, Event{Clear: true})
	if l.Alerts[critical].Cleared == 0 || l.Alerts[warning].ClearedBy != "ada" {
		t.Errorf("after the value recovered: %+v and %+v", l.Alerts[warning], l.Alerts[critical])
	}
}

func TestNoNoteIsLostInAnyOrder(t *testing.T) {
	actions := []records.Action{
		{Ack: records.Ack{By: "ada", Note: "crew sent", At: 1}},
		{Ack: records.Ack{By: "bo", Note: "crew is late", At: 2}},
		{Clear: true, Ack: records.Ack{By: "cy", Note: "fixed", At: 3}},
		{Clear: true, Ack: records.Ack{By: "di", Note: "checked", At: 4}},
	}
	for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {1, 3, 0, 2}} {
		l := newLedger(t)
		l.report(live, second, Event{Raise: plan.Alert})
		for _, i := range order {
			actions[i].Alert = l.Order[0]
			l.apply(5*second, Command{Actions: actions[i : i+1]})
		}
		if alert := l.Alerts[l.Order[0]]; !slices.Equal(alert.Notes(), actions) || alert.Ack.By != "ada" {
			t.Errorf("in the order %v, %s acknowledged it, and its notes are %+v", order, alert.Ack.By, alert.Notes())
		}
	}
}

func TestSealsDescribeTheInputThatRaisedTheAlert(t *testing.T) {
	skip := func(turbine int, from, to sample.Time) records.Skip {
		return records.Skip{Group: sample.Group{Turbine: turbine}, Span: sample.Span{From: t0 + from*second, To: t0 + to*second}}
	}
	alert := &Alert{Alert: records.Alert{Time: t0 + 10*second}, Skips: []records.Skip{skip(1, 5, 10)}}
	for name, c := range map[string]struct {
		sealed, want []records.Skip
		rebuilt      bool
	}{
		"the same task":    {[]records.Skip{skip(1, 5, 20), skip(2, 12, 13)}, []records.Skip{skip(1, 5, 20), skip(2, 12, 13)}, false},
		"a replay of more": {nil, alert.Skips, true},
		"a replay of less": {[]records.Skip{skip(1, 5, 10), skip(2, 0, 20)}, []records.Skip{skip(1, 5, 10), skip(2, 10, 20)}, true},
	} {
		got := alert.asRaised([]records.Seal{{Through: t0 + 40*second, Skips: c.sealed}})[0]
		if got.Rebuilt != c.rebuilt || !slices.Equal(got.Skips, c.want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestShownAlertOutlivesItsRule(t *testing.T) {
	l, away := newLedger(t), Member{Role: Down}
	l.apply(second, Command{View: &ViewChange{Epoch: 1, Edges: map[string]Member{"a": live, "b": away}}})
	l.apply(10*second, Command{Config: &records.Config{Version: 2, Catalog: l.Catalog()}})
	waive := func(at sample.Time) {
		l.apply(at, Command{Progress: &Progress{Edge: "a", As: live, Waivers: []Waiver{
			{Watch: 1, Turbine: 1, Through: t0 + at}, {Watch: 1, Turbine: 2, Through: t0 + at},
		}}})
	}
	prune := func(at sample.Time) { l.Apply(256, &Command{Now: t0 + at, Progress: &Progress{}}) }
	waive(11 * second)
	prune(sample.Hour)
	if len(l.Watches) > 0 {
		t.Fatal("the removed rule still runs")
	}
	l.report(away, 5*second, Event{Raise: plan.Alert, Shown: true})
	l.wantAlerts("shown by an edge that was away", 1)
	if len(l.Cuts) != 1 || l.Watches[1] == nil {
		t.Fatalf("%d cuts, and the watch is %v", len(l.Cuts), l.Watches[1])
	}
	if alert := l.Alerts[l.Order[0]]; alert.ClearedBy != ruleGone || alert.Cleared != t0+10*second {
		t.Errorf("it was cleared at %v s, because %q", (alert.Cleared - t0).Seconds(), alert.ClearedBy)
	}

	waive(2 * sample.Hour)
	l.apply(2*sample.Hour, Command{View: &ViewChange{Epoch: 2, Edges: map[string]Member{"a": live}}})
	prune(3 * sample.Hour)
	if len(l.Watches)+len(l.Lines)+len(l.Ended) > 0 {
		t.Errorf("%d watches, %d lines and %d ended watches are left", len(l.Watches), len(l.Lines), len(l.Ended))
	}
}

// An edge that is cut off hasn't heard of an edit that keeps the condition.
func TestShownAlertTakesTheVersionOfItsTime(t *testing.T) {
	l := newLedger(t)
	edited := l.Config.Rules[0]
	edited.Version++
	l.apply(10*second, Command{Config: &records.Config{Version: 2, Catalog: l.Catalog(), Rules: []records.Rule{edited}}})
	l.report(Member{Role: Down}, 15*second, Event{Raise: plan.Alert, Shown: true})
	l.apply(16*second, Command{Progress: &Progress{Edge: "a", As: live, Events: []Event{{Watch: 2, Key: l.key, Time: t0 + 15*second, Raise: plan.Alert}}}})
	l.wantAlerts("found under both versions", 1)
	if alert := l.Alerts[l.Order[0]]; alert.Version != 2 || alert.Cleared != 0 {
		t.Errorf("it has version %d, and was cleared because %q", alert.Version, alert.ClearedBy)
	}
}

func TestNewFaultInAnOpenEpisode(t *testing.T) {
	l := newLedger(t)
	l.report(live, second, Event{Raise: plan.Alert})
	l.report(live, 2*second, Event{Raise: plan.Alert, Again: true})
	l.report(live, 2*second, Event{Raise: plan.Alert, Again: true})
	l.report(live, 2*second+1, Event{Raise: plan.Alert})
	l.wantAlerts("a new code, its repeat, and no new fault", 2)
	l.report(live, 3*second, Event{Unchecked: true})
	l.report(live, 4*second, Event{Raise: plan.Alert, Again: true})
	if l.wantAlerts("once it is no longer checked", 3); l.Alerts[l.Order[0]].Unchecked || l.Alerts[l.Order[2]].Cleared != 0 {
		t.Error("they are not all active and checked")
	}
	l.report(live, 5*second, Event{Clear: true})
	if l.Alerts[l.Order[0]].Cleared == 0 || l.Alerts[l.Order[2]].Cleared == 0 {
		t.Error("they did not end together")
	}
}

func TestCutEndsOnlyAtItsLatestRevision(t *testing.T) {
	l := newLedger(t)
	l.report(live, second, Event{Raise: plan.Alert})
	first := *l.CutList()[0]
	l.key.Turbine = 2
	l.report(live, second+second/2, Event{Raise: plan.Alert})
	l.apply(sample.Minute, Command{Settled: []Settled{{Cut: first.ID, Rev: first.Rev}}})
	if len(l.Cuts) != 1 || !l.Pinned()[sample.Group{Turbine: 2, Kind: l.key.Kind}].Covers(plan.Window(t0+second+second/2)) {
		t.Fatalf("the second alert's window is not wanted: %+v", l.CutList())
	}
	if l.apply(sample.Minute, Command{Settled: []Settled{{Cut: first.ID, Rev: l.CutList()[0].Rev}}}); len(l.Pinned()) > 0 {
		t.Errorf("a settled cut still wants %v", l.Pinned())
	}
}

func TestHorizon(t *testing.T) {
	l := newLedger(t)
	held := func(now, through sample.Time, silent bool) (turbines []int) {
		l.apply(now, Command{Progress: &Progress{Edge: "a", As: live, Waivers: []Waiver{
			{Watch: 1, Turbine: 1, Through: t0 + through, Silent: silent}, {Watch: 1, Turbine: 2, Through: t0 + now},
		}}})
		for g, from := range l.Horizon(t0 + now).Held {
			if turbines = append(turbines, g.Turbine); from != plan.Window(t0+through).From {
				t.Errorf("%v is held from %v s", g, (from - t0).Seconds())
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(turbines)))
	}
	if got := held(60*second, 58*second, false); len(got) > 0 {
		t.Errorf("a healthy farm holds turbines %v", got)
	}
	if got := held(300*second, 58*second, false); !slices.Equal(got, []int{1, 2}) {
		t.Errorf("a slow task holds turbines %v", got)
	}
	if got := held(300*second, 58*second, true); !slices.Equal(got, []int{1}) {
		t.Errorf("a dead turbine holds turbines %v", got)
	}
}

func TestNextView(t *testing.T) {
	view := View{Edges: map[string]Member{"a": live, "b": live, "c": live}}
	up := Sighting{Boot: 1}
	for name, c := range map[string]struct {
		seen map[string]Sighting
		want map[string]Role // Nil for no change.
	}{
		"all is well":   {seen: map[string]Sighting{"a": up, "b": up, "c": up}},
		"no majority":   {seen: map[string]Sighting{"a": up}},
		"one is gone":   {map[string]Sighting{"a": up, "b": up}, map[string]Role{"a": Live, "b": Live, "c": Down}},
		"one restarted": {map[string]Sighting{"a": up, "b": up, "c": {Boot: 2}}, map[string]Role{"a": Live, "b": Live, "c": Joining}},
		"one goes deaf": {map[string]Sighting{"a": up, "b": up, "c": {Boot: 1, Deaf: []string{"b"}}}, map[string]Role{"a": Live, "b": Live, "c": Down}},
		"a broken path": {map[string]Sighting{"a": up, "b": {Boot: 1, Deaf: []string{"a"}}, "c": up}, map[string]Role{"a": Live, "b": Down, "c": Live}},
	} {
		got := view.Next(t0, "a", []string{"a", "b", "c"}, c.seen)
		if !maps.EqualFunc(got, c.want, func(m Member, role Role) bool { return m.Role == role }) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
