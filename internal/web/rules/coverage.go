package rules

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// coverage joins the farms' reports with what the rules should be watching.
type coverage struct {
	cat      *catalog.Catalog
	farms    []model.Farm
	statuses []map[int]*records.RuleStatus // By rule, for each of farms.
	shelves  records.Shelves               // Those in force.
	atHQ     bool
}

func (s *Server) coverage(fleet model.Fleet, config *records.Config) *coverage {
	cov := &coverage{cat: config.Catalog, atHQ: s.HQ != nil, shelves: records.Shelves(s.Backend.Shelves()).InForce(sample.Now())}
	for _, known := range s.Farms(config.Catalog) {
		farm, statuses := fleet.Farm(known.ID), map[int]*records.RuleStatus{}
		for i := range farm.Rules {
			statuses[farm.Rules[i].Rule] = &farm.Rules[i]
		}
		cov.farms, cov.statuses = append(cov.farms, farm), append(cov.statuses, statuses)
	}
	return cov
}

// Ringing describes the rules that raise alerts, or would but for their trial, with their coverage.
func (s *Server) Ringing(fleet model.Fleet, config *records.Config) (rules []api.Rule) {
	cov := s.coverage(fleet, config)
	for i := range config.Rules {
		if rule := &config.Rules[i]; !rule.Test && rule.Plan.Records == nil {
			rules = append(rules, cov.describe(rule))
		}
	}
	return rules
}

// waiting lists the farms that run something other than this version of a rule. One that
// the rule leaves out, or any if it is removed, may still run an earlier version.
func (cov *coverage) waiting(rule *records.Rule, removed bool) []int {
	var farms []int
	for i, farm := range cov.farms {
		status := cov.statuses[i][rule.ID]
		runsAnother := status != nil && (removed || status.Version != rule.Version)
		runsNone := status == nil && !removed && len(rule.Plan.Watched(cov.cat, farm.ID)) > 0
		if runsAnother || runsNone {
			farms = append(farms, farm.ID)
		}
	}
	return farms
}

func (cov *coverage) describe(rule *records.Rule) api.Rule {
	out := serve.RuleOf(rule)
	out.Coverage, out.WaitingFarms = cov.of(rule), cov.waiting(rule, false)
	return out
}

