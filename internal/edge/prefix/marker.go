package prefix

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// forgetAfter is how long after its end, or its last marker, a window is forgotten here.
const forgetAfter = sample.Minute

var errUnmarked = errors.New("the stage has not had that alert's markers")

// window is all that a stage knows of one alert, and it has that from markers.
type window struct {
	source.Mark
	// causes is the raw input behind it, and spans has each step's outputs.
	causes sample.Span
	spans  []sample.Span
	// opened and closed say when each input's markers came.
	opened, closed map[sample.Group]sample.Time
	last           sample.Time
}

// way is where the markers of one step go on to.
type way struct {
	edge  string
	group sample.Group
}

func (s *Stages) runMarkers() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.behindData.Wake:
		}
		for _, marker := range s.behindData.Take() {
			s.passOn(marker)
		}
	}
}

// ruleOf returns nil for a rule that the ledger doesn't have. It is all that a stage reads of the ledger.
func (s *Stages) ruleOf(watch int) (rule *records.Rule) {
	s.Farm.Read(func(farm *state.State) { rule = farm.Rules[watch] })
	return rule
}

// passOn takes a marker, once the data before it has been worked through. Each step sends its own
// down the derived channel, when all the channels that it descends from have shown one.
func (s *Stages) passOn(marker source.Marker) {
	placed, due, rules := s.placed.Load(), map[way][]source.Mark{}, map[int]*records.Rule{}
	for _, mark := range marker.Marks {
		if _, isRead := rules[mark.Watch]; !isRead {
			rules[mark.Watch] = s.ruleOf(mark.Watch)
		}
		in := placed.stages[route.StageID{Prefix: mark.Prefix, Turbine: marker.Group.Turbine}]
		if in == nil || rules[mark.Watch] == nil {
			continue
		}
		for step, next := range in.note(&rules[mark.Watch].Plan.Condition, marker.Group, mark) {
			to := way{edge: placed.table.SealerOf(mark.Slot), group: stage.Derived(in.id.Turbine, step)}
			due[to] = append(due[to], next)
		}
	}
	for to, marks := range due {
		marker := source.Marker{Group: to.group, Marks: marks}
		if to.edge == s.Self {
			s.Tasks.Marker(marker)
		} else {
			s.Mesh.SendRecord(to.edge, mesh.SourceMarker, marker)
		}
	}
}

// note takes one mark, and returns the marks that its leading steps now pass on.
func (in *instance) note(c *plan.Condition, g sample.Group, mark source.Mark) (next []source.Mark) {
	in.mu.Lock()
	defer in.mu.Unlock()
	w := in.windows[mark.Alert]
	if w != nil && w.Edition > mark.Edition {
		return nil
	}
	if w == nil || w.Edition < mark.Edition {
		w = in.newWindow(c, mark)
		in.windows[mark.Alert] = w
	}
	w.last = sample.Now() / sample.Millisecond * sample.Millisecond
	if w.opened[g] == 0 {
		w.opened[g] = w.last
	}
	if mark.Closes && w.closed[g] == 0 {
		w.closed[g] = w.last
	}
	for step := range w.spans {
		opened, closed := in.reached(w, step)
		if opened == 0 {
			break
		}
		mark.Closes = closed != 0
		next = append(next, mark)
	}
	return next
}

func (in *instance) newWindow(c *plan.Condition, mark source.Mark) *window {
	span := plan.Window(mark.Time)
	w := &window{Mark: mark, causes: span, opened: map[sample.Group]sample.Time{}, closed: map[sample.Group]sample.Time{}}
	w.causes.From = max(span.From-c.LookBack(), mark.DataFrom)
	for step := range in.prefix.Steps {
		w.spans = append(w.spans, stage.Span(c, step, span))
	}
	return w
}

// reached returns when the opening and the closing marker had come on all of a step's channels, or zero.
func (in *instance) reached(w *window, step int) (opened, closed sample.Time) {
	groups := in.prefix.Causes(in.id.Turbine, step+1)
	onAll := func(came map[sample.Group]sample.Time) (last sample.Time) {
		for _, g := range groups {
			if came[g] == 0 {
				return 0
			}
			last = max(last, came[g])
		}
		return last
	}
	return onAll(w.opened), onAll(w.closed)
}

// forgetWindows drops those that are long over, and has the history of the others kept.
func (in *instance) forgetWindows(now sample.Time) {
	maps.DeleteFunc(in.windows, func(_ records.AlertID, w *window) bool { return now > max(w.causes.To, w.last)+forgetAfter })
	in.pin = sample.Forever
	for _, w := range in.windows {
		in.pin = min(in.pin, w.spans[0].From)
	}
}

type sealRequest struct {
	_       struct{} `cbor:",toarray"`
	Stage   route.StageID
	Alert   records.AlertID
	Edition uint64
	Parts   []Part
}

// Part is one turbine's share of one step's seal.
type Part struct {
	_ struct{} `cbor:",toarray"`
	// Keys is the instances that the alert descends from. Sum is the seal's, over the turbines before this one.
	Keys []plan.Key
	Sum  uint64
	// Through is the alert's time, or the end of its window.
	Through sample.Time
}

