package check

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// checkSilences judges "silent" rules on arrival times (promise 8). A client knows of each
// arrival only that it lay between the first send and the acknowledgement. So an alert is
// invented if a message surely arrived in its time, and is due if surely none did.
func (j *judge) checkSilences() {
	for _, rule := range j.Rules {
		if rule.Silent == 0 {
			continue
		}
		var alerts []*alert
		for _, a := range j.alerts {
			if a.Rule == rule.ID && a.stands() {
				alerts = append(alerts, a)
				j.checkWasSilent(rule, a)
			}
		}
		for _, f := range j.Faults {
			if slices.Contains([]string{record.GatewayCut, record.Silence, record.Reboot}, f.Type) {
				j.checkSilenceAlerted(rule, f, alerts)
			}
		}
	}
}

func (j *judge) checkWasSilent(rule record.Rule, a *alert) {
	if a.time() < rule.Added+rule.Silent {
		j.blame(8, "invented-silence", a, "it counts from before its rule was added, at %s", j.clock(rule.Added))
	}
	heard := j.lastHeard(a.Turbine, a.time()-record.Tick)
	if heard == nil {
		return
	}
	const timely = 250 * record.Millisecond // docs/stages.md has a sample that arrives so soon heard at its own time.
	earliest := heard.FirstSent() - record.Tick
	if delay := heard.FirstSent() - heard.Time; 0 <= delay && delay <= timely {
		earliest = heard.Time
	}
	if earliest > a.time()-rule.Silent {
		j.blame(8, "invented-silence", a, "%s", j.journey(heard))
	}
}

// lastHeard returns, of the messages taken by t, the one that was first sent last.
func (j *judge) lastHeard(turbine int, t record.Time) *record.Message {
	var last *record.Message
	for _, m := range j.gateways[turbine].Messages {
		if m.Taken != 0 && m.Taken <= t && (last == nil || m.FirstSent() > last.FirstSent()) {
			last = m
		}
	}
	return last
}

func (j *judge) checkSilenceAlerted(rule record.Rule, f record.Fault, alerts []*alert) {
	heard := j.lastHeard(f.Turbine, f.From)
	due := j.pastBlackouts(j.lastArrival(f), rule.Silent) + rule.Silent + 2*record.Tick
	if heard == nil {
		return
	}
	if due = max(due, j.heldUntil(rule, f.Turbine, heard.Time+rule.Silent-record.Tick, due)); due >= f.To {
		return
	}
	j.result.Predicted++
	var own []*alert
	for _, a := range alerts {
		if a.Turbine == f.Turbine && a.time() > heard.Time && a.time() <= f.To {
			own = append(own, a)
		}
	}
	if len(own) == 0 {
		j.find(8, "missed-silence", f.Turbine, "rule %d %q, turbine %d: no alert stands for its %s from %s to %s",
			rule.ID, rule.Name, f.Turbine, f.Type, j.clock(f.From), j.clock(f.To))
		return
	}
	if own[0].time() > due {
		j.blame(8, "wrong-silence", own[0], "its %s began at %s, so it should be dated by %s", f.Type, j.clock(f.From), j.clock(due))
	}
	for _, a := range own[1:] {
		if a.time() > due {
			j.blame(8, "repeated", a, "its silence also has alert %s", own[0].ID)
		}
	}
}

// heldUntil returns the end of a hold in which a silence may have fallen due, between two times, or zero.
// The rule's coverage must list it, and it counts only as far as gateways were truly kept waiting.
func (j *judge) heldUntil(rule record.Rule, turbine int, earliest, latest record.Time) (until record.Time) {
	for _, listed := range rule.Unjudged {
		from, to := record.Time(listed.After), record.Time(listed.Through)
		if from <= latest && to >= earliest {
			until = max(until, min(to, j.keptWaitingUntil(turbine, max(from, earliest)))+2*record.Tick)
		}
	}
	return until
}

