package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/prefix"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// run is one pass of a task's stages over its input. It does no I/O, and belongs to one goroutine at a time.
type run struct {
	*spec
	stages *stage.Task
	guard  stage.Guard
	// It reads its input from start, speaks for the alerts after since, and has worked through all up to done.
	start, since, done sample.Time
	cursors            []sample.Time    // By input: how far it has been fed.
	readings           []prefix.Reading // By input, for those that are derived.
	holes              holes
	presumed           map[sample.Group]sample.Span // The latest hearings of each group that were.
	timings            map[sample.Group]records.Caveats
	blind              sample.Spans
	mayLackSamples     bool         // Some of that is no mere lack of arrivals.
	deaf               sample.Spans // When the farm kept nothing that it heard, as it was last told.
	heardLate          sample.Time  // The end of the last stretch whose samples did not all come on time.
	// lostThrough is the end of the last span that it went without because the farm has lost it for good.
	lostThrough sample.Time
	// unjudged is where it lacked input, or an episode's waits, because a budget had run out, unless the ledger has that.
	unjudged sample.Spans

	open map[plan.Key][]*finding // The alerts of each episode, oldest first.
	// changed has the alerts that the ledger may not have as the run finds them, or that are not yet sure.
	changed map[records.AlertID]*finding
	// givens is what it has yet to pass of what is known besides its input, by rising time.
	givens  []given
	clears  []*finding
	cleared map[records.AlertID]*clearing
	// toldOf is the alerts that it was last asked to believe.
	toldOf []*finding
	// forgotten has the alerts of whose waits the ledger lacks those from the run's start up to some time.
	forgotten map[records.AlertID]sample.Time
	// recovered has when each key last had an end that was taken as given.
	recovered map[plan.Key]sample.Time
	events    []stage.Event

	// pin is the start of the earliest window that an opening marker has announced, and kept that of the outputs.
	pin, kept sample.Time

	preludes []prelude // By input, if it can rest.
	// fetchedThrough is the end of the last span that it, or a review that it has taken in, has fetched.
	fetchedThrough sample.Time
	// emptyThrough is a time up to which it has had no sample at all.
	emptyThrough sample.Time
}

// finding is what a run knows of one alert.
type finding struct {
	state.Finding
	// isEndGuessed says that its end is unsure only for a guess, which no waiting settles.
	isEndGuessed bool

	unsure  []records.Skip // The values that it went by, and that may have been out of date.
	id      records.AlertID
	stopped sample.Time // When a person cleared it.
	// restless is stage.Event's, or zero if the run did not raise it.
	restless sample.Time
	origin   origin
	belief   belief
	// isApart says that an edge which is away may have raised or ended it.
	isApart bool
	// moot, if it is absent, is the time up to which no input could bring it back. It may be zero.
	moot sample.Time
	// after is the task's count of securings from before it was found by a review.
	after int
	// final says that it was the task's last word, when last compared with the ledger.
	final bool
	lack
}

// origin is how a run came to know of an alert.
type origin uint8

const (
	// The run has raised it, or takes it as given.
	raisedHere origin = iota
	// It was raised before the run's time. The run can only say how it ends.
	inherited
	// The ledger may have it, and the run has not found it.
	absent
)

// belief is how firmly an alert stood when a run began. Each is firmer than the last.
type belief int8

const (
	// It was a guess, and nobody had been told of it.
	asGuess belief = iota - 1
	asProvisional
	// The ledger had it as confirmed.
	asConfirmed
	// It also named no missing input.
	asWhole
)

// newRun starts a run from the alerts that are believed to stand, by rising time, and those that people have cleared.
func newRun(s *spec, since, warmUp sample.Time, believed, clears []*finding) *run {
	r := &run{spec: s, since: since, pin: sample.Forever, open: map[plan.Key][]*finding{}, changed: map[records.AlertID]*finding{}}
	for _, f := range believed {
		if f.activeAt(since) {
			r.takeOn(f)
		}
	}
	r.recovered = map[plan.Key]sample.Time{}
	r.noteForgotten(believed)
	r.start = max(s.dataFrom, s.beforeHold(since)-warmUp)
	r.done, r.kept = r.start, -sample.Forever
	r.give(believed, clears)

	r.cursors = slices.Repeat([]sample.Time{r.start}, len(s.inputs))
	r.readings = slices.Repeat([]prefix.Reading{{Start: r.start}}, len(s.inputs))
	if s.calm != nil {
		r.preludes = make([]prelude, len(s.inputs))
	}
	r.stages, r.emptyThrough = r.startStages(r.start), sample.Forever
	var episodes []stage.Episode
	for key := range r.open {
		episode := r.episode(key)
		episode.Waits = r.last(key).WaitedAt(since)
		episodes = append(episodes, episode)
	}
	r.stages.Resume(since, episodes)
	return r
}

