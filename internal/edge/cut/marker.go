package cut

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Mark is one alert's entry in a marker. It says that all of the channel's data up
// to Through was sent before it. Marks are safe to repeat and to lose: the source
// sends its latest again until the alert is sealed.
type Mark struct {
	Alert   records.AlertID
	Through sample.Time
	// Ended says that the source has fallen silent at Through, short of the window's end.
	Ended bool `cbor:",omitempty"`
}

// Due returns the mark that a source owes for an alert at t, when its data has
// reached through. It owes none before its data reaches t, unless it is silent.
func Due(alert records.AlertID, t, through sample.Time, silent bool) (Mark, bool) {
	end := plan.Window(t).To
	switch {
	case through >= end:
		return Mark{Alert: alert, Through: end}, true
	case silent:
		return Mark{Alert: alert, Through: through, Ended: true}, true
	}
	return Mark{Alert: alert, Through: t}, through >= t
}

// Sealing follows one alert's markers through the stages of its task. C names a channel.
type Sealing[C comparable] struct {
	end     sample.Time
	inputs  [][]C // By step: the channels that it descends from.
	clocked bool
	seen    map[C]Mark
	sealed  []records.Seal
}

// NewSealing starts on an alert at t. A clocked task goes on without a silent source.
func NewSealing[C comparable](t sample.Time, inputs [][]C, clocked bool) *Sealing[C] {
	return &Sealing[C]{end: plan.Window(t).To, inputs: inputs, clocked: clocked, seen: map[C]Mark{}}
}

// See notes a mark that arrived on a channel.
func (s *Sealing[C]) See(channel C, m Mark) {
	if m.Ended && s.clocked {
		m.Through, m.Ended = s.end, false
	}
	if have, ok := s.seen[channel]; !ok || m.Through > have.Through || m.Through == have.Through && m.Ended {
		s.seen[channel] = m
	}
}

// Seal records each stage whose inputs have all shown a later mark than it last
// sealed, once the task has consumed its input that far (done). It never waits, and
// never holds up an input. It returns all seals so far, or nil if none has changed.
func (s *Sealing[C]) Seal(done sample.Time, sum func(step int, through sample.Time) uint64) []records.Seal {
	changed := false
	for step, channels := range s.inputs {
		reach, ok := s.reach(channels)
		if !ok || reach.Through > done {
			break
		}
		if step == len(s.sealed) {
			s.sealed = append(s.sealed, records.Seal{Through: -1})
		}
		if have := &s.sealed[step]; Later(reach, *have) {
			reach.Sum = sum(step, reach.Through)
			*have, changed = reach, true
		}
	}
	if !changed {
		return nil
	}
	return append([]records.Seal(nil), s.sealed...)
}

func (s *Sealing[C]) reach(channels []C) (records.Seal, bool) {
	reach := records.Seal{Through: s.end}
	for _, c := range channels {
		m, ok := s.seen[c]
		if !ok {
			return reach, false
		}
		if m.Through < reach.Through {
			reach.Through, reach.Ended = m.Through, m.Ended
		}
	}
	return reach, true
}

// Later reports whether a says more than b.
func Later(a, b records.Seal) bool {
	return a.Through > b.Through || a.Through == b.Through && a.Ended && !b.Ended
}

// Sealed reports whether all of an alert's stages are sealed to the end of its window.
func Sealed(a *records.Alert, steps int) bool {
	return steps == 0 || len(a.Seals) == steps && a.Seals[steps-1].Through >= plan.Window(a.Time).To
}
