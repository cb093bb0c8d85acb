package oracle

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// recall is the longest gap in the data that does not end an excursion.
const recall = sample.Minute

// Alert is an alert that a rule should raise.
type Alert struct {
	Key      api.Key
	Severity plan.Severity
	Time     sample.Time
	// Value is the tested value, or NaN if the key has several or is silent.
	Value float64
	// Until is when its episode ended, or Forever.
	Until sample.Time
}

// Clear is a person's clearing of the alert that a key raised at Raised.
type Clear struct {
	Key        api.Key
	Raised, At sample.Time
}

// Alerts lists the alerts of the keys among the turbines that within stands for.
func (r *Run) Alerts(within api.Key) (alerts []Alert) {
	seen, sides := map[api.Key]bool{}, []*Run{}
	if slices.ContainsFunc(r.Steps, adds) {
		sides = r.filledIn()
	}
	for _, key := range r.Keys(len(r.Steps), within) {
		if key = r.merged(key, r.Tests[0].Group); !seen[key] {
			alerts, seen[key] = append(alerts, r.episodes(key, sides)...), true
		}
	}
	return alerts
}

// OnlySilent reports whether the rule's alerts depend on its sensors' times, and not on their values.
func (r *Rule) OnlySilent() bool {
	return len(r.While) == 0 && !slices.ContainsFunc(r.Tests, func(t plan.Test) bool { return t.Check != plan.Silent })
}

// Silent reports whether the rule has a test of silence.
func (r *Rule) Silent() bool {
	return slices.ContainsFunc(r.Tests, func(t plan.Test) bool { return t.Check == plan.Silent })
}

// member follows one of the streams that a key's tests see.
type member struct {
	*stream
	key       api.Key
	history   []Point // Its known samples so far, if a test is of codes.
	codes     []Point // Those that met an "is".
	rang      []Point // Its value at each alert of its group.
	newCodes  []sample.Time
	sides     []*stream // The same, with missing members filled in.
	last      Point
	low, high float64     // The least and the most that last could be.
	steady    sample.Time // Since when there has been no break.
	stirred   sample.Time // Its last sample that was not back.
	left      sample.Time // The start of its last excursion, since the last break.
	away      bool
	returned  sample.Time // When it last stopped being that.
	calmed    sample.Time // The one after that.
	equal     sample.Time // Since when the value has not changed.
	tests     []excursions
	// A report-on-change value counts as restated where its gate opens or a timer runs out. runsOut is the next such time, or zero.
	onChange bool
	runsOut  sample.Time
	sent     *stream     // Such a member's samples, with those behind a closed gate.
	given    sample.Time // When last came from its source.
}

// excursions follows one member against one limit.
type excursions struct {
	sure   sample.Time // Of the last good sample that left no doubt.
	beyond bool        // At that sample.
	since  sample.Time // Since when no sample has left doubt.
	began  []sample.Time

	metAt     sample.Time // The last sample that met a test of codes.
	newCode   bool        // The last known sample is one.
	firstCode bool        // It meets an "is", and nothing before it is remembered.
}

// beyond reports whether all values from least to most are beyond a limit, and whether none is.
func beyond(check plan.Check, low, high, least, most float64) (all, none bool) {
	if check == plan.Between {
		return least >= low && most <= high, most < low || least > high
	}
	above, below := check == plan.Above || check == plan.Outside, check == plan.Below || check == plan.Outside
	return above && least > high || below && most < low, (!above || most <= high) && (!below || least >= low)
}

// next returns the time of the member's next sample, or Forever.
func (m *member) next() sample.Time {
	next := cmp.Or(m.runsOut, sample.Forever)
	if len(m.points) > 0 {
		next = min(next, m.points[0].Time)
	}
	return next
}

// addOpenings restates a report-on-change member's value wherever its gate opens.
func (m *member) addOpenings(sent []Point) {
	m.onChange, m.sent, m.points = true, &stream{points: sent}, slices.Clone(m.points)
	for _, open := range m.gate {
		at := open.From + 1
		if n := m.sent.through(at); n > 0 && sent[n-1].Time < at && at-sent[n-1].Time <= usualStale/2 && known(sent[n-1].Value) {
			m.points = slices.Insert(m.points, m.through(at), Point{Time: at, Value: sent[n-1].Value})
		}
	}
}

