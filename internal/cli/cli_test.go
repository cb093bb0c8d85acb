package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/cli"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const hot = "read gearbox bearing temp | alert if above 95"

type shell struct {
	*testing.T
	*webtest.Site
	backend *webtest.Backend
	stdin   string
}

func newShell(t *testing.T) *shell {
	for _, name := range []string{"XDG_CONFIG_HOME", "HOME", "AppData"} { // Where trust is kept.
		t.Setenv(name, t.TempDir())
	}
	sh := &shell{T: t, backend: webtest.NewBackend(catalog.Reference(1, 90))}
	sh.Site = webtest.Serve(t, sh.backend, web.Options{})
	t.Chdir(t.TempDir())
	t.Setenv("WINDSNAP_URL", sh.URL)
	t.Setenv("WINDSNAP_TOKEN", webtest.Token)
	return sh
}

// run runs a command whose arguments are split at commas, and expects each of the
// wants in what it prints. A failure prints "error: " and its message.
func (sh *shell) run(line string, wants ...string) string {
	sh.Helper()
	var out bytes.Buffer
	root := &cobra.Command{Use: "windsnap", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(cli.Commands()...)
	root.SetArgs(strings.Split(line, ","))
	root.SetIn(strings.NewReader(sh.stdin))
	root.SetOut(&out)
	root.SetErr(&out)
	err := root.ExecuteContext(sh.Context())
	if err != nil {
		fmt.Fprintln(&out, "error:", err)
	}
	for _, want := range wants {
		if !strings.Contains(out.String(), want) || err != nil && !strings.HasPrefix(wants[0], "error:") {
			sh.Errorf("%s: want %q in:\n%s", line, want, &out)
		}
	}
	return out.String()
}

func (sh *shell) write(name, text string) {
	if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
		sh.Fatal(err)
	}
}

func TestRules(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,read gearbox bearing temp | rolling mean 10 | alert if above 95", "error:", "^^", "rolling mean 10s")
	sh.run("rules,add,read gearbox bearing temp | alert if above 950", "error:", "--yes")
	sh.run("rules,add,--name,Hot bearing,"+hot, "Added rule 1, version 1: Hot bearing", "This rule reads 6")
	sh.run("rules,change,hot BEARING,--trial", "Changed rule 1, version 2: Hot bearing (on trial)")
	sh.run("rules,show,1", hot, "Watching 0 of 90 turbines", "turbines 1-90")
	sh.run("rules,why,1,--turbine,4", "71.5")
	sh.run("rules,remove,1", "Removed rule 1")
	sh.run("rules,list", "No rule is in force")
	sh.run("rules,undo,1", "Restored rule 1, version 4")
	sh.run("rules,history", "added", "changed, on trial", "removed", "restored")
	sh.run("rules,lst", "error:", "--help")

	two := "\ufeff# From the bulletin\r\nread gearbox oil temp\r\nalert if above 80\r\n\r\nread gearbox oil pressure | alert if below 1\r\n"
	sh.write("bad.txt", two+"read nonsense | alert if above 1\r\n")
	sh.run("rules,add,bad.txt", "error: nothing was added. bad.txt, line 6")
	sh.write("good.txt", two)
	sh.run("rules,add,good.txt", "Added rule 2", "Added rule 3")
	sh.run("rules,add,good.txt", "Already in force as rule 2", "Already in force as rule 3")
}

func TestAFloodIsOneRowAndHidesNothingGraver(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,--name,Hot,"+hot, "Added")
	storm := webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", 6030)
	storm[3000].Severity = plan.Critical
	sh.backend.Put(storm...)
	if out := sh.run("alerts,list", "6,029 alerts on 90 turbines; first: gearbox bearing temp 1 96.2 °C (Hot)", "critical"); strings.Count(out, "\n") != 3 {
		t.Errorf("want a heading and two rows:\n%s", out)
	}
	id := storm[0].ID().String()
	sh.run("alerts,ack,"+id+",--note,seen \x1b[2J", "Acknowledged 1 alert.")
	sh.run("alerts,list", "6,028 active; 1 active, acked")
	sh.run("alerts,ack,s1", "Acknowledged 6,029 alerts.")
	sh.run("alerts,list,--unacked", "No alert matches")
	sh.run("alerts,list,--since,tuesday", "error: --since takes")
	sh.run("snapshot,status,"+id, "Farm 1, turbine 1: gearbox bearing temp 1 was 96.2 °C (limit 95)", "seen �[2J", "s1: collecting",
		"Missing: The farm has not sent the samples yet.", "gearbox bearing temp 1-6: -30.000 s to +30.000 s")
	sh.run("snapshot,download,"+id, id+".jsonl", "The snapshot is collecting")
	sh.run("export,"+id+",--format,excel,--decimal,comma", id+"-collecting-excel.zip", "missing.csv")
	sh.run("export,s1,-o,x.csv", "error:", "name it .zip")
	sh.run("export", "error:", "write it as")
	sh.run("export,alerts,--turbine,1,-o,-", "time (UTC),farm", id)
	sh.run("snapshot,download,s1,-o,x.parquet", "error:", ".jsonl")
	sh.run("snapshot,review,latest,--verdict,bad sensor,--hold", "bad sensor, on hold")
	sh.run("alerts,shelve,--turbine,41,--for,6h,--reason,crew", "Shelved farm 1, turbine 41 until")
	sh.run("alerts,shelves", "crew")
}

