package flow

import (
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// countEnds counts the lulls that are ended of one turbine's nacelle.
func (f *farm) countEnds(turbine int) *atomic.Int64 {
	var ends atomic.Int64
	f.runner.EndLull = func(g sample.Group) {
		if g == nacelle(turbine) {
			ends.Add(1)
		}
	}
	return &ends
}

func (f *farm) isLulledBy(turbine int, value float64) bool {
	lull := f.runner.Lull(nacelle(turbine))
	return lull.Until > sample.Now() && lull.Values.Covers(stage.Range{Low: value, High: value})
}

func TestARestingTaskDoesWithoutOnlyTheValuesThatItHasSeen(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.countEnds(1)
		f.heatUp(1, 60, 70)
		if f.runUntil(59); !f.isLulledBy(1, 20) || f.isLulledBy(1, 100) {
			t.Errorf("at rest, its lull is %+v", f.runner.Lull(nacelle(1)))
		}
		if f.runUntil(65); f.isLulledBy(1, 20) || f.isLulledBy(1, 100) {
			t.Error("it has a lull during its episode")
		}
	})
}

func TestADozingTaskDoesWithoutAnyValueUntilItsTimeIsNearlyUp(t *testing.T) {
	story(t, hot+" for 20s", func(f *farm) {
		f.countEnds(1)
		f.heatUp(1, 60, 100)
		if f.runUntil(70); !f.isLulledBy(1, 1000) {
			t.Error("it has no lull while its time runs")
		}
		for s := sample.Time(70); s <= 80; s++ {
			if f.runUntil(s); f.runner.Lull(nacelle(1)).Until >= f.at(80) {
				t.Fatalf("at %d s, its lull reaches its alert", s)
			}
		}
	})
}

func TestATaskThatWakesEndsTheLullsOfItsOtherInputs(t *testing.T) {
	story(t, "read nacelle temp | group by farm | alert if above 70", func(f *farm) {
		ends := f.countEnds(2)
		f.heatUp(1, 60, 70)
		if f.runUntil(59); !f.isLulledBy(2, 20) || ends.Load() != 0 {
			t.Fatal("it has no lull at rest")
		}
		if f.runUntil(61); ends.Load() != 1 {
			t.Errorf("%d were ended", ends.Load())
		}
	})
}

func TestANewRuleEndsALull(t *testing.T) {
	story(t, hot, func(f *farm) {
		ends := f.countEnds(1)
		if f.runUntil(59); !f.isLulledBy(1, 20) {
			t.Fatal("it has no lull at rest")
		}
		f.setRules(hot, "read nacelle temp | alert if above 10")
		if f.runUntil(60); ends.Load() != 1 {
			t.Errorf("%d were ended", ends.Load())
		}
	})
}

func TestATaskThatCatchesUpDoesWithoutAllButAValueThatWouldHurryIt(t *testing.T) {
	for rule, isHurried := range map[string]bool{hot: true, "read nacelle temp | alert if it is 100": false} {
		story(t, rule, func(f *farm) {
			f.runUntil(59)
			f.stop()
			f.inject(faults{noFetches: true})
			f.start()
			ends := f.countEnds(1)
			if f.runUntil(65); !f.isLulledBy(1, 20) || f.isLulledBy(1, 100) == isHurried {
				t.Errorf("%s: while it catches up, its lull is %+v", rule, f.runner.Lull(nacelle(1)))
			}
			f.inject(faults{})
			if f.runUntil(66); ends.Load() != 1 {
				t.Errorf("%s: once it has caught up, %d were ended", rule, ends.Load())
			}
		})
	}
}
