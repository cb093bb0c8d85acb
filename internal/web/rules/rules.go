package rules

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	maxRules    = 5000
	maxRuleName = 100
)

func ruleNamed(config *records.Config, name string) *records.Rule {
	name = catalog.Fold(name)
	return firstRule(config, func(r *records.Rule) bool { return mayFoldTo(r.Name, name) && catalog.Fold(r.Name) == name })
}

// firstRule returns the first that passes a test, or nil. It copies none, since there may be thousands.
func firstRule(config *records.Config, passes func(*records.Rule) bool) *records.Rule {
	for i := range config.Rules {
		if passes(&config.Rules[i]) {
			return &config.Rules[i]
		}
	}
	return nil
}

// mayFoldTo rules out most names by where they first differ, which is far quicker than folding thousands.
func mayFoldTo(name, folded string) bool {
	for i := range min(len(name), len(folded)) {
		if a, b := name[i], folded[i]; a != b && (a >= utf8.RuneSelf || unicode.ToLower(rune(a)) != rune(b)) {
			return a <= ' ' || a >= utf8.RuneSelf // Only folding can tell.
		}
	}
	return true
}

// findRule returns the rule in the path, which must be in force.
func (s *Server) findRule(c *serve.Call, config *records.Config) (*records.Rule, error) {
	id, _ := strconv.Atoi(c.PathValue("rule")) // No rule has the id zero.
	if rule := serve.RuleIn(config, id); rule != nil {
		return rule, nil
	}
	return nil, serve.NotFound("no rule %s is in force", c.PathValue("rule"))
}

// compile gives a rule its plan. A rule that is only doubtful passes if confirmed.
func compile(rule *records.Rule, names *lang.Vocabulary, live lang.Live, confirmed bool) (*api.Check, error) {
	result := names.Check(rule.Text, live)
	check := checkOf(rule.Text, result)
	if result.Outcome == lang.Stop || result.Outcome == lang.Ask && !confirmed {
		err := serve.Refusal(http.StatusUnprocessableEntity, api.CodeRuleRefused, "%s", check.Message)
		if err.Check = check; result.Outcome == lang.Ask {
			err.Code = api.CodeNeedsConfirm
		}
		return nil, err
	}
	rule.Plan, rule.Catalog = *result.Plan, names.Catalog().Version
	return check, nil
}

// checkName refuses a name that could be taken for another rule's, or for an id.
func checkName(config *records.Config, rule *records.Rule) error {
	if _, err := strconv.Atoi(rule.Name); err == nil || strings.ContainsFunc(rule.Name, unicode.IsControl) {
		return serve.BadRequest("a rule's name is one line of text, and not just a number")
	}
	if other := ruleNamed(config, rule.Name); other != nil && other.ID != rule.ID {
		return serve.Conflict("rule %d is already named %q: change that rule, or choose another name", other.ID, other.Name)
	}
	return serve.Short("name", rule.Name, maxRuleName)
}

// defaultName is as much of the tidy text as makes a short name that is free.
func defaultName(config *records.Config, tidy string, id int) string {
	name := []rune(strings.Join(strings.Fields(strings.TrimPrefix(tidy, "read ")), " "))
	if len(name) > 80 {
		name = append(name[:79], '…')
	}
	if ruleNamed(config, string(name)) != nil {
		return fmt.Sprintf("%s (%d)", string(name), id)
	}
	return string(name)
}

func addChange(e *model.Edit, c *serve.Call, what string, rule records.Rule) {
	e.Rules = append(e.Rules, model.RuleChange{Rule: rule, What: what, By: c.Who.Name, At: sample.Now()})
}

// saveRule commits the one change that fill makes, if it makes any.
func (s *Server) saveRule(c *serve.Call, fill func(*records.Config, *model.Edit) error) error {
	var changes []model.RuleChange
	err := s.Edit(c, func(config *records.Config, e *model.Edit) error {
		err := fill(config, e)
		if changes = e.Rules; err != nil || changes == nil {
			return err
		}
		if changes[0].What == model.RuleRemoved {
			return s.passOnWebhooks(c, config, e, false)
		}
		rule := &changes[0].Rule
		if len(config.Rules) >= maxRules && serve.RuleIn(config, rule.ID) == nil {
			return serve.Conflict("there are already %d rules: remove one first", maxRules)
		}
		if err := checkName(config, rule); err != nil || rule.Test {
			return err
		}
		if err := s.admitRules(config, e, nil); err != nil {
			return err
		}
		return s.passOnWebhooks(c, config, e, false)
	})
	if err == nil && changes != nil {
		rule, trial := &changes[0].Rule, ""
		if rule.Trial {
			trial = ", on trial"
		}
		s.Audit(c, "%s rule %d %q (version %d%s)", changes[0].What, rule.ID, rule.Name, rule.Version, trial)
	}
	return err
}