func TestAdministration(t *testing.T) {
	sh := newShell(t)
	sh.stdin = "short\n"
	sh.run("users,add,ann", "error: a password has 10")
	sh.stdin = "three plain words\r\n"
	sh.run("users,add,ann,--role,operator", "Added ann as operator")
	sh.run("users,role,ann,boss", "error:", "viewer, responder, operator or admin")
	sh.run("retention,365", "error:", "--yes")
	sh.run("retention,365,--yes", "after 365 days")
	sh.run("retention,off", "for ever")
	sh.write("layout.csv", sh.run("catalog,sheet,layout"))
	sh.run("catalog,import,--layout,layout.csv", "Nothing differs")
	sh.run("catalog,show,oil,gearbox", "gearbox oil temp")
	sh.run("fleet", "never heard from")
	sh.run("audit", "added user ann as operator", "turned retention off")

	lines := strings.Fields(sh.run("tokens,add,wall,--expires,90d", "viewer token wall"))
	sh.write("token", lines[len(lines)-1]+"\n")
	if err := (client.Profile{Addresses: []string{sh.URL}, TokenFile: "token"}).Save(client.ProfileFile); err != nil {
		t.Fatal(err)
	}
	t.Setenv("WINDSNAP_URL", "")
	t.Setenv("WINDSNAP_TOKEN", "")
	t.Setenv("WINDSNAP_TOKEN_FILE", "")
	sh.run("users,list,--trust-folder", "error: that needs the role admin, and wall has the role viewer")
}

func TestDoubtsAreSaidAloud(t *testing.T) {
	sh := newShell(t)
	sh.backend.With(func(s *webtest.State) { s.Fleet.HQ = make([]records.EdgeHealth, 1) })
	sh.run("rules,add,--name,Hot,"+hot, "Added rule 1", "no link to farm 1")
	sh.run("rules,undo,Hot", "error:", "would remove the rule", "--yes")
	sh.backend.With(func(s *webtest.State) {
		s.Fleet.Farms = []model.Farm{{ID: 1, Rules: []records.RuleStatus{{Rule: 1, Version: 1}}}}
	})
	sh.run("rules,undo,Hot,--yes", "Removed rule 1")
	sh.run("rules,list", "removed, but still running at farm 1")
	sh.backend.Put(model.Alert{Alert: records.Alert{
		Farm: 1, Rule: 1, Version: 1, Severity: plan.Alert, Standing: records.Withdrawn,
		Time: sample.Time(api.At(time.Date(2027, 1, 5, 23, 0, 0, 0, time.UTC))),
	}})
	sh.run("alerts,list,--rule,Hot,--until,2027-01-05,--standing,withdrawn", ", withdrawn", "Its latest alerts are not here")
	sh.run("alerts,list,--standing,confirmed", "No alert matches")
	sh.run("export,alerts,-o,-", "standing reason", ",withdrawn,", "Its latest alerts are not here")
	sh.run("fleet", "unknown", "farm 1: There is no link")
}

func TestAChangeSaysWhichAlertsItEnds(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,--name,Hot,"+hot, "Added")
	sh.backend.Put(webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", 2)...)
	const warning = "This ends the rule's 2 active alerts"
	for _, change := range []string{"--name,Warm", hot + ` | message "Call"`} {
		if out := sh.run("rules,change,1,"+change, "Changed"); strings.Contains(out, warning) {
			t.Errorf("%s: %s", change, out)
		}
	}
	sh.run("rules,change,1,"+hot+" for 5s", warning, "Changed rule 1, version 4")
	sh.run("rules,change,1,--trial", warning, "Changed rule 1, version 5")
}
