package rules

import (
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// passOnWebhooks gives a removed rule's webhooks to the rules that an edit adds in its place. It comes before the edit, so that they miss no alert.
func (s *Server) passOnWebhooks(c *serve.Call, config *records.Config, e *model.Edit) error {
	policy, isChanged := s.HQ.Policy(), false
	policy.Version, policy.Webhooks = policy.Version+1, slices.Clone(policy.Webhooks)
	for i := range policy.Webhooks {
		hook := &policy.Webhooks[i]
		for _, id := range hook.Rules {
			heirs, err := s.heirsOf(c, id, config, e)
			if err != nil {
				return err
			}
			heirs = slices.DeleteFunc(heirs, func(heir int) bool { return slices.Contains(hook.Rules, heir) })
			hook.Rules, isChanged = slices.Concat(hook.Rules, heirs), isChanged || len(heirs) > 0
		}
	}
	if !isChanged {
		return nil
	}
	e.Base++
	return s.HQ.SetPolicy(c.Context(), policy)
}

// heirsOf returns the added rules with a removed one's name or text. If the same edit removes it, those that read the same sensors count too.
// If it adds none of those, it returns such rules in force that are newer, and as severe.
func (s *Server) heirsOf(c *serve.Call, id int, config *records.Config, e *model.Edit) (heirs []int, _ error) {
	isRemoved := func(id int) bool {
		return slices.ContainsFunc(e.Rules, func(change model.RuleChange) bool { return change.Rule.ID == id && change.What == model.RuleRemoved })
	}
	old := serve.RuleIn(config, id)
	isInForce := old != nil
	if !isInForce {
		history, err := s.HQ.RuleHistory(c.Context(), id)
		if err != nil || len(history) == 0 {
			return nil, err
		}
		old = &history[len(history)-1].Rule
	} else if !isRemoved(id) {
		return nil, nil
	}
	isAlike := func(rule *records.Rule) bool {
		return catalog.Fold(rule.Name) == catalog.Fold(old.Name) || rule.Text == old.Text || isInForce && reflect.DeepEqual(rule.Plan.Read, old.Plan.Read)
	}
	for _, change := range e.Rules {
		if change.What == model.RuleAdded && isAlike(&change.Rule) {
			heirs = append(heirs, change.Rule.ID)
		}
	}
	if heirs != nil || !isInForce {
		return heirs, nil
	}
	for _, rule := range config.Rules { // Its heir may have been added first.
		if rule.ID > id && !isRemoved(rule.ID) && !rule.Test && isAlike(&rule) && highestSeverity(&rule) >= highestSeverity(old) {
			heirs = append(heirs, rule.ID)
		}
	}
	return heirs, nil
}

func highestSeverity(rule *records.Rule) (highest plan.Severity) {
	for _, test := range rule.Plan.Tests {
		highest = max(highest, test.Severity)
	}
	return highest
}
