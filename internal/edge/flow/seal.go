package flow

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// partWait is how long the steps whose markers have come wait for the rest, so that all go as one message.
	partWait = 2 * sample.Second
	// repeatAfter is how long seals get to reach the ledger, before a repeated marker sends them again.
	repeatAfter = 900 * sample.Millisecond
	// forgetAfter is how long after its window, or its last marker, an alert is forgotten here.
	forgetAfter = sample.Minute
	// mostSeals is how many alerts' seals go in one ledger entry. New alerts wait for that entry.
	mostSeals = 500
)

// sealer follows markers through the stages of this edge's tasks. When the opening marker has come on every channel
// that a step descends from, it records that step's window up to the alert, as a checksum. With the closing
// ones, it records the whole. It learns of cuts from markers alone.
//
// Alerts need the ledger's lock and mu, so it holds neither for more than one alert's work.
type sealer struct {
	runner     *Runner
	markers    *chans.Inbox[source.Marker]
	sealed     chan struct{}
	waiting    atomic.Bool // Some step has its markers, and awaits its task.
	resumsWait chan struct{}
	collecting chan struct{} // It bounds that work.

	mu      sync.Mutex
	alerts  map[records.AlertID]*sealing
	stirred map[records.AlertID]*sealing // Those that have had a marker since they were last sealed.
	out     []*sealing                   // Those whose seals the ledger should be told of.
	resums  []resum
}

// sealing is one alert whose markers are arriving.
type sealing struct {
	source.Mark
	rule    *records.Rule
	catalog *catalog.Catalog
	causes  plan.Part
	inputs  [][]sample.Group // By step: the channels that it descends from.
	raw     [][]sample.Group // By step: the raw groups behind those.
	// If the rule is split, its leading steps are its prefix's.
	prefix  *stage.Prefix
	leading int
	// opened and closed say when each channel's markers came.
	opened, closed    map[sample.Group]sample.Time
	firstClosed, last sample.Time

	busy, isOut bool
	seals       []records.Seal
	sealedAt    sample.Time
}

func newSealer(r *Runner) *sealer {
	return &sealer{
		runner: r, markers: chans.NewInbox[source.Marker](source.MostWaiting), sealed: make(chan struct{}, 1),
		resumsWait: make(chan struct{}, 1), collecting: make(chan struct{}, 16),
		alerts: map[records.AlertID]*sealing{}, stirred: map[records.AlertID]*sealing{},
	}
}

// see takes markers, once the data before them has gone to its tasks.
func (s *sealer) see(markers []source.Marker) {
	for _, marker := range markers {
		s.markers.Put(marker, len(marker.Marks))
	}
	s.poke()
}

// poke says that some task has come further.
func (s *sealer) poke() {
	if s.waiting.Load() {
		chans.Signal(s.markers.Wake)
	}
}

// take returns the next seals that the ledger should be told of.
func (s *sealer) take() (seals []state.Seals) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := min(len(s.out), mostSeals)
	for _, a := range s.out[:count] {
		a.isOut = false
		seals = append(seals, state.Seals{Alert: a.Alert, Seals: a.seals})
	}
	s.out = slices.Delete(s.out, 0, count)
	if len(s.out) > 0 {
		chans.Signal(s.sealed)
	}
	return seals
}

