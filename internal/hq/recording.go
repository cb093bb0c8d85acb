package hq

import (
	"cmp"
	"context"
	"fmt"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// mayRecord refuses a rule that records if an earlier release would ring for it, or if it alone could pass its half of a farm's budget.
func (h *HQ) mayRecord(ctx context.Context, v *view, e *model.Edit) error {
	for i := range e.Rules {
		change := &e.Rules[i]
		if change.Rule.Plan.Records == nil || change.What == model.RuleRemoved || e.Catalog != nil {
			continue
		}
		if err := h.needRelease6Everywhere(ctx, "'record if'"); err != nil {
			return err
		}
		room := *cmp.Or(v.policy.BudgetMB, new(int64(records.DefaultBudget/1e6))) * 1e6 / 2
		for _, farm := range v.config.Catalog.Farms {
			if bytes := recordedADay(&change.Rule.Plan, v.config.Catalog, farm.ID); bytes > room {
				return fmt.Errorf(`%w: on farm %d, this rule could record %s in a day, and recordings get %s, which is half of the budget. Save less or more seldom, or raise that with "windsnap budget"`,
					model.ErrRefused, farm.ID, api.Size(bytes), api.Size(room))
			}
		}
	}
	return nil
}

// recordedADay estimates what a rule records on a farm if its test is always met, and is at least the size of one recording.
func recordedADay(p *plan.Plan, cat *catalog.Catalog, farm int) int64 {
	var all, largest int64
	seen := map[plan.Key]bool{}
	for _, turbine := range p.Watched(cat, farm) {
		place := p.PlaceOf(cat.Farm(farm).Turbine(turbine))
		if !seen[place] {
			bytes := bytesOf(cat, p.Scope(cat, farm, place, plan.Window(0), 0))
			seen[place], all, largest = true, all+bytes, max(largest, bytes)
		}
	}
	if p.Records.Every == 0 {
		return largest
	}
	return max(largest, int64(float64(all)*float64(day)/float64(p.Records.Every)))
}

// bytesOf estimates a window of some parts' groups, each once.
func bytesOf(cat *catalog.Catalog, parts []plan.Part) int64 {
	var once []plan.Part
	seen := map[sample.Group]bool{}
	for _, part := range parts {
		for _, g := range part.Groups(cat) {
			if !seen[g] {
				seen[g], once = true, append(once, plan.Part{Turbines: []int{g.Turbine}, Kinds: []sample.KindID{g.Kind}, Span: plan.Window(0)})
			}
		}
	}
	return cut.Weigh(cat, once) * lang.LinkBitsPerSample / 8
}
