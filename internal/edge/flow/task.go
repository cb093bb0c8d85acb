package flow

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// maxLead bounds a run's queues: an input is taken only this far beyond the slowest.
	maxLead = 40 * sample.Second
	// maxEarly is how many pushes an input keeps while it fetches what came before them. It keeps maxHeld while it only waits for a slower one.
	maxEarly, maxHeld = 50, 2048
	// A task whose waiver is older than farBehind starts at the present, and leaves the past to a review.
	farBehind = sample.Minute
	// A waiver that is farAhead of the clock was given under another one, and says nothing of the samples that are still to come.
	farAhead = 8 * sample.Second
)

// spec is what a task judges. It never changes.
type spec struct {
	slot     state.Slot
	farm     int
	rule     *records.Rule // Any version that finds the same.
	catalog  *catalog.Catalog
	dataFrom sample.Time
	inForce  sample.Time
	ownedAt  uint64
	// began is when the task did. added has since when it reads each sensor that came after its rule, if it tests silence.
	began  sample.Time
	added  map[plan.Key]sample.Time
	strays []records.AlertID
	// levelledAt is the end of the time that is judged as release 0.2.0 did, and before5 as 0.4.0 did.
	levelledAt, before5 sample.Time
	// unfit says that the rule can't be run. The task then judges nothing.
	unfit bool

	// prefix is nil unless the rule is split. inputs is the channels that the task reads, and raw all the groups behind them.
	prefix       *stage.Prefix
	inputs, raw  []sample.Group
	kinds        sample.Kinds
	rate         float64 // Samples a second.
	testsSilence bool
	canDoze      bool        // Each of its tests has a "for".
	warmUp       sample.Time // The condition's.
	// spacing is that of its events, if it has steps across turbines. Otherwise it would advance a little for each turbine's push.
	spacing sample.Time

	// calm is nil unless the task can rest. uses is by input. reach is its stages' Refill, and settling its rule's Settling.
	calm            *stage.Calm
	uses            []use
	reach, settling sample.Time

	// hasLacked is set by any run that goes without samples which edges that are away may have.
	hasLacked *atomic.Bool
	// holds is the runner's, which follow the ledger's. Only what is made good in heeded counts, since the task has doubted that.
	holds, heeded *atomic.Pointer[state.Holds]
}

// task is one slot at work.
type task struct {
	spec
	// ctx ends when the task stops, and with it the task's waits for a turn.
	ctx    context.Context
	cancel context.CancelFunc
	// isDue says that it is on an agenda, and isHeavy which. isRoused says that it must wake if it rests, and isStirred that its sleep is over.
	isDue, isHeavy, isRoused, isStirred atomic.Bool
	// The roster's mutex guards these two. vouched is how far its input was secured while it was unlisted.
	isUnlisted, hasPlace bool
	vouched              atomic.Int64
	// dozesThrough is a time up to which it can give no event, whatever its input, or zero.
	dozesThrough atomic.Int64

	// isReading says that its channels list it. Only Place changes it, and holds mu for that.
	isReading bool

	mu      sync.Mutex
	version int         // Of the rule.
	until   sample.Time // The end of the time that it judges.
	// hasHeirs says that its rule goes on after that.
	hasHeirs bool
	stopped  bool
	isOwned  bool // The ledger has it on this edge.
	// front is nil once the task has judged all its time.
	front    *run
	rest     *rest   // Nil while the front is awake.
	channels []input // One for each of inputs.
	fetching bool
	// quietThrough is how far its input can come with no need to be worked through.
	quietThrough sample.Time

	// dirty is the spans that await a review, and reviewing those of the one under way.
	dirty        sample.Spans
	reviewing    sample.Span
	lateSwitches sample.Spans // Those that may need none (switches.go).
	reviewed     *review      // It has finished, and its findings have not been taken in.
	reviewAt     sample.Time  // The next review waits until then.
	restUntil    sample.Time  // Further late spans put it off, until then at most.
	lastTook     sample.Time  // Of the last review.
	lastAsked    sample.Time  // When that began.
	failure      error        // Of a review. Its spans then stay in doubt.
	// skipped is what it left to a review as it started, until one has passed that.
	skipped sample.Span
	// recalled is the holes that it was handed with its waiver, or that its front has left.
	recalled []records.Skip
	// staleThrough is the end of the last late span that the front's outputs lack.
	staleThrough sample.Time
	// shown has the front's alerts of which it has given notice, and says whether that had their end.
	shown map[records.AlertID]bool

	blindness
	securing
	waits
	urgency
	riding
}