// startStages returns the run's, which read their input after some time.
func (r *run) startStages(from sample.Time) *stage.Task {
	stages := r.newStages(from)
	stages.InForceAt(r.inForce)
	stages.AddedAt(r.added)
	stages.ExpireAfter(r.levelledAt, r.before5)
	stages.WaitOutHolds(r.heldUntil)
	stages.HearApart()
	return stages
}

// takeOn has the run follow the episode of an alert that it has not raised.
func (r *run) takeOn(f *finding) {
	own := *f
	own.Ended, own.EndUnsure, own.isEndGuessed = 0, false, false
	if len(f.Waited) > 0 {
		own.setWaiting(r.since, f.WaitedAt(r.since))
	}
	r.open[f.Key] = append(r.open[f.Key], &own)
	r.changed[f.id] = &own
}

// episode returns the state of a key whose episode is open.
func (r *run) episode(key plan.Key) stage.Episode {
	f := r.last(key)
	e := stage.Episode{Key: key, Severity: f.Severity, Unchecked: f.Unchecked, Time: f.Time, Value: f.Value, Missing: stage.Members(f.Missing)}
	for _, alert := range r.open[key] {
		if r.testsCodes() && !r.isCleared(alert) {
			e.AddCode(stage.Code{Value: alert.Value, Givers: alert.Givers})
		}
	}
	return e
}

func (f *finding) activeAt(t sample.Time) bool {
	over := f.Ended != 0 && f.Ended <= t || f.stopped != 0 && f.stopped <= t
	return f.Time <= t && !over
}

// expect notes the ledger's alerts in a span that the run has not found. They are withdrawn unless it does.
func (r *run) expect(farm *state.State, span sample.Span) {
	for _, dated := range slices.Backward(farm.Tasks[r.slot].Alerts) {
		if dated.Time <= span.From {
			break
		}
		alert := farm.Alerts[dated.ID]
		if dated.Time <= span.To && alert.Standing != records.Withdrawn && r.changed[dated.ID] == nil && !r.cameUnweighed(farm, dated) {
			r.changed[dated.ID] = &finding{Finding: alert.Finding(), id: dated.ID, origin: absent}
		}
	}
}

// canTake reports whether a stretch carries on from an input's cursor, and there is room for it.
func (r *run) canTake(input int, stretch *series.Stretch) bool {
	return stretch.Span.From <= r.cursors[input] && r.cursors[input] <= r.done+maxLead
}

// feed takes the part of a stretch that lies beyond an input's cursor. deaf is when the farm heard nobody.
func (r *run) feed(input int, stretch *series.Stretch, deaf sample.Spans) {
	span := sample.Span{From: r.cursors[input], To: stretch.Span.To}
	if span.Empty() || !r.admits(input, stretch) {
		return
	}
	if r.cursors[input] = span.To; len(stretch.Runs) > 0 {
		r.emptyThrough = min(r.emptyThrough, span.From)
	}
	r.deaf = deaf
	r.guard.Do(func() { r.feedSpan(input, stretch, span, deaf) })
}

func (r *run) feedSpan(input int, stretch *series.Stretch, span sample.Span, deaf sample.Spans) {
	g := r.inputs[input]
	if stretch.Derived != nil {
		r.feedDerived(input, stretch.Derived, span)
	}
	r.noteTimings(g, stretch)
	r.stages.FeedAll(g.Turbine, stretch.Runs, span)
	for _, hole := range stretch.Holes {
		hole.Span = hole.Span.Clip(span)
		r.noteHole(g, hole)
	}
	if !r.testsSilence {
		return
	}
	if stretch.HeardApart {
		r.heardLate = max(r.heardLate, span.To)
	}
	r.notePresumed(g, stretch)
	r.stages.HearAll(g.Turbine, stretch.Hearings(), span)
	r.heeded.Load().TellWaited(r.stages, g, stretch.Runs, span)
	for _, part := range deaf.Clip(span) {
		r.stages.Deaf(g, part)
	}
}

