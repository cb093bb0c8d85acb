package client

import (
	"errors"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const onChange sample.KindID = 2

func (p *probe) switchSensor() SensorSet {
	s, err := p.Sensors(p.site.Catalog().Kinds[onChange].Name)
	must(p.T, err)
	return s
}

func TestAValueIsNotRestatedAfterALostChange(t *testing.T) {
	for name, c := range map[string]struct {
		do    func(p *probe, s SensorSet, first time.Time)
		holds bool
	}{
		"lost":            {do: func(p *probe, s SensorSet, _ time.Time) { p.Lose(s, 1) }},
		"late":            {do: func(p *probe, s SensorSet, _ time.Time) { _ = p.Add(s, time.Now().Add(-time.Second), 1) }},
		"early":           {do: func(p *probe, s SensorSet, _ time.Time) { _ = p.Add(s, time.Now().Add(time.Minute), 1) }},
		"at its own time": {do: func(p *probe, s SensorSet, first time.Time) { _ = p.Add(s, first, 1) }},
		"a repeat":        {func(p *probe, s SensorSet, first time.Time) { _ = p.Add(s, first, 0) }, true},
		"an older one":    {func(p *probe, s SensorSet, first time.Time) { _ = p.Add(s, first.Add(-time.Second), 1) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			withProbe(t, PublishOptions{}, func(p *probe) {
				isRestated := func() bool {
					p.send(5 * time.Second)
					points := p.site.Points(1, onChange, 0)
					return sample.Now()-points[len(points)-1].Time < 2*sample.Second
				}
				s, first := p.switchSensor(), time.Now()
				must(p.T, p.Add(s, first, 0))
				p.send(5 * time.Second)
				c.do(p, s, first)
				if isRestated() != c.holds {
					t.Errorf("restated: %v", !c.holds)
				}
				must(p.T, p.Add(s, time.Now().Add(time.Millisecond), 2))
				if !isRestated() {
					t.Error("the next change is not restated")
				}
			})
		})
	}
}

func TestAStepOfTheClockExplainsNoOlderSample(t *testing.T) {
	for _, step := range []time.Duration{20 * time.Millisecond, time.Minute} {
		for _, oldFirst := range []bool{true, false} {
			var wrong time.Duration
			clock := func() time.Time { return time.Now().Add(wrong) }
			withProbe(t, PublishOptions{Clock: clock}, func(p *probe) {
				p.send(time.Second)
				wrong = -step
				if !oldFirst {
					must(p.T, p.Add(p.oil, clock(), float64(p.sent)))
					p.sent++
				}
				if err := p.Add(p.switchSensor(), clock().Add(-time.Hour), 0); !errors.Is(err, ErrLateSample) {
					t.Errorf("after a step of %v, an old value gives %v", step, err)
				}
				p.send(time.Second)
				p.expectAll(0)
			})
		}
	}
}