// input is what a task knows of one channel.
type input struct {
	*reader
	taken  []*series.Stretch // A buffer.
	head   sample.Time       // How far it has come.
	pushed sample.Time
	early  []*series.Stretch // The latest pushes, if they start beyond the front's cursor.
}

func (r *Runner) newTask(farm *state.State, table *route.Table, slot state.Slot) *task {
	entry, line := farm.Tasks[slot], farm.Lines[slot.Line]
	rule, cat := farm.RuleOf(entry.Watch)
	condition := &rule.Plan.Condition
	t := &task{until: entry.Span.To, shown: map[records.AlertID]bool{}, spec: spec{
		slot: slot, farm: farm.Farm, rule: rule, catalog: cat, dataFrom: line.DataFrom, inForce: line.Span.From, ownedAt: entry.OwnedAt,
		began: entry.Began, strays: slices.Clone(entry.Strays), unfit: rule.Plan.Check(cat) != nil, warmUp: condition.WarmUp(),
		levelledAt: farm.Levelled(), before5: farm.Before5(), hasLacked: new(atomic.Bool), holds: &r.holds, heeded: new(atomic.Pointer[state.Holds]),
	}}
	if r.holds.Load() == nil {
		r.holds.Store(farm.Holds())
	}
	t.heeded.Store(r.holds.Load())
	t.ctx, t.cancel = context.WithCancel(r.ctx)
	t.riding = riding{passes: &r.passes, staleLegs: r.passes.begun.Load()}
	t.unfit = t.unfit || !new(stage.Guard).Do(func() { t.findInputs(farm, table) })
	if t.unfit {
		return t
	}

	waiver := farm.WaiverOf(slot)
	if waiver.Through > sample.Now()+farAhead {
		waiver.Through = sample.Now() - farBehind/2
	}
	since := max(waiver.Through, entry.Span.From)
	t.dirty, t.recalled = waiver.Doubts, waiver.Holes
	if recent := min(sample.Now(), t.until) - farBehind; since < recent {
		t.skipped = sample.Span{From: since, To: recent + farBehind/2}
		t.dirty, since = t.dirty.Add(t.skipped), t.skipped.To
	}
	t.secured, t.wentOnThrough, t.deafThrough = since, since, since
	if since < t.until {
		believed := t.believed(farm)
		warmUp := t.firstWarmUp(since, believed)
		if warmUp < t.warmUp {
			t.dirty = t.dirty.Add(sample.Span{From: since, To: since + 1})
		}
		t.startFront(farm, since, warmUp, believed)
	}
	t.doubt(farm.LateAfter(waiver.Seen))
	t.backUp(farm)
	return t
}

func (t *task) startFront(farm *state.State, since, warmUp sample.Time, believed []*finding) {
	t.front = newRun(&t.spec, since, warmUp, believed, t.clears(farm))
	t.front.recall(t.recalled)
	t.front.expect(farm, sample.Span{From: since, To: sample.Forever})
	t.lookAhead()
}

