package story

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const origin = 1_799_150_400 * second

func tell(t *testing.T, name string, o Options) *Story {
	t.Helper()
	s, err := New(name, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func planOf(t *testing.T, r Rule, cat *catalog.Catalog) *plan.Plan {
	t.Helper()
	result := lang.Check(r.Text, cat, nil)
	if result.Plan == nil {
		t.Fatalf("%s: %s", r.Text, result.Message)
	}
	return result.Plan
}

// raised runs a rule over a story's signals, with no cluster.
func raised(t *testing.T, s *Story, model *sim.Model, r Rule, farm int) (alerts []Alert) {
	cat := model.Catalog()
	c := &planOf(t, r, cat).Condition
	span := sample.Span{From: origin - 12*second, To: origin + s.Length}
	for _, p := range stage.Partitions(c, cat, farm) {
		task := stage.New(c, cat, farm, p, span.From)
		for _, g := range task.Inputs() {
			for run := range sample.Runs(model.Turbine(farm, g.Turbine).AppendRuns(nil, g.Kind, span)) {
				task.Feed(g.Turbine, run)
			}
		}
		for _, e := range task.Advance(span.To, nil) {
			if e.Type != stage.Raised {
				continue
			}
			a := Alert{Rule: r.Name, Farm: farm, Turbine: e.Key.Turbine, Sensor: e.Key.Sensor, At: e.Time - origin}
			if a.Sensor > 0 {
				a.Kind = cat.Kinds[e.Key.Kind].Name
			}
			alerts = append(alerts, a)
		}
	}
	return alerts
}

func checkAlerts(t *testing.T, s *Story) {
	model, err := sim.New(s.Seed, s.Catalog(), s.Script(origin)...)
	if err != nil {
		t.Fatal(err)
	}
	due := slices.Clone(s.Alerts)
	for _, r := range s.Rules {
		if r.Reference || !s.Small && strings.HasPrefix(r.Name, "quiet") {
			continue
		}
		for farm := 1; farm <= s.Farms; farm++ {
			for _, got := range raised(t, s, model, r, farm) {
				i := slices.IndexFunc(due, func(a Alert) bool { return a.Is(got) })
				if i >= 0 {
					due = slices.Delete(due, i, i+1)
				} else if !s.Open && !r.Repeats {
					t.Fatalf("%q raised %+v, which the story does not have", r.Text, got)
				}
			}
		}
	}
	if len(due) > 0 {
		t.Errorf("%d alerts were not raised, the first of them %+v", len(due), due[0])
	}
}

func TestRulesRaiseExactlyTheStorysAlerts(t *testing.T) {
	for _, name := range Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkAlerts(t, tell(t, name, Options{Seed: 7, Small: true}))
		})
	}
	for _, name := range []string{"single", "storm"} {
		t.Run(name+" at full size", func(t *testing.T) {
			t.Parallel()
			checkAlerts(t, tell(t, name, Options{Seed: 8}))
		})
	}
}

func TestFullSizeMeetsTheStatedConditions(t *testing.T) {
	for name, want := range map[string]struct{ alerts, streams, millions int }{
		"storm": {6030, 6120, 8}, "whole-farm": {6030, 90000, 107}, "wide": {1, 19980, 89},
	} {
		s := tell(t, name, Options{Seed: 3})
		cat := s.Catalog()
		for _, r := range s.Rules {
			planOf(t, r, cat)
		}
		streams, samples := 0, 0.0
		for _, part := range planOf(t, s.Rules[0], cat).Scope(cat, 1, plan.Key{Turbine: 1}, plan.Window(origin), 0)[1:] {
			for _, g := range part.Groups(cat) {
				streams += cat.Kinds[g.Kind].Count
				samples += 60 * float64(cat.Kinds[g.Kind].Count) * cat.Hz(cat.Farm(part.Farm).Turbine(g.Turbine), g.Kind)
			}
		}
		if len(s.Rules) != 500 || len(s.Alerts) != want.alerts || streams != want.streams || int(samples/1e6) != want.millions {
			t.Errorf("%s has %d rules, %d alerts, %d streams and %.0f samples", name, len(s.Rules), len(s.Alerts), streams, samples)
		}
	}
	single, busy := tell(t, "single", Options{Seed: 3}), tell(t, "busy", Options{Seed: 3})
	if len(single.Alerts) != 200 || !slices.Equal(single.Events, busy.Events[:200]) {
		t.Error("busy must have the 200 alerts of single")
	}
}

