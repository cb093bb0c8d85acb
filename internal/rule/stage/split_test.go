package stage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// randomSplitRule draws until it has a rule that is split. Some get a merge within the turbine, or one across turbines, to start from.
func randomSplitRule(rng *rand.Rand, cat *catalog.Catalog) (*plan.Condition, *stage.Prefix) {
	for {
		c := oneOf(rng, randomCondition, randomCondition, randomChangeOfAMerge, randomWithin, randomBandOrCurve)(rng)
		if rng.IntN(2) == 0 {
			leading := randomCondition(rng).Steps
			c.Steps = append(leading[:min(2, len(leading))], c.Steps...)
		}
		if p := stage.Split(c, cat, 1); p != nil && endsWithItsGroup(c) {
			return c, p
		}
	}
}

// endsWithItsGroup reports whether a feeder's or a farm's value is neither grouped again nor set against anything, as the language demands.
func endsWithItsGroup(c *plan.Condition) bool {
	merged := slices.IndexFunc(c.Steps, func(s plan.Step) bool { return s.Group == plan.Feeder || s.Group == plan.Farm })
	needsTurbine := func(s plan.Step) bool { return s.Other != nil || s.Peers != "" || s.Group != "" }
	return merged < 0 || c.Tests[0].Group == "" && !slices.ContainsFunc(c.Steps[merged+1:], needsTurbine)
}

// graph is a rule's leaders and its merging task.
type graph struct {
	prefix  *stage.Prefix
	leaders map[int]*stage.Leader
	merging *stage.Task
}

func newGraph(c *plan.Condition, p *stage.Prefix, from sample.Time) *graph {
	g := &graph{prefix: p, leaders: map[int]*stage.Leader{}, merging: stage.NewMerging(c, p.Catalog, 1, p, from)}
	for _, turbine := range c.Watched(p.Catalog, 1) {
		g.leaders[turbine] = stage.NewLeader(p, turbine, from)
	}
	g.merging.Keep(0)
	return g
}

// lead runs a turbine's leader over a span, and returns what it would send.
func (g *graph) lead(rng *rand.Rand, w *world, turbine int, span sample.Span) []byte {
	leader := g.leaders[turbine]
	for _, group := range g.prefix.Causes(turbine, len(g.prefix.Steps)) {
		for _, r := range w.runs(rng, group, span) {
			leader.Feed(&r)
		}
	}
	leader.Advance(span.To, 0)
	return leader.Runs(span)
}

func (g *graph) advance(rng *rand.Rand, w *world, span sample.Span) []stage.Event {
	for _, in := range g.merging.Inputs() {
		if in != g.prefix.Output(in.Turbine) {
			for _, r := range w.runs(rng, in, span) {
				g.merging.Feed(in.Turbine, &r)
			}
			continue
		}
		for r := range sample.Runs(g.lead(rng, w, in.Turbine, span)) {
			g.merging.Feed(in.Turbine, r)
		}
		g.merging.Explain(in.Turbine, g.leaders[in.Turbine].WhyUnknown())
	}
	return g.merging.Advance(span.To, nil)
}

// sum is the seal of a step: the prefix's are carried on from turbine to turbine.
func (g *graph) sum(c *plan.Condition, key plan.Key, step int, span sample.Span) (sum uint64) {
	if step >= len(g.prefix.Steps) {
		return stage.Sum(g.merging.Outputs(key, step, span))
	}
	keys := stage.Instances(c, g.prefix, key)[step]
	for _, turbine := range c.Watched(g.prefix.Catalog, 1) {
		sum = stage.SumOn(sum, g.leaders[turbine].Outputs(keys, step, span))
	}
	return sum
}

