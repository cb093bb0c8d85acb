package stage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Task is one rule's steps and detector for one partition.
type Task struct {
	*layout
	from, now sample.Time
	pace      sample.Time // The shortest period of any step.
	keep      sample.Time
	forgetful bool
	hollow    bool

	inlets   map[groupID][]*inlet
	readers  []*reader // All of them, those of gates included.
	source   *reader   // The sensors that the rule reads.
	partners []*reader // Those of second sensors, and of HearApart.
	gates    map[plan.Key]*gate
	own      []*gate // Of turbines.
	shared   []*gate // Of feeders and the farm.
	steps    []step
	detector *detector // Nil in a recomputation, and in a Leader.

	// A merging task receives the outputs of its first steps, through a relay. A Leader may note its members' presence, and its outputs' sizes.
	received int
	relay    *relay
	presence *presence
	sizes    *sizes

	settling sample.Time // How long after its last input the task can still change.
	steadyAt sample.Time // When passSteadyTime looks next.
}

// groupID is a group in one word, which a map finds faster. IDs rise by turbine, then kind.
type groupID uint64

func idOf(g sample.Group) groupID { return groupID(g.Turbine)<<16 | groupID(g.Kind) }

// calculator sets a step's outputs for t, which is each multiple of its period in turn.
type calculator interface{ calculate(t sample.Time) }

// windowed is a calculator that must be told of ticks that were passed over, at
// which all its input was unknown.
type windowed interface{ idle(sample.Span) }

type step struct {
	calculator
	out      *stream
	kept     kept
	shadows  []shadow
	handover *handover // Nil unless it is a change that has shadows.
}

// New returns a task that reads its input after from.
func New(c *plan.Condition, cat *catalog.Catalog, farm int, p Partition, from sample.Time) *Task {
	t := newTask(newLayout(c, cat, farm, p, everyKey), from)
	t.addDetector()
	return t
}

func (t *Task) addDetector() {
	c := t.cond
	t.detector = newDetector(t, t.input(len(t.steps)))
	if t.detector.expiries != nil {
		t.settling += standsFor
	}
	for i := range c.Tests {
		if test := &c.Tests[i]; test.Check == plan.Silent {
			t.settling += c.QuietFor(test) + test.Within + c.Clear.For
		}
	}
}

func newTask(l *layout, from sample.Time) *Task {
	t := newIdleTask(l, from)
	t.connect(t.source)
	t.addSteps()
	return t
}

// newIdleTask returns a task that has no steps yet, and does not read its sensors.
func newIdleTask(l *layout, from sample.Time) *Task {
	t := &Task{
		layout: l, from: from, now: from, pace: plan.Tick, keep: sample.Forever, steadyAt: from,
		inlets: map[groupID][]*inlet{}, gates: map[plan.Key]*gate{}, source: l.newReader(l.read, l.cond.Read),
	}
	t.source.gates = t.gatesOf(l.read)
	return t
}

// addSteps adds those that the task does not have yet.
func (t *Task) addSteps() {
	for i := len(t.steps); i < len(t.levels); i++ {
		level, out := t.levels[i], t.newOutput(i)
		t.steps = append(t.steps, step{calculator: t.newCalculator(i, t.input(i), out), out: out, kept: kept{period: level.period, width: len(level.keys)}})
		t.addShadows(i)
		t.pace = min(t.pace, level.period)
	}
}

func (t *Task) newOutput(step int) *stream {
	keys := t.levels[step].keys
	return &stream{keys: keys, value: filled(len(keys), unknown), gates: t.gatesOf(keys)}
}

func (t *Task) newCalculator(i int, in, out *stream) calculator {
	switch s := &t.cond.Steps[i]; {
	case s.Op == plan.Take:
		return newTake(t, i, in, out)
	case s.Op == plan.Rolling:
		r := newRolling(newAggregate(t.layout, i), s.Window, t.levels[i].inputs, in, out)
		if i == 0 && r.form == sums && in.gates == nil {
			t.source.summer = r
		}
		return r
	case s.Op == plan.Change || s.Op == plan.Rate:
		return newChange(s, in, out)
	case s.Op == plan.Band:
		return newBand(s, in, out)
	case s.Curves != nil:
		c := newCurve(t.layout, s, t.steps[i-1].calculator, in, out)
		t.partners = append(t.partners, c.wind)
		t.connect(c.wind)
		return c
	case s.Peers != "":
		return newPeers(t.layout, i, in, out)
	default:
		p := newPair(t.layout, s, in, out)
		t.partners = append(t.partners, p.other)
		t.connect(p.other)
		return p
	}
}

