package web

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	usualShift = 12 * sample.Hour
	// mostMissed is for each farm, so that one's flood hides no other's alert.
	mostMissed = 10_000
	// mostEarlier is how many of a farm's from before the shift are looked through, for any that ended or arrived in it. No list has them by those times.
	mostEarlier = 2000
)

func (s *Server) handover(c *serve.Call) (any, error) {
	p := c.Params()
	since, _ := p.Period("since")
	since = cmp.Or(since, sample.Now()-usualShift)
	if err := p.Done(); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	health, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	shelves, err := s.alerts.Shelves(c)
	if err != nil {
		return nil, err
	}
	return s.Costly(func(c *serve.Call) (any, error) {
		fleet, err := s.explainFleet(c.Context(), health)
		if err != nil {
			return nil, err
		}
		out := api.Handover{
			Now: fleet.Now, Outages: append([]api.Outage{}, fleet.Outages...), MissedSince: api.Time(since), Shelves: shelves,
			Unwatched: unwatchedIn(&fleet, s.rules.Ringing(health, config)),
		}
		err = s.addAlerts(c.Context(), &out, fleet.Farms)
		return out, err
	})(c)
}

func (s *Server) addAlerts(ctx context.Context, out *api.Handover, farms []api.Farm) error {
	active, err := s.Backend.Alerts(ctx, model.Query{Active: new(true)})
	if err != nil {
		return err
	}
	var ringing, shelved, missed []model.Alert
	for i := range active {
		if s.alerts.IsShelved(&active[i]) {
			shelved = append(shelved, active[i])
		} else {
			ringing = append(ringing, active[i])
		}
	}
	for i := range farms {
		since := sample.Time(out.MissedSince)
		q := model.Query{Farm: farms[i].ID, Since: since, Active: new(false), Acked: new(false), Limit: mostMissed + 1}
		ended, err := s.Backend.Alerts(ctx, q)
		if err != nil {
			return err
		}
		if len(ended) > mostMissed {
			ended, out.MoreMissed = ended[:mostMissed], append(out.MoreMissed, farms[i].ID)
		}
		q.Since, q.Until, q.Limit = 0, max(1, since-1), mostEarlier
		earlier, err := s.Backend.Alerts(ctx, q)
		if err != nil {
			return err
		}
		for _, a := range slices.Concat(ended, earlier) {
			if max(a.Time, a.Cleared, a.Raised, a.Received) >= since && a.Standing != records.Withdrawn && !s.alerts.IsShelved(&a) {
				missed = append(missed, a)
			}
		}
	}
	out.Active, out.Shelved, out.Missed = s.grouped(ringing), s.grouped(shelved), s.grouped(missed)
	return nil
}

// grouped makes one entry of each rule's alerts of each severity on each farm. Those that need somebody come first.
func (s *Server) grouped(alerts []model.Alert) []api.AlertGroup {
	slices.SortFunc(alerts, worstFirst)
	groups, places := []api.AlertGroup{}, map[[3]int]int{}
	for i := range alerts {
		a := &alerts[i]
		key := [3]int{a.Farm, a.Rule, int(a.Severity)}
		at, exists := places[key]
		if !exists {
			at, places[key] = len(groups), len(groups)
			groups = append(groups, api.AlertGroup{First: s.Describe(a), Since: api.Time(a.Time)})
		}
		g := &groups[at]
		if g.Count, g.Since = g.Count+1, min(g.Since, api.Time(a.Time)); a.Ack == nil {
			g.Unacked++
		}
		if a.Stands() == records.Provisional {
			g.Provisional++
		}
		if a.Key.Turbine != 0 {
			g.Turbines = append(g.Turbines, a.Key.Turbine)
		}
		if a.Ack != nil || len(a.Remarks) > 0 {
			if notes := s.Describe(a).Notes; len(notes) > 0 && (g.Note == nil || notes[len(notes)-1].At > g.Note.At) {
				g.Note = &notes[len(notes)-1]
			}
		}
	}
	for i := range groups {
		slices.Sort(groups[i].Turbines)
		groups[i].Turbines = slices.Compact(groups[i].Turbines)
	}
	slices.SortStableFunc(groups, func(a, b api.AlertGroup) int { return cmp.Compare(min(b.Unacked, 1), min(a.Unacked, 1)) })
	return groups
}

// unwatchedIn lists whole farms, then whole turbines, and then what only some rules miss. It says nothing twice.
func unwatchedIn(fleet *api.Fleet, rules []api.Rule) []api.Unwatched {
	whole, turbines, said := []api.Unwatched{}, []api.Unwatched{}, map[int][]int{}
	for i := range fleet.Farms {
		switch f := &fleet.Farms[i]; {
		case f.NoRule:
			whole = append(whole, api.Unwatched{Farm: f.ID, Reason: "no rule covers it"})
		case f.Alerting == api.AlertingNo:
			whole = append(whole, api.Unwatched{Farm: f.ID, Reason: "no sensor is heard"})
		default:
			reasons := map[string][]int{"no rule covers them": f.UncoveredTurbines, "every rule is shelved": f.ShelvedTurbines}
			if f.Alerting == api.AlertingYes {
				untested := without(f.BlindTurbines, f.SilentTurbines)
				reasons["no sensor is heard"], reasons["no rule that rings is testing them"] = f.SilentTurbines, untested
				said[f.ID] = slices.Concat(f.SilentTurbines, f.ShelvedTurbines)
			} else {
				whole = append(whole, api.Unwatched{Farm: f.ID, Reason: "it is not known to be watched: see its outage"})
			}
			for _, reason := range slices.Sorted(maps.Keys(reasons)) {
				if len(reasons[reason]) > 0 {
					turbines = append(turbines, api.Unwatched{Farm: f.ID, Turbines: reasons[reason], Reason: reason})
				}
			}
		}
	}
	return append(append(whole, turbines...), missedByRules(rules, said)...)
}

// missedByRules goes by the farms that are known to be alerting, and leaves out the turbines that are given for each.
func missedByRules(rules []api.Rule, said map[int][]int) (all []api.Unwatched) {
	places := map[string]int{}
	add := func(rule *api.Rule, farm int, turbines []int, reason string) {
		key := fmt.Sprint(farm, turbines, reason)
		if _, exists := places[key]; !exists {
			places[key], all = len(all), append(all, api.Unwatched{Farm: farm, Turbines: turbines, Reason: reason})
		}
		all[places[key]].Rules = append(all[places[key]].Rules, api.RuleName{ID: rule.ID, Name: rule.Name})
	}
	for i := range rules {
		rule := &rules[i]
		if rule.Trial {
			add(rule, 0, nil, "on trial, and so not ringing")
			continue
		}
		for _, farm := range rule.Coverage.Farms {
			known, isAlerting := said[farm.Farm]
			miss := func(turbines []int, reason string) {
				if turbines = without(turbines, known); isAlerting && len(turbines) > 0 {
					add(rule, farm.Farm, turbines, reason)
				}
			}
			miss(farm.Shelved, "shelved, and so not ringing")
			for _, blind := range farm.Blind {
				miss(blind.Turbines, blind.Reason)
			}
			for _, blind := range farm.Partly {
				miss(blind.Turbines, "watched only in part: "+blind.Reason)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b api.Unwatched) int { return a.Farm - b.Farm })
	return all
}
