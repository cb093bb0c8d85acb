package story

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func gridFaults(s *Story, farm int) (times []sample.Time) {
	for _, e := range s.Events {
		if e.Type == sim.GridFault && e.Farm == farm {
			times = append(times, e.At)
		}
	}
	return times
}

func TestSizedStoriesConfineTheirEdgesAndHaveCloseRules(t *testing.T) {
	for name, cores := range map[string]int{"site-failure": 2, "dips": 2, "three-edges": 2, "dense": 8, "low-orbit": 2, "many-farms": 2} {
		s := tell(t, name, Options{Seed: 3})
		cat, near := s.Catalog(), 0
		if err := cat.Follows(catalog.Reference(0, 0)); err != nil {
			t.Errorf("a new headquarters would refuse the catalogue of %s: %v", name, err)
		}
		for _, r := range s.Rules {
			planOf(t, r, cat)
			if strings.HasSuffix(r.Text, "for 20 min") {
				near++
			}
		}
		if s.EdgeCores != cores || s.EdgeMB != float64(cores*2048) || len(s.Rules) != 500 || near != 50 {
			t.Errorf("%s has edges of %d cores and %.0f MiB, and %d rules, %d of them close", name, s.EdgeCores, s.EdgeMB, len(s.Rules), near)
		}
	}
}

// The stories' checksums have only the name of their sensors.
func TestTheLoadOfOtherSensorsIsFrozen(t *testing.T) {
	for name, want := range map[string]float64{"dense": 6_886_080, "many-farms": 1_931_670} {
		cat, samples := tell(t, name, Options{Seed: 1}).Catalog(), 0.0
		for _, farm := range cat.Farms {
			for _, turbine := range farm.Turbines {
				for _, kind := range cat.Models[turbine.Model].Kinds {
					samples += float64(cat.Kinds[kind].Count) * cat.Hz(&turbine, kind)
				}
			}
		}
		if samples != want {
			t.Errorf("%s has %.0f samples a second, want %.0f", name, samples, want)
		}
	}
}

func TestRetoldStoriesKeepTheirEvents(t *testing.T) {
	o := Options{Seed: 3}
	site, peak := tell(t, "site-failure", o), tell(t, "peak-failure", o)
	if site.Wiring != sim.Site || site.HQ != 3 || !slices.Equal(site.Events, peak.Events) || !reflect.DeepEqual(site.Faults, peak.Faults) {
		t.Error("site-failure must be peak-failure on site's wiring")
	}
	if s := tell(t, "low-orbit", o); s.Site(1) != (Site{Edges: 10, Turbines: 90, Link: link.LowOrbit()}) || !slices.Equal(s.Events, tell(t, "busy", o).Events) {
		t.Error("low-orbit must be busy on its own link")
	}
	if !slices.Equal(tell(t, "three-edges", o).Events[:200], tell(t, "single", o).Events) {
		t.Error("three-edges must have the 200 alerts of single")
	}
}

func TestDipsLosesItsLeaderInOneAndFreezesAnEdgeInALaterOne(t *testing.T) {
	for seed := range uint64(10) {
		s := tell(t, "dips", Options{Seed: seed})
		dips := gridFaults(s, 1)
		in := func(f Fault) int {
			return slices.IndexFunc(dips, func(at sample.Time) bool { return at <= f.At && f.At < at+300*milli })
		}
		death, freeze := s.Faults[0], s.Faults[1]
		if s.Wiring != sim.Site || len(dips) < 5 || len(dips) > 8 || slices.Max(dips) > 2*sample.Minute || in(death) < 0 || in(freeze) <= in(death) ||
			death.Type != Kill || death.Machine != Leader || death.For != 0 || freeze.Type != Pause || freeze.For == 0 {
			t.Errorf("seed %d has grid faults at %v, and the faults %+v", seed, dips, s.Faults)
		}
	}
}

func TestOneOfThreeEdgesDiesBeforeTheStorm(t *testing.T) {
	for name, want := range map[string]struct{ turbines, lone, kiloHertz int }{"three-edges": {90, 200, 0}, "dense": {180, 40, 20}} {
		s := tell(t, name, Options{Seed: 3})
		death, storms := s.Faults[0], gridFaults(s, 1)
		if s.Wiring != sim.Site || s.Edges != 3 || len(s.Alerts) != want.lone+67*want.turbines || death.Type != Kill || death.For != 0 || death.At >= storms[0] {
			t.Errorf("%s has %d edges, %d alerts, grid faults at %v and the faults %+v", name, s.Edges, len(s.Alerts), storms, s.Faults)
		}
		cat, byLoad := s.Catalog(), map[float64]int{}
		for _, turbine := range cat.Farms[0].Turbines {
			var sensors, kiloHertz int
			var load float64
			for _, kind := range cat.Models[turbine.Model].Kinds {
				count, hz := cat.Kinds[kind].Count, cat.Hz(&turbine, kind)
				if sensors += count; hz == 1000 && cat.Kinds[kind].Component == "vibration" {
					kiloHertz += count
				} else {
					load += float64(count) * hz
				}
			}
			if byLoad[load/float64(sensors-kiloHertz)]++; sensors != 1000 || kiloHertz != want.kiloHertz {
				t.Fatalf("turbine %d of %s has %d sensors, %d of them vibration at 1 kHz", turbine.ID, name, sensors, kiloHertz)
			}
		}
		if byLoad[100] != 2*want.turbines/90 || byLoad[10] != 16*want.turbines/90 {
			t.Errorf("%s has these turbines, by the mean rate of their other sensors: %v", name, byLoad)
		}
	}
}

func TestHalfOfManyFarmsHaveStormsWhileTheyAreAway(t *testing.T) {
	s := tell(t, "many-farms", Options{Seed: 3})
	var sizes []int
	total, sorts := 0, map[Site]bool{}
	for _, farm := range s.Catalog().Farms {
		sizes, total = append(sizes, len(farm.Turbines)), total+len(farm.Turbines)
		sorts[Site{Edges: s.Site(farm.ID).Edges, Link: s.Site(farm.ID).Link}] = true
	}
	if len(sizes) != 200 || total != 6000 || slices.Min(sizes) != 3 || slices.Max(sizes) != 180 || len(sorts) != 4 {
		t.Errorf("the farms have %v turbines, %d in all, and are of the sorts %v", sizes, total, sorts)
	}
	cut, back := s.Faults[0].At, s.Faults[0].At+5*sample.Minute
	for farm := 1; farm <= s.Farms; farm++ {
		isItsCut := func(f Fault) bool {
			return reflect.DeepEqual(f, Fault{Type: LinkDown, Farm: farm, At: cut, For: back - cut})
		}
		away, storms := slices.ContainsFunc(s.Faults, isItsCut), gridFaults(s, farm)
		if away != (storms != nil) || away && (slices.Min(storms) <= cut || slices.Max(storms) >= back) {
			t.Errorf("farm %d has grid faults at %v, and is away: %t", farm, storms, away)
		}
	}
	if death := s.Faults[len(s.Faults)-1]; len(s.Faults) != 101 || death.Type != Kill || death.Farm != 0 || death.At < back || death.At > back+5*second {
		t.Errorf("the last of %d faults is %+v", len(s.Faults), death)
	}
	tell(t, "many-farms", Options{Seed: 3, Farms: fewestOfMany})
}
