package check

import (
	"sort"

	"github.com/windsnap/windsnap/audit/record"
)

// moment is how far one machine of a group may be behind another without saying so.
// docs/api.md says only "a moment apart".
const moment = 5 * record.Second

// checkShown checks what machines claim (promise 12).
func (j *judge) checkShown() {
	j.checkAllClears()
	for _, list := range j.Lists[1:] {
		other := byID(list)
		for _, a := range j.alerts {
			if a.listed && other[a.ID] != a.Alert {
				j.blame(12, "machines-differ", a, "%s has %+v, and %s has %+v", j.Lists[0].Machine, a.Alert, list.Machine, other[a.ID])
			}
		}
	}
	for _, ack := range j.Acks {
		a := j.byID[ack.Alert]
		if a.listed && a.Ack.At == 0 {
			j.blame(12, "action-dropped", a, "%s took an acknowledgement at %s, and %s has none", ack.Machine, j.clock(ack.At), j.Lists[0].Machine)
		}
	}
}

// checkAllClears looks for a feed that reports no problem while it lacks an alert that
// another machine of its group has long had, with its id. It gives one finding a machine.
func (j *judge) checkAllClears() {
	var machines []string
	allClears := map[string][]record.Time{}
	for _, h := range j.Heartbeats {
		if h.Problem != "" {
			continue
		}
		if allClears[h.Machine] == nil {
			machines = append(machines, h.Machine)
		}
		allClears[h.Machine] = append(allClears[h.Machine], h.At)
	}
	for _, machine := range machines {
		for _, a := range j.alerts {
			if j.findAllClear(machine, allClears[machine], a) {
				break
			}
		}
	}
}

func (j *judge) findAllClear(machine string, allClears []record.Time, a *alert) bool {
	peer, isKnown := a.first(func(s record.Sighting) bool { return atHQ(s) == record.IsHQ(machine) && s.Alert.Snapshot != "" })
	own, isShown := a.first(func(s record.Sighting) bool { return s.Machine == machine })
	if !isShown {
		own.At = j.End
	}
	next := sort.Search(len(allClears), func(i int) bool { return allClears[i] > peer.At+moment })
	// A feed that resumes starts with a heartbeat, and its events come straight after.
	isFalse := isKnown && next < len(allClears) && allClears[next]+record.Second < own.At
	if isFalse {
		j.blame(12, "false-all-clear", a, "%s showed it at %s, and at %s the feed of %s reported no problem, though it lacked it until %s",
			peer.Machine, j.clock(peer.At), j.clock(allClears[next]), machine, j.clock(own.At))
	}
	return isFalse
}
