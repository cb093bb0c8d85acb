package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
)

func rulesCommand() *cobra.Command {
	return group("rules", "Add, list and change the rules in force",
		rulesAdd(), rulesTry(), rulesChange(), rulesWhy(), rulesUndo(), rulesApply(), rulesExport(),
		Command("list", "List the rules, and what each is watching", cobra.NoArgs, listRules),
		Command("show RULE", "Say a rule back in plain words, with what it is not watching", cobra.ExactArgs(1), showRule),
		Command("remove RULE", "Take a rule out of force", cobra.ExactArgs(1), removeRule),
		Command("history [RULE]", "Show who changed what", cobra.MaximumNArgs(1), ruleHistory))
}

// ruleID takes a rule's number or name. One in force comes before a removed one. Nothing gives zero.
func (s *Session) ruleID(text string) (int, error) {
	if id, err := strconv.Atoi(text); text == "" || err == nil && id > 0 {
		return id, nil
	}
	rules, err := s.AllRules(s.Ctx)
	if err != nil {
		return 0, err
	}
	if i := slices.IndexFunc(rules, func(r api.Rule) bool { return catalog.Fold(r.Name) == catalog.Fold(text) }); i >= 0 {
		return rules[i].ID, nil
	}
	return 0, fmt.Errorf("no rule is named %q; \"windsnap rules list\" has their names and numbers", text)
}

// ruleFlags is what adding and changing share.
type ruleFlags struct {
	api.RuleRequest
	file  string
	trial bool
}

func (f *ruleFlags) attach(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVarP(&f.file, "file", "f", "", "read the text from a `file`, or - for standard input")
	cmd.Flags().StringVar(&f.Name, "name", "", "the `name` shown with the rule's alerts")
	cmd.Flags().BoolVar(&f.trial, "trial", false, "count what it would raise, and raise nothing; --trial=false ends that")
	cmd.Flags().BoolVarP(&f.Confirm, "yes", "y", false, "go ahead even if the rule looks doubtful, or the change ends alerts")
	return cmd
}

// requests makes one for each rule in the file, or one from the words given.
func (f *ruleFlags) requests(s *Session, words []string) (requests []api.RuleRequest, lines []int, err error) {
	req := f.RuleRequest
	if s.cmd.Flags().Changed("trial") {
		req.Trial = &f.trial
	}
	if f.file != "" && len(words) > 0 {
		return nil, nil, errors.New("give the rule's text or --file, but not both")
	}
	// One word is never a rule, so it can only be meant as a file.
	if len(words) == 1 {
		if _, err := os.Stat(words[0]); err == nil || !strings.Contains(words[0], " ") {
			f.file = words[0]
		}
	}
	if f.file == "" {
		req.Text = strings.Join(words, " ")
		return []api.RuleRequest{req}, []int{0}, nil
	}
	text, err := s.readText(f.file)
	if err != nil {
		return nil, nil, err
	}
	for _, source := range lang.Split(text) {
		req := req
		req.Text, req.Name = source.Text, cmp.Or(req.Name, source.Name)
		if source.Trial && req.Trial == nil {
			req.Trial = &source.Trial
		}
		requests, lines = append(requests, req), append(lines, source.Line)
	}
	if len(requests) == 0 {
		err = fmt.Errorf("%s holds no rule", f.file)
	}
	return requests, lines, err
}

// vet checks a rule before anything changes, and asks about a doubtful one.
func (s *Session) vet(req *api.RuleRequest) error {
	check, err := s.CheckRule(s.Ctx, api.CheckRequest{Text: req.Text})
	switch {
	case err != nil:
		return err
	case check.Outcome == api.Stop:
		return &api.Error{Code: api.CodeRuleRefused, Message: check.Message, Check: &check}
	case check.Outcome == api.Ask && !req.Confirm:
		if req.Confirm = s.confirm(check.Message + "\nStart it as it is?"); !req.Confirm {
			return &api.Error{Code: api.CodeNeedsConfirm, Message: check.Message, Check: &check}
		}
	}
	return nil
}