func TestTheHarsherStoriesMeetTheStatedConditions(t *testing.T) {
	count := func(s *Story, class Class) (alerts int) {
		classes := map[string]Class{}
		for _, r := range s.Rules {
			classes[r.Name] = r.Class
		}
		for _, a := range s.Alerts {
			if classes[a.Rule] == class {
				alerts++
			}
		}
		return alerts
	}
	for name, want := range map[string]struct {
		class          Class
		alerts, faults int
	}{
		"site": {Single, 200, 0}, "blackout": {Storm, 6030, 1}, "peak-failure": {Single, 200 + 12*40, 12},
		"alert-rate": {Single, 1800, 0}, "flood": {Storm, 60_030, 0},
	} {
		s := tell(t, name, Options{Seed: 3})
		if got := count(s, want.class); got != want.alerts || len(s.Faults) != want.faults || len(s.Rules) != 500 {
			t.Errorf("%s has %d alerts of the class %s, %d faults and %d rules", name, got, want.class, len(s.Faults), len(s.Rules))
		}
	}

	byTurbine := make([]int, 91)
	for _, a := range tell(t, "alert-rate", Options{Seed: 3}).Alerts {
		byTurbine[a.Turbine]++
	}
	slices.Sort(byTurbine)
	onFew := 0
	for _, alerts := range byTurbine[len(byTurbine)-9:] {
		onFew += alerts
	}
	if onFew <= 900 {
		t.Errorf("the nine busiest turbines raise only %d of alert-rate's 1800", onFew)
	}

	s := tell(t, "rules", Options{Seed: 3})
	cat := s.Catalog()
	var everywhere, across, anHour int
	for _, r := range s.Rules {
		p := planOf(t, r, cat)
		if p.Turbines == nil {
			everywhere++
		}
		if p.AcrossTurbines() {
			across++
		}
		if strings.Contains(r.Text, "1 hour") {
			anHour++
		}
	}
	if len(s.Rules) != 5000 || everywhere != 500 || across != 50 || anHour != 20 {
		t.Errorf("of %d rules, %d are on every turbine, %d across turbines and %d look back an hour", len(s.Rules), everywhere, across, anHour)
	}
}

// Figures can be compared between versions only while the work stays the same. Chaos is
// left out: its example rules grow with the language.
func TestFullSizeStoriesAreFrozen(t *testing.T) {
	for name, want := range map[string]string{
		"single": "e57f9759", "storm": "fb660c1c", "whole-farm": "bcd3b9fe", "busy": "aa23f5ef", "wide": "4bdf8546", "wide-faults": "bbdfd4e0",
		"slow-marker": "44425c17", "ingest": "829d7f29", "ingest-one-rule": "951e22d0", "fleet": "551423f2", "backlog": "7a4b467e",
		"site-failure": "7ab2830b", "dips": "c9a3ad34", "three-edges": "450684dd", "dense": "f031ca7c", "low-orbit": "cd9001ed", "many-farms": "85cf4084",
		"two-links": "2148ec54", "starved": "06bbcb5b", "slow-edge": "e9d8ecd7", "long-backlog": "960a80ab",
		"stages": "bc40c6ae", "after-overload": "f8fb9c47",
	} {
		text, err := json.Marshal(tell(t, name, Options{Seed: 1}))
		if got := fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)); err != nil || got != want {
			t.Errorf("%s has the checksum %s, want %s (%v)", name, got, want, err)
		}
	}
}
