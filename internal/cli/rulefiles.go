package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/lang"
)

// ruleFiles lists the files of rules in a folder and below it, but for hidden ones.
func ruleFiles(dir string) (files []string, err error) {
	err = filepath.WalkDir(dir+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Clean(path) == filepath.Clean(dir) {
			return err
		}
		isHidden := strings.HasPrefix(entry.Name(), ".")
		if entry.IsDir() && isHidden {
			return fs.SkipDir
		}
		if target, err := os.Stat(path); err == nil && target.IsDir() && !entry.IsDir() && !isHidden {
			return fmt.Errorf("%s is a link to a folder, and those are not followed: copy its files, or move it away", path)
		}
		if !entry.IsDir() && !isHidden && slices.Contains([]string{".rule", ".rules", ".txt"}, strings.ToLower(filepath.Ext(path))) {
			files = append(files, path)
		}
		return nil
	})
	return files, err
}

// namedRules reads a file of rules, or a folder of them.
func (s *Session) namedRules(path string) ([]api.NamedRule, error) {
	files := []string{path}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		if files, err = ruleFiles(path); err != nil {
			return nil, err
		}
	}
	var rules []api.NamedRule
	for _, file := range files {
		text, err := s.readText(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		if text == "" {
			return nil, fmt.Errorf("%s is empty: put its rule back, or delete it", file)
		}
		for _, rule := range lang.Split(text) {
			rules = append(rules, api.NamedRule{Name: rule.Name, Text: rule.Text, Trial: rule.Trial, Source: fmt.Sprintf("%s, line %d", file, rule.Line)})
		}
	}
	if rules == nil {
		return nil, fmt.Errorf("%s holds no rule: in a folder, only files that end in .rule, .rules or .txt are read", path)
	}
	return rules, nil
}

func rulesApply() *cobra.Command {
	var req api.ApplyRequest
	cmd := Command("apply (DIR | FILE)", "Put files of named rules in force, with all of their changes or none", cobra.ExactArgs(1), func(s *Session) (err error) {
		if req.Rules, err = s.namedRules(s.Args[0]); err != nil {
			return err
		}
		if _, asks := s.terminal(); asks && !req.Confirm && !req.DryRun {
			if err := s.confirmEnds(req); err != nil {
				return err
			}
		}
		done, err := s.ApplyRules(s.Ctx, req)
		if err := s.show(done, err, func() { s.applied(&done, req.DryRun) }); err != nil || req.DryRun || len(done.Changes) == 0 {
			return err
		}
		return s.sent(nil)
	})
	cmd.Flags().BoolVar(&req.DryRun, "dry-run", false, "say what would change, and change nothing")
	cmd.Flags().BoolVar(&req.Prune, "prune", false, "remove the rules that the files lack")
	cmd.Flags().BoolVarP(&req.Confirm, "yes", "y", false, "go ahead even if a rule looks doubtful, or the changes end alerts")
	return cmd
}

// confirmEnds asks before changes that end active alerts.
func (s *Session) confirmEnds(req api.ApplyRequest) error {
	req.DryRun = true
	planned, err := s.ApplyRules(s.Ctx, req)
	if err != nil || !slices.ContainsFunc(planned.Changes, func(c api.RuleChange) bool { return c.EndsAlerts > 0 }) {
		return err
	}
	if s.applied(&planned, true); !s.confirm("This ends active alerts, acknowledged or not. Go ahead?") {
		return errors.New("nothing was changed")
	}
	return nil
}

func (s *Session) applied(done *api.Applied, isDryRun bool) {
	would := ""
	if isDryRun {
		would = "would have "
	}
	for _, change := range done.Changes {
		if s.say("%s %s", capital(would+change.What), ruleTitle(&change.Rule)); change.EndsAlerts > 0 {
			s.say("  That ends its %s.", api.Count(change.EndsAlerts, "active alert"))
		}
	}
	if s.say("%s, and %s unchanged.", capital(api.Count(len(done.Changes), "change")), api.Count(done.Unchanged, "rule")); done.Others > 0 {
		s.say("The files lack %s in force, which --prune would remove.", api.Count(done.Others, "rule"))
	}
}

// fileFor returns a name that any file system takes. It has no id, so it is the same on every fleet.
func fileFor(rule string) string {
	words := strings.FieldsFunc(strings.ToLower(rule), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	return cmp.Or(fmt.Sprintf("%.50s", strings.Join(words, "-")), "rule")
}

func rulesExport() *cobra.Command {
	var prune bool
	cmd := Command("export DIR", "Write each rule in force to a file", cobra.ExactArgs(1), func(s *Session) error {
		rules, err := s.AllRules(s.Ctx)
		if err != nil {
			return err
		}
		dir, texts := s.Args[0], map[string]string{}
		for _, rule := range rules {
			if rule.Removed || rule.Test {
				continue
			}
			stem := filepath.Join(dir, fileFor(rule.Name))
			file := stem + ".rule"
			for n := 2; texts[file] != ""; n++ {
				file = fmt.Sprintf("%s-%d.rule", stem, n)
			}
			texts[file] = lang.Source{Name: rule.Name, Text: rule.Text, Trial: rule.Trial}.String()
		}
		return s.done(replaceRuleFiles(dir, texts, prune), "Wrote %s to %s.", api.Count(len(texts), "rule"), dir)
	})
	cmd.Flags().BoolVar(&prune, "prune", false, "delete the folder's other .rule files")
	return cmd
}

// replaceRuleFiles leaves a folder with no rules but those given, so that applying it changes nothing.
func replaceRuleFiles(dir string, texts map[string]string, prune bool) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	others, err := ruleFiles(dir)
	if err != nil {
		return err
	}
	others = slices.DeleteFunc(others, func(file string) bool { return texts[file] != "" })
	for _, file := range others {
		if !prune || filepath.Ext(file) != ".rule" {
			return fmt.Errorf("nothing was written, since %s would be applied too: move it away. --prune deletes such files if they end in .rule", file)
		}
	}
	for _, file := range others {
		if err := os.Remove(file); err != nil {
			return err
		}
	}
	for file, text := range texts {
		if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
			return err
		}
	}
	return nil
}
