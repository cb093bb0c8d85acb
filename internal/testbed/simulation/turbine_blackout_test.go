package simulation

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestWhatTheLastEdgeReadASecondBeforeItsEndIsKept(t *testing.T) { failInTurn(t, second) }

// It has written that to nothing but its spool.
func TestWhatTheLastEdgeReadJustBeforeItsEndIsKept(t *testing.T) { failInTurn(t, 250*milli) }

// Edges on batteries fail one after another. The last has no quorum, so no lane moves to it.
func failInTurn(t *testing.T, mayLose sample.Time) {
	const othersEnd, lastEnds = 15 * second, 16_500 * milli
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		run, finish := newRun(t, &script{seed: firstOfTurbines + 1, hq: 1, farms: 1, edges: 3, turbines: 3})
		defer finish()
		r := &readRun{run: run, controllers: controllers{origin: run.origin}}
		r.add(fault{kind: powerOff, at: othersEnd, length: 5 * second, farm: 1, machine: 1})
		r.add(fault{kind: powerOff, at: othersEnd, length: 5 * second, farm: 1, machine: 2})
		r.add(fault{kind: powerOff, at: lastEnds, length: 4 * second, farm: 1, machine: 3})
		var isReadByLast [4]atomic.Bool
		run.protocols = func(edge string, p *process) map[string]direct.Protocol {
			return map[string]direct.Protocol{catalog.Modbus: func(ctx context.Context, d *direct.Device, line direct.Line) error {
				if wait := time.Until((run.origin + othersEnd).UTC()); edge == "f1-edge-3" && wait > 0 {
					defer time.AfterFunc(wait, func() { isReadByLast[d.Turbine].Store(true) }).Stop()
				}
				return r.protocols(edge, p)[catalog.Modbus](ctx, d, line)
			}}
		}
		r.build()
		r.commission()
		r.perform()
		r.sleepUntil(40 * second)
		asked := r.ask(0, api.SnapshotRequest{
			Turbines: []int{1, 2, 3}, Sensors: "meter", At: api.Time(run.origin + lastEnds - mayLose), BeforeSeconds: new(5.0), AfterSeconds: new(0.0),
		})
		time.Sleep(20 * time.Second)
		picture, err := r.groups[0].api.Picture(r.ctx, asked.ID, 0)
		r.check(err)
		for _, m := range picture.Missing {
			if isReadByLast[m.Stream.Turbine].Load() {
				r.Errorf("%v is missing from %.3f s: %s", m.Stream, (spanOf(m.Span).From - run.origin).Seconds(), m.Detail)
			}
		}
		if !isReadByLast[1].Load() && !isReadByLast[2].Load() && !isReadByLast[3].Load() {
			r.Errorf("the last edge read no turbine")
		}
	})
}

// Two edges were off while the third read on, so they have noted no outage.
func TestAnEdgeThatHasReadTurbinesAloneIsRetiredOnlyWithItsData(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		run, finish := newRun(t, &script{seed: firstOfTurbines + 1, hq: 1, farms: 1, edges: 3, turbines: 3})
		defer finish()
		r := &readRun{run: run, controllers: controllers{origin: run.origin}}
		r.add(fault{kind: powerOff, at: 15 * second, length: 15 * second, farm: 1, machine: 1})
		r.add(fault{kind: powerOff, at: 15 * second, length: 15 * second, farm: 1, machine: 2})
		r.add(fault{kind: powerOff, at: 29 * second, length: never, farm: 1, machine: 3})
		run.protocols = r.protocols
		r.build()
		r.commission()
		r.perform()
		r.sleepUntil(55 * second)
		if err := r.groups[1].machines[0].api.Retire(r.ctx, "f1-edge-3"); err == nil || !strings.Contains(err.Error(), "gone on reading") {
			r.Errorf("to retire it gives %v", err)
		}
	})
}
