package stage_test

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// finding is what one sample, or one tick of silence, says.
type finding struct {
	sample.Point
	known, joined     bool
	met               []bool // By test.
	still             []bool // By test of "stuck": the value has not changed for that long.
	recovered, moving bool
	excused           bool          // It is back from silence, if lost spans count as heard.
	restating         bool          // It is still, and only restated.
	stirred           sample.Time   // The last sample so far that was not back.
	given             sample.Time   // When the value came from its source.
	timers            []sample.Time // When each that is running runs out.
}

// lastedFor reports for each finding whether so has held for d with no break.
func lastedFor(list []finding, joined []bool, d sample.Time, so func(int) bool) []bool {
	out, start := make([]bool, len(list)), -1
	for i := range list {
		if !list[i].known || !so(i) {
			start = -1
			continue
		}
		if start < 0 || !joined[i] {
			start = i
		}
		out[i], list[i].timers = list[i].Time-list[start].Time >= d, append(list[i].timers, list[start].Time+d)
	}
	return out
}

// enough reports for each finding whether the test's count of excursions is reached.
func (r *reference) enough(key plan.Key, test *plan.Test, list []finding, outside []bool) []bool {
	out, last := make([]bool, len(list)), -1
	var starts []sample.Time
	for i, f := range list {
		if !f.known {
			continue
		}
		opened := r.opened(key, f.Time)
		if outside[i] && (last < 0 || !outside[last] || list[last].Time < opened || f.Time-list[last].Time > plan.Recall) {
			starts = append(starts, f.Time)
		}
		starts, last = slices.DeleteFunc(starts, func(t sample.Time) bool { return t < opened || t < f.Time-test.Within }), i
		if out[i] = len(starts) >= test.Times; out[i] && test.Times > 0 {
			list[i].timers = append(list[i].timers, starts[len(starts)-test.Times]+test.Within+1)
		}
	}
	return out
}

// judge restates a report-on-change value where its gate opens or a timer runs out, up to 1.5 s after one of its points.
func (r *reference) judge(key plan.Key, sent []sample.Point) []finding {
	if len(r.c.Steps) > 0 || !r.cat.Kinds[key.Kind].OnChange {
		return r.judgeEach(key, sent, sent)
	}
	points := slices.Clone(sent)
	restate := func(at sample.Time) bool {
		n, place := through(sent, at), through(points, at)
		if n == 0 || at > min(r.span.To, sent[n-1].Time+1500*milli) || points[place-1].Time == at || !good(sent[n-1]) || r.opened(key, at) > at {
			return false
		}
		points = slices.Insert(points, place, column.Restate(sent[n-1], at))
		return true
	}
	for _, closed := range r.shut[key.Turbine] {
		restate(closed.To)
	}
	for {
		list, next := r.judgeEach(key, points, sent), sample.Forever
		for i, f := range list {
			for _, at := range f.timers {
				if at > f.Time && (i+1 == len(list) || at < list[i+1].Time) && at <= f.given+1500*milli && r.opened(key, at) <= f.Time {
					next = min(next, at)
				}
			}
		}
		if !restate(next) {
			return list
		}
	}
}

