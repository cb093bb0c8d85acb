package story

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestStoriesOfRecoveryMeetTheStatedConditions(t *testing.T) {
	told := map[string]*Story{}
	for _, name := range []string{"starved", "slow-edge", "long-backlog"} {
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

func TestOnlyFieldGatewaysHaveTwins(t *testing.T) {
	if _, err := New("single", Options{Small: true, Twin: true}); err == nil {
		t.Error("single has no field gateway, and takes twins")
	}
	if !tell(t, "single", Options{Small: true, Twin: true, AsSite: true}).Twin {
		t.Error("single, wired as site, has no twins")
	}
}
