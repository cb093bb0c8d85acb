package stage_test

import (
	"runtime"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge starts its tasks while every alert waits.
func TestALongLookBackTakesNoMemoryToStart(t *testing.T) {
	cat := catalog.Reference(1, 1)
	checked := lang.Check("read bolt load | change over 1 hour | warn if above 500", cat, nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	task := stage.New(&checked.Plan.Condition, cat, 1, stage.Partition{Turbine: 1}, 0)
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 2<<20 || len(task.Inputs()) != 1 {
		t.Errorf("it takes %d bytes, and reads %v", bytes, task.Inputs())
	}
}

func TestATaskKeepsNoRoomForABacklogThatItHasWorkedThrough(t *testing.T) {
	cat := catalog.Reference(1, 1)
	checked := lang.Check("read nacelle temp | alert if above 70", cat, nil)
	task := stage.New(&checked.Plan.Condition, cat, 1, stage.Partition{Turbine: 1}, 0)
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := inUse()
	run := sample.Run{Kind: task.Inputs()[0].Kind, Sensors: 1, Count: 1, Values: make([]byte, 4)}
	for range 100_000 {
		run.Start += sample.Millisecond
		task.Feed(1, &run)
	}
	task.Advance(run.Start-1, nil)
	if grown := inUse() - before; grown > 2<<20 {
		t.Errorf("it has grown by %d bytes", grown)
	}
	runtime.KeepAlive(task)
}