func (cov *coverage) of(rule *records.Rule) *api.Coverage {
	out := &api.Coverage{Farms: []api.FarmCoverage{}}
	var unheard, behindLink, shelved, unsure, unjudged, lostDisk, predated, ambiguous, overBudget []int
	lastDay := sample.Span{From: sample.Now() - 24*sample.Hour, To: sample.Forever}
	for i, farm := range cov.farms {
		turbines := rule.Plan.Watched(cov.cat, farm.ID)
		if len(turbines) == 0 {
			continue
		}
		one := api.FarmCoverage{Farm: farm.ID, Turbines: len(turbines)}
		if status := cov.statuses[i][rule.ID]; status == nil {
			one.Blind = []api.Blind{{Reason: "the farm has not reported running this rule", Turbines: turbines}}
		} else {
			if one.Version, one.Since = status.Version, api.Time(status.Since); one.Version == rule.Version {
				if one.Recorded, one.LeftOut = status.Recorded.Taken, status.Recorded.LeftOut; rule.Trial {
					one.WouldFire = status.WouldFire
				}
				if lastDay.Has(status.Recorded.LeftOutAt) {
					overBudget = append(overBudget, farm.ID)
				}
			}
			one.Watched = min(status.Watched, len(turbines)) // An older version may watch more.
			for _, reason := range slices.Sorted(maps.Keys(status.Blind)) {
				one.Blind = append(one.Blind, api.Blind{Reason: reason, Turbines: status.Blind[reason]})
			}
			one.Partly, out.Partly = partlyWatched(status.Sensors), out.Partly+len(status.Sensors)
			if one.Unsure = cov.unsureInputs(status); one.Unsure != nil {
				unsure = append(unsure, farm.ID)
			}
			for _, span := range status.Unjudged {
				one.Unjudged = append(one.Unjudged, serve.SpanOf(span))
			}
			for _, span := range status.LostDisks {
				one.LostDisks = append(one.LostDisks, serve.SpanOf(span))
			}
			lostInput := status.LostDisks.Minus(status.Outlasted)
			for _, span := range lostInput {
				one.Unjudged = append(one.Unjudged, serve.SpanOf(span))
			}
			if status.Unjudged.Union(lostInput).Meets(lastDay) {
				unjudged = append(unjudged, farm.ID)
			} else if status.LostDisks.Meets(lastDay) {
				lostDisk = append(lostDisk, farm.ID)
			}
			for _, a := range status.Ambiguous {
				one.Ambiguous = append(one.Ambiguous, api.Ambiguous{Span: serve.SpanOf(a.Span), Turbines: a.Turbines})
			}
			if n := len(status.Ambiguous); n > 0 && lastDay.Has(status.Ambiguous[n-1].Span.To) {
				ambiguous = append(ambiguous, farm.ID)
			}
			if p := status.Predated; p != nil {
				one.Predated = &api.Predated{Span: serve.SpanOf(p.Span), Turbines: p.Turbines}
				if lastDay.Has(p.Span.To + p.Span.Len()) { // They may have been taken until then.
					predated = append(predated, farm.ID)
				}
			}
		}
		if one.Stale = cov.atHQ && !farm.IsHeard(); one.Stale && farm.LinkUp {
			behindLink = append(behindLink, farm.ID)
		} else if one.Stale {
			unheard = append(unheard, farm.ID)
		}
		if rule.Trial && (one.Version != rule.Version || !farm.IsCounted(cov.atHQ)) {
			out.Uncounted = append(out.Uncounted, farm.ID)
		}
		if one.Shelved = cov.shelves.Quieted(rule, farm.ID, turbines); one.Shelved != nil {
			shelved = append(shelved, farm.ID)
		}
		out.Turbines, out.Watched, out.WouldFire = out.Turbines+one.Turbines, out.Watched+one.Watched, out.WouldFire+one.WouldFire
		out.Farms = append(out.Farms, one)
	}
	noun := "station"
	if slices.ContainsFunc(rule.Plan.Read, func(s plan.Sensors) bool { return int(s.Kind) >= len(cov.cat.Kinds) || !cov.cat.Kinds[s.Kind].OfFarm }) {
		noun = "turbine"
	}
	out.Summary = fmt.Sprintf("watching %s of %s", api.Count(out.Watched, ""), api.Count(out.Turbines, noun))
	if out.Partly > 0 {
		out.Summary += fmt.Sprintf(", %s only in part", api.Count(out.Partly, ""))
	}
	if behind := cov.waiting(rule, false); len(behind) > 0 {
		out.Summary += fmt.Sprintf("; version %d not yet reported by %s", rule.Version, api.Numbered("farm", behind))
	}
	if unheard != nil {
		out.Summary += "; no link to " + api.Numbered("farm", unheard)
	}
	if behindLink != nil {
		out.Summary += "; as last reported by " + api.Numbered("farm", behindLink) + ", whose link is behind"
	}
	if shelved != nil {
		out.Summary += "; a shelf keeps it from ringing on " + api.Count(countShelved(out.Farms), noun) + " of " + api.Numbered("farm", shelved)
	}
	if unsure != nil {
		out.Summary += "; some values may be out of date or misread on " + api.Numbered("farm", unsure)
	}
	if unjudged != nil {
		out.Summary += "; in the last day, some input went unjudged on " + api.Numbered("farm", unjudged)
	}
	if lostDisk != nil {
		out.Summary += "; a disk was lost in the last day on " + api.Numbered("farm", lostDisk) + ", with any alert that its edge had raised while cut off"
	}
	if predated != nil {
		out.Summary += "; late samples dated before it began, or before a clear by hand, were not judged on " + api.Numbered("farm", predated) + ", where a clock may be slow"
	}
	if ambiguous != nil {
		out.Summary += "; it may lack alerts because of a wrong clock in the last day on " + api.Numbered("farm", ambiguous)
	}
	if overBudget != nil {
		out.Summary += "; in the last day, the budget had no room for some of its recordings on " + api.Numbered("farm", overBudget)
	}
	if rule.Trial {
		out.Summary += "; on trial, " + trialWords(out, rule.Plan.Records != nil)
	}
	return out
}

func countShelved(farms []api.FarmCoverage) (count int) {
	for i := range farms {
		count += len(farms[i].Shelved)
	}
	return count
}

func trialWords(c *api.Coverage, records bool) string {
	did, unit, what := "would have raised ", "alert", "what it would have raised"
	if records {
		did, unit, what = "has had its test met ", "time", "how often its test was met"
	}
	switch {
	case c.Uncounted == nil:
		return did + api.Count(c.WouldFire, unit)
	case c.WouldFire > 0:
		return did + "at least " + api.Count(c.WouldFire, unit)
	}
	return "and " + what + " on " + api.Numbered("farm", c.Uncounted) + " is not known"
}