func (t *task) findInputs(farm *state.State, table *route.Table) {
	stages := stage.New(t.condition(), t.catalog, t.farm, t.slot.Partition(), t.dataFrom)
	t.raw, t.testsSilence = stages.Inputs(), stages.TestsSilence()
	if t.testsSilence {
		t.added = t.addedOf(farm, table, stages.Sensors())
	}
	t.inputs, t.prefix = t.raw, stage.Split(t.condition(), t.catalog, t.farm)
	if t.prefix != nil {
		t.inputs = t.newStages(t.dataFrom).Inputs()
	}
	t.channels = make([]input, len(t.inputs))
	if t.calm = stages.Calm(); t.prefix != nil {
		t.calm = nil
	}
	t.canDoze = !slices.ContainsFunc(t.condition().Tests, func(test plan.Test) bool { return test.For == 0 && test.Check != plan.Silent })
	if t.slot.Turbine == 0 {
		t.spacing = stages.Spacing()
	}
	t.uses = make([]use, len(t.inputs))
	for i, g := range t.inputs {
		use := &t.uses[i]
		if use.tests, use.gates = stages.Uses(g); t.calm != nil {
			use.scale, use.scaleCalm = stages.Scale(g)
		}
	}
	var kinds []sample.KindID
	for _, g := range t.raw {
		kinds = append(kinds, g.Kind)
		t.rate += state.Rate(t.catalog, t.farm, g)
	}
	t.kinds, t.reach, t.settling = sample.KindsOf(kinds...), stages.Refill(t.rate), stage.Settling(t.condition())
}

// lookAhead has the task fetch as far as its channels have come, without waiting for a push to say.
func (t *task) lookAhead() {
	for i := range t.channels {
		t.channels[i].head = max(t.channels[i].head, sample.Now())
	}
}

// suits reports whether the task can go on as the ledger now has it. While it was another edge's,
// that one may have changed its alerts.
func (t *task) suits(farm *state.State) bool {
	entry := farm.Tasks[t.slot]
	return entry.OwnedAt == t.ownedAt && farm.Rules[entry.Watch].Catalog == t.rule.Catalog && farm.Levelled() == t.levelledAt && farm.Before5() == t.before5
}

// follow takes in a new routing. It reports whether the task has more to review.
func (t *task) follow(farm *state.State, table *route.Table) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry := farm.Tasks[t.slot]
	t.until, t.version = entry.Span.To, farm.Rules[entry.Watch].Version
	t.isOwned = entry.Owner == table.Self && farm.View.Works(table.Self, table.Member)
	t.hasHeirs = t.until < farm.Lines[t.slot.Line].Span.To
	if !t.setSources(table) || t.front == nil {
		return false
	}
	t.followSleep()
	t.wentOnThrough = sample.Now() + series.MostLead
	// What the old source stage gave, and did not get onto two disks, may be gone.
	t.distrust(t.reread.Add(sample.Span{From: t.secured, To: slices.Max(t.front.cursors)})...)
	for i := range t.channels {
		if t.channels[i].early = nil; t.isReading && len(t.channels[i].collect(nil)) > 0 {
			t.channels[i].head = max(t.channels[i].head, t.channels[i].pushedThrough())
			t.isRoused.Store(true)
		}
	}
	return true
}

func (t *task) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopped = true
	t.cancel()
}

// needsPushes reports whether the task has time left to judge.
func (t *task) needsPushes() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.front != nil && !t.stopped
}

// doubt notes the late spans that are of this task's input, and reports whether there are any.
func (t *task) doubt(listed []state.Late) (some bool) {
	for i := range listed {
		late := &listed[i]
		reads := t.kinds.Meets(late.Kinds) && (t.slot.Turbine == 0 || slices.ContainsFunc(t.raw, func(g sample.Group) bool { return g.Turbine == late.Turbine }))
		named := late.Slot != nil && *late.Slot == t.slot || late.Deaf && t.testsSilence
		if !reads && !named || t.unfit {
			continue
		}
		span := late.Span
		if reads && t.testsSilence { // Those samples may have been heard before their times.
			span.From -= series.MostLead
		}
		t.mu.Lock()
		if t.distrust(); !named && t.isSpared(late) {
			some = t.testsSilence && t.doubtLulls(t.mayHaveWaited(late)) || some
			t.mu.Unlock()
			continue
		}
		switch span = span.Clip(sample.Span{From: t.dataFrom, To: t.until}); {
		case named:
			t.distrust(span)
		case t.isOfSwitches(late):
			t.lateSwitches = t.lateSwitches.Add(span)
		default:
			t.doubtInput(span)
		}
		t.reviewAt = max(t.reviewAt, min(t.restUntil, sample.Now()+longestRest))
		t.mu.Unlock()
		some = true
	}
	return some
}

