package main

import (
	"cmp"
	"log"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	origin = 1_800_000_000 * sample.Second
	// window is how long after an alert its snapshot ends.
	window = time.Duration(plan.After)
)

// snapshot is the samples that one lone alert, or one whole storm, needs.
type snapshot struct {
	class  story.Class
	at     time.Duration // Of its last alert, from the origin.
	alerts []time.Duration
	scope  map[place]sample.Span
	files  []*file // All that hold some of its samples. Lone alerts share files.
}

func (s *snapshot) deadline() time.Duration { return s.at + window }

type place struct {
	farm int
	sample.Group
}

// tell returns a scenario's signals, its snapshots by rising time, and its failures.
func tell(name string, seed uint64) (*sim.Model, []*snapshot, []failure) {
	s := must.Get(story.New(name, story.Options{Seed: seed}))
	cat := s.Catalog()
	model := must.Get(sim.New(seed, cat, s.Script(origin)...))
	plans := map[string]*plan.Plan{}
	var snapshots []*snapshot
	for _, alert := range s.Alerts {
		rule := s.Rules[slices.IndexFunc(s.Rules, func(r story.Rule) bool { return r.Name == alert.Rule })]
		if plans[rule.Name] == nil {
			result := lang.Check(rule.Text, cat, nil)
			if result.Plan == nil {
				log.Fatal(result.Message)
			}
			plans[rule.Name] = result.Plan
		}
		i := slices.IndexFunc(snapshots, func(s *snapshot) bool { return s.class == rule.Class && s.class != story.Single })
		if i < 0 {
			i = len(snapshots)
			snapshots = append(snapshots, &snapshot{class: rule.Class, at: time.Duration(alert.At), scope: map[place]sample.Span{}})
		}
		snapshots[i].at = max(snapshots[i].at, time.Duration(alert.At))
		snapshots[i].alerts = append(snapshots[i].alerts, time.Duration(alert.At))
		key := plan.Key{Turbine: alert.Turbine, Sensor: alert.Sensor}
		if alert.Sensor > 0 {
			key.Kind = cat.Names().Find(alert.Kind)[0].Kind
		}
		for _, part := range plans[rule.Name].Scope(cat, alert.Farm, key, plan.Window(origin+alert.At), origin-story.Lead) {
			for _, group := range part.Groups(cat) {
				p := place{part.Farm, group}
				snapshots[i].scope[p] = cmp.Or(snapshots[i].scope[p], part.Span).Hull(part.Span)
			}
		}
	}
	slices.SortStableFunc(snapshots, func(a, b *snapshot) int { return cmp.Compare(a.at, b.at) })
	return model, snapshots, failuresOf(s)
}
