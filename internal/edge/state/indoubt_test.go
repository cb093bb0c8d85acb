package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func backlogOf(turbine int) state.Undated {
	g := nacelle(turbine)
	return state.Undated{
		Group: g, Hole: between(0, second), Settled: t0 + 100*second, Arrived: t0 + 110*second, Until: t0 + 170*second, Backlog: sample.KindsOf(g.Kind),
	}
}

func (l *ledger) doubt(at sample.Time, list ...state.Undated) {
	l.apply(at, state.Command{Report: &state.Report{Edge: "a", Undated: list}})
}

func TestAnAlertIsInDoubtUntilItsBacklogIsProvedOrLapses(t *testing.T) {
	for _, isProved := range []bool{true, false} {
		l, before, during, other, u := newLedger(t, hot, "a"), found(1, 10*second), found(1, 50*second), found(2, 10*second), backlogOf(1)
		l.tell(20*second, before)
		l.tell(20*second, other)
		l.doubt(110*second, u)
		l.tell(111*second, during)
		l.doubt(records.LongestDoubt)
		if !l.alert(before).InDoubt || !l.alert(during).InDoubt || l.alert(other).InDoubt {
			t.Errorf("in the doubt, they are %+v, %+v and %+v", l.alert(before), l.alert(during), l.alert(other))
		}
		if isProved {
			l.doubt(records.LongestDoubt+second, state.Undated{Group: u.Group, Hole: u.Hole})
		} else {
			l.doubt(records.LongestDoubt + 110*second)
		}
		if l.alert(before).InDoubt || l.alert(during).InDoubt {
			t.Errorf("proved: %t, and they are %+v and %+v", isProved, l.alert(before), l.alert(during))
		}
	}
}

func TestABacklogThatLeaptIsInDoubtUntilItIsProved(t *testing.T) {
	l, f, u := newLedger(t, hot, "a"), found(1, 50*second), backlogOf(1)
	u.Leapt = u.Backlog
	l.doubt(110*second, u)
	l.tell(111*second, f)
	if l.doubt(3 * state.LateLimit); !l.alert(f).InDoubt {
		t.Errorf("it is %+v", l.alert(f))
	}
	if l.doubt(3*state.LateLimit+second, state.Undated{Group: u.Group, Hole: u.Hole}); l.alert(f).InDoubt {
		t.Errorf("once proved, it is %+v", l.alert(f))
	}
}

func TestAStalledBacklogPutsNoLaterWindowInDoubt(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, 200*second)
	l.doubt(110*second, backlogOf(1))
	l.doubt(171 * second)
	if l.tell(200*second, f); l.alert(f).InDoubt {
		t.Errorf("it is %+v", l.alert(f))
	}
}

func TestASnapshotByHandOfUploadedHistoryIsInNoDoubt(t *testing.T) {
	l, u := newLedger(t, hot, "a"), backlogOf(1)
	l.doubt(110*second, u)
	window := plan.Window(t0 + 40*second)
	parts := []plan.Part{{Farm: 1}, {Farm: 1, Turbines: []int{1}, Kinds: []sample.KindID{u.Group.Kind}, Span: window}}
	asked := (&records.ByHand{Number: 1, Window: window, Parts: parts}).Alert(1, 1, t0+111*second, t0+40*second)
	l.apply(111*second, state.Command{ByHand: []records.Alert{asked}})
	wasInDoubt := l.Alerts[asked.ID()].InDoubt
	if l.doubt(171 * second); wasInDoubt || l.Alerts[asked.ID()].InDoubt {
		t.Errorf("it is %+v", l.Alerts[asked.ID()])
	}
}

func TestAnAlertIsInDoubtJustWhileSomeDoubtMeetsItsPicture(t *testing.T) {
	l, dice, inDoubt := newLedger(t, hot, "a"), rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for i := range 6 {
		l.tell(100*second, found(i+1, sample.Time(i)*15*second))
	}
	rule, cat := l.RuleOf(1)
	pictureOf := func(alert *state.Alert) []plan.Part {
		return rule.Plan.Scope(cat, 1, alert.Key, plan.Window(alert.Time), alert.DataFrom)
	}
	kinds := []sample.KindID{edgetest.NacelleTemp, edgetest.NacelleTemp + 1, pictureOf(l.Alerts[l.Order[0]])[1].Kinds[0]}
	for range 40 {
		kind, from := kinds[dice.IntN(len(kinds))], sample.Time(dice.IntN(110))*second
		u := backlogOf(1 + dice.IntN(6))
		u.Group.Kind, u.Backlog, u.Hole = kind, sample.KindsOf(kind), between(from, from+second)
		if n := len(l.Undated); n > 3 {
			u = l.Undated[dice.IntN(n)]
			u.Until = 0
		}
		l.doubt(110*second, u)
		for _, alert := range l.Alerts {
			want := len(state.Doubted(l.Doubts, pictureOf(alert))) > 0
			if inDoubt[want]++; alert.InDoubt != want {
				t.Fatalf("under %+v, it is %+v", l.Doubts, alert)
			}
		}
	}
	if inDoubt[true] < 20 || inDoubt[false] < 20 {
		t.Errorf("the answers were %v", inDoubt)
	}
}

// One edge's report, while a whole farm's backlog comes in after a storm whose courses are followed.
func BenchmarkReportOfABacklog(b *testing.B) {
	const turbines, kinds = 90, 40
	s := state.New(1)
	apply := func(c state.Command) {
		c.Now, c.Logic = t0+110*second, state.Logic6
		s.Apply(s.Index+1, &c)
	}
	apply(state.Command{
		View:   &state.ViewChange{Edges: map[string]state.Member{"a": edgetest.Live("a")}, Incarnation: "x"},
		Config: &records.Config{Version: 1, Catalog: catalog.Reference(1, turbines)},
	})
	apply(state.Command{Config: edgetest.NextConfig(s, hot)})
	storm, all := &state.Progress{Edge: "a", As: s.View.Edges["a"], RoutingAt: s.RoutingAt}, new(state.Report)
	for i := range turbines * 67 {
		f := found(1+i%turbines, 111*second+sample.Time(i)*50_000)
		storm.Findings = append(storm.Findings, f)
	}
	apply(state.Command{Progress: storm})
	apply(state.Command{Follow: &state.Follow{Open: s.Order}})
	for i := range turbines * kinds {
		u := backlogOf(1 + i/kinds)
		u.Group.Kind, u.Hole.From = sample.KindID(i%kinds), t0+sample.Time(i)
		u.Backlog = sample.KindsOf(u.Group.Kind)
		all.Undated = append(all.Undated, u)
		all.Late = append(all.Late, state.Late{Turbine: u.Group.Turbine, Kinds: u.Backlog, Span: between(100*second, 120*second)})
	}
	if apply(state.Command{Report: &state.Report{Undated: all.Undated}}); len(s.Following) != len(storm.Findings) {
		b.Fatalf("%d alerts are followed", len(s.Following))
	}
	for i := 0; b.Loop(); i++ {
		share := &state.Report{Edge: "a", Undated: slices.Clone(all.Undated[:len(all.Undated)/10]), Late: all.Late[:len(all.Late)/10]}
		share.Undated[0].Until *= sample.Time(i % 2)
		apply(state.Command{Report: share})
	}
}
