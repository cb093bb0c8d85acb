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
)

// sealer follows markers through the stages of this edge's tasks. When the opening marker has come on every channel
// that a step descends from, it records that step's window up to the alert, as a checksum. With the closing
// ones, it records the whole. It learns of cuts from markers alone.
type sealer struct {
	runner       *Runner
	wake, sealed chan struct{}
	waiting      atomic.Bool // Some step has its markers, and awaits its task.
	// Each of these bounds some work that is under way.
	recomputing, collecting chan struct{}

	mu      sync.Mutex
	markers []source.Marker
	alerts  map[records.AlertID]*sealing
	stirred map[records.AlertID]*sealing // Those that have had a marker since they were last sealed.
	out     []state.Seals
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

	busy     bool
	seals    []records.Seal
	sealedAt sample.Time
}

func newSealer(r *Runner) *sealer {
	return &sealer{
		runner: r, wake: make(chan struct{}, 1), sealed: make(chan struct{}, 1),
		recomputing: make(chan struct{}, 2), collecting: make(chan struct{}, 16),
		alerts: map[records.AlertID]*sealing{}, stirred: map[records.AlertID]*sealing{},
	}
}

// see takes markers, once the data before them has gone to its tasks.
func (s *sealer) see(markers []source.Marker) {
	if len(markers) == 0 {
		s.poke()
		return
	}
	s.mu.Lock()
	s.markers = append(s.markers, markers...)
	s.mu.Unlock()
	chans.Signal(s.wake)
}

// poke says that some task has come further.
func (s *sealer) poke() {
	if s.waiting.Load() {
		chans.Signal(s.wake)
	}
}

// take returns the seals that the ledger should be told of.
func (s *sealer) take() []state.Seals {
	s.mu.Lock()
	defer s.mu.Unlock()
	out := s.out
	s.out = nil
	return out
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
	for {
		select {
		case <-s.runner.ctx.Done():
			return
		case <-s.wake:
		}
		s.mu.Lock()
		markers := s.markers
		s.markers = nil
		s.mu.Unlock()
		s.runner.farm.Read(func(farm *state.State) {
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, marker := range markers {
				for _, mark := range marker.Marks {
					s.note(farm, marker.Group, mark)
				}
			}
		})
		s.waiting.Store(true)
		if !s.sealDue() {
			s.waiting.Store(false)
		}
	}
}

// note takes one mark. Of the ledger it reads only the rule.
func (s *sealer) note(farm *state.State, g sample.Group, mark source.Mark) {
	a := s.alerts[mark.Alert]
	if farm.Rules[mark.Watch] == nil || a != nil && a.Edition > mark.Edition {
		return
	}
	if a == nil || a.Edition < mark.Edition || a.Prefix != mark.Prefix {
		a = newSealing(farm, mark)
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

func newSealing(farm *state.State, mark source.Mark) *sealing {
	a := &sealing{Mark: mark, opened: map[sample.Group]sample.Time{}, closed: map[sample.Group]sample.Time{}}
	a.rule, a.catalog = farm.RuleOf(mark.Watch)
	condition := &a.rule.Plan.Condition
	a.causes = condition.Causes(a.catalog, farm.Farm, mark.Key, plan.Window(mark.Time), mark.DataFrom)
	for step := range condition.Steps {
		part := a.causes
		part.Kinds = condition.InputKinds(mark.Key, step+1)
		a.raw = append(a.raw, part.Groups(a.catalog))
	}
	a.inputs = slices.Clone(a.raw)
	if mark.Prefix != 0 {
		a.split(farm.Farm)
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
	for _, a := range due {
		seals := s.claim(a)
		if seals == nil {
			continue
		}
		switch s.runner.sumOutputs(a, seals) {
		case summed:
			s.complete(a, seals)
		case notYet:
			waits = true
			s.finish(a, nil)
		case notKept:
			s.runner.work.Go(func() { s.recompute(a, seals) })
		}
	}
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
	if (alike || waited) && further {
		a.busy = true
		return seals
	}
	delete(s.stirred, a.Alert)
	if a.closedSteps(a.seals) > 0 && now-a.sealedAt > repeatAfter {
		s.send(a)
	}
	return nil
}

func (s *sealer) finish(a *sealing, seals []records.Seal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a.busy = false
	if seals != nil {
		a.seals = seals
		s.send(a)
	}
}

func (s *sealer) send(a *sealing) {
	a.sealedAt = sample.Now()
	s.out = append(s.out, state.Seals{Alert: a.Alert, Seals: a.seals})
	chans.Signal(s.sealed)
}
