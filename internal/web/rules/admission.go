package rules

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// A farm's rules, added up, must fit its edges while one of them is away. journal/admission.md has the reasons.
const (
	// The rest of an edge is for ingest, the log, snapshots and rules that are catching up.
	coreShare, memoryShare = 0.5, 1.0 / 3
	// mostCores is for a rule across turbines, however many an edge has: it is one task.
	mostCores = 0.75
	// A farm is taken to be of this size until it has said what it has.
	usualEdges, usualCores, usualMemory = 10, 2, 4 << 30
)

// capacity is what a farm can give to its rules.
type capacity struct {
	edges int
	each  stage.Load // What its smallest edge can.
}

func capacityOf(health *records.Health) capacity {
	cores, memory := math.Inf(1), math.Inf(1)
	for _, edge := range health.Edges {
		if edge.Cores > 0 && edge.MemoryLimit > 0 {
			cores, memory = min(cores, float64(edge.Cores)), min(memory, float64(edge.MemoryLimit))
		}
	}
	if math.IsInf(cores, 1) {
		cores, memory = usualCores, usualMemory
	}
	edges := len(health.Edges)
	if edges == 0 {
		edges = usualEdges
	}
	return capacity{edges, stage.Load{Cores: cores * coreShare, Bytes: memory * memoryShare}}
}

func (c capacity) total() stage.Load {
	working := float64(max(1, c.edges-1))
	return stage.Load{Cores: working * c.each.Cores, Bytes: working * c.each.Bytes}
}

// excess says how a load has grown beyond a limit, or is "". A load that is no larger than
// before always passes, so that a farm which has lost machines can still have its rules put right.
func excess(before, after, limit stage.Load) string {
	switch {
	case after.Bytes > max(before.Bytes, limit.Bytes):
		return fmt.Sprintf("%.2f GB of memory, of %.2f GB", after.Bytes/(1<<30), limit.Bytes/(1<<30))
	case after.Cores > max(before.Cores, limit.Cores):
		return fmt.Sprintf("%.2f processor cores, of %.2f", after.Cores, limit.Cores)
	}
	return ""
}

// demand is what a configuration's rules take of one farm.
type demand struct {
	total stage.Load
	// whole is the most that one rule across turbines takes, which has to fit one edge.
	whole stage.Load
	// The rules that take most of each.
	hungriest, busiest *records.Rule
	most               stage.Load
	// read has the kinds that any rule reads, by turbine.
	read       map[int]sample.Kinds
	tapeWanted float64
}

// ruleLoad is what one rule takes of one farm by itself, and what it reads there.
type ruleLoad struct {
	stage.Load
	turbines   []int
	kinds      sample.Kinds
	tapeWanted float64
}

// channels returns what the groups take that some rule reads.
func (d *demand) channels(cat *catalog.Catalog, farm *catalog.Farm) (load stage.Load) {
	tapes := 0.0
	for id, kinds := range d.read {
		turbine := farm.Turbine(id)
		for kind := range kinds.All() {
			if cat.Has(turbine, kind) {
				sensors := cat.Kinds[kind].Count
				rate := float64(sensors) * cat.Hz(turbine, kind)
				load, tapes = load.Plus(stage.Channel(rate)), tapes+stage.SharedTapeBytes(sensors, rate)
			}
		}
	}
	return load.Plus(stage.Load{Bytes: min(tapes, d.tapeWanted)})
}

func (d *demand) add(rule *records.Rule, load *ruleLoad) {
	d.total, d.tapeWanted = d.total.Plus(load.Load), d.tapeWanted+load.tapeWanted
	for _, id := range load.turbines {
		if read := d.read[id]; !load.kinds.Within(read) {
			d.read[id] = read.Or(load.kinds)
		}
	}
	if rule.Plan.AcrossTurbines() {
		d.whole = stage.Load{Cores: max(d.whole.Cores, load.Cores), Bytes: max(d.whole.Bytes, load.Bytes)}
	}
	if load.Bytes > d.most.Bytes {
		d.hungriest, d.most.Bytes = rule, load.Bytes
	}
	if load.Cores > d.most.Cores {
		d.busiest, d.most.Cores = rule, load.Cores
	}
}

// estimates has what rules take on each farm of one catalogue, by their text.
type estimates struct {
	cat    *catalog.Catalog
	byText map[string][]ruleLoad
	// sums is what the rules last asked about take, by farm. A new rule only adds to that.
	summed []records.Rule
	sums   []demand
}

