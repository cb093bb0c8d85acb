package state_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func (l *ledger) turbinesByPrimary() map[string]int {
	count := map[string]int{}
	for _, lanes := range l.Lanes {
		count[lanes[0].Primary]++
	}
	return count
}

func TestALostEdgesTurbinesAreSharedAndNoOthersMove(t *testing.T) {
	l := newLedger(t, hot, "a", "b", "c")
	before := maps.Clone(l.Lanes)
	l.setMember(second, "a", down)
	if got := l.turbinesByPrimary(); !maps.Equal(got, map[string]int{"b": 3, "c": 3}) {
		t.Errorf("the turbines are dealt as %v", got)
	}
	for turbine, lanes := range l.Lanes {
		if moved := lanes[0].Since == l.Index; moved != (before[turbine][0].Primary == "a") {
			t.Errorf("turbine %d was %+v, and is %+v", turbine, before[turbine], lanes)
		}
	}
	l.setMember(2*second, "a", edgetest.Live("a"))
	for taken := range 2 {
		astray := l.Astray("a")
		if len(astray) != 2-taken || l.turbinesByPrimary()["a"] != taken {
			t.Fatalf("it has asked for %d, and %v are astray", taken, astray)
		}
		l.apply(3*second, state.Command{Release: &astray[0]})
		if task := l.Tasks[slot(astray[0].Turbine)]; task.Owner != "a" || l.HasJudged("a", t0+3*second) {
			t.Errorf("its new task is %+v", task)
		}
		if l.waive(4*second, "a"); !l.HasJudged("a", t0+3*second) {
			t.Error("its waiver doesn't count")
		}
	}
	if got := l.turbinesByPrimary(); !maps.Equal(got, map[string]int{"a": 2, "b": 2, "c": 2}) {
		t.Errorf("once it is back, they are dealt as %v", got)
	}
}

func TestARestartedEdgeBeginsItsLanesAndTasksAnew(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.waive(10*second, "a")
	l.setMember(11*second, "a", state.Member{Role: state.Live, Boot: 2})
	if l.Lanes[1][0].Since != l.Index || l.Tasks[slot(1)].OwnedAt != l.Index || l.WaiverOf(slot(1)).Through != t0+10*second {
		t.Errorf("the lane is %+v, and the task %+v with %+v", l.Lanes[1][0], l.Tasks[slot(1)], l.WaiverOf(slot(1)))
	}
}

func TestASecondGatewayGetsALaneOfItsOwnAndItsTasksFollow(t *testing.T) {
	l := newLedger(t, hot, "a", "b", "c")
	l.apply(second, state.Command{Claims: []state.Claim{
		{Turbine: 1, Gateway: "scada", Kinds: sample.KindsOf(0, 1)},
		{Turbine: 1, Gateway: "probe", Kinds: sample.KindsOf(1, edgetest.NacelleTemp)},
	}})
	lanes := l.Lanes[1]
	if len(lanes) != 2 || lanes[1].Kinds != sample.KindsOf(edgetest.NacelleTemp) || lanes[0].Primary == lanes[1].Primary {
		t.Fatalf("the lanes are %+v", lanes)
	}
	if owner := l.Tasks[slot(1)].Owner; owner != lanes[1].Primary {
		t.Errorf("its samples go to %s, and its task runs on %s", lanes[1].Primary, owner)
	}
}

func TestNextView(t *testing.T) {
	live, up := state.Member{Role: state.Live, Boot: 1}, state.Sighting{Boot: 1}
	view := state.View{Edges: map[string]state.Member{"a": live, "b": live, "c": live}}
	type seen = map[string]state.Sighting
	type roles = map[string]state.Role
	for name, c := range map[string]struct {
		seen seen
		want roles // Nil for no change.
	}{
		"all is well":   {seen: seen{"a": up, "b": up, "c": up}},
		"no majority":   {seen: seen{"a": up}},
		"one is gone":   {seen{"a": up, "b": up}, roles{"a": state.Live, "b": state.Live, "c": state.Down}},
		"one restarted": {seen{"a": up, "b": up, "c": {Boot: 2}}, roles{"a": state.Live, "b": state.Live, "c": state.Joining}},
		"one goes deaf": {seen{"a": up, "b": up, "c": {Boot: 1, Deaf: []string{"b"}}}, roles{"a": state.Live, "b": state.Live, "c": state.Down}},
		"a broken path": {seen{"a": up, "b": {Boot: 1, Deaf: []string{"a"}}, "c": up}, roles{"a": state.Live, "b": state.Down, "c": state.Live}},
	} {
		got := view.Next(t0, "a", []string{"a", "b", "c"}, c.seen)
		if !maps.EqualFunc(got, c.want, func(m state.Member, role state.Role) bool { return m.Role == role }) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestALaneWhoseWindowIsOpenIsTakenBackLast(t *testing.T) {
	l := newLedger(t, smoothed, "a", "b", "c")
	l.setMember(second, "a", down)
	l.setMember(2*second, "a", edgetest.Live("a"))
	first, _ := l.Quietest(l.Astray("a"), t0+3*second)
	l.tell(3*second, found(first.Turbine, 3*second))
	if next, isEnding := l.Quietest(l.Astray("a"), t0+4*second); next == first || isEnding {
		t.Errorf("it takes %v", next)
	}
	if _, isEnding := l.Quietest([]state.Share{first}, t0+32*second); !isEnding {
		t.Error("it would move as its window ends")
	}
}

func TestALaneWhoseTasksHaveWorkOnThePastIsNotUpToDate(t *testing.T) {
	l := newLedger(t, hot, "a", "b", "c")
	l.setMember(second, "a", down)
	l.setMember(2*second, "a", edgetest.Live("a"))
	astray := l.Astray("a")
	for _, waiver := range []state.Waiver{{Through: t0}, {Through: t0 + 60*second, Doubts: sample.Spans{{From: t0, To: t0 + second}}}} {
		l.Waivers, l.Unusual = map[state.Slot]state.Waiver{slot(astray[0].Turbine): waiver}, nil
		own := l.UpToDate(astray, t0+50*second)
		l.Waivers, l.Unusual = nil, map[string]map[int]state.Waiver{"b": {astray[0].Turbine: waiver}}
		if shared := l.UpToDate(astray, t0+50*second); !slices.Equal(own, astray[1:]) || !slices.Equal(shared, astray[1:]) {
			t.Errorf("with %+v, %v and %v are up to date, want %v", waiver, own, shared, astray[1:])
		}
	}
}