// step takes the member's next sample.
func (m *member) step(r *Rule) {
	p := Point{Time: m.next(), Value: m.last.Value}
	if len(m.points) > 0 && m.points[0].Time == p.Time {
		p, m.points = m.points[0], m.points[1:]
	}
	m.see(r, p)
	if m.runsOut, m.given = 0, p.Time; !m.onChange || !known(p.Value) {
		return
	}
	m.given = m.sent.points[m.sent.through(p.Time)-1].Time
	back := max(m.steady, m.returned)
	if r.Clear.TooSoon(back - m.left) {
		back = m.left + plan.ChatterGap
	}
	var timers []sample.Time
	if !m.away {
		timers = append(timers, back, back+r.Clear.For)
	}
	for i, test := range r.Tests {
		if test.Check == plan.Changes {
			timers = append(timers, m.equal+sample.Millisecond)
		}
		switch e := &m.tests[i]; {
		case test.Times > 0 && len(e.began) >= test.Times:
			timers = append(timers, e.began[len(e.began)-test.Times]+test.Within+1)
		case test.Times == 0 && e.beyond:
			timers = append(timers, m.beyondSince(e)+test.For)
		}
	}
	for _, at := range timers {
		if p.Time < at && at <= m.given+usualStale/2 && opened(m.gate, at) <= p.Time {
			m.runsOut = min(cmp.Or(m.runsOut, at), at)
		}
	}
}

// beyondSince returns when the member's present hold began.
func (m *member) beyondSince(e *excursions) sample.Time {
	return max(m.steady, e.since, e.began[len(e.began)-1])
}

func (m *member) see(r *Rule, p Point) {
	tests, opening := r.Tests, opened(m.gate, p.Time)
	if !known(m.last.Value) || p.Time-m.given > m.stale || opening > m.last.Time {
		m.steady, m.left, m.away = p.Time, 0, false
	}
	if m.steady == p.Time || p.Value != m.last.Value {
		m.equal = p.Time
	}
	before := m.last.Time
	if before == m.stirred {
		m.calmed = p.Time
	}
	m.last, m.low, m.high = p, p.Value, p.Value
	if !known(p.Value) {
		return
	}
	for _, side := range m.sides {
		m.low, m.high = min(m.low, side.latest(p.Time)), max(m.high, side.latest(p.Time))
	}
	m.low, m.high = m.round.atLimits(r, p.Time, m.low), m.round.atLimits(r, p.Time, m.high)
	for i, test := range tests {
		e := &m.tests[i]
		all, none := beyond(test.Check, test.Low, test.High, m.low, m.high)
		if test.Match != nil {
			all = m.matches(r, &test)
			none = !all
		}
		if !all && !none {
			continue
		}
		if e.sure != before {
			e.since = p.Time
		}
		was := e.beyond && p.Time-e.sure <= max(recall, m.stale) && opening <= e.sure && test.Check != plan.Changes
		if e.beyond, e.sure = all, p.Time; all && !was {
			e.began = append(e.began, p.Time)
		}
		if test.Times > 0 {
			e.began = slices.DeleteFunc(e.began, func(t sample.Time) bool { return t < opening || t <= p.Time-test.Within })
		}
	}
	if slices.ContainsFunc(tests, func(t plan.Test) bool { return t.Match != nil }) {
		m.noteCodes(r)
	}
	m.noteExcursion(r)
}

// noteExcursion notes when the member's value last stopped being back.
func (m *member) noteExcursion(r *Rule) {
	wasAway := m.away
	m.away = false
	for i := range r.Tests {
		if test := &r.Tests[i]; test.Check != plan.Silent && test.Check != plan.Stuck {
			_, back := m.judge(test, &m.tests[i], r.Clear)
			m.away = m.away || !back
		}
	}
	if m.away && !wasAway {
		m.left = m.last.Time
	} else if wasAway && !m.away {
		m.returned = m.last.Time
	}
}