func (cov *coverage) unsureInputs(status *records.RuleStatus) (list []api.UnsureInput) {
	for _, in := range status.Unsure {
		one := api.UnsureInput{Turbines: in.Turbines, Since: api.Time(in.Since), Reason: string(in.Why), Detail: records.UnsureWords(in.Why)}
		if int(in.Kind) < len(cov.cat.Kinds) {
			one.Sensor = cov.cat.Kinds[in.Kind].Name
		}
		list = append(list, one)
	}
	return list
}

func partlyWatched(counts records.SensorCounts) (partly []api.Blind) {
	for _, turbine := range slices.Sorted(maps.Keys(counts)) {
		count, verb := counts[turbine], "have"
		if count.Unknown == 1 {
			verb = "has"
		}
		reason := fmt.Sprintf("%d of its %d sensors %s no value", count.Unknown, count.All, verb)
		if i := slices.IndexFunc(partly, func(b api.Blind) bool { return b.Reason == reason }); i >= 0 {
			partly[i].Turbines = append(partly[i].Turbines, turbine)
		} else {
			partly = append(partly, api.Blind{Reason: reason, Turbines: []int{turbine}})
		}
	}
	return partly
}

func (s *Server) ListRules(c *serve.Call) (any, error) {
	p := c.Params()
	removed := p.Flag("removed")
	if err := p.Done(); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	return s.Costly(func(c *serve.Call) (any, error) {
		return s.describeRules(c, config, s.coverage(fleet, config), removed != nil && *removed)
	})(c)
}

func (s *Server) describeRules(c *serve.Call, config *records.Config, cov *coverage, removed bool) ([]api.Rule, error) {
	out := make([]api.Rule, len(config.Rules))
	for i := range config.Rules {
		out[i] = cov.describe(&config.Rules[i])
	}
	if !removed || s.HQ == nil {
		return out, nil
	}
	gone, err := s.removedRules(c, config, cov)
	return append(out, gone...), err
}

// removedRules returns the last version of each rule that is no longer in force.
func (s *Server) removedRules(c *serve.Call, config *records.Config, cov *coverage) ([]api.Rule, error) {
	history, err := s.HQ.RuleHistory(c.Context(), 0)
	last := map[int]records.Rule{}
	for _, change := range history {
		if rule := change.Rule; change.What == model.RuleRemoved && serve.RuleIn(config, rule.ID) == nil {
			last[rule.ID] = rule
		}
	}
	var out []api.Rule
	for _, id := range slices.Sorted(maps.Keys(last)) {
		rule := last[id]
		one := serve.RuleOf(&rule)
		one.Removed, one.WaitingFarms = true, cov.waiting(&rule, true)
		out = append(out, one)
	}
	return out, err
}

func (s *Server) ShowRule(c *serve.Call) (any, error) {
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	rule, err := s.findRule(c, config)
	if err != nil {
		return nil, err
	}
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	return s.Costly(func(*serve.Call) (any, error) {
		out := s.coverage(fleet, config).describe(rule)
		out.Check = checkOfRunning(rule, config.Catalog, s.Names.Of(config.Catalog).Check(rule.Text, nil))
		if s.Visible != nil && out.Check.Outcome == api.Stop {
			out.Check = &api.Check{Outcome: api.OK, ReadBack: "It can't be said back without the farms that your account doesn't cover."}
		}
		return out, nil
	})(c)
}

func (s *Server) Probe(c *serve.Call) (any, error) {
	p := c.Params()
	farm, turbine := p.Number("farm", math.MaxInt32), p.Number("turbine", math.MaxInt32)
	if err := p.Done(); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	rule, err := s.findRule(c, config)
	if err != nil {
		return nil, err
	}
	if turbine == 0 {
		return nil, serve.BadRequest("say which turbine")
	}
	if farm, err = s.FindTurbine(config, farm, turbine); err != nil {
		return nil, err
	}
	if !slices.Contains(rule.Plan.Watched(config.Catalog, farm), turbine) {
		return nil, serve.Conflict("rule %d does not watch farm %d, turbine %d: its \"only\" leaves it out, or it lacks the sensors", rule.ID, farm, turbine)
	}
	probes, err := s.Backend.Probe(c.Context(), farm, rule.ID, turbine)
	out := make([]api.Probe, len(probes))
	for i, p := range probes {
		if test, isTest := strings.CutPrefix(p.Step, plan.Warn.String()+" if "); isTest && rule.Plan.Records != nil {
			p.Step = "record if " + test
		}
		out[i] = api.Probe{
			Step: p.Step, Key: serve.KeyOf(p.Key), SensorName: serve.SensorName(config.Catalog, p.Key),
			Time: api.Time(p.Time), Value: api.Float(p.Value), Note: p.Note,
		}
	}
	return out, err
}
