package check

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// This file judges what docs/linked.md promises. A linked snapshot's records are judged like an alert's.

// sharing is how far apart the moments of one linked snapshot may be.
const sharing = 10 * record.Second

func (j *judge) indexLinked() {
	if j.Features == nil {
		return
	}
	for _, l := range j.Features.Linked {
		a := &alert{Alert: record.Alert{ID: l.ID, Key: l.Key, Time: l.Time, State: l.State, Revision: l.Revision}, listed: true, asked: l.ByHand}
		j.byID[a.ID] = a
		j.linked = append(j.linked, a)
	}
}

// noteDueOfLinked gives each linked snapshot its own sensors, and the streams of each alert whose onset or end it has.
func (j *judge) noteDueOfLinked() {
	for _, l := range j.linked {
		for _, key := range l.asked.Sensors {
			l.due = append(l.due, j.streamsOf(key.Turbine, j.kindByID[key.Kind].Name)...)
		}
		for _, a := range j.alerts {
			if slices.ContainsFunc(j.Features.Courses[a.ID].Alert.Linked, func(link api.Link) bool { return link.ID == l.ID }) {
				l.due = append(l.due, j.dueStreams(a)...)
			}
		}
	}
}

// checkLinked wants a record of each linked snapshot, and the recordings of the offline run.
func (j *judge) checkLinked() {
	for _, l := range j.linked {
		j.result.Features[l.asked.Reason]++
		if !l.Saved() {
			j.blame(3, "linked-unsaved", l, "it is still %s", l.State)
		}
	}
	for _, rule := range j.Rules {
		for _, key := range j.keys(rule) {
			if rule.Records {
				j.checkRecordings(rule, key)
			}
		}
	}
}

func (j *judge) checkRecordings(rule record.Rule, key api.Key) {
	own := slices.DeleteFunc(slices.Clone(j.linked), func(l *alert) bool { return l.asked.Rule != rule.ID || l.Turbine != key.Turbine })
	episodes := j.episodes(rule, key)
	for _, e := range episodes {
		if !slices.ContainsFunc(own, func(l *alert) bool { return l.encloses(e.time) }) {
			j.find(8, "unrecorded", key.Turbine, "%s: no recording has the minute of %s%s", j.subject(rule.ID, key), j.clock(e.time), j.trigger(key.Turbine, e.time))
		}
	}
	for _, l := range own {
		if !slices.ContainsFunc(episodes, func(e episode) bool { return e.time == l.time() }) {
			j.blame(8, "false-recording", l, "the samples kept give no episode then%s", j.trigger(key.Turbine, l.time()))
		}
	}
}

// encloses reports whether a linked snapshot is about a moment, and has 30 s on each side of it.
func (a *alert) encloses(t record.Time) bool {
	window := a.asked.Window
	return distance(a.time(), t) <= sharing && record.Time(window.After) < t-halfWindow && t+halfWindow <= record.Time(window.Through)
}

// checkCourse compares a slow fault's onset, end and values with the samples kept.
func (j *judge) checkCourse(rule record.Rule, a *alert, e episode) {
	if j.Features == nil || rule.Hold <= halfWindow || e.end == 0 {
		return
	}
	j.result.Features["courses"]++
	course := j.Features.Courses[a.ID]
	shown := course.Alert
	onset, back := e.time-rule.Hold, e.end-rule.Clear
	j.checkLink(a, api.LinkOnset, onset, true)
	j.checkLink(a, api.LinkEnd, back, back > e.time+halfWindow)

	points := j.keptPoints(rule, j.output(a))
	worst := slices.Max(goodValues([][]point{points}, onset-1, e.end))
	isTested := func(v *api.TestedValue) bool {
		return v != nil && slices.Contains(points, point{record.Time(v.Time), float64(v.Value), true})
	}
	switch {
	case record.Time(shown.Onset) != onset:
		j.blame(8, "wrong-course", a, "its onset is %s, and should be %s", j.clock(record.Time(shown.Onset)), j.clock(onset))
	case !isTested(shown.Worst) || float64(shown.Worst.Value) != worst:
		j.blame(8, "wrong-course", a, "its worst value is %+v, and should be %v", shown.Worst, worst)
	case !isTested(shown.Latest) || distance(record.Time(shown.Latest.Time), e.end) > record.Tick:
		j.blame(8, "wrong-course", a, "its latest value is %+v, and it ended at %s", shown.Latest, j.clock(e.end))
	case len(course.Points) == 0:
		j.blame(8, "wrong-course", a, "it has no points")
	}
	step := record.Time(course.StepSeconds * float64(record.Second))
	for _, p := range course.Points {
		end := (record.Time(p.Time) + step - 1) / step * step
		values := goodValues([][]point{points}, max(end-step, onset-1), min(end, e.end))
		if len(values) == 0 || slices.Min(values) != float64(p.Low) || slices.Max(values) != float64(p.High) {
			j.blame(8, "wrong-course", a, "its step to %s has %v to %v, and the samples kept are %v", j.clock(end), p.Low, p.High, values)
		}
	}
	for _, span := range shown.Unread {
		if !j.sourceHadHole(a.Turbine, record.Time(span.After), record.Time(span.Through)) {
			j.blame(8, "wrong-course", a, "it has not read %s to %s, all of which the farm took", j.clock(record.Time(span.After)), j.clock(record.Time(span.Through)))
		}
	}
}

func (j *judge) checkLink(a *alert, reason string, t record.Time, isDue bool) {
	links := slices.DeleteFunc(slices.Clone(j.Features.Courses[a.ID].Alert.Linked), func(l api.Link) bool { return l.Reason != reason })
	isRight := slices.ContainsFunc(links, func(l api.Link) bool {
		linked := j.byID[l.ID]
		return record.Time(l.Time) == t && linked != nil && linked.encloses(t)
	})
	if isDue && !isRight || !isDue && len(links) > 0 {
		j.blame(8, "wrong-link", a, "its %s was at %s, and it links to %+v", reason, j.clock(t), links)
	}
}
