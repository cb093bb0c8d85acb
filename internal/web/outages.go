package web

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// advice is what to do about the problems that have some words. Problems cross the link as text, from other releases too.
// In next, MACHINE stands for the machine's name.
type advice struct{ words, title, next string }

const (
	askDoctor   = `Have an admin run "windsnap doctor" on MACHINE, which says more.`
	startEdges  = `Have somebody on site check the edge machines' power and network, and start them. If their disks are lost, see "Begin a farm's ledger again" in the runbook.`
	useFarmPage = "Until then, ask the site for its alerts, which its own pages show."
	undelivered = "have not been delivered since"
)

var farmAdvice = []advice{
	{"There is no link to the farm", "No link", "Call the site: have them check the modem and the router, and that the edge machines are on. " + useFarmPage + " It catches up by itself."},
	{"seem to be down, and not its link", "No quorum", startEdges},
	{"has lost its quorum", "No quorum", startEdges},
	{"With no leader", "No quorum", startEdges},
	{"has not yet reported", "No report yet", `Wait a minute. If it lasts, have an admin run "windsnap doctor" on one of its edges.`},
	{"can write their disks", "Disks failing", "Have an admin free space on the edge machines, or replace their disks, one at a time."},
	{"behind what the gateways", "Alerts are late", "If it is catching up, wait. If not, have an admin add an edge, or remove the costliest rules."},
	{"slowest rule is", "Alerts are late", "See on the Rules page which rules are not watching, and why. If it lasts, have an admin add an edge."},
	{"have not crossed it yet", "Link is behind", "Wait: alerts cross first. " + useFarmPage},
	{"hears no sensor", "No sensor heard", "Have the site check its gateways and the turbines' network. The Sensors page shows what has been refused."},
	{noTurbineTested, "Nothing is watched", "See on the Rules page why each rule is not watching, and on the Sensors page what is heard."},
	{"no link to headquarters", "No link", "Check the modem and the router. Until it is back, watch the alerts here, and phone headquarters about any that matter."},
}

var machineAdvice = []advice{
	{"Replace or retire no machine", "Copying samples", "Wait, and leave every machine running."},
	{"yet to be copied from the other", "Copying samples", "Wait, and leave every machine running."},
	{"no other edge machine has room", "Disks full", "Have an admin free space on the other edge machines. Keep MACHINE running."},
	{"outbox is at its budget", "Snapshots losing data", "Bring the link back, or have an admin raise outbox_mb."},
	{"log is at its budget", "Disk too small", "Have an admin raise or remove hold_mb, fit a larger disk or add an edge."},
	{"disk is too small", "Disk too small", "Have an admin free space on MACHINE, fit a larger disk or add an edge."},
	{"the disk is full:", "Disk full", `Have an admin free space on MACHINE, or shorten "windsnap retention". Samples wait at the farms.`},
	{"disk is full, failing", "Disk failing", "Have an admin free space on MACHINE, or replace it."},
	{"disk is stalled", "Disk failing", "Have the disk of MACHINE checked, or replace the machine."},
	{"cannot be written to disk", "Disk failing", "Have an admin free space on MACHINE, or replace it."},
	{"Fewer than a majority", "No quorum", "Have the machines that are down started, or their network mended."},
	{"It has undone version", "Settings undone", "Have an admin look at the farm's settings, on the Admin page."},
	{records.SettingsAdvice, "Settings differ", "Have an admin look at the farm's settings, on the Admin page."},
	{"can reach no other edge", "Machine cut off", "Have somebody check the network cable and switch of MACHINE, and that its fellows are on."},
	{"Its clock is more than", "Clock wrong", "Have an admin set the clock of MACHINE, and check its time server."},
	{"much slower than", "Machine slow", "The others have its work. If it lasts or recurs, have an admin check the processor, disk and network of MACHINE."},
	{" is not taking the ", "Receiver failing", "Tell the site of alerts yourself, and have an admin check that receiver, or its address in the farm's settings."},
	{"backups are overdue", "Backups failing", "Have an admin check the bucket, and backup.toml on MACHINE."},
	{"backing up to the bucket", "Backups failing", "Have an admin check the bucket, and backup.toml on MACHINE."},
	{"in web_cert", "Certificate ending", "Have an admin renew the files of web_cert and web_key on MACHINE. It needs no restart."},
}

func advised(o api.Outage, among []advice, otherwise advice) api.Outage {
	if i := slices.IndexFunc(among, func(a advice) bool { return strings.Contains(o.What, a.words) }); i >= 0 {
		otherwise = among[i]
	}
	o.Title, o.Next = otherwise.title, strings.ReplaceAll(otherwise.next, "MACHINE", o.Machine)
	return o
}

// sentence starts a problem with a capital, unless it starts with a name, and ends it with a full stop.
func sentence(text string) string {
	if first, _, _ := strings.Cut(text, " "); text != "" && !strings.ContainsFunc(first, func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLower(r) }) {
		text = strings.ToUpper(text[:1]) + text[1:]
	}
	return strings.TrimSuffix(text, ".") + "."
}

