package hq

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Farms run a rule's stored plan, and an earlier release may have made that from a misreading of
// its text. So the leader reads every text again, and gives such a rule a new version. It does the same once the farms' releases have changed what fits them.

// readings has what this release makes of each rule, by id and version. It lacks a plan where the text is refused.
type readings map[[2]int]reading

type reading struct {
	isSame bool
	plan   *plan.Plan
}

// update reads the rules that are new, and forgets those that have gone.
func (known readings) update(ctx context.Context, config *records.Config) error {
	maps.DeleteFunc(known, func(key [2]int, _ reading) bool {
		rule := findRule(config, key[0])
		return rule == nil || rule.Version != key[1]
	})
	names := sync.OnceValue(func() *lang.Vocabulary { return lang.NewVocabulary(config.Catalog) })
	for _, rule := range config.Rules {
		key := [2]int{rule.ID, rule.Version}
		if _, isRead := known[key]; isRead {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if today := names().Check(rule.Text, nil).Plan; today != nil && rule.HasCondition(today) {
			known[key] = reading{isSame: true, plan: &rule.Plan}
		} else {
			known[key] = reading{plan: today}
		}
	}
	return nil
}

func (h *HQ) rereadRules(ctx context.Context, known readings) error {
	v := h.view()
	if v == nil {
		return errCatchingUp
	}
	if err := known.update(ctx, v.config); err != nil {
		return err
	}
	e, planner := model.Edit{Base: v.config.Version}, h.planner(v)
	var refused []string
	for _, rule := range v.config.Rules {
		today := known[[2]int{rule.ID, rule.Version}]
		if today.plan == nil {
			refused = append(refused, strconv.Itoa(rule.ID))
			continue
		}
		next := rule
		planner.fit(&next, *today.plan, v.config.Catalog)
		isForSameFarms := slices.EqualFunc(rule.StandIns, next.StandIns, func(a, b records.StandIn) bool { return slices.Equal(a.Farms, b.Farms) })
		if !planner.isFinal || today.isSame && isForSameFarms {
			continue
		}
		next.Version, next.Catalog = rule.Version+1, v.config.Catalog.Version
		e.Rules = append(e.Rules, model.RuleChange{Rule: next, What: model.RuleRechecked, By: "upgrade", At: sample.Now()})
	}
	h.misread.Store(new(misreadProblems(refused)))
	if e.Rules == nil {
		return nil
	}
	return h.Edit(ctx, e)
}

func misreadProblems(refused []string) []string {
	if refused == nil {
		return nil
	}
	return []string{fmt.Sprintf("some rules (%s) run as an earlier release read them, and may miss or invent alerts. "+
		`This release refuses their text: see "windsnap rules show", and reword them`, catalog.SomeOf(refused))}
}
