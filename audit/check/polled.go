package check

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// This file judges what the edges poll by Modbus. Two edges poll a device, each at its own
// times, and the farm keeps one answer for each poll. So no one answer is due, but some answer is.

const (
	// longestSpacing is what docs/snapshots.md allows for jitter between two samples.
	longestSpacing = 175 * record.Millisecond
	// withinTrueTime is promise 6's limit, and the age at which an edge drops an answer.
	withinTrueTime = 2 * record.Second
)

// answer is a device's answer, and what is known of its fate.
type answer struct {
	record.Answer
	// taken says that its edge polled again in time, and so had read it, and was still polling a second after that.
	taken bool
	// earliest is the first tick in which it can have been asked for. A sample is dated by that tick, however slow its answer.
	earliest record.Time
	dated    record.Time // Its sample's time, if some download has it.
}

// device is one turbine's answers.
type device struct {
	answers []*answer // By rising time.
	byValue map[api.Float]*answer
}

func (j *judge) indexDevices() {
	j.devices = map[int]*device{}
	for _, recorded := range j.Devices {
		d := &device{byValue: map[api.Float]*answer{}}
		next, last := map[string]record.Time{}, map[string]record.Time{}
		for _, a := range slices.Backward(recorded.Answers) {
			last[a.Connection] = max(last[a.Connection], a.At)
			again := next[a.Connection]
			own := &answer{Answer: a, taken: again != 0 && again-a.At < withinTrueTime && last[a.Connection]-again >= record.Second}
			next[a.Connection] = a.At
			d.answers = append(d.answers, own)
			d.byValue[api.Float(a.Value)] = own
		}
		slices.Reverse(d.answers)
		d.noteEarliest()
		j.devices[recorded.Turbine] = d
		j.result.Polls += len(d.answers)
	}
}

// noteEarliest goes by the order of each connection's polls: one follows the last one's answer, and is in a later tick than that poll.
func (d *device) noteEarliest() {
	next := map[string]record.Time{}
	for _, a := range d.answers {
		tick := a.At - a.At%record.Tick
		a.earliest = max(next[a.Connection], tick-withinTrueTime)
		next[a.Connection] = max(tick, a.earliest+record.Tick)
	}
}

// checkPolledRecord checks one revision of a device's alert (promises 4, 6 and 10).
func (j *judge) checkPolledRecord(r *revision) {
	stream := j.output(r.alert)
	d := j.devices[stream.Turbine]
	previous := r.after
	used := map[*answer]bool{}
	for _, s := range r.streams[stream] {
		j.result.RawSamples++
		a := d.byValue[s.Value]
		switch {
		case a == nil || used[a] || s.Quality != 0:
			j.fault(6, "not-answered", r, "it has %v of quality %d at %s, and no answer is left that gave that", s.Value, s.Quality, j.clock(s.Time()))
		case distance(a.At, s.Time()) > withinTrueTime:
			j.fault(6, "misdated", r, "it has the answer of %s at %s", j.clock(a.At), j.clock(s.Time()))
		default:
			a.dated = s.Time()
		}
		used[a] = true
		j.checkPause(r, previous, s.Time())
		previous = max(previous, s.Time())
	}
	j.checkPause(r, previous, r.through)
}

func distance(a, b record.Time) record.Time { return max(a-b, b-a) }

// checkPause checks the time between two of a device's samples, or between one and an end of the window.
func (j *judge) checkPause(r *revision, from, to record.Time) {
	if to-from <= longestSpacing {
		return
	}
	if r.listing(j.output(r.alert), from, to) == nil {
		j.unlisted(r, "it has no sample between %s and %s, and no span says so", j.clock(from), j.clock(to))
	}
	for _, a := range j.devices[r.alert.Turbine].answers {
		if r.isLast && a.taken && from < a.earliest && a.At < to {
			j.fault(10, "polled-but-lost", r, "it has no sample between %s and %s, and an edge took the answer of %s", j.clock(from), j.clock(to), j.clock(a.At))
		}
	}
}

// spells returns the answers beyond a rule's limit. A spell ends once the farm's samples have been back for the rule's clear time.
func (d *device) spells(rule record.Rule) [][]*answer {
	var all [][]*answer
	var backSince, previous record.Time
	var isActive bool
	for _, a := range d.answers {
		switch {
		case isBeyond(rule, a.Value):
			if !isActive {
				all = append(all, nil)
			}
			all[len(all)-1] = append(all[len(all)-1], a)
			isActive, backSince = true, 0
		case a.dated != 0:
			if backSince == 0 || a.dated-previous > stale {
				backSince = a.dated
			}
			previous = a.dated
			isActive = isActive && a.dated-backSince < rule.Clear
		}
	}
	return all
}

// checkPolledAlerts wants one alert for each spell of which the farm has any answers,
// with the first of them that it has (promise 8). It returns the alerts that are of no spell.
func (j *judge) checkPolledAlerts(rule record.Rule, turbine int, alerts []*alert) []*alert {
	d := j.devices[turbine]
	for _, spell := range d.spells(rule) {
		isOwn := func(a *alert) bool { return slices.Contains(spell, d.byValue[a.Value]) }
		own := slices.DeleteFunc(slices.Clone(alerts), func(a *alert) bool { return !isOwn(a) })
		alerts = slices.DeleteFunc(alerts, isOwn)
		j.result.Predicted++
		if len(own) == 0 && slices.ContainsFunc(spell, func(a *answer) bool { return a.taken || a.dated != 0 }) {
			j.find(8, "missed", turbine, "turbine %d: no alert stands for the answers from %s", turbine, j.clock(spell[0].At))
		}
		for i, a := range own {
			if i > 0 {
				j.blame(8, "repeated", a, "its episode, from %s, also has alert %s", j.clock(spell[0].At), own[0].ID)
			}
			j.checkPolledAlert(rule, a)
		}
	}
	return alerts
}

func (j *judge) checkPolledAlert(rule record.Rule, a *alert) {
	j.checkDelay(rule, a, j.devices[a.Turbine].byValue[a.Value].At)
	if a.Active {
		j.blame(8, "never-cleared", a, "it is still active, and its episode has ended")
	}
	for _, r := range a.revisions() {
		before := math.Inf(-1)
		for _, s := range r.streams[j.output(a)] {
			if s.Time() < a.time() {
				before = float64(s.Value)
			}
		}
		if r.isLast && isBeyond(rule, before) {
			j.fault(8, "wrong", r, "the sample before the alert's is already %v", before)
		}
	}
}