func (r *reference) judgeEach(key plan.Key, points, sent []sample.Point) []finding {
	list, joined, changed := make([]finding, len(points)), make([]bool, len(points)), make([]sample.Time, len(points))
	for i, p := range points {
		list[i] = finding{Point: p, known: good(p) && r.opened(key, p.Time) <= p.Time, met: make([]bool, len(r.c.Tests)), still: make([]bool, len(r.c.Tests))}
		list[i].given = sent[through(sent, p.Time)-1].Time
		joined[i] = i > 0 && list[i-1].known && p.Time-list[i-1].given <= staleAfter(key, len(r.c.Steps)) && r.opened(key, p.Time) <= points[i-1].Time
		if changed[i] = p.Time; joined[i] && p.Value == points[i-1].Value {
			changed[i] = changed[i-1]
		}
	}
	lowest, highest := r.bounds(key, points)
	low := func(i int, limit float64) float64 { return r.past(key, points[i].Time, lowest[i], limit) }
	high := func(i int, limit float64) float64 { return r.past(key, points[i].Time, highest[i], limit) }
	beyond, stuck := make([]bool, len(points)), make([]bool, len(points))
	for n, test := range r.c.Tests {
		if test.Check == plan.Silent {
			continue
		}
		outside, maybe, into := make([]bool, len(points)), make([]bool, len(points)), beyond
		for i, p := range points {
			switch test.Check {
			case plan.Above:
				outside[i], maybe[i] = low(i, test.High) > 0, !(high(i, test.High) <= 0)
			case plan.Below:
				outside[i], maybe[i] = high(i, test.Low) < 0, !(low(i, test.Low) >= 0)
			case plan.Outside:
				outside[i], maybe[i] = low(i, test.High) > 0 || high(i, test.Low) < 0, !(high(i, test.High) <= 0 && low(i, test.Low) >= 0)
			case plan.Stuck:
				outside[i], into = p.Time > changed[i] && p.Time-changed[i] >= test.For, stuck
			}
		}
		sure := slices.Clone(list)
		for i := range sure {
			sure[i].known, sure[i].timers = sure[i].known && (outside[i] || !maybe[i]), nil
		}
		met, enough := outside, r.enough(key, &test, sure, outside)
		if test.Check != plan.Stuck {
			met = lastedFor(list, joined, test.For, func(i int) bool { return outside[i] })
		}
		for i, p := range points {
			list[i].timers = append(list[i].timers, sure[i].timers...)
			list[i].met[n] = met[i] && enough[i] && (test.Check != plan.Stuck || real(p))
			list[i].still[n] = test.Check == plan.Stuck && met[i] && enough[i]
			into[i] = into[i] || outside[i] || maybe[i] || test.Times > 0 && enough[i]
		}
	}
	isInside := func(i int) bool {
		switch r.c.Clear.Check {
		case plan.Above:
			return low(i, r.c.Clear.Limit) > 0
		case plan.Below:
			return high(i, r.c.Clear.Limit) < 0
		}
		return !beyond[i]
	}
	isBack := func(i int) bool {
		for j := i; r.c.Clear.For < 400*sample.Millisecond && list[i].Time-list[j].Time < 400*sample.Millisecond && list[j].known; j-- {
			isFirst := j == 0 || !joined[j] || !list[j-1].known
			if !isInside(j) && (isFirst || isInside(j-1)) {
				list[i].timers = append(list[i].timers, list[j].Time+400*milli)
				return false
			}
			if isFirst {
				break
			}
		}
		return isInside(i)
	}
	recovered := lastedFor(list, joined, r.c.Clear.For, isBack)
	var stirred sample.Time
	for i, moving := range lastedFor(list, joined, r.c.Clear.For, func(i int) bool { return !stuck[i] }) {
		if list[i].known && !isBack(i) {
			stirred = list[i].Time
		}
		list[i].restating = stuck[i] && !real(points[i])
		list[i].joined, list[i].recovered, list[i].moving, list[i].stirred = joined[i], recovered[i], moving, stirred
	}
	return list
}

// silences gives a finding for each tick.
func (r *reference) silences(key plan.Key) []finding {
	var list []finding
	var joined []bool
	var heard, listened, quiet []sample.Time
	sensors := slices.DeleteFunc(r.keys(0), func(k plan.Key) bool { return r.widen(r.after(k, len(r.c.Steps)), r.c.Tests[0].Group) != key })
	for t := nextTick(r.span.From); t <= r.span.To; t += plan.Tick {
		last, lost, since := -sample.Forever, -sample.Forever, max(r.span.From, r.opened(key, t))
		for _, k := range sensors {
			if n := through(r.raw[k], t); n > 0 {
				last = max(last, r.raw[k][n-1].Time)
			}
			for _, s := range r.skips {
				if s.Lost && s.Group.Turbine == k.Turbine && s.Group.Kind == k.Kind && s.Span.From < t {
					lost = max(lost, min(t, s.Span.To))
				}
			}
		}
		list = append(list, finding{Point: sample.Point{Time: t}, known: r.opened(key, t) <= t, met: make([]bool, len(r.c.Tests))})
		joined, heard, quiet = append(joined, r.opened(key, t) <= t-plan.Tick), append(heard, t-last), append(quiet, t-max(last, lost, since))
		listened = append(listened, t-max(last, lost))
	}
	unheard, inexcusable := make([]bool, len(list)), make([]bool, len(list))
	for n, test := range r.c.Tests {
		if test.Check != plan.Silent {
			continue
		}
		outside := make([]bool, len(list))
		for i := range list {
			outside[i] = list[i].known && quiet[i] >= r.silentFor(test)
		}
		for i, enough := range r.enough(key, &test, list, outside) {
			list[i].met[n] = outside[i] && enough
			unheard[i] = unheard[i] || heard[i] >= r.silentFor(test) || test.Times > 0 && enough
			inexcusable[i] = inexcusable[i] || listened[i] >= r.silentFor(test) || test.Times > 0 && enough
		}
	}
	for i, recovered := range lastedFor(list, joined, r.c.Clear.For, func(i int) bool { return !unheard[i] }) {
		list[i].recovered = recovered
	}
	for i, excused := range lastedFor(list, joined, r.c.Clear.For, func(i int) bool { return !inexcusable[i] }) {
		list[i].excused = excused
	}
	return list
}

func (r *reference) silentFor(test plan.Test) sample.Time {
	if test.For == 0 {
		return plan.StaleAfter(r.c.Read)
	}
	return test.For
}

func findingAt(list []finding, t sample.Time) *finding {
	n, found := slices.BinarySearchFunc(list, t, func(f finding, t sample.Time) int { return int(min(1, max(-1, f.Time-t))) })
	if !found {
		n--
	}
	if n < 0 {
		return &finding{}
	}
	return &list[n]
}

