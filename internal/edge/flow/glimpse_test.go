package flow

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

func entryOf(form log.Form, at sample.Time, value float32) *log.Entry {
	const kind = edgetest.NacelleTemp
	e := &log.Entry{Turbine: 2, Form: form, Arrived: sample.Now(), Span: sample.Span{From: at - 1, To: at}, Kinds: sample.KindsOf(kind)}
	if form == log.Field {
		e.Data = log.AppendSection(nil, kind, series.AppendReadings(nil, []series.Reading{{Time: at, Value: float64(value)}}))
	} else {
		e.Data = (&sample.Run{Kind: kind, Sensors: 1, Count: 1, Start: at, Values: binary.LittleEndian.AppendUint32(nil, math.Float32bits(value))}).Append(nil)
	}
	return e
}

// The edge has restarted, and no fetch has been answered yet.
func TestALateValueBeyondItsLimitHurriesOnlyItsOwnTask(t *testing.T) {
	for _, form := range []log.Form{log.Batch, log.Field} {
		for value, want := range map[float32]int{20: 0, 90: 1} {
			story(t, hot, func(f *farm) {
				f.runUntil(100)
				f.stop()
				f.runUntil(120)
				f.inject(faults{noFetches: true})
				f.start()
				f.runUntil(121)
				f.runner.Glimpse(entryOf(form, f.at(105), value))
				time.Sleep(time.Millisecond)
				hurried := 0
				for _, task := range f.runner.placed.Load().list {
					task.mu.Lock()
					if sched.NeedOf(task.catchUpDue(task.front, sample.Now())).Class == sched.Live {
						hurried++
					}
					task.mu.Unlock()
				}
				if hurried != want {
					t.Errorf("a value of %v in form %d has hurried %d tasks", value, form, hurried)
				}
			})
		}
	}
}
