package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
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

// importKind adds a kind like one that the model has, with a change, and returns its id. It takes the other's place if it has its name.
func (p *probe) importKind(like sample.KindID, change func(*catalog.Kind)) sample.KindID {
	cat := catalog.Reference(1, 3)
	kind := cat.Kinds[like]
	kind.ID = sample.KindID(len(cat.Kinds))
	change(&kind)
	model := &cat.Models[0]
	model.Kinds = slices.DeleteFunc(model.Kinds, func(id sample.KindID) bool { return cat.Kinds[id].Name == kind.Name })
	cat.Version, cat.Kinds, model.Kinds = cat.Version+1, append(cat.Kinds, kind), append(model.Kinds, kind.ID)
	p.site.SetCatalog(cat)
	p.send(time.Second)
	return kind.ID
}

func TestASensorThatComesToReportOnChangeIsRestated(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		const stop sample.KindID = 47
		s, err := p.Sensors(p.site.Catalog().Kinds[stop].Name)
		must(p.T, err)
		must(p.T, p.Add(s, time.Now(), 1))
		p.send(time.Second)
		id := p.importKind(stop, func(k *catalog.Kind) { k.OnChange = true })
		p.send(3 * time.Second)
		must(p.T, p.Add(s, time.Now().Add(time.Millisecond), 2))
		p.send(3 * time.Second)
		if points := p.site.Points(1, id, 0); len(points) < 5 || points[0].Value != 1 || points[len(points)-1].Value != 2 {
			t.Errorf("the farm has %+v", points)
		}
	})
}

func TestASensorThatWasAddedOnAConnectionIsRecalled(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		p.send(time.Second)
		id := p.importKind(oilTemp, func(k *catalog.Kind) { k.Name, k.Aliases, k.Tags = "sump temp", nil, nil })
		s, err := p.Sensors("sump temp")
		must(p.T, err)
		added := sample.Now()
		must(p.T, p.Add(s, time.Now().Add(time.Millisecond), 1))
		p.send(5 * time.Second)
		p.site.Lose(sample.Span{From: added, To: added + 2*sample.Second})
		p.send(time.Second)
		if points := p.site.Points(1, id, 0); len(points) != 1 {
			t.Errorf("the farm has %+v", points)
		}
	})
}

func TestARecalledFirstBatchSpeaksForNoKindBeforeItsFirstSample(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		start := sample.Now()
		must(p.T, p.Add(p.switchSensor(), time.Now().Add(-time.Hour), 1))
		p.send(5 * time.Second)
		before := sample.Span{From: start - 20*sample.Second, To: start - sample.Second}
		p.site.Lose(sample.Span{From: before.From, To: start + 2*sample.Second})
		p.send(5 * time.Second)
		p.expectAll(0)
		if holes := p.site.Read(1, oilTemp, before).Holes; len(holes) != 1 || holes[0].Span != before {
			t.Errorf("before the gateway began, the oil has the holes %+v", holes)
		}
	})
}

func TestAPolledValueOutlastsAStepOfTheClock(t *testing.T) {
	var wrong time.Duration
	clock := func() time.Time { return time.Now().Add(wrong) }
	withProbe(t, PublishOptions{Clock: clock}, func(p *probe) {
		s, opened := p.switchSensor(), clock()
		for poll := range 150 {
			if poll == 50 {
				wrong = -300 * time.Millisecond
			}
			_ = p.Add(s, opened, 1) // All but the first are late.
			time.Sleep(100 * time.Millisecond)
			_ = p.Flush(clock())
		}
		points := p.site.Points(1, onChange, 0)
		if age := sample.Now() - points[len(points)-1].Time; age > 2*sample.Second {
			t.Errorf("it was last restated %.1f s ago", age.Seconds())
		}
	})
}

func TestAClockIsPutRightInAPause(t *testing.T) {
	for _, c := range []struct {
		name       string
		pause, lag time.Duration
		resumes    bool
		// misdated is for how long the samples could as well be a backlog from before the step.
		misdated time.Duration
	}{
		{name: "declared", pause: 25 * time.Second, resumes: true},
		{name: "not declared", pause: 25 * time.Second},
		{name: "as long as the step", pause: 21 * time.Second, resumes: true},
		{name: "with a source that lags", pause: 40 * time.Second, lag: 5 * time.Second, resumes: true, misdated: 28 * time.Second},
	} {
		wrong := 20 * time.Second
		clock := func() time.Time { return time.Now().Add(wrong) }
		withProbe(t, PublishOptions{Clock: clock}, func(p *probe) {
			p.send(time.Second)
			wrong = 0
			time.Sleep(c.pause)
			if c.resumes {
				must(p.T, p.Resume(clock().Add(-c.lag)))
			}
			for began := time.Now(); time.Since(began) < time.Minute; {
				time.Sleep(tenth)
				at := clock().Add(-c.lag)
				must(p.T, errors.Join(p.Add(p.oil, at, float64(p.sent)), p.Flush(at)))
				p.sent++
				if offset := p.Status().Offset; offset != 0 && time.Since(began) > c.misdated {
					p.Fatalf("%s: %v after the pause, a right clock has the offset %v", c.name, time.Since(began), offset)
				}
			}
			p.expectAll(0)
		})
	}
}