// judge says whether a member meets a test that is not of silence, and whether it is back from it.
func (m *member) judge(test *plan.Test, e *excursions, clear plan.Clear) (met, back bool) {
	if test.Check == plan.Stuck {
		met = m.last.Time-m.equal >= test.For
		return met, !met
	}
	sure, often := e.sure == m.last.Time, test.Times > 0 && len(e.began) >= test.Times
	met = sure && e.beyond && (often || test.Times == 0 && m.last.Time-m.beyondSince(e) >= test.For)
	if clear.Check != "" {
		back, _ = beyond(clear.Check, clear.Limit, clear.Limit, m.low, m.high)
		return met, back
	}
	return met, sure && !e.beyond && !often
}

// heard returns a stream with the times at which any of a key's sensors sent something.
func (r *Run) heard(key api.Key) *stream {
	var all stream
	var previous []Point
	var lastInTick ticks
	read := r.Heard
	if read == nil {
		read = func(sensor api.Key) []Point { return r.Read(0, sensor) }
	}
	for _, sensor := range r.Keys(0, api.Key{Feeder: key.Feeder, Turbine: key.Turbine}) {
		if key.Sensor != 0 && sensor != key {
			continue
		}
		if points := read(sensor); r.OnlySilent() {
			lastInTick.note(points, r.Span)
		} else if !slices.EqualFunc(points, previous, func(a, b Point) bool { return a.Time == b.Time }) {
			all.points, previous = append(all.points, points...), points
		}
	}
	all.points = append(all.points, slices.DeleteFunc(lastInTick, func(p Point) bool { return p.Time == 0 })...)
	slices.SortFunc(all.points, func(a, b Point) int { return int(a.Time - b.Time) })
	return &all
}

// ticks has the last sample up to each tick of a span, since the tick before. A rule that tests
// only for silence is judged on ticks, and can't tell those from a turbine's millions.
type ticks []Point

func (last *ticks) note(points []Point, span sample.Span) {
	first := span.From / tick
	if *last == nil {
		*last = make(ticks, max(0, span.To/tick-first+1))
	}
	for _, p := range points {
		if i := max(0, int((p.Time+tick-1)/tick-first)); i < len(*last) {
			(*last)[i].Time = max((*last)[i].Time, p.Time)
		}
	}
}