// events gives one alert key's events, from the samples that its tests see.
func (r *reference) events(key plan.Key, tested map[plan.Key][]sample.Point) (out []stage.Event) {
	isSilent := func(t plan.Test) bool { return t.Check == plan.Silent }
	silent, limits := slices.ContainsFunc(r.c.Tests, isSilent), slices.ContainsFunc(r.c.Tests, func(t plan.Test) bool { return !isSilent(t) })
	members := slices.DeleteFunc(r.keys(len(r.c.Steps)), func(k plan.Key) bool { return !limits || r.widen(k, r.c.Tests[0].Group) != key })

	// The key is looked at whenever a member says something new, and then at each tick.
	type moment struct {
		t    sample.Time
		tick int
	}
	var moments []moment
	findings, silences := map[plan.Key][]finding{}, r.silences(key)
	for _, k := range members {
		findings[k] = r.judge(k, tested[k])
		was := finding{}
		for _, f := range findings[k] {
			if f.known != was.known || f.known && (!f.joined || f.recovered != was.recovered || f.moving != was.moving || !slices.Equal(f.met, was.met) ||
				!slices.Equal(f.still, was.still) || f.restating != was.restating) {
				moments = append(moments, moment{f.Time, 0})
			}
			was = f
		}
	}
	for _, f := range silences {
		moments = append(moments, moment{f.Time, 1})
	}
	slices.SortFunc(moments, func(a, b moment) int { return int(a.t-b.t)*2 + a.tick - b.tick })

	var severity plan.Severity
	var excused stage.Members
	roll := r.roll(key, limits)
	for _, m := range moments {
		if len(out) > 0 && out[len(out)-1].Time == m.t {
			continue
		}
		var now []*finding
		unmerged := limits && r.c.Merge() == len(r.c.Steps)
		var lacksOne bool // Of the members that were there at the last raise.
		var stirred bool
		var absent []byte
		for place, k := range members {
			f := findingAt(findings[k], m.t)
			stirred = stirred || unmerged && m.t-f.stirred <= r.c.Clear.For
			if f.known && m.t-f.given < staleAfter(k, len(r.c.Steps)) && r.opened(k, m.t) <= f.Time {
				now = append(now, f)
				continue
			}
			absent = append(absent, make([]byte, place/8+1-len(absent))...)
			absent[place/8] |= 1 << (place % 8)
			if place/8 >= len(excused) || excused[place/8]&(1<<(place%8)) == 0 {
				lacksOne = unmerged
			}
		}
		quiet := findingAt(silences, m.t-1+sample.Time(m.tick))
		event, calls := stage.Event{Key: key, Time: m.t}, roll.until(m.t)
		for n, test := range r.c.Tests {
			first := slices.IndexFunc(now, func(f *finding) bool { return f.met[n] })
			switch {
			case calls.doubts(r.c, &test, m.t, now):
			case isSilent(test) && m.tick == 1 && quiet.met[n]:
				event.Severity, event.Value = test.Severity, r.silentFor(test).Seconds()
			case first >= 0 && (test.Check != plan.Stuck || !slices.ContainsFunc(now, func(f *finding) bool { return !f.still[n] })):
				event.Severity, event.Value = test.Severity, now[first].Value
			}
		}
		wasStuck := slices.ContainsFunc(r.c.Tests, func(test plan.Test) bool { return test.Severity == severity && test.Check == plan.Stuck })
		onlyRestated := len(now) > 0 && !wasStuck && !slices.ContainsFunc(now, func(f *finding) bool { return !f.restating })
		recovered := (onlyRestated || slices.ContainsFunc(now, func(f *finding) bool { return f.moving })) && !slices.ContainsFunc(now, func(f *finding) bool { return !f.recovered })
		unchecked, closed := len(out) > 0 && out[len(out)-1].Type == stage.Unchecked, r.opened(key, m.t) > m.t
		wasSilent := slices.ContainsFunc(r.c.Tests, func(test plan.Test) bool { return test.Severity == severity && isSilent(test) })
		ends := event.Severity == 0 && !r.c.Clear.Manual && (!limits || recovered) && (!silent || quiet.recovered || quiet.excused && !wasSilent)
		held := ends && severity != 0 && (lacksOne || calls.lacks(excused, m.t-r.c.Clear.For))
		waits := unchecked && (lacksOne || calls.lacks(excused, m.t)) && r.opened(key, m.t) <= m.t-plan.Tick
		closed = closed || held || waits
		switch {
		case event.Severity > severity || waits && event.Severity > 0:
			event.Type, event.Again, severity, excused = stage.Raised, waits, event.Severity, calls.missing()
			if unmerged {
				excused = stage.Members(absent)
			}
		case severity == 0:
			continue
		case ends && !held && !stirred:
			if event.Type, event.Severity, severity = stage.Cleared, severity, 0; limits {
				event.Value = now[0].Value
			}
		case m.tick == 1 && !r.c.Clear.Manual && r.opened(key, m.t) > m.t && r.isOver(key, m.t):
			event.Type, event.Severity, severity = stage.Cleared, severity, 0
		case m.tick == 0 || unchecked == closed:
			continue
		case closed:
			event = stage.Event{Key: key, Time: m.t, Type: stage.Unchecked, Severity: severity}
		default:
			event = stage.Event{Key: key, Time: m.t, Type: stage.Checked, Severity: severity}
		}
		event.Missing = excused
		out = append(out, event)
	}
	return out
}
