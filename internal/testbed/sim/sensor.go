package sim

import (
	"iter"

	"github.com/windsnap/windsnap/internal/sample"
)

// Jitter is how far from its regular time a sample on line protocol may be stamped.
const Jitter = sample.Millisecond

const microsecond = sample.Millisecond / 1000

// Sensor is one sensor of a turbine. Its gateway scans it at its kind's rate.
type Sensor struct {
	turbine *Turbine
	kind    sample.KindID
	index   int

	step, phase sample.Time
	jitters     bool
	key         uint64
}

// Sensor returns one of a kind's sensors, counted from 0.
func (t *Turbine) Sensor(kind sample.KindID, index int) Sensor {
	s := Sensor{turbine: t, kind: kind, index: index, step: t.Step(kind), phase: t.Phase}
	if !t.model.wiring.OwnTimes() {
		return s
	}
	protocol := t.model.wiring.Protocol(t.model.cat.Kinds[kind].Component)
	grain := microsecond
	if protocol == Sparkplug {
		grain = sample.Millisecond // Its timestamps are no finer.
	}
	s.key = derive(derive(derive(t.site.turbine, saltPhase), int(kind)), index)
	s.phase = sample.Time(s.key%uint64(s.step/grain)) * grain
	s.jitters = protocol == Line
	return s
}

// scan returns the time of the sensor's nth scan since 1970.
func (s *Sensor) scan(n int) sample.Time {
	at := s.phase + sample.Time(n)*s.step
	if s.jitters {
		at += sample.Time(derive(s.key, n)%uint64(2*Jitter/microsecond+1))*microsecond - Jitter
	}
	return at
}

// firstAfter returns the number of the first scan after an instant.
func (s *Sensor) firstAfter(at sample.Time) int {
	n := int((at-s.phase)/s.step) - 1
	for s.scan(n) <= at {
		n++
	}
	return n
}

// After returns the time of the first scan after an instant, whether or not it is sent.
func (s *Sensor) After(at sample.Time) sample.Time { return s.scan(s.firstAfter(at)) }

// Before returns the time of the last scan before an instant, whether or not it is sent.
func (s *Sensor) Before(at sample.Time) sample.Time { return s.scan(s.firstAfter(at-1) - 1) }

// Points ranges over what is sent in a span. Only the batch protocol carries their numbers.
func (s *Sensor) Points(span sample.Span) iter.Seq[sample.Point] {
	return func(yield func(sample.Point) bool) {
		t := s.turbine
		onChange := t.model.cat.Kinds[s.kind].OnChange
		for _, part := range t.Lost(s.kind, span).Holes(span) {
			incarnation, boot := t.bootBefore(part.To)
			zero := s.firstAfter(boot - 1)
			for n := s.firstAfter(part.From); s.scan(n) <= part.To; n++ {
				value := t.Value(s.kind, s.index, s.scan(n))
				if onChange && s.stillHolds(value, s.scan(n-1)) {
					continue
				}
				if !yield(sample.Point{Time: s.scan(n), Incarnation: incarnation, Seq: uint64(n - zero), Value: float64(value)}) {
					return
				}
			}
		}
	}
}

// stillHolds reports whether the gateway made the scan at a time, and saw the same value.
func (s *Sensor) stillHolds(value float32, at sample.Time) bool {
	t := s.turbine
	made := at > t.model.start && t.Lost(s.kind, sample.Span{From: at - 1, To: at}) == nil
	return made && t.Value(s.kind, s.index, at) == value
}
