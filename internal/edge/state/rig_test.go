package state_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	second = sample.Second
	t0     = 1_000_000 * second

	hot      = "read nacelle temp | alert if above 70 | snapshot power from whole farm"
	smoothed = "read nacelle temp | rolling mean 5s | alert if above 70"
)

var down = state.Member{Role: state.Down}

// between takes times since t0.
func between(from, to sample.Time) sample.Span { return sample.Span{From: t0 + from, To: t0 + to} }

func nacelle(turbine int) sample.Group {
	return sample.Group{Turbine: turbine, Kind: edgetest.NacelleTemp}
}

// ledger is a farm of six turbines, whose times are given since t0. It applies each
// command to a state that has been through a snapshot too, and checks that the two agree.
type ledger struct {
	*state.State
	t *testing.T
}

func newLedger(t *testing.T, rule string, edges ...string) *ledger {
	l := &ledger{State: state.New(1), t: t}
	members := map[string]state.Member{}
	for _, edge := range edges {
		members[edge] = edgetest.Live(edge)
	}
	l.apply(0, state.Command{
		View:   &state.ViewChange{Edges: members, Incarnation: "x"},
		Config: &records.Config{Version: 1, Catalog: catalog.Reference(1, 6)},
	})
	l.setRules(0, rule)
	return l
}

func (l *ledger) apply(at sample.Time, c state.Command) {
	l.t.Helper()
	c.Now, c.Logic = t0+at, state.Logic6
	var restored state.State
	var copied state.Command
	l.clone(l.State, &restored)
	l.clone(c, &copied)
	restored.Apply(l.Index+1, &copied)
	before, frozen := records.Marshal(l.State), l.Freeze()
	l.Apply(l.Index+1, &c)
	if !bytes.Equal(records.Marshal(frozen()), before) {
		l.t.Fatalf("a snapshot that was under way is changed by %+v", c)
	}
	if !bytes.Equal(records.Marshal(l.State), records.Marshal(&restored)) {
		l.t.Fatalf("an edge that started from a snapshot differs after %+v", c)
	}
}

func (l *ledger) clone(from, to any) {
	if err := records.Unmarshal(records.Marshal(from), to); err != nil {
		l.t.Fatal(err)
	}
}

func (l *ledger) setRules(at sample.Time, texts ...string) {
	l.apply(at, state.Command{Config: edgetest.NextConfig(l.State, texts...)})
}

func (l *ledger) setMember(at sample.Time, edge string, member state.Member) {
	l.apply(at, state.Command{View: edgetest.NextView(l.State, edge, member)})
}

// slot is a turbine's task under the rule's first condition.
func slot(turbine int) state.Slot { return state.Slot{Line: 1, Turbine: turbine} }

// found is a confirmed alert on a turbine.
func found(turbine int, at sample.Time) state.Finding {
	key := plan.Key{Turbine: turbine, Kind: edgetest.NacelleTemp, Sensor: 1}
	return state.Finding{Slot: slot(turbine), Key: key, Severity: plan.Alert, Time: t0 + at, Value: 71, Standing: records.Confirmed}
}

func standing(f state.Finding, s records.Standing) state.Finding {
	f.Standing = s
	return f
}

func ended(f state.Finding, at sample.Time) state.Finding {
	f.Ended = t0 + at
	return f
}

func idOf(f state.Finding) records.AlertID {
	alert := f.Alert(1, &records.Rule{ID: 1}, 0)
	return alert.ID()
}

func (l *ledger) alert(f state.Finding) *state.Alert {
	l.t.Helper()
	alert := l.Alerts[idOf(f)]
	if alert == nil {
		l.t.Fatalf("the ledger lacks %+v", f)
	}
	return alert
}

// tell has a task's owner say what it has found.
func (l *ledger) tell(at sample.Time, f state.Finding) {
	l.t.Helper()
	owner := l.Tasks[f.Slot].Owner
	l.apply(at, state.Command{Progress: &state.Progress{Edge: owner, As: l.View.Edges[owner], RoutingAt: l.RoutingAt, Findings: []state.Finding{f}}})
}

// show commits an alert that was shown under the rule's first version.
func (l *ledger) show(at sample.Time, f state.Finding) {
	l.t.Helper()
	f.Standing = records.Provisional
	l.apply(at, state.Command{Notices: []state.Notice{{Finding: f, Alert: f.Alert(1, &records.Rule{ID: 1, Version: 2}, 0)}}})
}

// waiver says that an edge's tasks have judged all up to a time, and know of all that is late.
func (l *ledger) waiver(at sample.Time, edge string) *state.Progress {
	return &state.Progress{Edge: edge, As: l.View.Edges[edge], RoutingAt: l.RoutingAt, Usual: &state.Waiver{Through: t0 + at, Seen: l.Index}}
}

func (l *ledger) waive(at sample.Time, edges ...string) {
	for _, edge := range edges {
		l.apply(at, state.Command{Progress: l.waiver(at, edge)})
	}
}

func (l *ledger) late(at sample.Time, turbine int, span sample.Span) {
	late := state.Late{Turbine: turbine, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: span}
	l.apply(at, state.Command{Report: &state.Report{Edge: "a", As: l.View.Edges["a"], Late: []state.Late{late}}})
}

// unseen returns what is listed for a task's next owner to judge, apart from the ledger's own pauses.
func (l *ledger) unseen(slot state.Slot) []state.Late {
	return slices.DeleteFunc(slices.Clone(l.LateAfter(l.WaiverOf(slot).Seen)), func(late state.Late) bool { return late.Deaf })
}

func (l *ledger) clear(at sample.Time, f state.Finding, by string) {
	l.apply(at, state.Command{Actions: []records.Action{{Alert: idOf(f), Clear: true, Ack: records.Ack{By: by, At: t0 + at, Note: "probe"}}}})
}

// ship has headquarters save all that is due.
func (l *ledger) ship(at sample.Time) {
	c := state.Command{Now: t0 + at, Verdicts: []records.Verdict{{State: records.Complete, Revision: 1, Alerts: l.Order}}}
	for id := range l.Unsent {
		c.Sent = append(c.Sent, state.Sent{Alert: id, Rev: l.Alerts[id].Rev})
	}
	for _, cut := range l.CutList() {
		c.Settled = append(c.Settled, state.Settled{Cut: cut.ID, Rev: cut.Rev})
	}
	l.Apply(l.Index+1, &c)
}

// idle applies enough empty commands for the state to drop what it no longer needs.
func (l *ledger) idle(at sample.Time) {
	for range 256 {
		l.Apply(l.Index+1, &state.Command{Now: t0 + at, Logic: state.Logic5})
	}
}
