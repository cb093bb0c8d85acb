package flow

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ErrNoTask says that this edge doesn't run that rule for that turbine.
var ErrNoTask = errors.New("the rule is not running for that turbine")

// eachRunning calls f with each of some tasks whose rule is in force, while holding its mutex.
func eachRunning(tasks []*task, f func(*task)) {
	for _, t := range tasks {
		t.mu.Lock()
		if t.front != nil && t.until == sample.Forever {
			f(t)
		}
		t.mu.Unlock()
	}
}

// Owing returns how far each task has come that waits for nothing, and has yet to work through what all its channels have brought.
func (r *Runner) Owing() map[state.Slot]sample.Time {
	const dozes = 2 * sample.Second
	owing := map[state.Slot]sample.Time{}
	eachRunning(r.placed.Load().list, func(t *task) {
		brought := sample.Forever
		for i := range t.channels {
			if reader := t.channels[i].reader; reader != nil {
				brought = min(brought, reader.parking().head)
			}
		}
		if !t.isAsleep() && !t.fetching && brought != sample.Forever && brought > max(t.front.done, t.quietThrough)+dozes {
			owing[t.slot] = t.front.done
		}
	})
	return owing
}

// Coverage returns what this edge's share of each rule watches. The turbines that it
// does watch are listed in Blind too, under an empty reason, and Sensors has them all.
// If it is to be brief, it lists apart the tasks of which that is all.
func (r *Runner) Coverage(brief bool) (out []records.RuleStatus, plain Watched) {
	now := sample.Now()
	versions, reasons, sensors := map[int]int{}, map[int]map[int]string{}, map[int]records.SensorCounts{}
	unsure := map[int]records.UnsureInputs{}
	unread, _ := r.unread.Load().FarBehind(now)
	eachRunning(r.placed.Load().list, func(t *task) {
		list, unsureNow := t.coverage(now, unread > 0), t.front.unsureNow()
		if brief && len(unsureNow) == 0 && !slices.ContainsFunc(list, func(w watch) bool { return w.reason != "" || w.sensors.Unknown > 0 }) {
			for _, w := range list {
				plain = plain.with(Watching{t.rule.ID, t.version, w.turbine, w.sensors.All})
			}
			return
		}
		unsure[t.rule.ID] = unsure[t.rule.ID].Add(unsureNow...)
		if reasons[t.rule.ID] == nil {
			versions[t.rule.ID], reasons[t.rule.ID], sensors[t.rule.ID] = t.version, map[int]string{}, records.SensorCounts{}
		}
		for _, w := range list { // A turbine that any task watches has an empty reason.
			if _, known := reasons[t.rule.ID][w.turbine]; !known || w.reason == "" {
				reasons[t.rule.ID][w.turbine] = w.reason
			}
			if w.sensors.All > 0 {
				sensors[t.rule.ID].Add(w.turbine, w.sensors)
			}
		}
	})
	for _, id := range slices.Sorted(maps.Keys(reasons)) {
		status := records.RuleStatus{Rule: id, Version: versions[id], Unsure: unsure[id], Blind: map[string][]int{}, Sensors: sensors[id]}
		for turbine, reason := range reasons[id] {
			status.Blind[reason] = append(status.Blind[reason], turbine)
		}
		out = append(out, status)
	}
	return out, plain
}

// coverage says of each of the task's turbines whether it is watched. What it knows of them is as old as the task is behind.
// That is as it should be for a gateway that sends seldom, and not while the farm is far behind.
func (t *task) coverage(now sample.Time, isFarmBehind bool) (list []watch) {
	const behindAfter = 35 * sample.Second
	if failure := cmp.Or(t.front.guard.Failure, t.failure); failure != nil {
		for _, g := range t.raw {
			list = append(list, watch{turbine: g.Turbine, reason: failure.Error()})
		}
		return list
	}
	var reason string
	switch {
	case now-max(t.front.done, t.quietUntil()) > behindAfter && !t.isAsleep():
		reason = "the rule is more than 30 s behind its data"
	case isFarmBehind && t.lag(now) >= mesh.Far:
		reason = "the farm is behind, and the rule has yet to reach the present"
	default:
		return t.watching()
	}
	list = slices.Clone(t.watching())
	for i := range list {
		list[i].reason = reason
	}
	return list
}

// watch is a task's of one turbine. It has a reason if it is blind.
type watch struct {
	turbine int
	reason  string
	sensors records.SensorCount
}

func (t *task) watching() (list []watch) {
	if t.rest != nil && t.rest.watching != nil {
		return t.rest.watching
	}
	sensors := records.SensorCounts{}
	stages := t.front.stages.Unfed(t.quietUntil())
	stages.CountSensors(sensors)
	watched, byReason := stages.Coverage()
	byReason[""] = watched
	for reason, turbines := range byReason {
		for _, turbine := range turbines {
			list = append(list, watch{turbine, reason, sensors[turbine]})
		}
	}
	if t.rest != nil && t.rest.asleepAt != 0 {
		t.rest.watching = list
	}
	return list
}

// Lag returns how far the slowest task trails the clock. The history with which one fills its windows doesn't count.
func (r *Runner) Lag() (lag sample.Time) {
	now := sample.Now()
	if asleep := r.asleep.Load(); asleep != nil {
		lag = asleep.lag
	}
	listed, _, _ := r.roster.call()
	eachRunning(listed, func(t *task) { lag = max(lag, t.lag(now)) })
	return lag
}

func (t *task) lag(now sample.Time) sample.Time {
	return now - max(t.calmThrough(), t.front.since, t.quietUntil())
}

// calmThrough returns how far the task has come, with the input that it would have been scheduled for.
func (t *task) calmThrough() sample.Time {
	t.followSleep()
	through := t.quietThrough
	for i := 0; through > t.front.done && i < len(t.channels); i++ {
		through = min(through, t.channels[i].pushedThrough())
	}
	if t.isDue.Load() || t.fetching {
		return t.front.done
	}
	return max(through, t.front.done)
}

// Probe returns the current value at each step of a rule on a turbine.
func (r *Runner) Probe(rule, turbine int) ([]records.Probe, error) {
	var probes []records.Probe
	var leading func() ([]records.Probe, error)
	found := false
	eachRunning(r.placed.Load().list, func(t *task) {
		if t.rule.ID == rule && (t.slot.Turbine == 0 || t.slot.Turbine == turbine) && t.front.guard.Failure == nil {
			t.isRoused.Store(true)
			r.tend(t)
			probes, found = append(probes, t.front.stages.Probe(turbine)...), true
			leading = r.probePrefix(t, turbine)
		}
	})
	if !found {
		return nil, fmt.Errorf("rule %d, turbine %d: %w", rule, turbine, ErrNoTask)
	}
	if leading == nil {
		return probes, nil
	}
	first, err := leading()
	return append(first, probes...), err
}