func (s *Server) AddRule(c *serve.Call) (any, error) {
	var req api.RuleRequest
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	live, err := s.readingsToSave(c, req.Confirm, req.Text)
	if err != nil {
		return nil, err
	}
	var out api.Rule
	err = s.saveRule(c, func(config *records.Config, e *model.Edit) error {
		rule := records.Rule{ID: s.HQ.LastRuleID() + 1, Version: 1, Name: strings.TrimSpace(req.Name), Text: req.Text, Trial: req.Trial != nil && *req.Trial}
		check, err := compile(&rule, s.Names.Of(config.Catalog), live, req.Confirm)
		if err != nil {
			return err
		}
		// The same request again, as after a failover, finds the rule that it made.
		if same := firstRule(config, func(r *records.Rule) bool {
			return r.Text == rule.Text && r.Trial == rule.Trial && (rule.Name == "" || r.Name == rule.Name)
		}); same != nil {
			rule = *same
		} else {
			rule.Name = cmp.Or(rule.Name, defaultName(config, check.Tidy, rule.ID))
			addChange(e, c, model.RuleAdded, rule)
		}
		out = serve.RuleOf(&rule)
		if out.Check, out.Unchanged = check, e.Rules == nil; req.DryRun {
			e.Rules = nil
		}
		return nil
	})
	return out, err
}

func (s *Server) ChangeRule(c *serve.Call) (any, error) {
	var req api.RuleRequest
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	live, err := s.readingsToSave(c, req.Confirm, req.Text)
	if err != nil {
		return nil, err
	}
	var out api.Rule
	err = s.saveRule(c, func(config *records.Config, e *model.Edit) error {
		old, err := s.findRule(c, config)
		if err != nil {
			return err
		}
		rule := *old
		rule.Name, rule.Text = cmp.Or(strings.TrimSpace(req.Name), old.Name), cmp.Or(req.Text, old.Text)
		rule.Trial, rule.Test = *cmp.Or(req.Trial, &old.Trial), old.Test && rule.Text == old.Text
		check, err := compile(&rule, s.Names.Of(config.Catalog), live, req.Confirm || rule.Text == old.Text)
		if err != nil {
			return err
		}
		// A name that was made from the old text would misdescribe the new one.
		if rule.Text != old.Text && req.Name == "" && s.hasDefaultName(config, old) {
			rule.Name = defaultName(without(config, old.ID), check.Tidy, rule.ID)
		}
		if rule.Name != old.Name || rule.Text != old.Text || rule.Trial != old.Trial || !old.RunsAs(&rule.Plan, config.Catalog) {
			if err := stillAt(old, req.Version); err != nil {
				return err
			}
			rule.Version++
			addChange(e, c, model.RuleChanged, rule)
		}
		out = serve.RuleOf(&rule)
		if out.Check, out.Unchanged = check, e.Rules == nil; req.DryRun {
			e.Rules = nil
		}
		if endsAlerts(old, &rule, config.Catalog) {
			out.EndsAlerts, err = s.activeAlerts(c, rule.ID)
		}
		return err
	})
	return out, err
}

func endsAlerts(old, next *records.Rule, cat *catalog.Catalog) bool {
	return next.Trial != old.Trial || !old.RunsAs(&next.Plan, cat)
}

// activeAlerts counts a rule's, up to the size of a large storm.
func (s *Server) activeAlerts(c *serve.Call, rule int) (int, error) {
	alerts, err := s.Backend.Alerts(c.Context(), model.Query{Rule: rule, Active: new(true), Limit: 10_000})
	return len(alerts), err
}

func (s *Server) hasDefaultName(config *records.Config, rule *records.Rule) bool {
	plain := defaultName(&records.Config{}, s.Names.Of(config.Catalog).Check(rule.Text, nil).Tidy, rule.ID)
	return rule.Name == plain || rule.Name == fmt.Sprintf("%s (%d)", plain, rule.ID)
}

func without(config *records.Config, id int) *records.Config {
	return (&model.Edit{Rules: []model.RuleChange{{Rule: records.Rule{ID: id}, What: model.RuleRemoved}}}).Apply(config)
}