// Seal has a stage carry on the sums of its first steps, over as much of a window as its markers have shown it.
// A seal's sum runs through every turbine in turn, so a marker can't bring it.
func (s *Stages) Seal(ctx context.Context, id route.StageID, alert records.AlertID, edition uint64, parts []Part) ([]records.Seal, error) {
	placed, err := s.find(id)
	if err != nil {
		return nil, err
	}
	return s.seal.Call(ctx, placed.Edge, sealRequest{Stage: id, Alert: alert, Edition: edition, Parts: parts})
}

func (s *Stages) answerSeal(ctx context.Context, request sealRequest) ([]records.Seal, error) {
	in := s.placed.Load().stages[request.Stage]
	if in == nil {
		return nil, source.ErrNotYet
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	w := in.windows[request.Alert]
	if w == nil || w.Edition != request.Edition || len(request.Parts) > len(w.spans) {
		return nil, errUnmarked
	}
	causes := sample.Span{From: w.causes.From, To: w.Time}
	seals := make([]records.Seal, len(request.Parts))
	for step, part := range request.Parts {
		opened, closed := in.reached(w, step)
		closes := part.Through > w.Time
		if opened == 0 || closes && closed == 0 {
			return nil, errUnmarked
		}
		seals[step] = records.Seal{Through: w.Time, Edition: w.Edition, By: s.Self, Opened: opened}
		if closes {
			causes.To = w.causes.To
			seals[step].Through, seals[step].Closed = causes.To, closed
		}
	}
	p, err := s.passWith(ctx, in, w, causes)
	if err != nil {
		return nil, err
	}
	for step, part := range request.Parts {
		span := sample.Span{From: w.spans[step].From, To: seals[step].Through}
		if !in.guard.Do(func() { seals[step].Sum = stage.SumOn(part.Sum, p.leader.Outputs(part.Keys, step, span)) }) {
			return nil, in.guard.Failure
		}
		// Headquarters may have samples that the farm has since lost, and would then get another sum.
		seals[step].Rebuilt, seals[step].Open = p.lost.Meets(causes), p.away.Meets(causes)
	}
	return seals, nil
}

// passWith returns a pass whose history has a window as it now stands, as far as some of its causes go. If none
// has kept that, one for seals works it out again. The caller holds in.mu, which this may let go of meanwhile.
func (s *Stages) passWith(ctx context.Context, in *instance, w *window, causes sample.Span) (*pass, error) {
	i := slices.IndexFunc(in.passes, func(p *pass) bool { return p.has(w, causes) })
	if i >= 0 && in.seen >= w.Edition {
		return in.passes[i], nil
	}
	in.mu.Unlock()
	select {
	case in.sealing <- struct{}{}:
		defer func() { <-in.sealing }()
	case <-ctx.Done():
	}
	in.mu.Lock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	p := s.passForSeals(in, w, causes)
	p.busy = true
	defer func() { p.busy, p.wantedAt = false, sample.Now() }()
	for p.done < causes.To {
		in.mu.Unlock()
		short, err := s.replay(source.ForRecords(sched.As(ctx, sched.Snapshots)), in, p, causes.To)
		in.mu.Lock()
		if short {
			err = source.ErrNotYet
		}
		if err != nil {
			return nil, err
		}
	}
	return p, nil
}

// passForSeals returns a pass that has a window, or can go on to its end. Windows of about the same time
// share one, so a storm reads its causes once. The caller holds in.mu and in.sealing.
func (s *Stages) passForSeals(in *instance, w *window, causes sample.Span) *pass {
	for _, p := range in.passes {
		isCurrent := max(p.seen, in.seen) >= w.Edition && !p.outdated.Meets(causes)
		mayBeBack := p.away.Meets(causes) && sample.Now()-p.began > sample.Second
		if p.forSeals && isCurrent && !mayBeBack && p.readsAs(w, causes) && causes.From-p.start <= 2*plan.After {
			return p
		}
	}
	start := causes.From
	for _, other := range in.windows {
		if other.DataFrom == w.DataFrom && causes.From-other.causes.From <= plan.After {
			start = min(start, other.causes.From)
		}
	}
	p := s.newPass(in, start, w.Edition)
	p.forSeals, p.wanted, p.began = true, start, sample.Now()
	in.passes = append(in.passes, p)
	return p
}

func (p *pass) has(w *window, causes sample.Span) bool {
	kept := p.kept <= max(p.start, w.spans[0].From) && p.done >= causes.To
	return !p.forSeals && p.readsAs(w, causes) && kept && !p.outdated.Meets(causes) && !p.lost.Meets(causes)
}

// readsAs reports whether a pass starts where it gives a window's outputs. While an alert's
// causes reach back to its rule's start, a pass must not reach beyond that.
func (p *pass) readsAs(w *window, causes sample.Span) bool {
	return p.start == causes.From || p.start < causes.From && causes.From > w.DataFrom
}