func rulesAdd() *cobra.Command {
	var f ruleFlags
	cmd := Command("add ('TEXT' | FILE)", "Check a rule, or a file of rules, and put it in force", cobra.ArbitraryArgs, func(s *Session) error {
		requests, lines, err := f.requests(s, s.Args)
		switch {
		case err != nil:
			return err
		case requests[0].Text == "":
			return fmt.Errorf("give the rule in quotes, as in:\n%s", s.cmd.Example)
		case len(requests) > 1 && f.Name != "":
			return fmt.Errorf("--name is for one rule, and %s has %d", f.file, len(requests))
		}
		for i := range requests {
			if err := s.vet(&requests[i]); err != nil && len(requests) > 1 {
				return fmt.Errorf("nothing was added. %s, line %d: %w", f.file, lines[i], err)
			} else if err != nil {
				return err
			}
		}
		for _, req := range requests {
			rule, err := s.AddRule(s.Ctx, req)
			if err := s.show(rule, err, func() { s.savedRule("Added", &rule, len(requests) == 1) }); err != nil {
				return err
			}
		}
		return s.sent(nil)
	})
	cmd.Example = "  windsnap rules add 'read gearbox temps | group by turbine | rolling mean 10s | alert if above 95'"
	return f.attach(cmd)
}

func rulesChange() *cobra.Command {
	var f ruleFlags
	return f.attach(Command("change RULE ['TEXT' | FILE]", "Change a rule's text, name or trial", cobra.MinimumNArgs(1), func(s *Session) error {
		id, err := s.ruleID(s.Args[0])
		if err != nil {
			return err
		}
		requests, _, err := f.requests(s, s.Args[1:])
		if err != nil {
			return err
		}
		switch req := &requests[0]; {
		case len(requests) > 1:
			return fmt.Errorf("%s has %d rules, and a change takes one", f.file, len(requests))
		case req.Text != "":
			if err := s.vet(req); err != nil {
				return err
			}
		case req.Name == "" && req.Trial == nil:
			return errors.New("give the new text, --name or --trial")
		}
		if err := s.warnOfEndedAlerts(id, requests[0], f.Confirm); err != nil {
			return err
		}
		rule, err := s.ChangeRule(s.Ctx, id, requests[0])
		return s.sent(s.show(rule, err, func() { s.savedRule("Changed", &rule, true) }))
	}))
}

// warnOfEndedAlerts says so before a change ends active alerts, and at a terminal asks first.
func (s *Session) warnOfEndedAlerts(id int, req api.RuleRequest, yes bool) error {
	req.DryRun = true
	rule, err := s.ChangeRule(s.Ctx, id, req)
	if err != nil || rule.EndsAlerts == 0 {
		return err
	}
	warning := fmt.Sprintf("This ends the rule's %s, acknowledged or not.", api.Count(rule.EndsAlerts, "active alert"))
	if _, asks := s.terminal(); yes || !asks {
		fmt.Fprintln(s.cmd.ErrOrStderr(), warning)
	} else if !s.confirm(warning + " Go ahead?") {
		return errors.New("nothing was changed")
	}
	return nil
}

func ruleTitle(r *api.Rule) string {
	title := fmt.Sprintf("rule %d, version %d: %s", r.ID, r.Version, r.Name)
	if r.Trial {
		title += " (on trial)"
	}
	return title
}

func (s *Session) savedRule(verb string, rule *api.Rule, readBack bool) {
	if rule.Unchanged {
		verb = "Already in force as"
	}
	if s.say("%s %s", verb, ruleTitle(rule)); readBack {
		s.readBack(rule.Check)
	}
}

func (s *Session) readBack(check *api.Check) {
	s.say("\n%s", strings.Join(append([]string{check.ReadBack}, check.Notes...), "\n"))
}

func listRules(s *Session) error {
	rules, err := s.AllRules(s.Ctx)
	rules = slices.DeleteFunc(rules, func(r api.Rule) bool { return r.Removed && (r.WaitingFarms == nil || s.asJSON) })
	return s.show(rules, err, func() {
		columns(s, rules, "No rule is in force.", "RULE|VERSION|NAME|NOW", func(r *api.Rule) []any {
			if r.Removed {
				return []any{r.ID, r.Version, r.Name, "removed, but still running at " + api.Numbered("farm", r.WaitingFarms)}
			}
			return []any{r.ID, r.Version, r.Name, r.Coverage.Summary}
		})
	})
}

func (s *Session) rule(text string) (api.Rule, error) {
	id, err := s.ruleID(text)
	if err != nil {
		return api.Rule{}, err
	}
	return s.Rule(s.Ctx, id)
}

func showRule(s *Session) error {
	rule, err := s.rule(s.Args[0])
	return s.show(rule, err, func() {
		s.say("%s\n\n%s", capital(ruleTitle(&rule)), indent(rule.Text))
		s.readBack(rule.Check)
		s.say("")
		s.coverage(rule.Coverage)
	})
}

