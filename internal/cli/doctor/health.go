package doctor

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// health judges what the service knows: its own farm or, at headquarters, all of them.
func (d *doctor) health() {
	// A machine that is out of touch sees all others as down, and only its own sensors.
	// One that only lacks its first catalogue needs the link's finding.
	if d.fleet == nil || d.fleet.Problem != "" && !slices.ContainsFunc(d.group(), func(m api.Machine) bool { return m.Leader }) {
		return
	}
	d.machines("headquarters", d.fleet.HQ)
	if len(d.fleet.HQ) == 2 {
		d.found(Failure, "machines", "Join a third machine, or retire one.", "headquarters has two machines: it stops when either does, and a lost one takes a restore to replace")
	}
	if d.machine.Role == trust.HQ && len(d.fleet.HQ) == 1 && d.fleet.BackedUp == 0 {
		d.found(Warning, "backup", `Set up scheduled backups as docs/storage.md says, join two more machines, or run "windsnap backup" often.`,
			"headquarters is one machine and has made no scheduled backup, so one disk may have the only copy of every saved snapshot")
	}
	if d.machine.Role == trust.HQ && len(d.fleet.Farms) == 0 {
		d.found(Warning, "catalogue", catalogueFix, "it has no farm yet")
	}
	if strings.Contains(d.fleet.Upgrade, "has stopped") {
		d.found(Warning, "upgrade", `See "windsnap upgrade status".`, "%s", d.fleet.Upgrade)
	}
	for i := range d.fleet.Farms {
		f := &d.fleet.Farms[i]
		// Without its link, all that headquarters knows of a farm is old.
		if d.link(f); f.LinkUp || d.machine.Role == trust.Edge {
			d.machines(fmt.Sprint("farm ", f.ID), f.Edges)
			d.edges(f)
			d.headroom(f)
		}
	}
}

const catalogueFix = `At headquarters, run "windsnap catalog import" with the farm's turbines in the layout sheet.`

func (d *doctor) since(t api.Time) time.Duration {
	return time.Duration(d.fleet.Now - t).Round(time.Second)
}

func (d *doctor) machines(where string, all []api.Machine) {
	for _, m := range all {
		switch m.State {
		case "down":
			d.found(Failure, "machines", `Run "windsnap doctor" on it. If it is gone for good, replace or retire it.`, "%s: %s is down", where, m.Name)
		case "joining":
			d.found(Warning, "machines", "Wait a minute, and check again.", "%s: %s is still catching up", where, m.Name)
		}
		for _, problem := range m.Problems {
			if strings.HasSuffix(problem, records.LostChangesAdvice) {
				d.found(Warning, "machines", "Do that once. The reminder stays for seven days.", "%s, %s: %s", where, m.Name, problem)
				continue
			}
			if words, ok := strings.CutSuffix(problem, records.SettingsAdvice); ok {
				d.found(Warning, "settings", `At headquarters, see "windsnap settings show", and set what the farm needs with "windsnap settings set".`, "%s, %s: %s", where, m.Name, words)
				continue
			}
			d.found(Failure, "machines", `Run "windsnap doctor" on it. The runbook has the usual repairs.`, "%s, %s: %s", where, m.Name, problem)
		}
	}
}

func (d *doctor) link(f *api.Farm) {
	fix := `Run "windsnap doctor" on one of its edges.`
	if d.machine.Role == trust.Edge {
		if fix = "Check the satellite modem and the router. Alerts go on meanwhile, and snapshots wait on disk."; d.hqAnswers {
			fix = fmt.Sprintf("Headquarters answers over TCP, so let every edge send UDP to %s, in the firewalls at both ends.", strings.Join(d.machine.HQ, ", "))
		}
	}
	switch {
	case !f.LinkUp && f.LastContact == 0:
		d.found(Failure, "link", fix, "farm %d is not connected to headquarters", f.ID)
	case !f.LinkUp:
		d.found(Failure, "link", fix, "farm %d has not been connected to headquarters for %s", f.ID, d.since(f.LastContact))
	case f.BacklogBytes > 0 && f.Oldest != 0 && d.since(f.Oldest) > 10*time.Minute:
		d.found(Warning, "link", "After an outage or a storm, wait. If it lasts, raise link_mbps, or find the rule that saves too much.",
			"farm %d has %.0f MB to send, the oldest from %s ago", f.ID, float64(f.BacklogBytes)/1e6, d.since(f.Oldest))
	case !f.Counted:
		d.good("link", "farm %d is connected, and what it has to send is not known", f.ID)
	default:
		d.good("link", "farm %d is connected, with %.1f MB to send", f.ID, float64(f.BacklogBytes)/1e6)
	}
	for _, l := range f.Links {
		if l.Up {
			d.good("link", "farm %d's link %q is up, at %.1f Mbps with a round trip of %.0f ms", f.ID, l.Name, l.Bits/1e6, l.RoundTrip*1e3)
		} else {
			d.found(Warning, "link", "Check its modem, and the route and firewall for its from and hq in the edges' settings.", "farm %d's link %q is down", f.ID, l.Name)
		}
	}
}

