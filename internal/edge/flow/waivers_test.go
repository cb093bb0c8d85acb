package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Of a turbine's hundred tasks, twenty await reviews, and twenty have been stuck for an hour.
func TestTasksThatAreStuckKeepWaiversOfTheirOwn(t *testing.T) {
	now, waivers := 2*sample.Hour, map[state.Slot]state.Waiver{}
	placed := &placement{tasks: map[state.Slot]*task{}, reading: map[int][]*task{1: make([]*task, 100)}}
	for line := range 40 {
		slot := state.Slot{Line: line, Turbine: 1}
		placed.tasks[slot], waivers[slot] = &task{until: sample.Forever}, state.Waiver{Through: sample.Hour}
		if line < 20 {
			waivers[slot] = state.Waiver{Through: now, Doubts: sample.Spans{{To: sample.Time(line+1) * second}}}
		}
	}
	p := &state.Progress{Usual: &state.Waiver{Through: now}}
	condense(p, waivers, placed, now)
	if shared := p.Turbines[1]; shared.Through != now || !shared.Doubts.Covers(sample.Span{To: 20 * second}) || len(p.Except) != 20 {
		t.Errorf("the turbine has %+v, and %d have their own", shared, len(p.Except))
	}
}

func TestTasksThatEndedLongAgoShareALaggingTurbinesWaiver(t *testing.T) {
	now, waivers := 2*sample.Hour, map[state.Slot]state.Waiver{}
	placed := &placement{tasks: map[state.Slot]*task{}}
	for line := range 1000 {
		slot := state.Slot{Line: line, Turbine: 1}
		placed.tasks[slot], waivers[slot] = &task{until: sample.Hour}, state.Waiver{Through: sample.Hour}
		if line < 20 {
			placed.tasks[slot], waivers[slot] = &task{until: sample.Forever}, state.Waiver{Through: now - 10*second}
		}
	}
	p := &state.Progress{Usual: &state.Waiver{Through: now}}
	if condense(p, waivers, placed, now); len(p.Turbines) != 1 || len(p.Except) != 0 {
		t.Errorf("%d turbines and %d tasks have waivers of their own", len(p.Turbines), len(p.Except))
	}
}

func TestSomeSlowTasksDoNotHoldBackTheRestOfTheirTurbine(t *testing.T) {
	now, waivers := 2*sample.Hour, map[state.Slot]state.Waiver{}
	placed := &placement{tasks: map[state.Slot]*task{}, reading: map[int][]*task{1: make([]*task, 60)}}
	for line := range 12 {
		slot := state.Slot{Line: line, Turbine: 1}
		placed.tasks[slot], waivers[slot] = &task{until: sample.Forever}, state.Waiver{Through: now - 50*second}
	}
	p := &state.Progress{Usual: &state.Waiver{Through: now}}
	if condense(p, waivers, placed, now); len(p.Turbines) != 0 || len(p.Except) != 12 {
		t.Errorf("the turbine has %+v, and %d have their own", p.Turbines, len(p.Except))
	}
}
