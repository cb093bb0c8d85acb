package story

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestStoriesOfRecoveryMeetTheStatedConditions(t *testing.T) {
	told := map[string]*Story{}
	for _, name := range []string{"starved", "slow-edge", "long-backlog", "stages", "after-overload"} {
		s := tell(t, name, Options{Seed: 3})
		told[name] = s
		hasSilent := slices.ContainsFunc(s.Rules, func(r Rule) bool {
			return strings.HasPrefix(r.Text, "read all sensors") && strings.Contains(r.Text, "silent")
		})
		if s.Wiring != sim.Site || s.EdgeCores != 2 || s.EdgeMB != 4096 || len(s.Rules) != 500 || !hasSilent {
			t.Errorf("%s is wired as %q, with edges of %d cores and %.0f MiB, and %d rules", name, s.Wiring, s.EdgeCores, s.EdgeMB, len(s.Rules))
		}
	}
	lone := tell(t, "single", Options{Seed: 3}).Events
	if s := told["starved"]; !slices.Equal(s.Events, lone) || len(s.Faults) != 1 || s.Faults[0].At < sample.Minute || s.Faults[0].For != sample.Minute || s.Faults[0].Value != 0.6 {
		t.Errorf("starved has %d events, and the faults %+v", len(s.Events), s.Faults)
	}

	s := told["slow-edge"]
	storms, during := gridFaults(s, 1), 0
	for i, f := range s.Faults {
		if f.Machine != []int{Plain, Leader}[i] || f.For != 30*second || f.Value < 0.03 || f.Value > 0.3 {
			t.Errorf("slow-edge has the fault %+v", f)
		}
		if f.At < storms[0] && storms[0] < f.At+f.For {
			during++
		}
	}
	if !slices.Equal(s.Events[:200], lone) || len(s.Faults) != 2 || len(storms) != 1 || during != 1 {
		t.Errorf("slow-edge has grid faults at %v, and the faults %+v", storms, s.Faults)
	}

	s = told["long-backlog"]
	var cut, liveFirst int
	for _, e := range s.Events {
		if e.Type == sim.Outage && e.For == 10*sample.Minute {
			if cut += 3; e.LiveFirst {
				liveFirst += 2
			}
		}
	}
	if s.Turbines != 30 || s.Edges != 3 || cut != 60 || liveFirst != 30 {
		t.Errorf("long-backlog has %d turbines and %d edges. %d gateways are cut off, and %d send live data first", s.Turbines, s.Edges, cut, liveFirst)
	}
}

func TestStagesMeetsTheStatedConditions(t *testing.T) {
	for _, o := range []Options{{Seed: 3}, {Seed: 4, Turbines: 36}, {Seed: 5, Turbines: 27}} {
		s := tell(t, "stages", o)
		off, storms := s.Faults[0].At, gridFaults(s, 1)
		var edges []int
		for i, f := range s.Faults[:3] {
			edges = append(edges, f.Machines...)
			hasQuorum := 2*len(edges) > s.Edges
			if f.At != off || !f.Unsynced || f.For != []sample.Time{20, 35, 60}[i]*second || hasQuorum != (i > 0) || (f.Type == Blackout) != (i < 2) {
				t.Errorf("of %d edges, the group %+v returns", s.Edges, f)
			}
		}
		if slices.Sort(edges); len(slices.Compact(edges)) != s.Turbines/9 || s.Edges != len(edges) {
			t.Errorf("%d turbines have %d edges, and %v lose power", s.Turbines, s.Edges, edges)
		}
		returns, liveFirst := map[sample.Time]int{}, 0
		for _, e := range s.Events {
			if e.Type == sim.Outage && e.At == off {
				if returns[e.For/second]++; e.LiveFirst {
					liveFirst++
				}
			}
		}
		if third := s.Turbines / 3; !maps.Equal(returns, map[sample.Time]int{40: third, 50: third, 70: third}) || liveFirst != s.Turbines/2 {
			t.Errorf("so many turbines return after so many seconds: %v. %d send live data first", returns, liveFirst)
		}
		death := s.Faults[3]
		if len(storms) != 2 || storms[0] < off-second || storms[0] > off || storms[1] < off+70*second || death.At < storms[1] || death.Machine != Leader || death.For != 0 {
			t.Errorf("the power goes at %v, the grid faults are at %v, and the last fault is %+v", off, storms, death)
		}
	}
}

func TestAfterOverloadMeetsTheStatedConditions(t *testing.T) {
	s := tell(t, "after-overload", Options{Seed: 3})
	outage := s.Events[len(s.Events)-1]
	want := []Fault{{Type: Overload, Farm: 1, At: outage.At + outage.For, For: 4 * sample.Minute, Value: 0.5}}
	if !slices.Equal(s.Events, tell(t, "backlog", Options{Seed: 3}).Events) || !reflect.DeepEqual(s.Faults, want) || s.Edges != 10 {
		t.Errorf("it has %d events, %d edges and the faults %+v", len(s.Events), s.Edges, s.Faults)
	}
}

func TestOnlyFieldGatewaysHaveTwins(t *testing.T) {
	if _, err := New("single", Options{Small: true, Twin: true}); err == nil {
		t.Error("single has no field gateway, and takes twins")
	}
	if !tell(t, "single", Options{Small: true, Twin: true, AsSite: true}).Twin {
		t.Error("single, wired as site, has no twins")
	}
}