// noteOutages comes last, once the farms and machines have all their problems.
func (s *Server) noteOutages(fleet *api.Fleet, known *model.Fleet) {
	if fleet.Problem != "" {
		next := "Open another machine's pages, which may know more. "
		if s.HQ == nil {
			next = "If another edge machine is running, open its pages, which may know more. "
		}
		fleet.Outages = append(fleet.Outages, api.Outage{
			Farm: s.Farm, Machine: s.Node.Name, Level: api.OutageDoubt, Title: "This machine is not ready", What: sentence(fleet.Problem),
			Next: next + strings.ReplaceAll(askDoctor, "MACHINE", s.Node.Name),
		})
	}
	for i := range fleet.Farms {
		farm := &fleet.Farms[i]
		fleet.Outages = append(fleet.Outages, farmOutages(farm, s.HQ != nil, slices.Contains(known.Upgrading, farm.ID))...)
	}
	fleet.Outages = append(fleet.Outages, machineOutages(0, fleet.HQ, false)...)
	for _, u := range model.Lasting(known.Undelivered, sample.Time(fleet.Now)) {
		whose := "alerts"
		if len(u.Farms) > 0 {
			whose += " of " + api.Numbered("farm", u.Farms)
		}
		fleet.Outages = append(fleet.Outages, api.Outage{
			Level: api.OutageDoubt, Title: "Receiver failing", Since: api.Time(u.Since),
			What: fmt.Sprintf("Messages to the receiver %s %s %s.", u.Label, undelivered, serve.UTC(u.Since)),
			Next: fmt.Sprintf("Watch the Alerts page, and pass on the %s yourself. An admin can see why on the Admin page, and mend it there: its messages wait.", whose),
		})
	}
	levels := []string{api.OutageStopped, api.OutageDoubt, api.OutageWarning}
	slices.SortStableFunc(fleet.Outages, func(a, b api.Outage) int {
		return cmp.Compare(slices.Index(levels, a.Level), slices.Index(levels, b.Level))
	})
}

// laggingRule is how many seconds behind a rule is worth telling everyone about.
const laggingRule = 10

func farmOutages(f *api.Farm, atHQ, isUpgrading bool) (all []api.Outage) {
	for i, problem := range f.Problems {
		o := api.Outage{Farm: f.ID, Level: api.OutageWarning, What: sentence(problem)}
		if i == 0 && f.Alerting != api.AlertingYes { // The first says why.
			o.Level = map[string]string{api.AlertingNo: api.OutageStopped, api.AlertingUnknown: api.OutageDoubt}[f.Alerting]
		} else if strings.Contains(problem, noTurbineTested) {
			o.Level = api.OutageStopped
		}
		if o = advised(o, farmAdvice, advice{title: "Needs an admin", next: `Have an admin look at the Fleet page, or run "windsnap doctor" on one of its edges.`}); o.Title == "No link" {
			o.Since = f.LastContact
		}
		all = append(all, o)
	}
	if atHQ && !f.LinkUp { // What it last said of its machines is no news.
		return all
	}
	all = append(all, machineOutages(f.ID, f.Edges, isUpgrading)...)
	for _, link := range f.Links {
		if !link.Up {
			all = append(all, api.Outage{
				Farm: f.ID, Level: api.OutageWarning, Title: "One link down", What: fmt.Sprintf("Its link %q is down, and another carries everything.", link.Name),
				Next: "Have the site check that link's modem.",
			})
		}
	}
	var lag float64
	for _, m := range f.Edges {
		lag = max(lag, m.HorizonLag)
	}
	if lag >= laggingRule && f.Alerting == api.AlertingYes {
		all = append(all, api.Outage{
			Farm: f.ID, Level: api.OutageWarning, Title: "Alerts are late", What: fmt.Sprintf("A rule is %.0f s behind its sensors.", lag),
			Next: "It may be waiting for a slow gateway, which the Sensors page shows. If it lasts, have an admin add an edge.",
		})
	}
	return all
}

// machineOutages has those that are down first, since the others' problems often follow from that.
func machineOutages(farm int, machines []api.Machine, isUpgrading bool) []api.Outage {
	var down, all []api.Outage
	for _, m := range machines {
		o := api.Outage{Farm: farm, Machine: m.Name, Level: api.OutageWarning}
		if m.State == "down" {
			o.Title, o.What, o.Since = "Machine down", m.Name+" is down.", m.Since
			o.Next = fmt.Sprintf(`Have somebody check the power and network of %s, and start it. If it is gone for good, see "Replace a machine" in the runbook.`, m.Name)
			if isUpgrading {
				o.Next = "Its farm is being upgraded: edges restart, and go back by themselves if the release fails. Wait ten minutes first. " + o.Next
			}
			down = append(down, o)
			continue
		}
		for _, problem := range m.Problems {
			if o.What = m.Name + ": " + sentence(problem); !strings.Contains(problem, undelivered) { // That is the whole fleet's.
				all = append(all, advised(o, machineAdvice, advice{title: "Machine needs an admin", next: askDoctor}))
			}
		}
	}
	return append(down, all...)
}