func (r *run) noteHole(g sample.Group, hole series.Hole) {
	if hole.Span.Empty() {
		return
	}
	r.holes.add(g, hole)
	if !series.LostByFarm(hole.Reason) {
		return
	}
	if !hole.Unheard {
		r.stages.Deaf(g, hole.Span)
	}
	if hole.Reason == records.HoldFull || hole.Reason == records.OutboxFull {
		r.unjudged = r.unjudged.Add(sample.Span{From: max(hole.Span.From, r.since), To: hole.Span.To + r.warmUp})
	}
	if !hole.Open && !hole.Some {
		r.lostThrough = max(r.lostThrough, hole.Span.To)
	}
	if !hole.Open {
		return
	}
	r.hasLacked.Store(true)
	blind := hole.Span
	if r.since > r.inForce { // What lies before since is an earlier run's to judge.
		blind = sample.Span{From: max(blind.From, r.since), To: max(blind.To, r.since+1)}
	}
	r.blind, r.mayLackSamples = r.blind.Add(blind), r.mayLackSamples || !hole.OfArrivals
}

// advance works through the input as far as all of it has come. It returns the alerts that it raised,
// and reports whether any alert changed.
func (r *run) advance() (raised []*finding, changed bool) {
	r.guard.Do(func() { raised, changed = r.advanceTo(slices.Min(r.cursors)) })
	return raised, changed
}

func (r *run) advanceTo(to sample.Time) (raised []*finding, changed bool) {
	for r.done < to {
		next := to
		if len(r.givens) > 0 {
			next = min(to, r.givens[0].at)
		}
		keep := min(r.pin, r.done-stage.KeptOutputs)
		r.stages.Keep(keep)
		r.kept = max(r.kept, keep)
		r.muteRecovered()
		r.events = r.stages.Advance(next, r.events[:0])
		r.done = next
		for i := range r.events {
			raised = r.note(&r.events[i], raised)
		}
		passedSome := r.passGivens()
		changed = changed || passedSome || len(r.events) > 0
	}
	return raised, changed
}

func (r *run) note(e *stage.Event, raised []*finding) []*finding {
	for _, f := range r.open[e.Key] {
		unchecked := e.Type == stage.Unchecked
		if e.Type == stage.Cleared {
			mayReopen := r.mayReopen(f, e.Time)
			f.isEndGuessed = !mayReopen && r.endsByGuess(f, e.Time)
			f.Ended, f.EndUnsure = e.Time, mayReopen || f.isEndGuessed
		} else if f.Unchecked == unchecked {
			continue
		}
		f.Unchecked = unchecked
		if r.condition().Merge() >= 0 {
			f.setWaiting(e.Time, unchecked)
		}
		r.changed[f.id] = f
	}
	if e.Type == stage.Cleared {
		delete(r.open, e.Key)
	}
	if e.Type != stage.Raised {
		return raised
	}
	f := &finding{id: r.idOf(e.Key, e.Severity, e.Time), origin: raisedHere, restless: e.Restless, Finding: state.Finding{
		Slot: r.slot, Key: e.Key, Severity: e.Severity, Time: e.Time, Value: e.Value, Missing: []byte(e.Missing),
		Heard: e.Heard, SilentSince: e.Since, Givers: e.Givers,
		// Finer times would be a third of a storm's bytes on the link.
		Found: sample.Now() / sample.Millisecond * sample.Millisecond,
	}}
	if e.Sampled != 0 && e.Sampled <= plan.Window(e.Time).From {
		f.Sampled = e.Sampled
	}
	f.Timing, f.unsure = r.timingOf(f), r.unsureOf(f)
	r.raise(f)
	return append(raised, f)
}

// raise adds an alert to its key's episode.
func (r *run) raise(f *finding) {
	if cleared := r.cleared[f.id]; cleared != nil {
		cleared.stands = true
	}
	delete(r.recovered, f.Key)
	r.assess(f)
	r.open[f.Key] = append(r.open[f.Key], f)
	r.changed[f.id] = f
}
