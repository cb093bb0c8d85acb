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

// passOnWebhooks gives a removed rule's webhooks to the rules that take its place by an edit. It comes before the edit, so that they miss no alert.
// In a batch, which is a whole file of rules, one that reads the same sensors counts too.
func (s *Server) passOnWebhooks(c *serve.Call, config *records.Config, e *model.Edit, isBatch bool) error {
	policy, isChanged := s.HQ.Policy(), false
	policy.Version, policy.Webhooks = policy.Version+1, slices.Clone(policy.Webhooks)
	for i := range policy.Webhooks {
		hook := &policy.Webhooks[i]
		for _, id := range hook.Rules {
			heirs, err := s.heirsOf(c, id, config, e, isBatch)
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

// heirsOf returns the rules that an edit gives a removed one's text, or a name that it has had. If the same edit removes it, and gives those to
// no rule, it returns the newer or changed rules in force that have them.
func (s *Server) heirsOf(c *serve.Call, id int, config *records.Config, e *model.Edit, isBatch bool) (heirs []int, _ error) {
	isRemoved := func(id int) bool {
		return slices.ContainsFunc(e.Rules, func(change model.RuleChange) bool { return change.Rule.ID == id && change.What == model.RuleRemoved })
	}
	isInForce := serve.RuleIn(config, id) != nil
	if isInForce && !isRemoved(id) {
		return nil, nil
	}
	history, err := s.HQ.RuleHistory(c.Context(), id)
	if err != nil || len(history) == 0 {
		return nil, err
	}
	old := &history[len(history)-1].Rule
	isSame := func(rule *records.Rule) bool {
		hadName := func(past model.RuleChange) bool { return catalog.Fold(past.Rule.Name) == catalog.Fold(rule.Name) }
		return rule != nil && (rule.Text == old.Text || slices.ContainsFunc(history, hadName))
	}
	readsSame := func(rule *records.Rule) bool {
		return isBatch && isInForce && reflect.DeepEqual(rule.Plan.Read, old.Plan.Read)
	}
	for _, change := range e.Rules {
		rule := &change.Rule
		becomesSame := change.What != model.RuleRemoved && isSame(rule) && !isSame(serve.RuleIn(config, rule.ID))
		if becomesSame || change.What == model.RuleAdded && readsSame(rule) {
			heirs = append(heirs, rule.ID)
		}
	}
	if heirs != nil || !isInForce {
		return heirs, nil
	}
	for _, rule := range config.Rules { // Its heir may have been added first.
		isNewer := rule.ID > id
		if rule.ID < id && isSame(&rule) { // Or it may have been changed first.
			past, err := s.HQ.RuleHistory(c.Context(), rule.ID)
			if err != nil {
				return nil, err
			}
			isNewer = len(past) > 0 && !isSame(&past[0].Rule)
		}
		if isNewer && !isRemoved(rule.ID) && !rule.Test && (isSame(&rule) || readsSame(&rule) && highestSeverity(&rule) >= highestSeverity(old)) {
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
