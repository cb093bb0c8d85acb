package stage

import (
	"slices"

	"cmp"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// EventType is what happened to a key's episode.
type EventType int

// The types of event. After Raised or Cleared the key is checked, with no event to say so.
const (
	Raised    EventType = iota + 1 // An episode began, or its severity rose.
	Cleared                        // The episode ended.
	Unchecked                      // The episode's "only while" turned false, or it would end but for a missing member.
	Checked                        // That is no longer so.
)

// String returns the type as one word.
func (t EventType) String() string {
	return [...]string{"none", "raised", "cleared", "unchecked", "checked"}[t]
}

// Event is a change to a key's episode. A key's events have strictly rising times.
type Event struct {
	Key      plan.Key
	Type     EventType
	Severity plan.Severity // Of the episode; for Cleared, the one that it had.
	Time     sample.Time
	Value    float64    // The tested value or, for "silent", the test's seconds. Zero if there is none.
	Missing  Members    // Those that a merge lacked when the episode was last raised.
	Givers   []plan.Key // With Raised for a code in a group: the members that gave it.
	Again    bool       // With Raised: a new fault in an open episode. It is a new code, or a test met anew while a missing member keeps the episode open.
	// Restless, with Raised, is since when an earlier episode could not have ended. It is before the task's start if that is unknown.
	Restless sample.Time
	// Sampled, with Raised, is the time of the sample or output that gave Value. It is zero for a silence.
	Sampled sample.Time
	// Since, with Raised for a silence, is when the key was last heard, and so is Heard.
	// If the count began afresh after that, Since is when it did, and Heard is zero.
	Since, Heard sample.Time
}

// Episode is a key's state after its last event, at Time.
type Episode struct {
	Key       plan.Key
	Severity  plan.Severity // Zero when clear.
	Unchecked bool
	// Waits says that it is known to be unchecked at Time. Otherwise a warm-up works that out, if it goes back far enough.
	Waits   bool
	Time    sample.Time
	Missing Members // As in its last event. The episode may end without these.
	Value   float64 // Of its last alert.
	// Codes has one for each of its active alerts, if the rule tests codes.
	Codes []Code
	// Ends, if not zero, is when a person cleared it. It is over after that, with no event.
	Ends sample.Time
	// lasts is the time before which it can't end by itself.
	lasts sample.Time
}

// detector turns verdicts into episodes. It looks at a key when the verdict of one
// of its members changes, and at ticks while anything could come of it.
type detector struct {
	judge
	silence  *silence  // Nil without a "silent" test.
	roll     *roll     // Nil unless limits are judged on a step's merge.
	expiries *expiries // Nil unless a test is of a report-on-change sensor.
	judging  bool      // There is a test other than "silent".
	grouped  bool      // Such tests see each member of a group, as no step merges them.

	index    map[plan.Key]int
	episodes []Episode
	restless []sample.Time // By key: since when an episode could not have ended, or Forever if it could now.
	// unchecked is each episode's Unchecked, also through a warm-up. Resume may be given that flag as it was some time later.
	unchecked []bool
	members   [][]int // By key: columns of the input.
	keyOf     []int   // By column.
	gates     []*gate // By key. Nil without "only while".

	changed   []int // Keys with a new verdict at changedAt.
	changedAt sample.Time
	isChanged []bool
	watch     bool        // Some key may have an episode or meet a test.
	from      sample.Time // The task's start.
	events    []Event
}

func newDetector(t *Task, in *stream) *detector {
	keys := t.merge(in.keys, testGroup(t.cond))
	d := &detector{
		judge: newJudge(t, in), from: t.from, index: map[plan.Key]int{}, members: keys.inputs,
		restless: filled(len(keys.keys), never), unchecked: make([]bool, len(keys.keys)),
		keyOf: make([]int, len(in.keys)), gates: t.gatesOf(keys.keys), isChanged: make([]bool, len(keys.keys)),
	}
	for i, key := range keys.keys {
		d.index[key] = i
		d.episodes = append(d.episodes, Episode{Key: key, Time: never})
		for _, column := range keys.inputs[i] {
			d.keyOf[column] = i
		}
	}
	for _, test := range t.cond.Tests {
		if test.Check != plan.Silent {
			d.judging, in.sink = true, d
		} else if d.silence == nil {
			d.silence = newSilence(t.layout, t.source, d.index, t.from)
		}
	}
	d.grouped = d.judging && t.cond.Merge() == len(t.cond.Steps)
	if d.judging && !d.grouped {
		d.roll = newRoll(t, d.index)
	}
	if n := len(t.steps); n > 0 {
		d.shadows = t.steps[n-1].shadows
	}
	t.source.inOrder = d.judging && len(t.cond.Steps) == 0 && testGroup(t.cond) != ""
	d.expiries = newExpiries(t)
	return d
}

func (d *detector) add(t sample.Time, column int, values []float64, restated bool) {
	if d.expiries != nil {
		d.addHeld(t, column, values, restated)
		return
	}
	d.take(t, column, values, restated)
}

func (d *detector) take(t sample.Time, column int, values []float64, restated bool) {
	if t != d.changedAt {
		d.settle()
		d.changedAt = t
	}
	instances := d.instances[column:][:len(values)]
	for i, v := range values {
		m := &instances[i]
		if m.resting && d.low < v && v < d.high && t-m.at+m.age <= plan.Stale && d.in.openSince(column+i, t) <= m.at {
			m.value, m.at = v, t
		} else if key := d.keyOf[column+i]; d.note(column+i, t, v, restated) && !d.isChanged[key] {
			d.isChanged[key], d.changed = true, append(d.changed, key)
		}
	}
}

// reach finishes all that is due up to a time, whose samples are in.
func (d *detector) reach(t sample.Time) {
	if d.expiries != nil {
		d.expire(t, 0, len(d.instances))
	}
	d.settle()
	if t%plan.Tick == 0 {
		d.tick(t)
	}
}

// settle decides for the keys whose verdicts changed, once all samples of that instant are in.
func (d *detector) settle() {
	for _, key := range d.changed {
		d.isChanged[key] = false
		d.decide(key, d.changedAt, 0)
	}
	d.changed = d.changed[:0]
}

func (d *detector) tick(t sample.Time) {
	if d.silence != nil {
		d.silence.excuse(t)
	} else if !d.watch {
		return
	}
	d.watch = false
	for key := range d.episodes {
		e, opened := &d.episodes[key], never
		if d.gates != nil {
			opened = d.gates[key].openSince(t)
		}
		var silent verdict
		if d.silence != nil {
			silent, d.tested = d.silence.tick(key, t, opened), d.tested || opened <= t
		}
		held := d.decide(key, t, silent)
		if opened > t {
			d.endWithItsEvent(key, t)
		}
		d.unchecked[key] = e.Severity != 0 && (held || opened > t || e.Waits && t <= e.Time)
		if e.Severity != 0 && t > e.Time && e.Unchecked != d.unchecked[key] {
			if e.Unchecked {
				d.emit(e, Checked, t, 0)
			} else {
				d.emit(e, Unchecked, t, 0)
			}
		}
	}
}

// decide raises or clears a key's alert if its verdicts at t call for it. It reports
// whether only a missing member keeps the episode from ending.
func (d *detector) decide(key int, t sample.Time, silent verdict) (held bool) {
	some, every := verdict(0), ^verdict(0)
	if d.judging {
		for _, column := range d.members[key] {
			if v := d.current(column, t); v != 0 {
				some, every = some|v, every&v
			}
		}
	}
	e := &d.episodes[key]
	if e.Ends != 0 && t > e.Ends {
		*e, d.unchecked[key] = Episode{Key: e.Key, Time: e.Time}, false
	}
	d.watch = d.watch || e.Severity != 0 || some&^calm != 0
	// Restatements don't make a key stuck, so they keep no other test's episode open.
	isFree := some&moving != 0 || some != 0 && every&restating != 0 && !d.raisedAsStuck(e)
	settled := !d.cond.Clear.Manual && (d.silence == nil || d.silence.letsEnd(key, e)) && (!d.judging || isFree && every&recovered != 0)
	mayEnd := settled && t >= e.lasts && !d.leftAtFault(key, t)
	d.restless[key] = min(d.restless[key], t)
	if mayEnd {
		d.restless[key] = sample.Forever
	}
	warming := t <= e.Time
	// A fault among the members that are left must not go unseen behind one that may never return.
	waits := d.unchecked[key] && d.lacks(key, e.Missing, t, 0) && (d.gates == nil || d.gates[key].openSince(t) <= t-plan.Tick)
	for i := len(d.cond.Tests) - 1; i >= 0; i-- {
		test, bit := &d.cond.Tests[i], verdict(1)<<i
		if (some|silent)&bit == 0 || test.Check == plan.Stuck && every&(bit<<unchanged) == 0 || d.doubts(test, key, t) {
			continue
		}
		if test.Check == plan.Changes && test.Severity > e.Severity && d.changedMember(key, t, i) == nil {
			continue // A change is an instant. One from before a clear by hand, or before the rule, is no fault that lasts.
		}
		d.unchecked[key] = d.unchecked[key] && (!warming || e.Waits)
		if _, isNew := d.newCode(key, t, i); !warming && (waits || isNew || test.Severity > e.Severity) {
			d.raise(key, t, i, waits || test.Severity <= e.Severity)
		}
		return false
	}
	if e.Severity == 0 || !settled {
		return waits
	}
	if d.lacks(key, e.Missing, t, d.cond.Clear.For) {
		return true
	}
	if mayEnd && !warming {
		d.emit(e, Cleared, t, d.firstWith(key, t, judged).value)
		e.Severity = 0
	}
	return false
}

func (d *detector) raisedAsStuck(e *Episode) bool {
	return slices.ContainsFunc(d.cond.Tests, func(test plan.Test) bool { return test.Severity == e.Severity && test.Check == plan.Stuck })
}

// raise raises a key's alert for one of the tests.
func (d *detector) raise(key int, t sample.Time, i int, again bool) {
	e, test, bit := &d.episodes[key], &d.cond.Tests[i], verdict(1)<<i
	value, isNew := d.newCode(key, t, i)
	sampled := t
	switch changed := d.changedMember(key, t, i); {
	case test.Check == plan.Silent:
		value, sampled = d.cond.QuietFor(test).Seconds(), 0
	case !isNew && changed != nil:
		value = changed.value
	case !isNew:
		m := d.firstWith(key, t, bit)
		value, sampled = m.value, m.at
	}
	if e.Severity == 0 {
		e.Codes = nil
	}
	code := Code{Value: value}
	if d.codes != nil {
		code.Givers = d.givers(key, t, i, value, isNew && e.Severity != 0)
		e.AddCode(code)
	}
	e.Severity, e.Missing, e.Value = test.Severity, d.missing(key, t), value
	d.emit(e, Raised, t, value)
	raised := &d.events[len(d.events)-1]
	raised.Again, raised.Restless, raised.Sampled = again, min(d.restless[key], t), sampled
	raised.Givers = code.Givers
	if test.Check == plan.Silent {
		d.silence.describe(key, raised)
	}
}

// doubts reports whether a key's value may meet a test only because its members changed.
func (d *detector) doubts(test *plan.Test, key int, t sample.Time) bool {
	over, under := d.roll.doubt(test, key, t)
	v := d.instances[d.members[key][0]].value // A key with several has no doubt, or an infinite one.
	return over+under > 0 && !surelyBeyond(test, v-over, v+under)
}

// firstWith returns the key's first member whose verdict has a bit, or the zero one.
func (d *detector) firstWith(key int, t sample.Time, bit verdict) instance {
	for _, column := range d.members[key] {
		if d.current(column, t)&bit != 0 {
			return d.instances[column]
		}
	}
	return instance{}
}

func (d *detector) emit(e *Episode, what EventType, t sample.Time, value float64) {
	e.Time, e.Unchecked, e.Waits = t, what == Unchecked, false
	d.unchecked[d.index[e.Key]] = e.Unchecked
	if what == Raised || what == Cleared {
		e.Ends = 0
	}
	d.events = append(d.events, Event{Key: e.Key, Type: what, Severity: e.Severity, Time: t, Value: value, Missing: e.Missing})
}

// stirs returns the last time up to t, and the first after it, at which something
// other than a sample bears on an episode.
func (d *detector) stirs(t sample.Time) (last, next sample.Time) {
	last, next = d.from, sample.Forever
	if d.silence != nil {
		last, next = max(last, d.silence.edge), d.silence.nextEdge(t)
	}
	for i := range d.episodes {
		for _, at := range [...]sample.Time{d.episodes[i].Time, cmp.Or(d.episodes[i].Ends, never), cmp.Or(d.episodes[i].lasts, never)} {
			if at > t {
				next = min(next, at)
			} else {
				last = max(last, at)
			}
		}
	}
	return last, next
}