func newEstimates(cat *catalog.Catalog) *estimates {
	return &estimates{cat: cat, byText: map[string][]ruleLoad{}}
}

func loadsOf(p *plan.Plan, cat *catalog.Catalog) []ruleLoad {
	loads, kinds := make([]ruleLoad, len(cat.Farms)), sample.KindsOf(p.InputKinds(plan.Key{}, len(p.Steps))...)
	for i, farm := range cat.Farms {
		loads[i] = ruleLoad{stage.Estimate(&p.Condition, cat, farm.ID), p.Watched(cat, farm.ID), kinds, stage.TapeWanted(&p.Condition, cat, farm.ID)}
	}
	return loads
}

func (e *estimates) isBeginningOf(rules []records.Rule) bool {
	if e.sums == nil || len(rules) < len(e.summed) {
		return false
	}
	for i := range e.summed {
		if e.summed[i].Text != rules[i].Text || e.summed[i].Name != rules[i].Name {
			return false
		}
	}
	return true
}

// demands adds up some rules, and a few more, by farm.
func (e *estimates) demands(rules []records.Rule, more ...records.Rule) map[int]demand {
	if !e.isBeginningOf(rules) {
		e.summed, e.sums = nil, make([]demand, len(e.cat.Farms))
		for i := range e.sums {
			e.sums[i].read = map[int]sample.Kinds{}
		}
	}
	e.addTo(e.sums, rules[len(e.summed):])
	e.summed = rules
	sums := slices.Clone(e.sums)
	for i := 0; len(more) > 0 && i < len(sums); i++ {
		sums[i].read = maps.Clone(sums[i].read)
	}
	e.addTo(sums, more)
	byFarm := map[int]demand{}
	for i, d := range sums {
		farm := &e.cat.Farms[i]
		d.total = d.total.Plus(d.channels(e.cat, farm))
		byFarm[farm.ID] = d
	}
	return byFarm
}

func (e *estimates) addTo(sums []demand, rules []records.Rule) {
	for i := range rules {
		rule := &rules[i]
		if e.byText[rule.Text] == nil {
			e.byText[rule.Text] = loadsOf(&rule.Plan, e.cat)
		}
		for farm, load := range e.byText[rule.Text] {
			sums[farm].add(rule, &load)
		}
	}
}

// admitRules refuses an edit that would overload a farm. With a new catalogue, next has the estimates
// for that, and is otherwise nil. The caller is the one who is editing.
func (s *Server) admitRules(config *records.Config, e *model.Edit, next *estimates) error {
	if s.estimates == nil || s.estimates.cat.Version != config.Catalog.Version || len(s.estimates.byText) > 2*maxRules {
		s.estimates = newEstimates(config.Catalog)
	}
	next = cmp.Or(next, s.estimates)
	rules, added := rulesAfter(config, e)
	before, after := s.estimates.demands(config.Rules), next.demands(rules, added...)
	for _, farm := range next.cat.Farms {
		health := s.HQ.HealthOf(farm.ID)
		if why := overload(before[farm.ID], after[farm.ID], capacityOf(&health)); why != "" {
			return serve.Refusal(http.StatusConflict, api.CodeConflict, "farm %d has no room for that: %s", farm.ID, why)
		}
	}
	return nil
}

// rulesAfter returns those that an edit leaves, in two lists. One that only adds a rule copies no others.
func rulesAfter(config *records.Config, e *model.Edit) (rules, added []records.Rule) {
	if len(e.Rules) == 1 && e.Rules[0].What == model.RuleAdded {
		return config.Rules, []records.Rule{e.Rules[0].Rule}
	}
	return e.Apply(config).Rules, nil
}

// overload says in what way a farm can't meet a new demand, or is "".
func overload(before, after demand, farm capacity) string {
	if need := excess(before.whole, after.whole, stage.Load{Cores: min(farm.each.Cores, mostCores), Bytes: farm.each.Bytes}); need != "" {
		return fmt.Sprintf("a rule across turbines runs on one edge, and would need about %s that an edge has for rules. "+
			"Read fewer sensors, or shorten its windows", need)
	}
	need, limit := excess(before.total, after.total, farm.total()), farm.total()
	if need == "" {
		return ""
	}
	largest := after.busiest
	if after.total.Bytes > limit.Bytes {
		largest = after.hungriest
	}
	return fmt.Sprintf("its rules together would need about %s that its %s can spare. Narrow or remove a rule, or add an edge. The largest is %q",
		need, api.Count(farm.edges, "edge"), largest.Name)
}