// stillAt refuses a change by someone who last saw another version. Zero passes.
func stillAt(rule *records.Rule, seen int) error {
	if seen != 0 && seen != rule.Version {
		return serve.Conflict("rule %d is now at version %d, not %d: look at that change first", rule.ID, rule.Version, seen)
	}
	return nil
}

func (s *Server) RemoveRule(c *serve.Call) (any, error) {
	p := c.Params()
	seen := p.Number("version", math.MaxInt32)
	if err := p.Done(); err != nil {
		return nil, err
	}
	return nil, s.saveRule(c, func(config *records.Config, e *model.Edit) error {
		old, err := s.findRule(c, config)
		if err != nil {
			return err
		}
		rule := *old
		rule.Version++
		addChange(e, c, model.RuleRemoved, rule)
		return stillAt(old, seen)
	})
}

// UndoRule brings back the rule as it was before the last change that a person made
// to it. That is a change too, so a second undo takes the first back. With "restore", it brings back that version.
func (s *Server) UndoRule(c *serve.Call) (any, error) {
	p := c.Params()
	seen, remove := p.Number("version", math.MaxInt32), p.Flag("remove")
	name, to := p.Text("name"), p.Number("restore", math.MaxInt32)
	if err := p.Done(); err != nil {
		return nil, err
	}
	mayRemove := seen == 0 || remove != nil && *remove
	var out api.RuleChange
	err := s.saveRule(c, func(config *records.Config, e *model.Edit) error {
		id, err := strconv.Atoi(c.PathValue("rule"))
		if err != nil || id < 1 {
			return serve.NotFound("%q is not a rule's number", c.PathValue("rule"))
		}
		history, err := s.history(c, id)
		if err != nil {
			return err
		}
		latest := history[len(history)-1].Rule
		if err := stillAt(&latest, seen); err != nil {
			return err
		}
		earlier := earlierVersion(history, to)
		if earlier == nil && to != 0 {
			return serve.NotFound("rule %d was never in force at version %d", id, to)
		}
		rule, what := latest, model.RuleRemoved
		if earlier != nil {
			rule, what = *earlier, model.RuleRestored
			rule.Name = cmp.Or(name, rule.Name)
			if _, err := compile(&rule, s.Names.Of(config.Catalog), nil, true); err != nil {
				return fmt.Errorf("%w: the earlier text no longer fits the catalogue: %s", model.ErrRefused, err.Error())
			}
			if err := s.keepsMeaning(earlier, config.Catalog); err != nil {
				return err
			}
		}
		if what == model.RuleRemoved && !mayRemove {
			return serve.Conflict("undoing would remove rule %d, since its last change put it in force: say remove=true to go ahead", id)
		}
		rule.Version = max(latest.Version+1, config.Floor)
		addChange(e, c, what, rule)
		out = changeOf(&e.Rules[0])
		return nil
	})
	return out, err
}

// earlierVersion returns a version that was in force, or nil. Zero means the one before a person's last change.
func earlierVersion(history []model.RuleChange, version int) *records.Rule {
	i := slices.IndexFunc(history, func(change model.RuleChange) bool { return change.Rule.Version == version })
	if version == 0 {
		history = slices.DeleteFunc(slices.Clone(history), func(change model.RuleChange) bool { return change.What == model.RuleRechecked })
		i = len(history) - 2
	}
	if i < 0 || history[i].What == model.RuleRemoved {
		return nil
	}
	return &history[i].Rule
}

func changeOf(change *model.RuleChange) api.RuleChange {
	return api.RuleChange{Rule: serve.RuleOf(&change.Rule), What: change.What, By: change.By, At: api.Time(change.At)}
}

func (s *Server) history(c *serve.Call, id int) ([]model.RuleChange, error) {
	history, err := s.HQ.RuleHistory(c.Context(), id)
	if err == nil && id != 0 && len(history) == 0 {
		err = serve.NotFound("there has never been a rule %d", id)
	}
	return history, err
}

func (s *Server) RuleHistory(c *serve.Call) (any, error) {
	p := c.Params()
	id := p.Number("rule", math.MaxInt32)
	if err := p.Done(); err != nil {
		return nil, err
	}
	history, err := s.history(c, id)
	out := make([]api.RuleChange, len(history))
	for i := range history {
		out[i] = changeOf(&history[i])
	}
	return out, err
}
