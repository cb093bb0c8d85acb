package check

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// This file is the offline run of promise 8: docs/stages.md, for the steps that the stories use.

// stale is the age at which a value becomes unknown.
const stale = 3 * record.Second

// point is a value that a rule reads or tests.
type point struct {
	time  record.Time
	value float64
	known bool
}

// episode is an alert that must stand.
type episode struct {
	point
	end record.Time // Zero if it never clears.
	// next is when another alert was raised in the same episode, if one was.
	next record.Time
}

// episodes runs a rule for one key over the samples kept.
func (j *judge) episodes(rule record.Rule, key api.Key) []episode {
	var members [][]point
	for _, stream := range j.members(rule, key) {
		members = append(members, j.keptPoints(rule, stream))
	}
	if rule.Window == 0 {
		return test(rule, members[0], nil, j.kinds[rule.Reads].OnChange)
	}
	var means []point
	for t := j.Start; t < j.End; t += record.Tick {
		means = append(means, rollingMean(members, t, rule.Window))
	}
	return test(rule, means, members, false)
}

// keptPoints returns a stream's kept samples. Those behind a closed gate are unknown, and so is
// a report-on-change value in a gap of OPC UA.
func (j *judge) keptPoints(rule record.Rule, stream api.Stream) []point {
	var points []point
	for _, s := range j.sentOn(stream) {
		if s.kept() {
			points = append(points, point{s.time(), s.Value, s.Quality == 0 && j.gateIsOpen(rule, stream.Turbine, s.time())})
		}
	}
	if j.kindByID[stream.Kind].OnChange && j.protocol(stream.Turbine) == record.OPCUA {
		for _, gap := range j.unread(stream.Turbine) {
			points = interrupt(points, gap[0].time()-record.Tick, gap[len(gap)-1].time()+record.Tick)
		}
	}
	return points
}

// interrupt makes a report-on-change value unknown between two times. Rules have it until 1.5 s
// after the whole second when it was last restated, and have it again with its next change, or as the gap ends.
func interrupt(points []point, after, until record.Time) []point {
	before := between(points, 0, after)
	if len(before) == 0 {
		return points
	}
	last := before[len(before)-1]
	added := []point{{time: min(max(last.time, after-after%record.Second)+1500*record.Millisecond, until)}}
	if changes := between(points, after, until); len(changes) == 0 {
		added = append(added, point{until, last.value, last.known})
	} else {
		added[0].time = min(added[0].time, changes[0].time)
	}
	return slices.Insert(points, len(before), added...)
}

func (j *judge) gateIsOpen(rule record.Rule, turbine int, t record.Time) bool {
	if rule.Gate == "" {
		return true
	}
	gate := lastKept(j.sent[sensor{turbine, rule.Gate, 1}], t)
	return gate != nil && gate.Value != 0
}

// test finds the episodes in a series. The last value of a report-on-change sensor stays in force.
// members are the streams that the series merges, if it does.
func test(rule record.Rule, points []point, members [][]point, onChange bool) []episode {
	var found []episode
	var active bool
	var previous, beyondSince, backSince record.Time
	roll := newRollCall(members)
	clearBy := func(t record.Time) {
		if !active || backSince == 0 || t-backSince < rule.Clear {
			return
		}
		end := max(backSince, roll.allThereSince()) + rule.Clear
		if end > t {
			roll.unchecked = true
			return
		}
		active = false
		for i := len(found) - 1; i >= 0 && found[i].end == 0; i-- {
			found[i].end = end
		}
	}
	for _, p := range points {
		roll.call(p.time)
		if onChange {
			clearBy(p.time)
		}
		isBreak := !p.known || !onChange && p.time-previous > stale
		previous = p.time
		if isBreak {
			beyondSince, backSince = 0, 0
		}
		switch {
		case !p.known:
		case isBeyond(rule, p.value):
			backSince = 0
			beyondSince = earliest(beyondSince, p.time)
			if (!active || roll.unchecked) && p.time-beyondSince >= rule.Hold {
				if active {
					found[len(found)-1].next = p.time
				}
				active = true
				roll.noteRaise()
				found = append(found, episode{point: p})
			}
		default:
			beyondSince = 0
			backSince = earliest(backSince, p.time)
			clearBy(p.time)
		}
	}
	if onChange {
		clearBy(previous + rule.Clear)
	}
	return found
}

// earliest keeps a start that is already set.
func earliest(since, t record.Time) record.Time {
	if since != 0 {
		return since
	}
	return t
}

func isBeyond(rule record.Rule, value float64) bool {
	if rule.Below {
		return value < rule.Limit
	}
	return value > rule.Limit
}

// rollingMean is a group's output at t. It is known if the group is live at both ends of the window.
func rollingMean(members [][]point, t, window record.Time) point {
	isLive := func(t record.Time) bool { return len(goodValues(members, t-stale, t)) > 0 }
	value, hasValue := windowMean(members, t, window)
	return point{t, value, hasValue && isLive(t) && isLive(t-window)}
}

// windowMean is the mean of the window's good samples or, with none, of the members' latest values.
func windowMean(members [][]point, t, window record.Time) (float64, bool) {
	values := goodValues(members, t-window, t)
	if len(members) > 1 && window < stale {
		values = append(values, valuesInForce(members, t-window, t)...)
	}
	if len(values) == 0 {
		values = latestValues(members, t)
	}
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values)), len(values) > 0
}

// valuesInForce has, for each tick, the latest value of each member that has no good sample in it.
func valuesInForce(members [][]point, after, through record.Time) (values []float64) {
	for t := after + record.Tick; t <= through; t += record.Tick {
		for member := range slices.Chunk(members, 1) {
			if len(goodValues(member, t-record.Tick, t)) == 0 {
				values = append(values, latestValues(member, t)...)
			}
		}
	}
	return values
}

func goodValues(members [][]point, after, through record.Time) []float64 {
	var values []float64
	for _, member := range members {
		for _, p := range between(member, after, through) {
			if p.known {
				values = append(values, p.value)
			}
		}
	}
	return values
}

func latestValues(members [][]point, t record.Time) []float64 {
	var values []float64
	for _, member := range members {
		fresh := between(member, t-stale, t)
		if len(fresh) > 0 && fresh[len(fresh)-1].known {
			values = append(values, fresh[len(fresh)-1].value)
		}
	}
	return values
}

func between(points []point, after, through record.Time) []point {
	from := sort.Search(len(points), func(i int) bool { return points[i].time > after })
	to := sort.Search(len(points), func(i int) bool { return points[i].time > through })
	return points[from:to]
}