func (d *doctor) headroom(f *api.Farm) {
	const addAnEdge = "Add an edge, give the edges more processors, or pause the costliest rules."
	switch behind := f.Behind; {
	case behind != nil && behind.IsLosing:
		d.found(Failure, "headroom", addAnEdge, "farm %d is %.0f s behind its gateways, and is not catching up", f.ID, behind.Seconds)
	case behind != nil && behind.CaughtUpAt != 0:
		d.found(Warning, "headroom", "Wait for that, and check again.", "farm %d is %.0f s behind its gateways, and will have caught up in %s",
			f.ID, behind.Seconds, max(-d.since(behind.CaughtUpAt), time.Second))
	case behind != nil:
		d.found(Warning, "headroom", "Check again in ten seconds.", "farm %d is %.0f s behind its gateways", f.ID, behind.Seconds)
	case f.Headroom == nil:
	case f.Headroom.CanLoseEdge:
		d.good("headroom", "farm %d: %s", f.ID, f.Headroom.Words)
	default:
		d.found(Warning, "headroom", "Bring back any edge that is down, or add one.", "farm %d: %s", f.ID, f.Headroom.Words)
	}
}

func (d *doctor) edges(f *api.Farm) {
	seen, due := f.SensorsSeen, f.SensorsDue
	var furthest api.Machine
	for _, m := range f.Edges {
		if m.State == "live" && math.Abs(m.ClockOffset) > math.Abs(furthest.ClockOffset) {
			furthest = m
		}
		if m.OutboxBudget > 0 && m.OutboxBytes > m.OutboxBudget/10*8 {
			d.found(Warning, "disk", "Bring the link back, or raise outbox_mb. At its budget, snapshots become partial.",
				"farm %d, %s: the outbox has %s of its %s", f.ID, m.Name, gigabytes(m.OutboxBytes), gigabytes(m.OutboxBudget))
		}
	}
	if furthest.Name != "" {
		d.clock(time.Duration(furthest.ClockOffset*float64(time.Second)), 100*time.Millisecond,
			"farm %d: the furthest edge's clock, %s's, is %+.3f s off", f.ID, furthest.Name, furthest.ClockOffset)
	}
	for _, line := range f.Troubles.Lines() {
		d.found(Warning, "turbines", `"windsnap fleet sensors" with the turbine's number shows all its connections.`, "farm %d: %s", f.ID, line)
	}
	counts := fmt.Sprintf("farm %d: %s of %s are sending", f.ID, api.Count(seen, ""), api.Count(due, "sensor"))
	switch {
	case f.Config == 0: // The link's finding covers it.
	case f.Turbines == 0:
		d.found(Failure, "sensors", catalogueFix, "the catalogue has no turbine in farm %d", f.ID)
	case seen == 0:
		d.found(Failure, "sensors", `Start the gateways, and check their credentials and the edges' addresses. "journalctl -u windsnap-edge" lists what was refused.`, "%s", counts)
	case seen < due:
		d.found(Warning, "sensors", `The rule "read all sensors | group by turbine | alert if silent for 10s" finds silent turbines. Check their gateways, and compare the tags with "windsnap catalog show".`, "%s", counts)
	default:
		d.good("sensors", "%s", counts)
	}
}
