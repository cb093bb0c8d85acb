package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// ApplyRules makes the changes that an api.ApplyRequest needs, in one edit.
func (s *Server) ApplyRules(c *serve.Call) (any, error) {
	var req api.ApplyRequest
	if err := c.ReadUpTo(lang.MaxFile, &req); err != nil {
		return nil, err
	}
	if len(req.Rules) == 0 || len(req.Rules) > maxRules {
		return nil, serve.BadRequest("give 1 to %d rules, not %d", maxRules, len(req.Rules))
	}
	var texts []string
	for _, rule := range req.Rules {
		texts = append(texts, rule.Text)
	}
	live, err := s.readingsToSave(c, req.Confirm, texts...)
	if err != nil {
		return nil, err
	}
	var out api.Applied
	var changes []model.RuleChange
	err = s.Edit(c, func(config *records.Config, e *model.Edit) (err error) {
		if out, err = s.planChanges(c, &req, live, config, e); err != nil {
			return err
		}
		if changes = e.Rules; changes == nil {
			return nil
		}
		if err := s.admitRules(config, e, nil); err != nil {
			return err
		}
		if req.DryRun {
			e.Rules = nil
		}
		if out.Changes, err = s.describeChanges(c, config, changes); err != nil {
			return err
		}
		return s.passOnWebhooks(c, config, e, true)
	})
	if err == nil && !req.DryRun && changes != nil {
		s.Audit(c, "applied %s: the rules' history has each", api.Count(len(changes), "change"))
	}
	return out, err
}

// planChanges fills an edit, and counts the rules that it leaves alone.
func (s *Server) planChanges(c *serve.Call, req *api.ApplyRequest, live lang.Live, config *records.Config, e *model.Edit) (api.Applied, error) {
	out := api.Applied{Changes: []api.RuleChange{}}
	inForce := map[string]*records.Rule{}
	for i := range config.Rules {
		inForce[catalog.Fold(config.Rules[i].Name)] = &config.Rules[i]
	}
	sources, lastID := map[string]string{}, s.HQ.LastRuleID()
	for i, want := range req.Rules {
		name, source := catalog.Fold(want.Name), cmp.Or(want.Source, fmt.Sprintf("rule %d of the request, %.100q", i+1, want.Name))
		if first, ok := sources[name]; ok {
			return out, serve.BadRequest("%s: %s already has that name", source, first)
		}
		sources[name] = source
		if inForce[name] == nil && want.NewName != "" {
			return out, serve.Conflict("%s: no rule of that name is in force, so none can be renamed", source)
		}
		rule, err := s.nextVersion(config, inForce[name], want, live, req.Confirm)
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			refusal.Message = source + ": " + refusal.Message
		}
		switch {
		case err != nil:
			return out, err
		case rule == nil:
			out.Unchanged++
		case rule.ID == 0:
			lastID++
			rule.ID = lastID
			addChange(e, c, model.RuleAdded, *rule)
		default:
			// Two names that follow their texts may come out alike.
			if slices.ContainsFunc(e.Rules, func(other model.RuleChange) bool { return catalog.Fold(other.Rule.Name) == catalog.Fold(rule.Name) }) {
				rule.Name = fmt.Sprintf("%s (%d)", rule.Name, rule.ID)
			}
			sources[catalog.Fold(rule.Name)] = source
			addChange(e, c, model.RuleChanged, *rule)
		}
	}
	for _, rule := range config.Rules {
		switch _, isWanted := sources[catalog.Fold(rule.Name)]; {
		case isWanted || rule.Test:
		case req.Prune:
			rule.Version++
			addChange(e, c, model.RuleRemoved, rule)
		default:
			out.Others++
		}
	}
	if total := len(req.Rules) + out.Others; total > maxRules {
		return out, serve.Conflict("that would make %d rules, and the most is %d", total, maxRules)
	}
	return out, nil
}

// nextVersion returns the rule as it is wanted, or nil if it is so already. old may be nil.
func (s *Server) nextVersion(config *records.Config, old *records.Rule, want api.NamedRule, live lang.Live, confirmed bool) (*records.Rule, error) {
	if old == nil && want.Version != 0 {
		return nil, serve.Conflict("no rule of that name is in force any more")
	}
	old = cmp.Or(old, &records.Rule{})
	rule := *old
	if rule.Name, rule.Trial = strings.TrimSpace(cmp.Or(want.NewName, want.Name)), want.Trial; rule.Name == "" {
		return nil, serve.BadRequest(`the rule needs a name, by which a later change can find it: in a file, put a line such as name "Hot gearbox" above it`)
	}
	isSameText := old.ID != 0 && (want.Text == old.Text || want.Text == lang.AsInFile(old.Text))
	if !isSameText {
		rule.Text, rule.Test = want.Text, false
	}
	check, err := compile(&rule, s.Names.Of(config.Catalog), live, confirmed || isSameText)
	if err := cmp.Or(err, checkName(config, &rule)); err != nil {
		return nil, err
	}
	if isSameText && rule.Name == old.Name && rule.Trial == old.Trial && old.RunsAs(&rule.Plan, config.Catalog) {
		return nil, nil
	}
	// A name that was made from the old text would misdescribe the new one. A file, which gives no version, finds its rules by name.
	if !isSameText && want.Version != 0 && s.hasDefaultName(config, old) {
		rule.Name = defaultName(without(config, old.ID), check.Tidy, rule.ID)
	}
	rule.Version++
	return &rule, stillAt(old, want.Version)
}

func (s *Server) describeChanges(c *serve.Call, config *records.Config, changes []model.RuleChange) ([]api.RuleChange, error) {
	out := make([]api.RuleChange, len(changes))
	for i := range changes {
		out[i] = changeOf(&changes[i])
		rule := &changes[i].Rule
		if old := serve.RuleIn(config, rule.ID); old != nil && (changes[i].What == model.RuleRemoved || endsAlerts(old, rule, config.Catalog)) {
			var err error
			if out[i].EndsAlerts, err = s.activeAlerts(c, rule.ID); err != nil {
				return nil, err
			}
		}
	}
	return out, nil
}
