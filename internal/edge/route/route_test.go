package route_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func nacelle(turbine int) sample.Group {
	return sample.Group{Turbine: turbine, Kind: edgetest.NacelleTemp}
}

func TestThereIsNoRoutingBeforeTheFarmHasStarted(t *testing.T) {
	if table := route.New(state.New(1), "a", 1, nil); table != nil {
		t.Errorf("got %+v", table)
	}
}

func TestEveryKindIsInExactlyOneLaneOnTwoEdges(t *testing.T) {
	l := edgetest.NewLedger(1, "a", "b", "c")
	l.Apply(state.Command{Claims: []state.Claim{
		{Turbine: 1, Gateway: "scada", Kinds: sample.KindsOf(0)},
		{Turbine: 1, Gateway: "probe", Kinds: sample.KindsOf(edgetest.NacelleTemp)},
	}})
	table := l.Table("c")
	first, second := table.Lanes[1][0], table.Lanes[1][1]
	for _, kind := range table.Catalog.Kinds {
		if first.Kinds.Has(kind.ID) == second.Kinds.Has(kind.ID) {
			t.Errorf("%s is in both lanes or neither", kind.Name)
		}
	}
	if got := table.LaneOf(nacelle(1)); got.Primary != "b" || got.Standby != "c" || first.Primary != "a" || first.Standby != "b" {
		t.Errorf("the lanes are %+v", table.Lanes[1])
	}
}

func TestEachSourceKnowsWhereAFarmWideTaskRuns(t *testing.T) {
	l := edgetest.NewLedger(3, "a", "b", "c")
	l.SetRule("read nacelle temp | group by farm | take average | alert if above 70")
	for i, edge := range []string{"a", "b", "c"} {
		table := l.Table(edge)
		owner := table.OwnerOf(state.Slot{Line: 1})
		if len(table.Readers) != 1 || owner == "" || !slices.Equal(table.Readers[nacelle(i+1)], []string{owner}) {
			t.Errorf("the task is on %q, and %s pushes to %v", owner, edge, table.Readers)
		}
	}
}

func TestWithoutALeaderWorkGoesToTheEdgesInReach(t *testing.T) {
	l := edgetest.NewLedger(3, "a", "b", "c")
	l.SetRule("read nacelle temp | alert if above 70")
	boot := edgetest.Live("c").Boot
	var alone *route.Table
	l.Read(func(s *state.State) { alone = route.New(s, "c", boot, map[string]uint64{"c": boot}) })
	lane := alone.LaneOf(nacelle(1))
	if lane.Primary != "c" || lane.Standby != "" || lane.Rightful != "a" || lane.Tenure == l.Table("c").LaneOf(nacelle(1)).Tenure {
		t.Errorf("a's lane is %+v", lane)
	}
	if owner := alone.OwnerOf(state.Slot{Line: 1, Turbine: 1}); owner != "c" || len(alone.Readers) != 3 {
		t.Errorf("a's task is on %q, and c pushes to %v", owner, alone.Readers)
	}
}

func TestARestartedEdgeTakesNoWorkOfItsEarlierProcess(t *testing.T) {
	l := edgetest.NewLedger(3, "a", "b", "c")
	l.SetRule("read nacelle temp | alert if above 70")
	var table *route.Table
	l.Read(func(s *state.State) { table = route.New(s, "a", 99, nil) })
	if table.Member.Role != state.Down || table.LaneOf(nacelle(1)).Primary == "a" || table.OwnerOf(state.Slot{Line: 1, Turbine: 1}) == "a" {
		t.Errorf("it is %s, with the lanes %+v and the tasks %v", table.Member.Role, table.Lanes, table.Own)
	}
}

func TestARemovedRuleIsFedUntilItHasJudgedAllItsTime(t *testing.T) {
	l := edgetest.NewLedger(1, "a")
	l.SetRule("read nacelle temp | alert if above 70")
	l.Read(func(s *state.State) {
		s.Apply(s.Index+1, &state.Command{Now: s.Now + sample.Second, Config: edgetest.NextConfig(s)})
	})
	table := l.Table("a")
	if len(table.Readers) != 1 {
		t.Fatal("its last second will never be judged")
	}
	waiver := &state.Waiver{Through: sample.Now() + sample.Second}
	l.Apply(state.Command{Progress: &state.Progress{Edge: "a", As: table.Member, RoutingAt: table.RoutingAt, Usual: waiver}})
	if readers := l.Table("a").Readers; len(readers) > 0 {
		t.Errorf("it still pushes to %v", readers)
	}
}

func TestAnEdgeThatHasReturnedStandsByForItsLanes(t *testing.T) {
	l := edgetest.NewLedger(3, "a", "b", "c")
	l.Evict("a")
	l.Read(func(s *state.State) {
		s.Apply(s.Index+1, &state.Command{Now: s.Now, View: edgetest.NextView(s, "a", edgetest.Live("a"))})
	})
	a, b := edgetest.Live("a").Boot, edgetest.Live("b").Boot
	for name, c := range map[string]struct {
		usable map[string]uint64
		want   string
	}{"led": {nil, "ba"}, "in an election": {map[string]uint64{"a": a, "b": b}, "ba"}, "beside an older ledger": {map[string]uint64{"a": a + 1, "b": b}, "ab"}} {
		l.Read(func(s *state.State) {
			if lane := route.New(s, "b", b, c.usable).LaneOf(nacelle(1)); lane.Primary+lane.Standby != c.want {
				t.Errorf("%s, the lane is %+v", name, lane)
			}
		})
	}
}
