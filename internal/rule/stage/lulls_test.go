package stage_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAKeyIsSteadilyHeardOnlyBetweenLulls(t *testing.T) {
	task := shakeTask(epoch)
	task.HearApart()
	task.Hear(1, shaking(1, 30, 0))
	task.Hear(1, shaking(45, 60, 0))
	task.Hear(1, shaking(80, 100, 0))
	for _, c := range []struct {
		at, from, to sample.Time
		goesOn       bool
	}{{40, 1, 30, true}, {70, 1, 60, true}, {90, 80, 90, true}, {120, 80, 100, false}} {
		task.Advance(epoch+c.at*second, nil)
		if span, goesOn := task.SteadilyHeard(); span != (sample.Span{From: epoch + c.from*second, To: epoch + c.to*second}) || goesOn != c.goesOn {
			t.Errorf("at %d s, it is from %v to %v s, and goes on: %t", c.at, (span.From - epoch).Seconds(), (span.To - epoch).Seconds(), goesOn)
		}
	}
}
