package rehearse

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// input is a sensor that the rule reads.
type input struct {
	group sample.Group
	index int
}

// presence is what the farm had of one, the warm-up included.
type presence struct {
	good sample.Spans // When its last sample was good, and not stale.
	// lacking is when none of its group had any, and listened when the farm would have heard one.
	lacking, listened sample.Spans
}

// take takes its next sample.
func (s *presence) take(at, holds sample.Time, isGood bool) {
	if isGood {
		s.good.Put(sample.Span{From: at, To: at + holds})
	} else if n := len(s.good); n > 0 && at > s.good[n-1].From {
		s.good[n-1].To = min(s.good[n-1].To, at)
	}
}

func (s *presence) known() sample.Spans { return s.good.Minus(s.lacking) }

func (p *player) measure(task *stage.Task, g sample.Group, stretch *series.Stretch, deaf sample.Spans) {
	holds, listened := task.InputSensors(g), deaf.Holes(stretch.Span)
	for index := range holds {
		s := cmp.Or(p.sensors[input{g, index}], new(presence))
		p.sensors[input{g, index}], s.listened = s, s.listened.Union(listened)
		for _, hole := range stretch.Holes {
			if !hole.Some {
				s.lacking.Put(hole.Span)
			}
		}
	}
	for run := range sample.Runs(stretch.Runs) {
		for column := range run.Sensors {
			s, hold := p.sensors[input{g, run.First + column}], holds[run.First+column]
			for row := 0; hold > 0 && row < run.Count; row++ {
				point := sample.Point{Value: run.Value(row, column), Quality: run.QualityAt(row, column)}
				s.take(run.Time(row), hold, point.IsGood())
			}
		}
	}
}

// couldHaveHeld reports whether some sensor that the rule reads was there for as long as its quickest test waits.
func (p *player) couldHaveHeld() bool {
	wait := slices.MinFunc(p.Condition.Tests, func(a, b plan.Test) int { return cmp.Compare(a.For, b.For) }).For
	for _, step := range p.Condition.Steps {
		wait += step.Window
	}
	testsSilence := slices.ContainsFunc(p.Condition.Tests, func(t plan.Test) bool { return t.Check == plan.Silent })
	for in, s := range p.sensors {
		there := s.listened.Len()
		if !testsSilence {
			there -= s.listened.Minus(s.known()).Len()
		}
		hasIt := func(s plan.Sensors) bool {
			return s.Kind == in.group.Kind && (s.Only == nil || slices.Contains(s.Only, in.index))
		}
		if there >= wait && slices.ContainsFunc(p.Condition.Read, hasIt) {
			return true
		}
	}
	return false
}

// inputShare returns how much of the span its sensors had good values for, on average.
func (p *player) inputShare() float64 {
	var had sample.Time
	for _, s := range p.sensors {
		had += s.known().Clip(p.place.Span).Len()
	}
	return float64(had) / float64(max(1, sample.Time(len(p.sensors))*p.place.Span.Len()))
}