// keptWaitingUntil follows, from some time on, the messages that had no answer for a second. Each has as long again to be retried, up to 10 s.
// One that was sent while its own gateway was cut off shows nothing, nor does another turbine's unless half of the edges were slow.
func (j *judge) keptWaitingUntil(turbine int, t record.Time) record.Time {
	var waits [][2]record.Time
	for _, g := range j.Gateways {
		for _, m := range g.Messages {
			if len(m.Sends) == 0 || m.Taken-m.FirstSent() < record.Second-record.Tick {
				continue
			}
			sent := m.FirstSent()
			isCutOff := func(f record.Fault) bool {
				return f.Type == record.GatewayCut && f.Turbine == g.Turbine && f.From <= sent && sent <= f.To
			}
			slowsHalf := func(f record.Fault) bool {
				return isOfEdges(f) && isSlow(f) && 2*len(f.Machines) >= story.Edges && f.From <= m.Taken && sent <= f.To
			}
			if !slices.ContainsFunc(j.Faults, isCutOff) && (g.Turbine == turbine || slices.ContainsFunc(j.Faults, slowsHalf)) {
				waits = append(waits, [2]record.Time{sent, m.Taken + min(m.Taken-sent, 10*record.Second)})
			}
		}
	}
	slices.SortFunc(waits, func(a, b [2]record.Time) int { return cmp.Compare(a[0], b[0]) })
	for _, wait := range waits {
		if wait[0] <= t {
			t = max(t, wait[1])
		}
	}
	return t
}

// pastBlackouts moves the start of a count past each time in it when no edge ran. Nothing can
// arrive then, and docs/stages.md has the count start again.
func (j *judge) pastBlackouts(from, count record.Time) record.Time {
	for _, f := range j.Faults {
		isBlackout := f.Type == record.Kill && len(f.Machines) == story.Edges
		if isBlackout && f.From <= from+count+2*record.Tick {
			from = max(from, j.upAgain(f))
		}
	}
	return from
}

// upAgain is when a farm first acknowledged anything after a blackout. Until then it was still starting.
func (j *judge) upAgain(blackout record.Fault) record.Time {
	first := j.End
	for _, g := range j.Gateways {
		for _, m := range g.Messages {
			if m.Taken >= blackout.To {
				first = min(first, m.Taken)
			}
		}
	}
	return first
}

// underWayUntil is when the last request was answered that a gateway had made before it was cut off.
func (j *judge) underWayUntil(cut record.Fault) (last record.Time) {
	for _, m := range j.gateways[cut.Turbine].Messages {
		for _, sent := range []*record.Message{m, m.Twin} {
			isField := sent != nil && len(sent.Sends) > 0 && sent.Sends[0].Edge != ""
			if isField && sent.Sends[len(sent.Sends)-1].At < cut.From && sent.Taken < cut.To {
				last = max(last, sent.Taken)
			}
		}
	}
	return last
}

// lastArrival is the latest that an edge can have read something of a gateway, once its fault had begun.
func (j *judge) lastArrival(f record.Fault) record.Time {
	last := f.From + record.Tick
	for _, other := range j.Faults {
		// A frozen edge reads what was sent to it when it wakes.
		isFrozen := isOfEdges(other) && (other.Type == record.Pause || isSlow(other) || other.Type == record.CutOff)
		if isFrozen && other.From <= f.From && f.From <= other.To {
			last = max(last, other.To+record.Second)
		}
	}
	if f.Type == record.GatewayCut {
		return max(last, j.underWayUntil(f))
	}
	// A silent source's gateway still sends what it holds.
	for _, m := range j.gateways[f.Turbine].Messages {
		switch {
		case m.Time >= f.From:
		case len(m.Sends) == 0 && j.protocol(f.Turbine) == record.OPCUA: // Nobody had subscribed, so it is not held.
		case m.Taken != 0:
			last = max(last, m.Taken)
			if m.Twin != nil {
				last = max(last, m.Twin.Taken)
			}
		case m.Refusal != "" || j.protocol(f.Turbine) == record.OPCUA:
			last = max(last, m.Sends[len(m.Sends)-1].At+record.Second)
		default:
			return f.To
		}
	}
	return last
}
