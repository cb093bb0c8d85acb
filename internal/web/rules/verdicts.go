package rules

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// Verdicts are looked for among a rule's newest mostSearched alerts.
	mostSearched, mostVerdicts = 20_000, 200
	realFault, testVerdict     = "real fault", "test"
)

// TryOnVerdicts runs a text over the snapshots of a rule's reviewed alerts.
func (s *Server) TryOnVerdicts(c *serve.Call) (any, error) {
	var req api.VerdictsRequest
	if err := c.ReadUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	var alerts []model.Alert
	err := s.Compute(c, func() error {
		config, err := s.Config()
		if err != nil {
			return err
		}
		rule, err := s.findRule(c, config)
		if err != nil {
			return err
		}
		if _, err := compile(&records.Rule{Text: req.Text}, s.Names.Of(config.Catalog), nil, true); err != nil {
			return err
		}
		alerts, err = s.Backend.Alerts(c.Context(), model.Query{Rule: rule.ID, Limit: mostSearched})
		return err
	})
	if err != nil {
		return nil, err
	}
	reviewed := slices.DeleteFunc(slices.Clone(alerts), func(a model.Alert) bool { return a.Review.Verdict == "" || a.Review.Verdict == testVerdict })
	out, checked := api.VerdictsTried{Alerts: []api.VerdictTried{}}, map[int]lang.Result{}
	for _, a := range reviewed[:min(len(reviewed), mostVerdicts)] {
		one := api.VerdictTried{Alert: a.ID().String(), Time: api.Time(a.Time), Farm: a.Farm, Turbine: a.Key.Turbine, Verdict: a.Review.Verdict}
		err := s.Compute(c, func() error {
			pic, err := s.HQ.Picture(c.Context(), a.ID(), 0)
			if err != nil {
				return err
			}
			if _, ok := checked[pic.Catalog.Version]; !ok {
				checked[pic.Catalog.Version] = lang.Check(req.Text, pic.Catalog, nil)
			}
			return tryOnPicture(&one, checked[pic.Catalog.Version], pic)
		})
		if err != nil {
			return nil, err
		}
		out.Alerts = append(out.Alerts, one)
	}
	if out.Summary = summaryOf(out.Alerts); len(alerts) == mostSearched || len(reviewed) > mostVerdicts {
		out.Summary += " Older alerts were left out."
	}
	return out, nil
}

func tryOnPicture(out *api.VerdictTried, rule lang.Result, pic *assemble.Picture) error {
	if out.Outcome = api.NotKnown; rule.Outcome == lang.Stop {
		out.Why = "the text doesn't fit the catalogue of that time"
		return nil
	}
	c, alert := &rule.Plan.Condition, pic.Alert
	if alert.Key.Turbine != 0 && !slices.Contains(c.Watched(pic.Catalog, alert.Farm), alert.Key.Turbine) {
		out.Outcome = api.Dropped
		return nil
	}
	key := plan.Key{Turbine: alert.Key.Turbine}
	if isMerged(c) {
		key = plan.Key{}
		if !c.Uses(plan.Farm) {
			key.Feeder = alert.Key.Feeder
		}
	}
	if key.Feeder != 0 && !c.HasKey(pic.Catalog, alert.Farm, key) {
		out.Outcome = api.Dropped
		return nil
	}
	causes := c.Causes(pic.Catalog, alert.Farm, key, pic.Window, 0)
	groups := causes.Groups(pic.Catalog)
	var span sample.Span
	if span, out.Why = savedSpan(c, pic, groups); out.Why != "" {
		return nil
	}
	saved := savedInput{pic, key, groups, span}
	events, err := saved.run(c)
	if err != nil || len(events) > 0 {
		out.Outcome = api.Kept
		return err
	}
	if out.Why, err = saved.doubt(c); out.Why == "" {
		out.Outcome = api.Dropped
	}
	return err
}

// savedInput is what a picture has for a rule's alerts on one turbine or feeder or, with the zero key, anywhere.
type savedInput struct {
	pic    *assemble.Picture
	key    plan.Key
	groups []sample.Group
	span   sample.Span
}

func (in *savedInput) run(c *plan.Condition) (events []stage.Event, err error) {
	farm := in.pic.Alert.Farm
	for _, p := range stage.Partitions(c, in.pic.Catalog, farm) {
		if in.key.Turbine != 0 && p.Turbine != 0 && p.Turbine != in.key.Turbine {
			continue
		}
		task := stage.New(c, in.pic.Catalog, farm, p, in.span.From)
		task.KeepNothing()
		for _, g := range slices.DeleteFunc(task.Inputs(), func(g sample.Group) bool { return !slices.Contains(in.groups, g) }) {
			runs, err := in.pic.Runs(assemble.Place{Farm: farm, Group: g})
			if err != nil {
				return nil, err
			}
			for run := range sample.Runs(runs) {
				task.Feed(g.Turbine, run)
			}
		}
		events = task.Advance(in.span.To, events)
	}
	return slices.DeleteFunc(events, func(e stage.Event) bool {
		return in.key.Turbine != 0 && e.Key.Turbine != in.key.Turbine || in.key.Feeder != 0 && e.Key.Feeder != in.key.Feeder
	}), nil
}

