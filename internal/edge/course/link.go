package course

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// Moments within together of the first share a snapshot. One that moves by no more keeps the snapshot that it has.
	together = plan.Together
	// longestWait is how long an onset waits for those that it may be merged with.
	longestWait = sample.Minute
)

// wish is one alert's need of a linked snapshot.
type wish struct {
	state.Dated // Its moment of interest.
	reason      records.LinkReason
	// isEarly says that its time is only a guess so far, or that its window is not over.
	isEarly bool
	key     plan.Key
	plan    *plan.Plan
	cat     *catalog.Catalog
}

// wishesOf lists the links that the farm's courses lack.
func wishesOf(farm *state.State, now sample.Time) (wishes []wish) {
	for id, was := range farm.Following {
		alert := farm.Alerts[id]
		if was.OpenedAt == 0 || alert.Standing == records.Withdrawn {
			continue
		}
		add := func(reason records.LinkReason, at sample.Time, isEarly bool) {
			if have := alert.Course.Link(reason); have != nil && max(have.Time-at, at-have.Time) <= together {
				return
			}
			watch := alert.Watch
			if task := farm.TaskAt(alert, at); task != nil && at > alert.Time {
				watch = task.Watch
			}
			rule, cat := farm.RuleOf(watch)
			wishes = append(wishes, wish{state.Dated{Time: at, ID: id}, reason, isEarly, alert.Key, &rule.Plan, cat})
		}
		window, cond, isRead := plan.Window(alert.Time), &farm.Rules[alert.Watch].Plan, was.ReadAt != 0
		if !isRead && now >= was.OpenedAt+longestWait {
			continue
		}
		onset := alert.Time - cond.Patience(alert.Severity)
		if isRead {
			onset = alert.Course.Curve.Onset
		}
		if onset != 0 && onset <= window.From {
			add(records.OfOnset, onset, !isRead)
		}
		if end := alert.Cleared - cond.Clear.For; alert.Cleared != 0 && alert.ClearedBy == "" && end > window.To && cameBack(alert, &cond.Condition, end) {
			add(records.OfEnd, end, !isRead || now < plan.Window(end).To+settled)
		}
	}
	return wishes
}

// cameBack reports whether an alert that has cleared did so for its value, which was back from some time.
// Under "only within" it also ends when that time is over, so its curve must show it.
func cameBack(alert *state.Alert, cond *plan.Condition, from sample.Time) bool {
	if !slices.ContainsFunc(cond.While, func(g plan.Gate) bool { return g.Within > 0 }) {
		return true
	}
	if !hasEnd(alert) {
		return false
	}
	curve := &alert.Course.Curve
	isAtFault := func(value float64) bool {
		return slices.ContainsFunc(cond.Tests, func(t plan.Test) bool {
			switch t.Check {
			case plan.Above, plan.Below, plan.Outside:
				return cond.Excess(t.Severity, value) > 0
			case plan.Between:
				return t.Low <= value && value <= t.High
			case plan.Is:
				return t.Match.Passes(cmp.Or(alert.Key.Kind, cond.Read[0].Kind), value)
			}
			return t.Severity == alert.Severity // No value shows that.
		})
	}
	return !isAtFault(curve.Latest.Value) && !slices.ContainsFunc(curve.Points, func(p records.Point) bool {
		return p.At > from+curve.Step && (isAtFault(p.Low) || isAtFault(p.High))
	})
}

// merge returns the wishes of each snapshot that can be asked for now.
func merge(wishes []wish) (snapshots [][]wish) {
	slices.SortFunc(wishes, func(a, b wish) int {
		return cmp.Or(cmp.Compare(a.reason, b.reason), a.cat.Version-b.cat.Version, cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID, b.ID))
	})
	for len(wishes) > 0 {
		first := wishes[0]
		count := slices.IndexFunc(wishes, func(w wish) bool {
			return w.reason != first.reason || w.cat != first.cat || w.Time > first.Time+together
		})
		if count < 0 {
			count = len(wishes)
		}
		if !slices.ContainsFunc(wishes[:count], func(w wish) bool { return w.isEarly }) {
			snapshots = append(snapshots, wishes[:count])
		}
		wishes = wishes[count:]
	}
	return snapshots
}

// linking asks for one snapshot that has the streams of each wish's alert, on this farm, around each one's moment.
func linking(farm int, wishes []wish, now sample.Time) (l state.Linking) {
	type picture struct {
		plan *plan.Plan
		key  plan.Key
	}
	first, groups, seen := wishes[0], map[sample.Group]bool{}, map[picture]bool{}
	window, turbine := plan.Window(first.Time), first.key.Turbine
	for _, w := range wishes {
		l.For, window = append(l.For, w.Dated), window.Hull(plan.Window(w.Time))
		if w.key.Turbine != turbine {
			turbine = 0
		}
		if w.key.Sensor = min(w.key.Sensor, 1); seen[picture{w.plan, w.key}] {
			continue
		}
		seen[picture{w.plan, w.key}] = true
		for _, part := range w.plan.Scope(w.cat, farm, w.key, window, 0) {
			if part.Farm == farm {
				for _, g := range part.Groups(w.cat) {
					groups[g] = true
				}
			}
		}
	}
	asked := request(first.cat, farm, first.reason, slices.Collect(maps.Keys(groups)), window)
	asked.MoreOf, asked.Sensors = first.ID.String(), first.sensors(farm)
	l.Request = asked.Alert(farm, turbine, now, first.Time)
	return l
}

// sensors lists the first few that a wish's rule reads for its alert. It has none for an alert of several turbines.
func (w *wish) sensors(farm int) (keys []plan.Key) {
	const most = 12
	if w.key.Sensor != 0 {
		return []plan.Key{w.key}
	}
	for _, read := range w.plan.Read {
		for i := 0; w.key.Turbine != 0 && w.cat.Has(w.cat.Farm(farm).Turbine(w.key.Turbine), read.Kind) && i < w.cat.Kinds[read.Kind].Count; i++ {
			if len(keys) < most && (read.Only == nil || slices.Contains(read.Only, i)) {
				keys = append(keys, plan.Key{Turbine: w.key.Turbine, Kind: read.Kind, Sensor: i + 1})
			}
		}
	}
	return keys
}

// request returns that of a linked snapshot of some groups. Equal ones have one id.
func request(cat *catalog.Catalog, farm int, reason records.LinkReason, groups []sample.Group, window sample.Span) *records.ByHand {
	kinds := map[int][]sample.KindID{}
	for _, g := range groups {
		kinds[g.Turbine] = append(kinds[g.Turbine], g.Kind)
	}
	parts := []plan.Part{{Farm: farm, Span: window}}
	for _, turbine := range slices.Sorted(maps.Keys(kinds)) {
		own := slices.Sorted(slices.Values(kinds[turbine]))
		if i := slices.IndexFunc(parts, func(p plan.Part) bool { return slices.Equal(p.Kinds, own) }); i >= 0 {
			parts[i].Turbines = append(parts[i].Turbines, turbine)
		} else {
			parts = append(parts, plan.Part{Farm: farm, Turbines: []int{turbine}, Kinds: own, Span: window})
		}
	}
	sum := sha256.Sum256(fmt.Append(nil, reason, cat.Version, parts))
	asked := &records.ByHand{Number: binary.BigEndian.Uint64(sum[:]), By: records.ByWindsnap, Reason: reason, Catalog: cat.Version, Window: window}
	asked.Parts, _ = plan.ReachBack(cat, parts, window, plan.Lead)
	return asked
}