// input returns the stream that a step reads. len(steps) stands for the detector.
func (t *Task) input(step int) *stream {
	if step == 0 {
		return &t.source.stream
	}
	return t.steps[step-1].out
}

func (t *Task) connect(r *reader) {
	t.readers = append(t.readers, r)
	for _, stale := range r.stale {
		t.settling = max(t.settling, stale+plan.Tick+sample.Time(len(t.levels))*(plan.Stale+plan.Tick))
	}
	for _, in := range r.inlets {
		id := idOf(in.group)
		t.inlets[id] = append(t.inlets[id], in)
	}
}

func (t *Task) gatesOf(keys []plan.Key) []*gate {
	if len(t.cond.While) == 0 {
		return nil
	}
	out := make([]*gate, len(keys))
	for i, key := range keys {
		out[i] = t.gateOf(key)
	}
	return out
}

func (t *Task) gateOf(key plan.Key) *gate {
	key = t.widen(key, plan.Turbine)
	g := t.gates[key]
	switch {
	case g != nil:
		return g
	case key.Turbine != 0:
		g = newGate(t.layout, key.Turbine)
		for _, c := range g.terms {
			t.connect(c.reader)
		}
		t.own = append(t.own, g)
	default:
		g = &gate{opened: t.from + 1, closes: sample.Forever}
		for _, id := range t.turbinesOf(key) {
			g.members = append(g.members, t.gateOf(plan.Key{Turbine: id}))
		}
		t.shared = append(t.shared, g)
	}
	t.gates[key] = g
	return g
}

// Inputs lists the groups that the task reads, by turbine and kind.
func (t *Task) Inputs() []sample.Group {
	var groups []sample.Group
	for _, id := range slices.Sorted(maps.Keys(t.inlets)) {
		groups = append(groups, t.inlets[id][0].group)
	}
	return groups
}

// InputSensors returns the indexes of those that it reads of a group, each with how long one of its samples holds.
func (t *Task) InputSensors(g sample.Group) map[int]sample.Time {
	holds := map[int]sample.Time{}
	for _, r := range t.readers {
		for _, in := range r.inlets {
			for i := 0; in.group == g && i < in.count; i++ {
				holds[in.first+i] = max(holds[in.first+i], r.staleAfter(in.column+i))
			}
		}
	}
	return holds
}

// Feed queues a run. Each sensor's times must rise, and rows up to the last Advance
// are ignored. The task keeps the run's byte slices, but not r.
func (t *Task) Feed(turbine int, r *sample.Run) {
	for _, in := range t.inlets[idOf(sample.Group{Turbine: turbine, Kind: r.Kind})] {
		in.feed(r, t.now)
	}
}

// Skip says that an input gives nothing in a span that Advance has not yet passed.
// Samples in that span are ignored, even if they are fed.
func (t *Task) Skip(s records.Skip) {
	s.Span.From = max(s.Span.From, t.now)
	for _, in := range t.inlets[idOf(s.Group)] {
		in.skip(s.Span, s.Lost, t.now)
	}
}

// Advance works through all input up to a time, which must have been fed, and
// appends the events to out by rising time.
func (t *Task) Advance(to sample.Time, out []Event) []Event {
	t.trim()
	t.run(to)
	d := t.detector
	slices.SortFunc(d.events, func(a, b Event) int { return cmp.Or(cmp.Compare(a.Time, b.Time), compareKeys(a.Key, b.Key)) })
	out, d.events = append(out, d.events...), d.events[:0]
	return out
}

func (t *Task) run(to sample.Time) {
	for _, r := range t.readers {
		r.prepare(t.now)
	}
	onlyShows := t.onlyShowsSource()
	for t.now < to {
		if onlyShows && t.now-t.source.heard > t.settling {
			t.source.drain(t.now)
		}
		if t.now-t.source.heard > t.settling && t.now%plan.Tick == 0 && t.passIdleTime(to) {
			continue
		}
		if t.forgetful && t.now%plan.Tick == 0 {
			t.passSteadyTime(to)
		}
		next := floorTo(t.now, t.pace) + t.pace
		t.now = min(to, next)
		for _, g := range t.own {
			g.advance(t.now)
		}
		t.detector.awaitGates()
		for _, r := range t.partners {
			r.drain(t.now)
		}
		if t.relay == nil && (!onlyShows || t.now == to) {
			t.source.drain(t.now)
		}
		if t.now == next {
			t.calculate()
		}
		if t.detector != nil {
			t.detector.reach(t.now)
		}
	}
	for _, r := range t.readers {
		r.shrink()
	}
}