func (s *Session) coverage(c *api.Coverage) {
	s.say("%s.", capital(c.Summary))
	for _, farm := range c.Farms {
		for _, blind := range farm.Blind {
			s.say("  Not farm %d, %s: %s", farm.Farm, api.Turbines(s.forNames(), farm.Farm, blind.Turbines...), blind.Reason)
		}
		for _, part := range farm.Partly {
			s.say("  In part, farm %d, %s: %s", farm.Farm, api.Turbines(s.forNames(), farm.Farm, part.Turbines...), part.Reason)
		}
		for _, in := range farm.Unsure {
			s.say("  Unsure of %s on farm %d, %s, since %s. %s", in.Sensor, farm.Farm, api.Turbines(s.forNames(), farm.Farm, in.Turbines...), when(in.Since), in.Detail)
		}
	}
}

func removeRule(s *Session) error {
	id, err := s.ruleID(s.Args[0])
	if err != nil {
		return err
	}
	return s.sent(s.done(s.RemoveRule(s.Ctx, id), "Removed rule %d. \"windsnap rules undo %[1]d\" brings it back.", id))
}

func ruleHistory(s *Session) error {
	id, err := s.ruleID(strings.Join(s.Args, ""))
	if err != nil {
		return err
	}
	history, err := s.RuleHistory(s.Ctx, id)
	return s.show(history, err, func() {
		columns(s, history, "No rule has been added yet.", "WHEN|WHO|RULE|VERSION|WHAT|NAME|TEXT", func(c *api.RuleChange) []any {
			what, name := c.What, c.Name
			if c.Trial {
				what += ", on trial"
			}
			if strings.Contains(name, " | ") { // It was made from the text.
				name = ""
			}
			return []any{when(c.At), c.By, c.ID, c.Version, what, name, c.Text}
		})
	})
}

func rulesUndo() *cobra.Command {
	var yes bool
	cmd := Command("undo RULE", "Take back a rule's last change or its removal", cobra.ExactArgs(1), func(s *Session) error {
		id, err := s.ruleID(s.Args[0])
		if err != nil {
			return err
		}
		history, err := s.RuleHistory(s.Ctx, id)
		if err != nil {
			return err
		}
		node, err := s.Node(s.Ctx)
		if err != nil {
			return err
		}
		if id == 0 || len(history) == 0 {
			return errors.New("say which rule")
		}
		if doubt := undoDoubt(history, node.You.Name); doubt != "" && !yes && !s.confirm(doubt+" Go ahead?") {
			return fmt.Errorf("nothing was undone. %s --yes goes ahead without asking", doubt)
		}
		change, err := s.UndoRuleAt(s.Ctx, id, history[len(history)-1].Version, true)
		return s.sent(s.show(change, err, func() { s.say("%s %s\n\n%s", capital(change.What), ruleTitle(&change.Rule), indent(change.Text)) }))
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "also if that removes the rule, or takes back someone else's change")
	return cmd
}

// undoDoubt says why an undo may not be what the person expects, or is "".
func undoDoubt(history []api.RuleChange, person string) string {
	made := slices.DeleteFunc(slices.Clone(history), func(c api.RuleChange) bool { return c.What == "rechecked" })
	n := len(made)
	switch {
	case n < 2 || made[n-2].What == "removed":
		return "This would remove the rule."
	case made[n-1].By != person:
		return fmt.Sprintf("This would take back what %s did at %s.", made[n-1].By, when(made[n-1].At))
	}
	return ""
}

func rulesWhy() *cobra.Command {
	var farm, turbine int
	cmd := Command("why RULE --turbine N", "Show the value at each step of a rule now, to see why it does or doesn't fire", cobra.ExactArgs(1), func(s *Session) error {
		if turbine == 0 {
			return errors.New("say which turbine, with --turbine")
		}
		rule, err := s.rule(s.Args[0])
		if err != nil {
			return err
		}
		probes, err := s.Probe(s.Ctx, rule.ID, farm, turbine)
		return s.show(probes, err, func() {
			s.say("%s\n\n%s\n", capital(ruleTitle(&rule)), indent(rule.Text))
			columns(s, probes, "The rule has no values for that turbine yet.", "STEP|SENSOR|VALUE|AT|NOTE", func(p *api.Probe) []any {
				return []any{p.Step, p.SensorName, p.Value, exactly(p.Time), p.Note}
			})
			s.say("")
			s.coverage(rule.Coverage)
		})
	})
	cmd.Flags().IntVar(&farm, "farm", 0, "the turbine's farm, if there are several")
	cmd.Flags().IntVar(&turbine, "turbine", 0, "the `turbine`")
	acceptNames(cmd, "turbine")
	return cmd
}