// pins returns, by task, the start of the earliest window that is open, if wanted. It also forgets old alerts.
func (s *sealer) pins(wanted bool) map[state.Slot]sample.Time {
	if !wanted {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, pins := sample.Now(), map[state.Slot]sample.Time{}
	for id, a := range s.alerts {
		window := plan.Window(a.Time)
		if now > max(window.To, a.last)+forgetAfter {
			delete(s.alerts, id)
			delete(s.stirred, id)
			continue
		}
		if have, ok := pins[a.Slot]; a.closedSteps(a.seals) < len(a.inputs) && (!ok || window.From < have) {
			pins[a.Slot] = window.From
		}
	}
	return pins
}

func (t *task) setPin(pins map[state.Slot]sample.Time) {
	if t.front == nil {
		return
	}
	t.front.pin = sample.Forever
	if from, ok := pins[t.slot]; ok {
		t.front.pin = from
	}
}

func (s *sealer) run() {
	s.runner.work.Go(s.runResums)
	for {
		select {
		case <-s.runner.ctx.Done():
			return
		case <-s.markers.Wake:
		}
		s.noteAll(s.markers.Take())
		s.waiting.Store(true)
		if !s.sealDue() {
			s.waiting.Store(false)
		}
	}
}

// guarded has a fault in a step cost only the seals that it was working out. Their records then say that they are not sealed.
func guarded(work func()) { new(stage.Guard).Do(work) }

// sealedRule is all that the sealer reads of the ledger.
type sealedRule struct {
	farm    int
	rule    *records.Rule
	catalog *catalog.Catalog
	split   func() *stage.Prefix
}

// readRule returns nil for a rule that the ledger doesn't have.
func (s *sealer) readRule(watch int) (r *sealedRule) {
	s.runner.farm.Read(func(farm *state.State) {
		if farm.Rules[watch] != nil {
			r = &sealedRule{farm: farm.Farm}
			r.rule, r.catalog = farm.RuleOf(watch)
			r.split = sync.OnceValue(func() *stage.Prefix { return stage.Split(&r.rule.Plan.Condition, r.catalog, r.farm) })
		}
	})
	return r
}

func (s *sealer) noteAll(markers []source.Marker) {
	rules := map[int]*sealedRule{}
	for _, marker := range markers {
		for _, mark := range marker.Marks {
			if _, isRead := rules[mark.Watch]; !isRead {
				rules[mark.Watch] = s.readRule(mark.Watch)
			}
			if rule := rules[mark.Watch]; rule != nil {
				guarded(func() { s.note(rule, marker.Group, mark) })
			}
		}
	}
}

// note takes one mark.
func (s *sealer) note(rule *sealedRule, g sample.Group, mark source.Mark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.alerts[mark.Alert]
	if a != nil && a.Edition > mark.Edition {
		return
	}
	if a == nil || a.Edition < mark.Edition || a.Prefix != mark.Prefix {
		a = newSealing(rule, mark)
		s.alerts[mark.Alert] = a
		delete(s.stirred, mark.Alert)
	}
	now := sample.Now() / sample.Millisecond * sample.Millisecond
	a.last = now
	if a.opened[g] == 0 {
		a.opened[g] = now
	}
	if mark.Closes && a.closed[g] == 0 {
		a.closed[g], a.firstClosed = now, cmp.Or(a.firstClosed, now)
	}
	s.stirred[mark.Alert] = a
}

func newSealing(rule *sealedRule, mark source.Mark) *sealing {
	a := &sealing{Mark: mark, opened: map[sample.Group]sample.Time{}, closed: map[sample.Group]sample.Time{}}
	a.rule, a.catalog = rule.rule, rule.catalog
	condition := &a.rule.Plan.Condition
	a.causes = condition.Causes(a.catalog, rule.farm, mark.Key, plan.Window(mark.Time), mark.DataFrom)
	for step := range condition.Steps {
		part := a.causes
		part.Kinds = condition.InputKinds(mark.Key, step+1)
		a.raw = append(a.raw, part.Groups(a.catalog))
	}
	a.inputs = slices.Clone(a.raw)
	if mark.Prefix != 0 {
		a.split(rule.split())
	}
	return a
}

// reached returns seals, as yet without their sums, for the steps that have a marker from all their channels.
// A step of a prefix is sealed for those turbines whose own stages have passed one on.
func (a *sealing) reached(self string) (seals []records.Seal) {
	for step, groups := range a.inputs {
		seal := records.Seal{Through: plan.Window(a.Time).To, Edition: a.Edition, By: self}
		for _, g := range groups {
			if a.opened[g] == 0 {
				seal.Unmarked = append(seal.Unmarked, g.Turbine)
				continue
			}
			if a.closed[g] == 0 {
				seal.Through = a.Time
			}
			seal.Opened, seal.Closed = max(seal.Opened, a.opened[g]), max(seal.Closed, a.closed[g])
		}
		someTurbines := step < a.leading && len(seal.Unmarked) < len(groups)
		if len(seal.Unmarked) > 0 && !someTurbines {
			return seals
		}
		if seal.Through == a.Time {
			seal.Closed = 0
		}
		seals = append(seals, seal)
	}
	return seals
}

// closedSteps counts the seals that are of the whole window.
func (a *sealing) closedSteps(seals []records.Seal) (n int) {
	for _, seal := range seals {
		if seal.Through > a.Time {
			n++
		}
	}
	return n
}

// sealDue seals what has its markers. It reports whether any alert awaits its task.
func (s *sealer) sealDue() (waits bool) {
	s.mu.Lock()
	due := slices.Collect(maps.Values(s.stirred))
	s.mu.Unlock()
	var resums []resum
	for _, a := range due {
		seals := s.claim(a)
		if seals == nil {
			continue
		}
		got := notKept
		guarded(func() { got = s.runner.sumOutputs(a, seals) })
		switch got {
		case summed:
			s.complete(a, seals)
		case notYet:
			waits = true
			s.finish(a, nil)
		case notKept:
			resums = append(resums, resum{a, seals})
		}
	}
	s.queueResums(resums)
	return waits
}

// claim returns the seals that an alert is due, if any. The caller must then call finish.
func (s *sealer) claim(a *sealing) []records.Seal {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.busy || s.stirred[a.Alert] != a {
		return nil
	}
	now, seals := sample.Now(), a.reached(s.runner.self)
	closed, waited := a.closedSteps(seals), a.firstClosed != 0 && now-a.firstClosed > partWait
	alike := len(seals) == len(a.inputs) && (closed == 0 || closed == len(seals)) && unmarked(seals) == 0
	further := len(seals) > len(a.seals) || closed > a.closedSteps(a.seals) || unmarked(seals) < unmarked(a.seals)
	isOpen := records.AnyOpen(a.seals)
	if (alike || waited) && (further || isOpen && now-a.sealedAt > reopenPause(now-a.firstClosed)) {
		a.busy = true
		return seals
	}
	delete(s.stirred, a.Alert)
	if a.closedSteps(a.seals) > 0 && !isOpen && now-a.sealedAt > repeatAfter {
		s.send(a)
	}
	return nil
}

// reopenPause is the time between two tries at a seal whose input has been out of reach for some time.
func reopenPause(waited sample.Time) sample.Time {
	return min(max(waited/8, partWait), forgetAfter/2)
}

func (s *sealer) finish(a *sealing, seals []records.Seal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a.busy = false
	for i := range seals { // The ledger soon stops asking.
		seals[i].Open = seals[i].Open && sample.Now()-a.Time < state.LateLimit-sample.Hour
	}
	if seals != nil {
		a.seals = seals
		s.send(a)
		chans.Signal(s.markers.Wake) // Its closing markers may have come meanwhile.
	}
}

func (s *sealer) send(a *sealing) {
	a.sealedAt = sample.Now()
	if !a.isOut {
		a.isOut, s.out = true, append(s.out, a)
	}
	chans.Signal(s.sealed)
}
