package check

import (
	"slices"

	"github.com/windsnap/windsnap/audit/record"
)

// Promise 7 allows a second. The rest are from docs/promises.md, "What each fault costs".
const (
	allowed = record.Second

	linkDelay      = 300 * record.Millisecond
	afterOneEdge   = 2 * record.Second
	afterSeveral   = 16 * record.Second
	afterReplay    = 11 * record.Second
	afterUplink    = 11300 * record.Millisecond
	waitForLaggard = 2 * record.Second
)

func isOfEdges(f record.Fault) bool { return len(f.Machines) > 0 && !record.IsHQ(f.Machines[0]) }

// checkDelay checks how soon the farm, and then headquarters, showed an alert (promise 7).
func (j *judge) checkDelay(rule record.Rule, a *alert) {
	farm, shown := a.first(atFarm)
	if !shown {
		j.blame(7, "late-at-farm", a, "no edge's feed showed it")
		return
	}
	sent := j.inputSent(rule, a)
	due := j.extend(sent, farm.At, func(f record.Fault) record.Time { return farmResumes(f, a) })
	if rule.Group == record.ByFarm {
		due += waitForLaggard
	}
	if farm.At > due+allowed {
		j.blame(7, "late-at-farm", a, "its input was sent by %s, it was raised at %s, and %s showed it at %s: %.2f s over the limit",
			j.clock(sent), j.clock(record.Time(a.Raised)), farm.Machine, j.clock(farm.At), (farm.At - due - allowed).Seconds())
	}
	hq, shown := a.first(atHQ)
	due = j.extend(farm.At+linkDelay, hq.At, uplinkResumes)
	if shown && hq.At > due+allowed {
		j.blame(7, "late-at-hq", a, "%s showed it at %s, and %s at %s: %.2f s over the limit",
			farm.Machine, j.clock(farm.At), hq.Machine, j.clock(hq.At), (hq.At - due - allowed).Seconds())
	}
}

// inputSent is when the last message that an alert needs was last sent. A step's output
// needs the first message after its tick, too.
func (j *judge) inputSent(rule record.Rule, a *alert) record.Time {
	through := a.time()
	if rule.Window != 0 {
		through += record.Tick
	}
	var sent record.Time
	for _, stream := range j.members(rule, a.Key) {
		for _, m := range j.gateways[stream.Turbine].Messages {
			if m.Time <= through && len(m.Sends) > 0 {
				sent = max(sent, m.Sends[len(m.Sends)-1].At)
			}
		}
	}
	return sent
}

// extend moves a due time past each fault that began before the alert was shown.
func (j *judge) extend(due, shown record.Time, resumes func(record.Fault) record.Time) record.Time {
	for _, f := range j.Faults {
		if f.From < shown {
			due = max(due, resumes(f))
		}
	}
	return due
}

// farmResumes is when a fault stops delaying an alert at the farm. Those of headquarters, the
// link, disks and markers never do.
func farmResumes(f record.Fault, a *alert) record.Time {
	isOwnGateway := f.Turbine == a.Turbine || a.Turbine == 0
	switch {
	case f.Type == record.GatewayCut && isOwnGateway:
		return f.To + afterReplay
	case !isOfEdges(f) || f.Type == record.NoMarkers || f.Type == record.SlowDisk:
		return 0
	case f.Type == record.Starve:
		return f.To + afterOneEdge
	case len(f.Machines) == 1:
		return f.From + afterOneEdge
	}
	return f.To + afterSeveral
}

// uplinkResumes is when a fault stops delaying alerts on their way to headquarters.
func uplinkResumes(f record.Fault) record.Time {
	outages := []string{record.Kill, record.Wipe, record.Pause, record.CutOff}
	isOutage := slices.Contains(outages, f.Type)
	switch {
	case isOutage && len(f.Machines) == 1:
		return f.From + afterUplink
	case isOutage || f.Type == record.LinkDown || f.Type == record.Starve:
		return f.To + afterUplink
	}
	return 0
}
