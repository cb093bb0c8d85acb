package rules

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// draft is a new catalogue, and what it makes of the rules. Nearly all of it is worked out
// while other changes go on.
type draft struct {
	old, next *catalog.Catalog
	names     *lang.Vocabulary // Nil if nothing would change.
	oldNames  *lang.Vocabulary
	notes     []string
	checked   map[string]rechecked // By the rule's text.
	estimates *estimates
}

// changeCatalog commits the catalogue that build makes, with a new version of every
// rule. It refuses one that would leave a rule with nothing to read, or change what its words mean.
func (s *Server) changeCatalog(c *serve.Call, dryRun bool, build func(old *catalog.Catalog) (*catalog.Catalog, error)) (api.CatalogChange, error) {
	d, err := s.draftCatalog(c, build)
	if err != nil {
		return api.CatalogChange{}, err
	}
	out := sizeOf(d.next)
	if d.names == nil {
		return out, nil
	}
	err = s.Edit(c, func(config *records.Config, e *model.Edit) error {
		if config.Catalog.Version != d.old.Version {
			return serve.Conflict("somebody else has just changed the catalogue: look at that change first")
		}
		questions, err := d.fill(c, config, e)
		if err != nil {
			return err
		}
		if err := s.admitRules(config, e, d.estimates); err != nil {
			return err
		}
		out.Changed, out.Rules, out.Notes = true, len(e.Rules), slices.Concat(d.notes, questions)
		if dryRun {
			*e = model.Edit{}
		}
		return nil
	})
	if err == nil && !dryRun {
		s.Audit(c, "changed the catalogue to version %d (%s, %s)", out.Version, api.Count(out.Turbines, "turbine"), api.Count(out.Sensors, "sensor"))
	}
	return out, err
}

func (s *Server) draftCatalog(c *serve.Call, build func(old *catalog.Catalog) (*catalog.Catalog, error)) (*draft, error) {
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	d := &draft{old: config.Catalog, checked: map[string]rechecked{}}
	if err := s.Compute(c, func() error { return d.build(build) }); err != nil || d.names == nil {
		return d, err
	}
	d.estimates = newEstimates(d.next)
	for r, err := range fair.InOrder(c.Context(), s.Share(c), slices.Values(config.Rules), d.recheck) {
		if err != nil {
			return nil, err
		}
		d.checked[r.text], d.estimates.byText[r.text] = r, r.loads
	}
	return d, nil
}

// rechecked is one rule under a new catalogue.
type rechecked struct {
	text string
	lang.Result
	shift
	loads []ruleLoad
}

func (d *draft) recheck(rule records.Rule) (rechecked, error) {
	r := rechecked{text: rule.Text, Result: d.names.Check(rule.Text, nil)}
	if r.Plan != nil {
		r.shift, r.loads = shiftOf(&rule, d.oldNames, d.names, r.Result), loadsOf(r.Plan, d.next)
	} else if d.oldNames.Check(rule.Text, nil).Plan == nil {
		r.fault = "it still runs as an earlier release read it, and this one refuses its text, so it can't be checked against any new catalogue. Reword it. " + r.Message
	}
	return r, nil
}

func (d *draft) build(build func(old *catalog.Catalog) (*catalog.Catalog, error)) error {
	built, err := build(d.old)
	if faults, ok := errors.AsType[catalog.Faults](err); ok {
		err := serve.BadRequest("the catalogue can't be used as it is")
		err.Problems = faults
		return err
	}
	if err != nil {
		return serve.BadRequest("%s", err)
	}
	d.next = new(*built)
	d.next.Version = d.old.Version
	if bytes.Equal(serve.MustJSON(d.next), serve.MustJSON(d.old)) {
		return nil
	}
	d.next.Version++
	d.oldNames, d.names, d.notes = lang.NewVocabulary(d.old), lang.NewVocabulary(d.next), d.next.Notes(d.old)
	return nil
}

// fill puts the catalogue and a new version of each rule in an edit. It returns the checks' questions and notes.
func (d *draft) fill(c *serve.Call, config *records.Config, e *model.Edit) (questions []string, err error) {
	var broken []string
	for _, rule := range config.Rules {
		result, ok := d.checked[rule.Text]
		if !ok { // Somebody has just added or changed it.
			if result, err = d.recheck(rule); err != nil {
				return nil, err
			}
		}
		about := fmt.Sprintf("rule %d %q: ", rule.ID, rule.Name)
		if result.Outcome == lang.Stop || result.fault != "" {
			broken = append(broken, about+cmp.Or(result.fault, result.Message))
			continue
		}
		if result.Outcome == lang.Ask {
			questions = append(questions, about+result.Message)
		}
		for _, note := range result.notes {
			questions = append(questions, about+note)
		}
		checked := *result.Plan
		rule.Version, rule.Plan, rule.Catalog = rule.Version+1, checked, d.next.Version
		addChange(e, c, model.RuleRechecked, rule)
	}
	if broken != nil {
		err := serve.Conflict("the new catalogue would break %s: change or remove those first", api.Count(len(broken), "rule"))
		err.Problems = broken
		return nil, err
	}
	e.Catalog = d.next
	return questions, nil
}
