package course

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/departure"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	// A look saves mostOdd kinds. The earliest to move come first, since a cause can be slighter than all its effects.
	mostOdd, earliestOdd = 10, 3
	// mostLooks is how many of one snapshot's turbines get one. A storm's cause is seldom in a turbine.
	mostLooks = 3
	// lookWithin is how long after it was raised an alert can get one.
	lookWithin = 15 * sample.Minute
)

// look is one at all the sensors of a turbine that its alerts in one snapshot have not saved.
type look struct {
	farm, turbine int
	cat           *catalog.Catalog
	at            sample.Time
	alerts        []records.AlertID // By rising time.
	saved         map[sample.KindID]bool
	seen          uint64
	points        []sample.Point // Of the sensor in hand.
}

// odd is the sensor of one kind that stands out most, and when the first of them left its range.
type odd struct {
	key     plan.Key
	oddness float64
	at      sample.Time
}

func (f *Follower) lookAtDue(ctx context.Context) {
	var looks []*look
	f.Read(func(farm *state.State) { looks = dueLooks(farm, f.Self, sample.Now()) })
	var leftOut []state.Linking
	for _, l := range looks {
		var hasRoom, isCrowded bool
		f.Read(func(farm *state.State) { hasRoom, isCrowded = farm.RoomToLook(sample.Now()) })
		if !hasRoom || isCrowded {
			leftOut = append(leftOut, l.linking(nil))
			leftOut[len(leftOut)-1].Crowded = hasRoom
		} else if linking, ok := f.lookAt(ctx, l); ok && f.commit(ctx, state.Follow{Links: []state.Linking{linking}}) != nil {
			return
		}
	}
	if leftOut != nil {
		_ = f.commit(ctx, state.Follow{Links: leftOut}) // Otherwise they are still due.
	}
}

// recentBySnapshot returns the alerts that can get a look, by rising time.
func recentBySnapshot(farm *state.State, now sample.Time) map[string][]state.Dated {
	bySnapshot := map[string][]state.Dated{}
	for _, id := range slices.Backward(farm.Order) {
		alert := farm.Alerts[id]
		if alert.Raised < now-2*lookWithin { // Twice, so that a snapshot's first alerts are still among them.
			break
		}
		if isFollowable(farm, alert) && alert.Key.Turbine != 0 && alert.Raised > farm.FollowsFrom {
			bySnapshot[alert.Snapshot] = append(bySnapshot[alert.Snapshot], state.Dated{Time: alert.Time, ID: id})
		}
	}
	return bySnapshot
}

// dueLooks lists those whose first alerts are of an edge's tasks.
func dueLooks(farm *state.State, self string, now sample.Time) (looks []*look) {
	bySnapshot := recentBySnapshot(farm, now)
	for _, snapshot := range slices.Sorted(maps.Keys(bySnapshot)) {
		byTurbine, looked := map[int][]state.Dated{}, map[int]bool{}
		for _, member := range bySnapshot[snapshot] {
			alert := farm.Alerts[member.ID]
			if byTurbine[alert.Key.Turbine] = append(byTurbine[alert.Key.Turbine], member); alert.Course.Link(records.OfOddest) != nil {
				looked[alert.Key.Turbine] = true
			}
		}
		if len(looked) >= min(mostLooks, len(byTurbine)) {
			continue
		}
		var waiting [][]state.Dated
		for turbine, members := range byTurbine {
			if !looked[turbine] {
				waiting = append(waiting, slices.SortedFunc(slices.Values(members), earlier))
			}
		}
		slices.SortFunc(waiting, func(a, b []state.Dated) int { return earlier(a[0], b[0]) })
		for _, members := range waiting[:min(len(waiting), mostLooks-len(looked))] {
			if l := lookOf(farm, members, self, now); l != nil {
				looks = append(looks, l)
			}
		}
	}
	return looks
}

func earlier(a, b state.Dated) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID, b.ID))
}

// lookOf returns the look for some alerts, if that is due and an edge's to take. That of a slow fault is at its onset.
func lookOf(farm *state.State, members []state.Dated, self string, now sample.Time) *look {
	first := farm.Alerts[members[0].ID]
	rule, cat := farm.RuleOf(first.Watch)
	window, isRead := plan.Window(first.Time), farm.Following[members[0].ID].ReadAt != 0
	isDue := now >= window.To+settled && now < first.Raised+lookWithin && (isRead || rule.Plan.Patience(first.Severity) <= plan.Before)
	if !isDue || farm.TaskAt(first, now).Owner != self {
		return nil
	}
	l := &look{farm: farm.Farm, turbine: first.Key.Turbine, cat: cat, at: first.Time, saved: map[sample.KindID]bool{}, seen: farm.LateAt}
	if isRead && first.Course.Curve.Onset != 0 && first.Course.Curve.Onset <= window.From {
		l.at = first.Course.Curve.Onset
	}
	for _, part := range rule.Plan.Scope(cat, l.farm, first.Key, window, 0) {
		for _, kind := range part.Kinds {
			l.saved[kind] = l.saved[kind] || part.Farm == l.farm && slices.Contains(part.Turbines, l.turbine)
		}
	}
	for _, member := range members {
		l.alerts = append(l.alerts, member.ID)
	}
	return l
}

