package rules

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// A test alert comes from a real rule on real samples, so that it takes no path of its own.
// The machine that asks chooses nothing but the turbine.
const testRuleText = `read "%s" | only farm %d turbine %d | group by turbine | warn if above -1000000000 | message "This is a test of the installation. Nothing is wrong."`

func testRuleName(farm int) string { return fmt.Sprintf("TEST of farm %d", farm) }

func readTest(c *serve.Call, id trust.Identity) (req enrol.TestRequest, err error) {
	if err := c.ReadUpTo(1<<10, &req); err != nil {
		return req, err
	}
	if req.Farm < 1 || id.Role != trust.HQ && req.Farm != id.Farm {
		return req, serve.Forbidden("%s may not test farm %d", id, req.Farm)
	}
	return req, nil
}

func (s *Server) StartTest(c *serve.Call, id trust.Identity) (any, error) {
	req, err := readTest(c, id)
	if err != nil {
		return nil, err
	}
	if err := s.removeTest(c, req.Farm); err != nil {
		return nil, err
	}
	var test enrol.Test
	err = s.saveRule(c, func(config *records.Config, e *model.Edit) error {
		cat := config.Catalog
		if _, err := s.FindTurbine(config, req.Farm, req.Turbine); err != nil {
			return err
		}
		farm := cat.Farm(req.Farm)
		if len(farm.Turbines) == 0 {
			return serve.Conflict("the catalogue has no turbine in farm %d", req.Farm)
		}
		turbine := farm.Turbine(cmp.Or(req.Turbine, farm.Turbines[0].ID))
		test = enrol.Test{Rule: s.HQ.LastRuleID() + 1, Turbine: turbine.ID, Sensor: testSensor(cat, turbine)}
		if test.Sensor == "" {
			return serve.Conflict("turbine %d has no ordinary sensor that reports all the time", turbine.ID)
		}
		rule := records.Rule{ID: test.Rule, Version: 1, Name: testRuleName(req.Farm), Test: true, Text: fmt.Sprintf(testRuleText, test.Sensor, req.Farm, turbine.ID)}
		_, err := compile(&rule, s.Names.Of(cat), nil, true)
		addChange(e, c, model.RuleAdded, rule)
		return err
	})
	return test, err
}

// testSensor prefers the wind speed, which every turbine measures, also when it is stopped.
func testSensor(cat *catalog.Catalog, turbine *catalog.Turbine) string {
	var names []string
	for _, id := range cat.Models[turbine.Model].Kinds {
		if kind := cat.Kinds[id]; kind.Class == catalog.Analog && !kind.OnChange {
			names = append(names, kind.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return names[max(0, slices.Index(names, "wind speed"))]
}

func (s *Server) EndTest(c *serve.Call, id trust.Identity) (any, error) {
	req, err := readTest(c, id)
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.removeTest(c, req.Farm)
}

func (s *Server) removeTest(c *serve.Call, farm int) error {
	return s.saveRule(c, func(config *records.Config, e *model.Edit) error {
		if old := ruleNamed(config, testRuleName(farm)); old != nil && old.Test {
			rule := *old
			rule.Version++
			addChange(e, c, model.RuleRemoved, rule)
		}
		return nil
	})
}