// doubt says why a rule that raises nothing in the saved time might yet have rung for the same fault, or nothing.
func (in *savedInput) doubt(c *plan.Condition) (string, error) {
	const looksBack = "the text looks back further than its snapshot goes"
	warm := in.span.From + c.LookBack() + plan.StaleAfter(c.Read)
	for _, test := range c.Tests {
		needs := test.Within
		if test.Check == plan.Stuck {
			needs += test.For
		}
		if warm+needs > in.pic.Alert.Time {
			return looksBack, nil
		}
		if test.For == 0 || test.Check == plan.Stuck {
			continue
		}
		// With no hold, its episodes are the times beyond the limit. One that either end cuts off may have lasted for any time.
		bare := *c
		test.For, test.Times, test.Within = 0, 0, 0
		bare.Tests, bare.Clear = []plan.Test{test}, plan.Clear{}
		events, err := in.run(&bare)
		isOpen := map[plan.Key]bool{}
		for _, e := range events {
			if isOpen[e.Key] = true; e.Type != stage.Raised && e.Type != stage.Checked {
				delete(isOpen, e.Key)
			}
		}
		if err != nil || len(isOpen) > 0 || slices.ContainsFunc(events, func(e stage.Event) bool { return e.Time <= warm }) {
			return "the value is beyond the limit at an end of its snapshot, which is too short to show the text's 'for'", err
		}
	}
	return "", nil
}

// isMerged reports whether a rule's alerts are about a feeder or a farm.
func isMerged(c *plan.Condition) bool {
	isWide := func(l plan.Level) bool { return l == plan.Feeder || l == plan.Farm }
	return isWide(c.Tests[0].Group) || slices.ContainsFunc(c.Steps, func(s plan.Step) bool { return isWide(s.Group) })
}

// savedSpan returns the time for which a picture has all of some groups, or why the rule can't be judged on it.
func savedSpan(c *plan.Condition, pic *assemble.Picture, groups []sample.Group) (span sample.Span, why string) {
	if c.OnTrends {
		return span, "the rule works on trends, which a snapshot doesn't have"
	}
	saved, span := map[assemble.Place]sample.Span{}, sample.Span{To: sample.Forever}
	for _, g := range pic.Groups() {
		saved[g.Place] = g.Span
	}
	for _, g := range groups {
		place, name := assemble.Place{Farm: pic.Alert.Farm, Group: g}, pic.Catalog.Kinds[g.Kind].Name
		if span = span.Clip(saved[place]); span.Empty() {
			return span, fmt.Sprintf("its snapshot doesn't have turbine %d's %s", g.Turbine, name)
		}
		if slices.ContainsFunc(pic.Missing, func(m assemble.Missing) bool { return m.Step == 0 && m.Place() == place && !m.Reason.IsSilence() }) {
			return span, fmt.Sprintf("its snapshot lacks part of turbine %d's %s", g.Turbine, name)
		}
	}
	for _, test := range c.Tests {
		if test.Check == plan.Silent {
			return span, "a snapshot doesn't say when its samples arrived, which is what silent tests"
		}
	}
	return span, ""
}

func summaryOf(alerts []api.VerdictTried) string {
	if len(alerts) == 0 {
		return "None of this rule's alerts has a verdict yet, other than test."
	}
	faults, others := map[string]int{}, map[string]int{}
	for _, a := range alerts {
		if a.Verdict == realFault {
			faults[a.Outcome]++
		} else {
			others[a.Outcome]++
		}
	}
	all := func(n map[string]int) int { return n[api.Kept] + n[api.Dropped] + n[api.NotKnown] }
	text := fmt.Sprintf("It keeps %d of %s, and drops %d of %s.", faults[api.Kept], api.Count(all(faults), realFault), others[api.Dropped], api.Count(all(others), "false alarm"))
	if faults[api.NotKnown]+others[api.NotKnown] > 0 {
		text += fmt.Sprintf(" The snapshots can't tell for %s and %s.", api.Count(faults[api.NotKnown], realFault), api.Count(others[api.NotKnown], "false alarm"))
	}
	return text + " Only the saved time is tried, so a dropped alert might have come later."
}
