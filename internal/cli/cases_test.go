package cli_test

import (
	"os"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestACaseAtTheCommandLine(t *testing.T) {
	sh := newShell(t)
	fleet := must.Get(trust.NewAuthority())
	must.Do(must.Get(fleet.Issue(trust.Identity{Role: trust.HQ, Name: "hq1"})).Save(sh.Server.Node.Data))
	must.Do(fleet.Save(sh.Server.Node.Data))
	sh.run("rules,add,--name,Hot,"+hot, "Added")
	alerts := webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", 2)
	later := alerts[0]
	later.Time, later.Snapshot = later.Time+sample.Hour, "s2"
	sh.backend.Put(append(alerts, later)...)

	sh.run("cases,list", "No case.")
	id := strings.TrimSuffix(strings.Fields(sh.run("cases,open,Hot bearing,"+alerts[0].ID().String()+",--follow,--work-order,WO-7", "has 2 alerts: open, on hold, takes in"))[1], ",")
	sh.run("cases,add,"+id+",s1", "has 3 alerts")
	sh.run("cases,add,"+id+",s9", "error: there is no snapshot s9")
	sh.run("cases,remove,"+id+","+alerts[1].ID().String(), "has 2 alerts")
	sh.write("relay.cfg", "trip")
	sh.run("cases,attach,"+id+",relay.cfg", "Attached relay.cfg, of 4 B")
	sh.run("cases,download,"+id+",relay.cfg,-o,-", "trip")
	sh.run("cases,set,"+id, "error: say what to change")
	sh.run("cases,set,"+id+",--cause,Oil pump", "on hold, takes in")
	sh.run("cases,show,"+id, "Oil pump", "WO-7", "taken in", "relay.cfg")

	sh.run("export,certificate", "to fleet.pem", trust.Fingerprint(fleet.Certificate()))
	sh.run("cases,export,"+id+",--until,"+api.Time(alerts[0].Time+sample.Minute).String(), "to case-"+id+".zip")
	report := must.Get(export.Check(t.Context(), "case-"+id+".zip", must.Get(trust.ParseCertificate(must.Get(os.ReadFile("fleet.pem"))))))
	if text := report.String(); !strings.Contains(text, "narrowed by time") || !strings.Contains(text, "Verified. The case is PARTIAL: of 1 record, 0 complete") {
		t.Errorf("got:\n%s", text)
	}

	sh.run("cases,detach,"+id+",relay.cfg", "Deleted relay.cfg")
	sh.run("cases,delete,"+id, "error: case "+id+" is on hold")
	sh.run("cases,set,"+id+",--closed,--hold=false", ": closed.")
	sh.run("cases,list", "No case.")
	sh.run("cases,list,pump", id, "Hot bearing")
	sh.run("cases,delete,"+id, "Deleted case")
	sh.run("audit", "opened case "+id, `attached "relay.cfg"`, "hold false", "deleted case")
}