func TestTheClockOfASourceThatAlwaysLagsIsPutRightInAPause(t *testing.T) {
	const lag = 5 * time.Second
	for _, resumes := range []bool{true, false} {
		wrong := 20 * time.Second
		clock := func() time.Time { return time.Now().Add(wrong) }
		withProbe(t, PublishOptions{Clock: clock}, func(p *probe) {
			send := func() {
				for range 10 {
					time.Sleep(tenth)
					at := clock().Add(-lag)
					must(p.T, errors.Join(p.Add(p.oil, at, float64(p.sent)), p.Flush(at)))
					p.sent++
				}
			}
			send()
			wrong = 0
			time.Sleep(30 * time.Second)
			if resumes {
				must(p.T, p.Resume(clock().Add(-lag)))
			}
			send()
			if offset := p.Status().Offset; offset != 0 {
				p.Errorf("a right clock has the offset %v", offset)
			}
			p.expectAll(0)
		})
	}
}

func TestABacklogFromBeforeAStepBackKeepsItsOffset(t *testing.T) {
	wrong := 20 * time.Second
	clock := func() time.Time { return time.Now().Add(wrong) }
	withProbe(t, PublishOptions{Clock: clock}, func(p *probe) {
		p.send(time.Second)
		at := clock()
		time.Sleep(30 * time.Second)
		wrong = 0
		time.Sleep(30 * time.Second)
		for range 300 {
			at = at.Add(tenth)
			must(p.T, errors.Join(p.Add(p.oil, at, float64(p.sent)), p.Flush(at)))
			p.sent++
		}
		if offset := p.Status().Offset; offset != -20*time.Second {
			p.Errorf("the backlog's offset is %v", offset)
		}
		p.send(time.Second)
		if offset := p.Status().Offset; offset != 0 {
			p.Errorf("the offset after it is %v", offset)
		}
		p.expectAll(0)
	})
}

func TestAPolledValueSkipsNoNumber(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		s, opened := p.switchSensor(), time.Now()
		for range 20 {
			_ = p.Add(s, opened, 1) // All but the first are late.
			p.send(tenth)
		}
		must(p.T, p.Add(s, time.Now().Add(time.Millisecond), 0))
		p.send(time.Second)
		points := p.site.Points(1, onChange, 0)
		if last := points[len(points)-1]; last.Value != 0 || last.Seq != 1 {
			t.Errorf("the second change is %+v", last)
		}
	})
}

// Whatever a source's pace and steady lag, its samples keep their true times when a fast clock is put right.
func TestASteadySourceIsDatedRightlyAcrossAStepBack(t *testing.T) {
	for _, every := range []time.Duration{tenth, time.Second, 3 * time.Second} {
		for _, late := range []int{1, 2, 3} {
			for _, fast := range []time.Duration{5 * time.Second, 8 * time.Second, time.Minute} {
				wrong := fast
				clock := func() time.Time { return time.Now().Add(wrong) }
				withProbe(t, PublishOptions{Clock: clock}, func(p *probe) {
					var stamps []time.Time
					began := sample.Now()
					for i := range 20 {
						if i == 10 {
							wrong = 0
						}
						stamps = append(stamps, clock())
						if i >= late {
							_ = errors.Join(p.Add(p.oil, stamps[i-late], float64(i-late)), p.Flush(stamps[i-late])) // Some are now in the future.
						}
						time.Sleep(every)
					}
					for _, point := range p.site.Points(1, oilTemp, 0) {
						if off := point.Time - began - sample.Time(point.Value)*sample.Time(every); !within(off, sample.Second) {
							p.Errorf("every %v, %d late, %v fast: sample %v is dated %.1f s off", every, late, fast, point.Value, off.Seconds())
							return
						}
					}
				})
			}
		}
	}
}

func TestAValueIsNotRestatedAfterASilenceUntilItIsReported(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		s := p.switchSensor()
		must(p.T, p.Add(s, time.Now(), 0))
		p.send(time.Second)
		time.Sleep(15 * time.Second)
		must(p.T, p.Resume(time.Now()))
		for _, want := range []bool{false, true} {
			p.send(5 * time.Second)
			points := p.site.Points(1, onChange, 0)
			if got := sample.Now()-points[len(points)-1].Time < 2*sample.Second; got != want {
				t.Errorf("restated: %v", got)
			}
			must(p.T, p.Add(s, time.Now().Add(time.Millisecond), 0))
		}
	})
}
