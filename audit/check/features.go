package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

func (j *judge) checkFeatures() {
	if j.Features == nil {
		return
	}
	j.checkLinked()
	j.checkDeliveries()
	j.checkStates()
	j.checkCase()
	j.checkHeadroom()
}

// checkCase wants all that was put in the case there after the crash, and only a true export to verify.
func (j *judge) checkCase() {
	filed := j.Features.Case
	j.result.Features["filed"] = len(filed.Added) + len(filed.Attached)
	for _, id := range filed.Added {
		if !slices.ContainsFunc(filed.Kept.Alerts, func(a api.Alert) bool { return a.ID == id }) {
			j.find(12, "left-case", 0, "alert %s was added, and the case lacks it", id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(filed.Attached)) {
		if !slices.ContainsFunc(filed.Kept.Files, func(f api.CaseFile) bool { return f.Name == name && f.SHA256 == filed.Attached[name] }) {
			j.find(12, "left-case", 0, "%s was attached, and the case lacks it or has other bytes", name)
		}
	}
	if filed.Refusal != "" {
		j.find(12, "false-verdict", 0, "the case's export fails: %s", filed.Refusal)
	}
	if filed.ForgeryPassed {
		j.find(12, "false-verdict", 0, "the case's export passes with a changed page")
	}
}

// checkHeadroom wants none claimed that the same report rules out. It gives one finding.
func (j *judge) checkHeadroom() {
	for _, r := range j.Features.Reports {
		live := 0
		for _, edge := range r.Edges {
			if edge.State == "live" {
				live++
			}
			if slices.ContainsFunc(edge.Problems, func(words string) bool { return strings.Contains(words, "much slower") }) {
				j.result.Features["named_slow"]++
			}
		}
		room := r.Headroom
		if room == nil {
			continue
		}
		j.result.Features["headrooms"]++
		hasSome := room.Spare > 0 || room.CanLoseEdge
		if room.Spare < 0 || room.Spare > 1 || hasSome && r.Behind != nil || room.CanLoseEdge && 2*(live-1) <= story.Edges {
			j.find(12, "false-headroom", 0, "at %s it is %+v, with %d edges live and the farm behind by %+v", j.clock(r.At), *room, live, r.Behind)
			return
		}
	}
}

// checkSettings wants each edge on the new settings, unless an outage of the link or of headquarters has had them undone.
func (j *judge) checkSettings() {
	s := j.Settings
	if s == nil {
		return
	}
	mayBeUndone := slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return f.Type == record.LinkDown || len(f.Machines) > 0 && !isOfEdges(f)
	})
	isInForce := s.Version == s.Latest || mayBeUndone && s.History[0].Undone != ""
	isShared := !slices.ContainsFunc(s.Edges, func(e api.EdgeSettings) bool { return e.Version != s.Version })
	j.result.Features["settings_version"] = s.Version
	if s.Latest == 0 || !isInForce || !isShared || len(s.Edges) != story.Edges {
		j.find(12, "settings-differ", 0, "they end as %+v", *s)
	}
}
