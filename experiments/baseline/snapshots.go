package main

import (
	"cmp"
	"log"
	"maps"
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
	// fileSamples splits a large snapshot, so that its files are written in parallel,
	// cross while others are written, and let a lone alert's file in between.
	fileSamples = 500_000
)

// snapshot is the samples that one lone alert, or one whole storm, needs.
type snapshot struct {
	class story.Class
	at    time.Duration // Of the alert, from the origin.
	scope map[place]sample.Span
	files []*file
}

type place struct {
	farm int
	sample.Group
}

// file is one Parquet file of a snapshot.
type file struct {
	farm    int
	places  []place
	samples int
	data    []byte
	took    time.Duration // To write it.
}

// tell returns a scenario's signals and snapshots, by rising time.
func tell(name string, seed uint64) (*sim.Model, []*snapshot) {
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
	for _, s := range snapshots {
		s.split(model)
	}
	slices.SortStableFunc(snapshots, func(a, b *snapshot) int { return cmp.Compare(a.at, b.at) })
	return model, snapshots
}

// split deals the groups into files, like kinds together.
func (s *snapshot) split(model *sim.Model) {
	var f *file
	for _, p := range slices.SortedFunc(maps.Keys(s.scope), func(a, b place) int {
		return cmp.Or(a.farm-b.farm, int(a.Kind)-int(b.Kind), a.Turbine-b.Turbine)
	}) {
		if f == nil || f.farm != p.farm || f.samples >= fileSamples {
			f = &file{farm: p.farm}
			s.files = append(s.files, f)
		}
		f.places = append(f.places, p)
		for run := range model.Turbine(p.farm, p.Turbine).Layout(p.Kind, s.scope[p]) {
			f.samples += run.Count * run.Sensors
		}
	}
}

func (s *snapshot) size() (samples, bytes int) {
	for _, f := range s.files {
		samples, bytes = samples+f.samples, bytes+len(f.data)
	}
	return samples, bytes
}
