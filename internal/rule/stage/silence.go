package stage

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// silence runs the "silent" tests at every tick. They look at the sensors behind
// each alert key, whatever steps lie between.
type silence struct {
	cond    *plan.Condition
	read    *reader
	sensors [][]int       // By alert key: columns of read.
	excused []sample.Time // By column: the task's start, or a later time from which the count is to start afresh.
	deaf    []sample.Time // By column: the end of the last lost span.
	// hasOthers says, by column, that its key has a periodic sensor, which shows better whether anything is heard.
	hasOthers []bool
	edge      sample.Time // The last start or end of a lost span that was passed.
	keys      []silentKey
	lulls     lulls
	heldUntil func(key int, due, count sample.Time) sample.Time // It may be nil.
	// waited has, by column, the samples yet to be passed that the farm kept waiting, and lastWaited the last that was. Both may be nil.
	waited     map[int][]waitedSample
	lastWaited []waitedSample
}

type silentKey struct {
	since sample.Time // The start of its silence.
	heard comeback
	// mayBeHeard takes the time in which the farm was deaf as heard.
	mayBeHeard comeback
	tallies    []tally // By test, as are delays.
	delays     []postponement
}

// comeback follows whether a key has been back from its tests of silence for long enough to end an episode.
type comeback struct {
	hold
	isBack bool
}

func (c *comeback) note(reporting bool, t, opened, wait sample.Time) {
	c.on = c.on && opened <= c.since
	c.isBack = c.lasted(reporting, t, wait)
}

func newSilence(l *layout, read *reader, index map[plan.Key]int, from sample.Time) *silence {
	s := &silence{
		cond: l.cond, read: read, edge: never, sensors: make([][]int, len(index)),
		excused: filled(len(read.keys), from), deaf: filled(len(read.keys), never),
		keys: make([]silentKey, len(index)), lulls: newLulls(l, read, len(index)),
	}
	for column, key := range read.keys {
		i := index[l.final(key)]
		s.sensors[i] = append(s.sensors[i], column)
	}
	s.hasOthers = make([]bool, len(read.keys))
	for _, columns := range s.sensors {
		isPeriodic := func(column int) bool { return !l.cat.Kinds[read.keys[column].Kind].OnChange }
		hasPeriodic := slices.ContainsFunc(columns, isPeriodic)
		for _, column := range columns {
			s.hasOthers[column] = hasPeriodic
		}
	}
	for i := range s.keys {
		s.keys[i].tallies = make([]tally, len(l.cond.Tests))
		s.keys[i].delays = make([]postponement, len(l.cond.Tests))
	}
	return s
}

// InForceAt says when the rule came into force, if the task reads history from before
// then. No silence counts from earlier. Call it before the first Advance.
func (t *Task) InForceAt(start sample.Time) {
	s := t.detector.silence
	if s == nil {
		return
	}
	s.edge = max(s.edge, start)
	for column := range s.excused {
		s.excused[column] = max(s.excused[column], start)
	}
}

// AddedAt is InForceAt for some sensors that the rule came to read later.
func (t *Task) AddedAt(added map[plan.Key]sample.Time) {
	s := t.detector.silence
	if s == nil {
		return
	}
	for column, key := range s.read.keys {
		if since, ok := added[key]; ok {
			s.edge, s.excused[column] = max(s.edge, since), max(s.excused[column], since)
		}
	}
}

// Sensors lists those that the rule reads in this task.
func (t *Task) Sensors() []plan.Key { return t.read }

// TestsSilence reports whether the task has a "silent" test.
func (t *Task) TestsSilence() bool { return t.detector.silence != nil }

// HearApart makes the "silent" tests go by Hear and Deaf alone, and not by Feed and Skip.
// Call it once, before any of those.
func (t *Task) HearApart() {
	s := t.detector.silence
	if s == nil {
		return
	}
	s.read = t.newReader(t.read, t.cond.Read)
	s.read.onlyHears = true
	t.readers, t.partners = append(t.readers, s.read), append(t.partners, s.read)
}

// onlyShowsSource reports whether nothing but a probe goes by the samples that the task is fed. Those need not be read tick by tick.
func (t *Task) onlyShowsSource() bool {
	d := t.detector
	return d != nil && d.silence != nil && d.silence.read != t.source && len(t.steps) == 0 && t.source.sink == nil
}

// Hear is Feed for the "silent" tests, after HearApart. The run's rows are the times at
// which its sensors were heard. It must have values, but they mean nothing.
func (t *Task) Hear(turbine int, r *sample.Run) {
	for _, in := range t.ears(sample.Group{Turbine: turbine, Kind: r.Kind}) {
		if t.detector.silence.counts(in, r) {
			in.feed(r, t.now)
		}
	}
}

// counts reports whether an inlet goes by a run of hearings.
func (s *silence) counts(in *inlet, r *sample.Run) bool {
	return len(r.Quality) == 0 || sample.Quality(r.Quality[0]) != sample.Presumed || !s.hasOthers[in.column]
}