// lookAt reads the turbine's other sensors, and asks for a snapshot of the oddest. It reports false if some channel can't be read yet.
func (f *Follower) lookAt(ctx context.Context, l *look) (_ state.Linking, ok bool) {
	window, turbine := plan.Window(l.at), l.cat.Farm(l.farm).Turbine(l.turbine)
	var found []odd
	var counts records.Looked
	for i := range l.cat.Kinds {
		kind := &l.cat.Kinds[i]
		if !l.cat.Has(turbine, kind.ID) || l.saved[kind.ID] {
			continue
		}
		g := sample.Group{Turbine: l.turbine, Kind: kind.ID}
		stretch, err := f.Fetch(ctx, g, sample.Span{From: window.From - plan.Lead, To: window.To}, false, l.seen)
		if err != nil || stretch.Span.To < window.To {
			return state.Linking{}, false
		}
		if oddest, standsOut := l.judge(ctx, g, kind, &stretch, window, &counts); standsOut {
			found = append(found, oddest)
		}
	}
	linking := l.linking(choose(found))
	linking.Looked = &counts
	return linking, true
}

// linking asks for some sensors' kinds, beside those that the first alert has of the turbine. So that snapshot ranks them all.
func (l *look) linking(chosen []odd) (linking state.Linking) {
	var groups []sample.Group
	var sensors []plan.Key
	for _, o := range chosen {
		groups, sensors = append(groups, sample.Group{Turbine: l.turbine, Kind: o.key.Kind}), append(sensors, o.key)
	}
	for kind, isSaved := range l.saved {
		if isSaved && l.cat.Has(l.cat.Farm(l.farm).Turbine(l.turbine), kind) {
			groups = append(groups, sample.Group{Turbine: l.turbine, Kind: kind})
		}
	}
	asked := request(l.cat, l.farm, records.OfOddest, groups, plan.Window(l.at))
	asked.MoreOf, asked.Sensors = l.alerts[0].String(), sensors
	linking.Request = asked.Alert(l.farm, l.turbine, sample.Now(), l.at)
	for _, id := range l.alerts {
		linking.For = append(linking.For, state.Dated{Time: l.at, ID: id})
	}
	return linking
}

// judge counts a group's sensors, and returns the oddest. Each takes a turn of its own.
func (l *look) judge(ctx context.Context, g sample.Group, kind *catalog.Kind, stretch *series.Stretch, window sample.Span, counts *records.Looked) (oddest odd, standsOut bool) {
	var gaps sample.Spans
	for _, hole := range stretch.Holes {
		if !hole.Some {
			gaps.Put(hole.Span)
		}
	}
	oddest.at = sample.Forever
	var bySensor [][]*sample.Run
	sched.Do(ctx, func() { bySensor = runsOf(stretch.Runs, kind.Count) })
	for sensor, runs := range bySensor {
		sched.Do(ctx, func() {
			l.points = l.points[:0]
			for _, run := range runs {
				l.points = run.AppendPoints(slices.Grow(l.points, run.Count), sensor)
			}
			d, verdict := trend.DepartureOf(kind, l.points, window, gaps)
			if verdict == departure.Unknown {
				counts.Unjudged++
				return
			}
			if counts.Judged++; verdict == departure.Left {
				if counts.Odd++; d.Oddness > oddest.oddness {
					oddest.key, oddest.oddness = plan.Key{Turbine: g.Turbine, Kind: g.Kind, Sensor: sensor + 1}, d.Oddness
				}
				oddest.at = min(oddest.at, d.At)
			}
		})
	}
	return oddest, oddest.oddness > 0
}

// runsOf returns the runs that have each of some sensors. A channel has them in order of time.
func runsOf(runs []byte, sensors int) [][]*sample.Run {
	bySensor := make([][]*sample.Run, sensors)
	for run := range sample.Runs(runs) {
		kept := new(*run)
		for sensor := run.First; sensor < min(run.First+run.Sensors, sensors); sensor++ {
			bySensor[sensor] = append(bySensor[sensor], kept)
		}
	}
	return bySensor
}

// choose returns those to save, by rising time.
func choose(found []odd) []odd {
	byTime := func(a, b odd) int { return cmp.Compare(a.at, b.at) }
	slices.SortStableFunc(found, byTime)
	if len(found) > mostOdd {
		slices.SortStableFunc(found[earliestOdd:], func(a, b odd) int { return cmp.Compare(b.oddness, a.oddness) })
		found = found[:mostOdd]
		slices.SortStableFunc(found, byTime)
	}
	return found
}