func TestSplitRulesGiveTheBitsOfOneTask(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, cat := rand.New(rand.NewPCG(uint64(seed), 2)), smallFleet()
			c, p := randomSplitRule(rng, cat)
			t.Logf("%d steps of %+v", len(p.Steps), *c)
			w := randomWorld(rng, cat, c, c.WarmUp()+40*second)
			w.points, w.skips = w.seen(), nil
			whole, split := play(rng, c, w, w.span.From, keepAll), newGraph(c, p, w.span.From)

			events, longest := map[plan.Key][]stage.Event{}, oneOf(rng, 150*ms, 3*second, 100*second)
			for span := (sample.Span{To: w.span.From}); span.To < w.span.To; {
				span = sample.Span{From: span.To, To: min(w.span.To, span.To+1+sample.Time(rng.Int64N(int64(longest))))}
				for _, e := range split.advance(rng, w, span) {
					events[e.Key] = append(events[e.Key], e)
				}
			}
			ref := newReference(w, c)
			for _, key := range ref.keys(len(c.Steps)) {
				key = ref.widen(key, c.Tests[0].Group)
				sameEvents(t, "split", events[key], whole.events[key])
				for step := range c.Steps {
					if split.sum(c, key, step, w.span) != stage.Sum(whole.outputs(key, step, w.span)) {
						t.Fatalf("step %d of %v has another sum", step, key)
					}
				}
			}
			// One task also calls a turbine blind whose very last sample is bad, before any step has shown that.
			_, blind := split.merging.Coverage()
			watched, _ := whole.tasks[stage.Partition{}].Coverage()
			for why, turbines := range blind {
				if slices.ContainsFunc(turbines, func(id int) bool { return slices.Contains(watched, id) }) {
					t.Errorf("it says of %v that %s, and one task watches %v", turbines, why, watched)
				}
			}
			checkLaterLeader(t, rng, w, split)
		})
	}
}

// checkLaterLeader checks that a leader which starts later sends the same bytes, from when Agree says so.
func checkLaterLeader(t *testing.T, rng *rand.Rand, w *world, g *graph) {
	const turbine = 1
	first, from := g.leaders[turbine], w.span.From+sample.Time(rng.Int64N(int64(20*second)))
	g.leaders[turbine] = stage.NewLeader(g.prefix, turbine, from)
	g.lead(rng, w, turbine, sample.Span{From: from, To: w.span.To})
	agreed := sample.Span{From: from + g.prefix.LookBack(), To: w.span.To}
	if !g.prefix.Agree(w.span.From, from, agreed.From) || !slices.Equal(g.leaders[turbine].Runs(agreed), first.Runs(agreed)) {
		t.Errorf("a leader from %v sends other rows", from)
	}
}

func prefixOf(t *testing.T, text string) *stage.Prefix {
	t.Helper()
	cat := catalog.Reference(1, 6)
	checked := lang.Check(text, cat, nil)
	if checked.Plan == nil {
		t.Fatalf("%s: %+v", text, checked)
	}
	return stage.Split(&checked.Plan.Condition, cat, 1)
}

func TestRulesAreSplitWhereTheirKeyLeavesTheTurbine(t *testing.T) {
	for text, want := range map[string]int{
		"read gearbox oil temp | rolling mean 10s | compare with farm | alert if above 8":                                                     1,
		"read gearbox oil temp | only while producing | minus nacelle temp | rolling mean 1 min | compare with neighbours | alert if above 8": 2,
		"read gearbox temps | group by turbine | rolling max 2s | compare with farm | alert if above 8":                                       1,
		"read power | rolling mean 10s | group by feeder | take total | alert if below 100 kW":                                                1,
		"read nacelle temp | rolling mean 10s | group by farm | alert if above 70":                                                            1,

		"read gearbox temps | group by turbine | rolling mean 10s | alert if above 95":                        0,
		"read power | group by farm | take total | change over 5s | alert if below -1500":                     0,
		"read gearbox temps | group by turbine | count above 90 | compare with farm | alert if above 2":       0,
		"read nacelle temp | rolling mean 1s | compare with farm | alert if above 8 | warn if silent for 10s": 0,
	} {
		got := 0
		if p := prefixOf(t, text); p != nil {
			got = len(p.Steps)
		}
		if got != want {
			t.Errorf("%s: %d steps run on the turbine, want %d", text, got, want)
		}
	}
}

func TestRulesShareAPrefixIfItsStepsAreTheSame(t *testing.T) {
	one := prefixOf(t, "read gearbox oil temp | rolling mean 10s | compare with farm | alert if above 8")
	same := prefixOf(t, "read gearbox oil temp | except turbine 2 | rolling mean 10s | group by feeder | take highest | warn if above 80")
	other := prefixOf(t, "read gearbox oil temp | rolling mean 11s | compare with farm | alert if above 8")
	if one.ID != same.ID || one.ID == other.ID {
		t.Errorf("the ids are %d, %d and %d", one.ID, same.ID, other.ID)
	}
}