// Deaf says that a group could not have been heard in a span that Advance has not yet
// passed, so that this is no silence. It drops no sample.
func (t *Task) Deaf(group sample.Group, span sample.Span) {
	span.From = max(span.From, t.now)
	for _, in := range t.ears(group) {
		in.lose(span, t.now)
	}
}

// ears returns the inlets through which the "silent" tests hear a group.
func (t *Task) ears(group sample.Group) []*inlet {
	if t.detector.silence == nil {
		return nil
	}
	inlets := t.detector.silence.read.inlets // By rising group.
	first, _ := slices.BinarySearchFunc(inlets, idOf(group), func(in *inlet, id groupID) int { return cmp.Compare(idOf(in.group), id) })
	end := first
	for end < len(inlets) && inlets[end].group == group {
		end++
	}
	return inlets[first:end]
}

// excuse takes account of the lost spans, and the samples that waited, up to t.
func (s *silence) excuse(t sample.Time) {
	s.passWaited(t)
	for _, in := range s.read.inlets {
		for len(in.lost) > 0 && in.lost[0].From < t {
			for i := range in.count {
				s.deaf[in.column+i] = max(s.deaf[in.column+i], min(t, in.lost[0].To))
			}
			if s.edge = max(s.edge, in.lost[0].From); in.lost[0].To > t {
				break
			}
			s.edge, in.lost = max(s.edge, in.lost[0].To), in.lost[1:]
		}
	}
}

// describe says in an event when its key's silence began.
func (s *silence) describe(key int, e *Event) {
	e.Since = s.keys[key].since
	if slices.ContainsFunc(s.sensors[key], func(column int) bool { return s.read.at[column] == e.Since }) {
		e.Heard = e.Since
	}
}

// tick judges one alert key, whose gate opened at some time. It returns the tests that are met.
func (s *silence) tick(key int, t, opened sample.Time) (tests verdict) {
	k := &s.keys[key]
	heard, deaf, excused, periodic := never, never, opened, never
	for _, column := range s.sensors[key] {
		if s.lulls.isPeriodic[column] {
			periodic = max(periodic, s.read.at[column])
		}
		heard, deaf, excused = max(heard, s.read.at[column]), max(deaf, s.deaf[column]), max(excused, s.excusedAt(column, t))
	}
	s.lulls.note(key, periodic)
	k.since = max(heard, deaf, excused)
	reporting, mayBeReporting := opened <= t, opened <= t
	for i := range s.cond.Tests {
		test := &s.cond.Tests[i]
		if test.Check != plan.Silent || opened > t {
			continue
		}
		met := t-k.since >= s.cond.QuietFor(test) && !s.isHeld(key, &k.delays[i], k.since, s.cond.QuietFor(test), t)
		reporting = reporting && t-heard < s.cond.QuietFor(test)
		mayBeReporting = mayBeReporting && t-max(heard, deaf) < s.cond.QuietFor(test)
		if test.Times > 0 {
			reached := k.tallies[i].reached(test, met, t, opened, plan.Recall)
			met, reporting, mayBeReporting = met && reached, reporting && !reached, mayBeReporting && !reached
		}
		if met {
			tests |= 1 << i
		}
	}
	k.heard.note(reporting, t, opened, s.cond.Clear.For)
	k.mayBeHeard.note(mayBeReporting, t, opened, s.cond.Clear.For)
	return tests
}

// letsEnd reports whether a key's episode may end, as of the last tick. A silence ends only by what is truly heard.
// Another fault doesn't wait out a time in which the farm was deaf, or it would hide every later one of a backlog.
func (s *silence) letsEnd(key int, e *Episode) bool {
	k := &s.keys[key]
	return k.heard.isBack || k.mayBeHeard.isBack && e.Severity != 0 && !s.hasRaised(e)
}

// hasRaised reports whether an episode's last alert is of a silence.
func (s *silence) hasRaised(e *Episode) bool {
	return slices.ContainsFunc(s.cond.Tests, func(test plan.Test) bool {
		return test.Check == plan.Silent && test.Severity == e.Severity && e.Value == s.cond.QuietFor(&test).Seconds()
	})
}

// idle passes over ticks at which nothing can change.
func (s *silence) idle(span sample.Span) {
	for _, k := range s.keys {
		for i := range k.tallies {
			if last := &k.tallies[i].outside; last.since == span.From {
				last.since = span.To
			}
		}
	}
}

// nextEdge returns the first start or end of a lost span, or sample that waited, which is yet to be passed at t.
func (s *silence) nextEdge(t sample.Time) sample.Time {
	next := sample.Forever
	for _, list := range s.waited {
		next = min(next, list[0].taken)
	}
	for _, in := range s.read.inlets {
		for _, span := range in.lost {
			if span.From >= t {
				next = min(next, span.From)
			} else if span.To > t {
				next = min(next, span.To)
			}
		}
	}
	return next
}