// take gives the front a push, or keeps that among the early ones.
func (t *task) take(i int, stretch *series.Stretch, deaf sample.Spans, stalled, keeps bool) {
	if t.front != nil && !t.front.admits(i, stretch) {
		return
	}
	in := &t.channels[i]
	in.pushed, in.head = stretch.Span.To, max(in.head, stretch.Span.To)
	switch {
	case t.front == nil || stalled:
	case keeps:
		in.keep(stretch, t.front.cursors[i])
	case len(in.early) == 0 && t.front.canTake(i, stretch):
		t.front.feed(i, stretch, deaf)
	default:
		in.keep(stretch, t.front.cursors[i])
		t.takeEarly(i, deaf)
	}
}

// keep holds on to the latest few pushes. Without them, a task whose fetches take longer
// than the time between two pushes would never be in time for one again.
func (in *input) keep(stretch *series.Stretch, cursor sample.Time) {
	if n := len(in.early); n > 0 && in.early[n-1].Span.To < stretch.Span.From {
		in.early = nil
	} else if n >= maxHeld || n >= maxEarly && in.early[0].Span.From > cursor {
		in.dropEarly(n - maxEarly + 1)
	}
	in.early = append(in.early, stretch)
}

// dropEarly drops the first few. It moves none of the rest, which may be thousands.
func (in *input) dropEarly(n int) {
	if clear(in.early[:n]); n == len(in.early) {
		in.early = in.early[:0]
	} else {
		in.early = in.early[n:]
	}
}

func (t *task) hasMissedPushes() bool {
	for i := range t.channels {
		if early := t.channels[i].early; len(early) > 0 && early[0].Span.From > t.front.cursors[i] {
			return true
		}
	}
	return false
}

func (t *task) takeEarly(i int, deaf sample.Spans) {
	in := &t.channels[i]
	for len(in.early) > 0 && t.front.canTake(i, in.early[0]) {
		t.front.feed(i, in.early[0], deaf)
		in.dropEarly(1)
	}
}

// advance runs a task's front as far as all its inputs have come. The caller holds t.mu.
func (r *Runner) advance(t *task) {
	if t.stopped || t.front == nil {
		return
	}
	before := t.front.done
	raised, changed := t.front.advance()
	t.arm()
	if len(raised) > 0 {
		r.unsecured.add(t)
	}
	if changed {
		r.news.add(t)
	}
	reachedDoubt := len(t.dirty) > 0 && t.reviewing.Empty() && t.front.done > t.dirty[0].From && sample.Now() >= t.reviewAt
	if changed || reachedDoubt && t.front.done > before {
		r.stirred.add(t)
	}
}

// wasBlind reports whether some input in a span may have been out of reach.
func (t *task) wasBlind(span sample.Span) bool {
	return t.blind.Meets(span) || t.front.blind.Meets(span)
}

// outdated reports whether some input in a span has changed since the front read it.
func (t *task) outdated(span sample.Span) bool {
	return t.dirty.Meets(span) || t.lateSwitches.Meets(span) || !t.reviewing.Clip(span).Empty()
}

func (s *spec) condition() *plan.Condition { return &s.rule.Plan.Condition }

func (s *spec) idOf(key plan.Key, severity plan.Severity, at sample.Time) records.AlertID {
	alert := records.Alert{Farm: s.farm, Rule: s.rule.ID, Key: key, Severity: severity, Time: at}
	alert.Twin = len(s.strays) > 0 && slices.Contains(s.strays, alert.ID())
	return alert.ID()
}