func (r *Run) episodes(key api.Key, sides []*Run) (alerts []Alert) {
	var members []*member
	if !r.OnlySilent() {
		for _, k := range r.Members(len(r.Steps), key) {
			m := &member{key: k, stream: r.stream(len(r.Steps), k), last: Point{Value: unknown}, tests: make([]excursions, len(r.Tests))}
			if len(r.Steps) == 0 && r.Catalog.Kinds[k.Kind].OnChange {
				m.addOpenings(r.Read(0, k))
			}
			for _, side := range sides {
				m.sides = append(m.sides, side.stream(len(r.Steps), k))
			}
			members = append(members, m)
		}
	}
	gate, heard, nextTick := r.gate(key), &stream{}, sample.Forever
	if r.Silent() {
		heard = r.heard(key)
	}
	if r.Silent() || len(members) > 1 { // A member can go missing between samples.
		nextTick = (r.Span.From/tick + 1) * tick
	}
	var episode, wasMet plan.Severity
	var before sample.Time
	var first int // The episode's first alert.
	end := func(t sample.Time) {
		for ; first < len(alerts); first++ {
			alerts[first].Until = t
		}
		episode = 0
	}
	longestGap := usualStale
	for _, m := range members {
		longestGap = max(longestGap, m.stale)
	}
	backSince := sample.Forever
	restarts := r.restarts(key)
	var roll rollCall
	merged := r.merge(key)
	onlyLimits := !slices.ContainsFunc(r.Tests, func(t plan.Test) bool { return t.Check == plan.Silent || t.Check == plan.Stuck })
	for {
		t := nextTick
		if len(restarts) > 0 {
			t = min(t, restarts[0])
		}
		for _, m := range members {
			t = min(t, m.next())
		}
		if t > r.Span.To {
			return alerts
		}
		for _, m := range members {
			if m.next() == t {
				m.step(r.Rule)
			}
		}
		quiet := t - max(r.Span.From, r.Since, opened(gate, t))
		if n := heard.through(t); n > 0 {
			quiet = min(quiet, t-heard.points[n-1].Time)
		}
		onTick := t == nextTick
		met, back := r.judge(members, merged, t, quiet, onTick)
		if onTick {
			nextTick += tick
		}
		// A test that was already met at an edit or a clear waits for the tick.
		isDue := met > wasMet || t-before > longestGap || t%tick == 0
		wasMet = met
		restarts = slices.DeleteFunc(restarts, func(at sample.Time) bool { return at == t })
		waits := episode > 0 && (roll.waits(t) || merged.waits(t) && opened(gate, t) <= t-tick)

		for _, c := range r.Clears {
			// A clear that comes after the next episode has begun does nothing to that one.
			if c.Key == key && episode > 0 && alerts[first].Time <= c.Raised && c.At < t {
				end(c.At)
			}
		}
		if (met > episode && isDue || met > 0 && waits || r.hasNewCode(members, met, t, alerts[first:])) && t > r.Since {
			roll = callRoll(members, t)
			merged.raise(t)
			for _, m := range roll.owed {
				m.rang = append(m.rang, Point{t, m.last.Value})
			}
			episode, alerts = met, append(alerts, Alert{key, met, t, unknown, sample.Forever})
			if len(members) == 1 && members[0].last.Time == t {
				alerts[len(alerts)-1].Value = members[0].last.Value
			}
		}
		if !back || t-before > longestGap || opened(gate, t) > before || len(members) == 1 && members[0].steady == t {
			backSince = sample.Forever
		}
		if before = t; back {
			backSince = min(backSince, t)
		}
		isOver := t-backSince >= r.Clear.For
		if len(roll.members) > 0 {
			isOver = (isOver || onlyLimits) && roll.letsEnd(t, r.Clear.For)
		}
		couldEnd := met == 0 && isOver && !r.Clear.Manual
		if couldEnd && merged.allThere(t-r.Clear.For, t) {
			end(t)
		}
		merged.hold(t, episode > 0 && met == 0 && (couldEnd || waits))
		if onTick && !r.Clear.Manual {
			roll.call(t, r.Clear.For)
		}
	}
}

// restarts lists the tick after an edit and after each clear by hand, when a test that is still met raises again.
func (r *Run) restarts(key api.Key) (ticks []sample.Time) {
	if r.Since > r.Span.From {
		ticks = append(ticks, (r.Since/tick+1)*tick)
	}
	for _, c := range r.Clears {
		if c.Key == key {
			ticks = append(ticks, (c.At/tick+1)*tick)
		}
	}
	slices.Sort(ticks)
	return ticks
}

// judge returns the highest severity that a key meets at t, and whether it is back from every test.
func (r *Run) judge(members []*member, merged *merge, t, quiet sample.Time, onTick bool) (highest plan.Severity, allBack bool) {
	allBack = true
	for i := range r.Tests {
		test := &r.Tests[i]
		var judged, met, back int
		for _, m := range members {
			if test.Check != plan.Silent && known(m.last.Value) && t-m.given < m.stale && opened(m.gate, t) <= m.last.Time {
				isMet, isBack := m.judge(test, &m.tests[i], r.Clear)
				if over, under := merged.doubt(test, t); over+under > 0 && isMet {
					isMet, _ = beyond(test.Check, test.Low, test.High, m.last.Value-over, m.last.Value+under)
				}
				isBack = isBack && (test.Check == plan.Stuck || !r.Clear.TooSoon(m.last.Time-m.left))
				if judged++; isMet {
					met++
				}
				if isBack {
					back++
				} else if test.Check != plan.Stuck { // One member that moves is enough for that.
					m.stirred = m.last.Time
				}
			}
		}
		isMet, isBack := met > 0, judged > 0 && back == judged
		switch test.Check {
		case plan.Silent:
			isMet, isBack = onTick && min(quiet, t-r.Began) >= test.For, quiet >= 0 && quiet < test.For
		case plan.Stuck:
			isMet, isBack = judged > 0 && met == judged, back > 0
		}
		if allBack = allBack && isBack; isMet {
			highest = test.Severity
		}
	}
	return highest, allBack
}