func (t *Task) calculate() {
	tick := t.now%plan.Tick == 0
	if tick {
		for _, g := range t.shared {
			g.tick(t.now)
		}
	}
	for i := max(0, t.received-1); i < len(t.steps); i++ {
		s := &t.steps[i]
		if !tick && s.kept.period != t.pace {
			return
		}
		if d := t.detector; d != nil && d.roll != nil && d.roll.step == i && i >= t.received {
			d.roll.call(t.now)
		}
		if t.presence != nil && t.presence.step == i {
			t.presence.take(t.now)
		}
		s.calculate(t.now)
		s.calculateShadows(t.now)
		s.out.publish(t.now)
		if !t.forgetful && !t.hollow && i >= t.received {
			s.kept.add(t.now, s.out.value)
		}
	}
	if t.sizes != nil {
		t.sizes.take(t)
	}
}

// passIdleTime jumps over ticks at which every output is unknown and no episode can
// change. It reports whether there were any.
func (t *Task) passIdleTime(to sample.Time) bool {
	last, wake := never, sample.Forever
	if t.detector != nil {
		last, wake = t.detector.stirs(t.now)
	}
	for _, r := range t.readers {
		last = max(last, r.heard)
	}
	for _, g := range t.own {
		last = max(last, g.closes)
	}
	if t.now-last <= t.settling {
		return false
	}
	for _, r := range t.readers {
		wake = min(wake, r.nextRow())
	}
	span := sample.Span{From: t.now, To: floorTo(min(to, wake-1), plan.Tick)}
	if span.Empty() {
		return false
	}
	for _, g := range t.shared {
		g.tick(span.To)
	}
	for _, s := range t.steps {
		if w, ok := s.calculator.(windowed); ok {
			w.idle(span)
		}
		for _, sh := range s.shadows {
			if w, ok := sh.calculator.(windowed); ok {
				w.idle(span)
			}
		}
	}
	if t.detector != nil && t.detector.silence != nil {
		t.detector.silence.idle(span)
	}
	t.now = span.To
	return true
}

// Resume sets each key's state, before the first Advance. A key's events up to
// since, or up to its episode's Time if that is later, are known already, so input up
// to there only warms the timers. A task that starts WarmUp before since then gives
// the events of one that never stopped.
func (t *Task) Resume(since sample.Time, episodes []Episode) {
	d := t.detector
	for i := range d.episodes {
		d.episodes[i].Time = since
	}
	for _, e := range episodes {
		if i, ok := d.index[e.Key]; ok {
			e.Time = max(e.Time, since)
			d.episodes[i], d.unchecked[i] = e, e.Unchecked
		}
	}
	d.watch = true
}

// Waits says that a key's episode is unchecked at the time that Advance has just reached, if it lacks a member.
func (t *Task) Waits(key plan.Key) {
	d := t.detector
	if i, ok := d.index[key]; ok {
		d.unchecked[i] = d.unchecked[i] || d.lacks(i, d.episodes[i].Missing, t.now, 0)
	}
}

// Begin says that a key raised an alert at the time that Advance has just reached, from input that is lost.
// The value may have been beyond its limit until faultUntil, so the episode lasts for the clear time after that.
func (t *Task) Begin(e Episode, faultUntil sample.Time) {
	e.lasts = faultUntil + t.cond.Clear.For
	d := t.detector
	i, ok := d.index[e.Key]
	if !ok {
		return
	}
	d.episodes[i], d.unchecked[i], d.watch = e, e.Unchecked, true
	for _, column := range d.members[i] { // The calm before the alert is no recovery from it.
		m := &d.instances[column]
		m.verdict, m.recovered, m.resting = m.verdict&^recovered, hold{}, false
	}
}

// End says that a person cleared a key's episode at the time that Advance has just
// reached. There is no event for that, and a test that is still met raises a new alert.
func (t *Task) End(key plan.Key, at sample.Time) {
	if i, ok := t.detector.index[key]; ok && t.detector.episodes[i].Severity != 0 {
		t.detector.episodes[i].Ends = at
	}
}

// Recede says that a person cleared some of a key's alerts at the time that Advance has just
// reached, and that its episode goes on with the others.
func (t *Task) Recede(to Episode) {
	if i, ok := t.detector.index[to.Key]; ok && t.detector.episodes[i].Severity != 0 {
		e := &t.detector.episodes[i]
		e.Severity, e.Missing, e.Value, e.Codes = to.Severity, to.Missing, to.Value, to.Codes
	}
}

// Restless returns the earliest Event.Restless that any key would now have, or sample.Forever.
// Input from more than a warm-up before that can't bear on a later alert.
func (t *Task) Restless() sample.Time {
	earliest := sample.Forever
	for _, since := range t.detector.restless {
		earliest = min(earliest, since)
	}
	return earliest
}
