package flow

import (
	"testing"
	"time"
)

func TestOnlyATaskThatLeavesItsInputAloneIsOwing(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(f *farm)
		want  int
	}{
		"all is well":        {func(*farm) {}, 0},
		"nothing is brought": {func(f *farm) { f.inject(faults{noPushes: true}) }, 0},
		"its rule is stuck":  {func(f *farm) { f.runner.Stall(0, 0, 30*time.Second) }, 2},
	} {
		story(t, hot, func(f *farm) {
			f.runUntil(20)
			c.cause(f)
			f.runUntil(26)
			if owing := f.runner.Owing(); len(owing) != c.want {
				t.Errorf("if %s, these owe: %v", name, owing)
			}
			f.runUntil(60)
		})
	}
}
