package check

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// Promise 7 allows a second. The rest are from docs/promises.md, "What each fault costs".
const (
	allowed = record.Second

	linkDelay      = 300 * record.Millisecond
	afterOneEdge   = 2 * record.Second
	afterSeveral   = 3 * record.Second
	afterSettling  = 2500 * record.Millisecond
	afterReplay    = 11 * record.Second
	afterUplink    = 11300 * record.Millisecond
	waitForLaggard = 2 * record.Second
)

func isOfEdges(f record.Fault) bool { return len(f.Machines) > 0 && !record.IsHQ(f.Machines[0]) }

func isOutage(f record.Fault) bool {
	return slices.Contains([]string{record.Kill, record.Wipe, record.Pause, record.CutOff}, f.Type)
}

func isSlow(f record.Fault) bool { return f.Type == record.Starve || f.Type == record.Crawl }

// awayWith counts the edges that are out or slow in a fault, and in any crawl that it lies within.
func (j *judge) awayWith(f record.Fault) int {
	if !isOfEdges(f) || !isOutage(f) && !isSlow(f) {
		return 0
	}
	away := len(f.Machines)
	for _, crawl := range j.Faults {
		if isOutage(f) && isOfEdges(crawl) && crawl.Type == record.Crawl && crawl.From < f.To && f.From < crawl.To {
			away += len(crawl.Machines)
		}
	}
	return away
}

// checkDelay checks how soon the farm, and then headquarters, showed an alert whose input was sent by then (promise 7).
func (j *judge) checkDelay(rule record.Rule, a *alert, sent record.Time) {
	farm, shown := a.first(atFarm)
	if !shown {
		j.blame(7, "late-at-farm", a, "no edge's feed showed it")
		return
	}
	due := j.extend(sent, farm.At, func(f record.Fault) record.Time { return j.farmResumes(f, a, sent) })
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
	return j.lastSent(rule, a.Key, through)
}

// lastSent is when a key's messages up to a time had all been sent for the last time.
func (j *judge) lastSent(rule record.Rule, key api.Key, through record.Time) record.Time {
	var sent record.Time
	for _, stream := range j.members(rule, key) {
		for _, m := range j.gateways[stream.Turbine].Messages {
			if m.Time > through || len(m.Sends) == 0 {
				continue
			}
			last := m.Sends[len(m.Sends)-1]
			sent = max(sent, last.At)
			if rule.Group != record.ByFarm && m.Time >= through-rule.Window-rule.Hold { // The rule can't do without it.
				sent = max(sent, j.readAt(last))
			}
		}
	}
	return sent
}

// readAt is when a message could first be read: as it was sent or, at a frozen edge, when that woke.
func (j *judge) readAt(send record.Send) record.Time {
	for _, f := range j.Faults {
		if f.Type == record.Pause && slices.Contains(f.Machines, send.Edge) && f.From <= send.At && send.At < f.To {
			return f.To
		}
	}
	return send.At
}

// extend moves a due time past each fault that began before the alert was shown, and before it was already late.
func (j *judge) extend(due, shown record.Time, resumes func(record.Fault) record.Time) record.Time {
	for _, f := range j.Faults {
		if f.From < min(shown, due+allowed) {
			due = max(due, resumes(f))
		}
	}
	return due
}

// farmResumes is when a fault stops delaying an alert at the farm. Those of headquarters, the
// link, disks and markers never do.
func (j *judge) farmResumes(f record.Fault, a *alert, sent record.Time) record.Time {
	isOwnGateway := f.Turbine == a.Turbine || a.Turbine == 0
	switch {
	case f.Type == record.GatewayCut && isOwnGateway:
		return f.To + afterReplay
	case !isOfEdges(f) || f.Type == record.NoMarkers || f.Type == record.SlowDisk:
		return 0
	case f.Type == record.Crawl && len(f.Machines) == 1 && j.protocol(a.Turbine) == record.Batch:
		return min(sent, f.To) + afterOneEdge - allowed
	case isSlow(f):
		return f.To + afterOneEdge
	case j.awayWith(f) == 1:
		return f.From + afterOneEdge
	}
	rule := j.rules[a.Rule]
	mayWaitForASource := rule.Group == record.ByFarm || rule.Gate != "" || j.kinds[rule.Reads].OnChange
	looksBack := a.time()-rule.Window-rule.Hold-record.Second < f.From
	meetsTheReturn := max(sent, f.From+afterSeveral)+allowed > f.To
	switch {
	case mayWaitForASource:
		return f.To + afterSeveral + afterSettling
	case looksBack || meetsTheReturn || len(f.Machines) == story.Edges:
		return f.To + afterSeveral
	}
	return f.From + afterSeveral
}

// checkClearsMeanwhile wants a plain limit's alert shown cleared while edges are still away, if
// its whole episode lay well inside their absence. A farm needs no quorum for that (promise 12).
func (j *judge) checkClearsMeanwhile(rule record.Rule, a *alert, e episode) {
	const margin = 5 * record.Second
	isPlainLimit := rule.Window == 0 && rule.Gate == "" && !j.kinds[rule.Reads].OnChange
	cleared, wasCleared := a.first(func(s record.Sighting) bool { return !s.Alert.Active })
	if !isPlainLimit || e.end == 0 || !wasCleared {
		return
	}
	due := max(e.end, j.lastSent(rule, a.Key, e.end)) + margin
	for _, f := range j.Faults {
		leavesAnEdge := isOfEdges(f) && isOutage(f) && len(f.Machines) < story.Edges
		isInside := f.From+margin < e.time-rule.Hold && due < f.To
		if leavesAnEdge && isInside && cleared.At > f.To {
			j.blame(12, "active-while-away", a, "its episode ended at %s, and it was shown as active until %s, after edges returned at %s",
				j.clock(e.end), j.clock(cleared.At), j.clock(f.To))
		}
	}
}

// uplinkResumes is when a fault stops delaying alerts on their way to headquarters.
func uplinkResumes(f record.Fault) record.Time {
	switch {
	case (isOutage(f) || f.Type == record.Crawl) && len(f.Machines) == 1:
		return f.From + afterUplink
	case isOutage(f) || f.Type == record.LinkDown || isSlow(f):
		return f.To + afterUplink
	}
	return 0
}
