package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func (sh *shell) wantRules(want string) {
	sh.Helper()
	var got []string
	for _, rule := range sh.backend.Config().Rules {
		got = append(got, fmt.Sprintf("%s:%d", rule.Name, rule.Version))
	}
	if strings.Join(got, " ") != want {
		sh.Errorf("the rules are %q, want %q", got, want)
	}
}

func TestApplyingAnExportChangesNothing(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,"+hot, "Added")
	sh.run("rules,add,--trial,--name,../\"Öl\" #2 ,# why\r\nread gearbox oil temp\n\n# the maker's limit\n| warn if above 80 # °C\n", "Added")
	sh.run("rules,add,--name,öl 2,read gearbox oil temp | critical if above 90", "Added")
	sh.run("rules,export,out", "Wrote 3 rules")
	sh.run("rules,apply,out,--prune", "0 changes, and 3 rules unchanged")

	sh.run("rules,remove,1", "Removed")
	sh.run("rules,export,out", "error:", "gearbox-bearing-temp")
	sh.run("rules,export,out,--prune", "Wrote 2 rules")
	sh.run("rules,apply,out", "0 changes, and 2 rules unchanged")
}

func TestApplyMakesAllChangesOrNone(t *testing.T) {
	sh := newShell(t)
	must.Do(os.MkdirAll("in/.git", 0o700))
	sh.write("in/.git/notes.txt", "no rule")
	sh.write("in/a.rules", "name \"hot\"\n"+hot+"\n\n# Since May.\nName: oil\nread gearbox oil temp | warn if above 80\n")
	sh.run("rules,apply,in,--dry-run", "Would have added rule 2")
	sh.wantRules("")
	sh.run("rules,apply,in", "2 changes")

	sh.write("in/a.rules", "\ufeffname “hot”\r\non trial\r\nread gearbox bearing temp | alert if above 97\r\n")
	for text, why := range map[string]string{
		"name b\nread gearbox oil tmep | warn if above 80": "in/b.rule, line 2",
		hot:                      "needs a name",
		"name HOT\n" + hot:       "in/a.rules, line 3 already has that name",
		"name b\n":               "in/b.rule, line 1",
		"name b\nname c\n" + hot: "in/b.rule, line 2",
		"":                       "is empty",
		"name b\n" + hot + "\non trial\n\nname c\n" + hot: "in/b.rule, line 3",
		"name 7\n" + hot:              "not just a number",
		"name b\n" + hot + "\nname c": "in/b.rule, line 3",
	} {
		sh.write("in/b.rule", text)
		sh.run("rules,apply,in,--prune", "error:", why)
		sh.wantRules("hot:1 oil:1")
	}
	must.Do(os.Remove("in/b.rule"))
	must.Do(os.Symlink(t.TempDir(), "in/shared"))
	sh.run("rules,apply,in,--prune", "error:", "a link to a folder")
	must.Do(os.Remove("in/shared"))
	sh.run("rules,apply,in", "Changed rule 1, version 2: hot (on trial)", "The files lack 1 rule in force")
	sh.wantRules("hot:2 oil:1")
	sh.run("rules,apply,in,--prune", "Removed rule 2")
	sh.wantRules("hot:2")

	must.Do(os.Remove("in/a.rules"))
	sh.run("rules,apply,in,--prune", "error:", "holds no rule")
}

func TestAddingAnEditedFileDoesNotRunBothVersions(t *testing.T) {
	sh := newShell(t)
	sh.write("a.rule", "name hot\n"+hot)
	sh.run("rules,add,a.rule", "Added rule 1, version 1: hot")
	sh.write("a.rule", "name hot\n"+hot+" for 5s")
	sh.run("rules,add,a.rule", "error:", "already named")
}

func TestAnExportLeavesOutTheRuleOfATestAlert(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,"+hot, "Added")
	sh.run("rules,add,read gearbox oil temp | critical if above 90", "Added")
	sh.backend.With(func(s *webtest.State) { s.Config.Rules[1].Test = true })
	sh.run("rules,export,out", "Wrote 1 rule ")
}
