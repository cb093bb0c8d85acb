package rules

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestNewStepsWaitForAFarmsLastEdge(t *testing.T) {
	cat := catalog.Reference(2, 3)
	mixed := records.Health{Edges: []records.EdgeHealth{{Name: "a", Cores: 2, Release: "0.4.0"}, {Name: "b", Cores: 2}}}
	for text, refused := range map[string]bool{
		"read power | alert if above 2400":                              false,
		"read power | band 1 to 2 Hz | alert if above 50":               true,
		"read power | only within 5s after faulted | alert if above 50": true,
		"read power | only farm 2 | band 1 to 2 Hz | alert if above 50": false,
	} {
		rules := []model.RuleChange{{What: model.RuleAdded, Rule: records.Rule{Plan: *lang.Check(text, cat, nil).Plan}}}
		if err := needRelease(rules, cat, 1, &mixed); (err != nil) != refused {
			t.Errorf("%s: %v", text, err)
		}
		if err := needRelease(rules, cat, 1, &records.Health{Edges: mixed.Edges[:1]}); err != nil {
			t.Errorf("%s, after the upgrade: %v", text, err)
		}
		for _, rules[0].What = range []string{model.RuleRemoved, model.RuleRechecked} {
			if err := needRelease(rules, cat, 1, &mixed); err != nil {
				t.Errorf("%s, as it is %s: %v", text, rules[0].What, err)
			}
		}
	}
}
