package simulation

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	library "github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/modbus"
	"github.com/windsnap/windsnap/internal/sample"
)

// restless is a way to a controller whose meter is different for each edge, as one that moves between their polls is.
type restless struct{ *fieldbus }

func (w restless) ReadRegisters(first, count uint16, table library.RegType) ([]uint16, error) {
	words, err := w.fieldbus.ReadRegisters(first, count, table)
	if err == nil {
		words[meterSensor] += uint16(w.edge[len(w.edge)-1])
	}
	return words, err
}

// Until the farm has dropped it, the edge that is cut off polls in the same view as the others. It owns one turbine, and stands by for another.
func TestTheFirstPollsOfAnEdgeThatWasCutOffReplaceNoSavedOnes(t *testing.T) {
	for machine := 1; machine <= 2; machine++ {
		t.Run(fmt.Sprint(machine), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				run, finish := newRun(t, &script{seed: firstOfTurbines + 1, hq: 1, farms: 1, edges: 3, turbines: 3})
				defer finish()
				r := &readRun{run: run, controllers: controllers{origin: run.origin}}
				r.add(fault{kind: isolate, at: 15 * second, length: 15 * second, farm: 1, machine: machine})
				run.protocols = func(edge string, p *process) map[string]direct.Protocol {
					return map[string]direct.Protocol{catalog.Modbus: func(ctx context.Context, d *direct.Device, line direct.Line) error {
						w := restless{&fieldbus{controllers: &r.controllers, ctx: ctx, edge: edge, process: p}}
						return modbus.PollOver(ctx, func() (modbus.Client, error) { return w, w.await() }, d.Sensors, line)
					}}
				}
				r.build()
				r.commission()
				var asked, saved api.Alert
				look := func() api.Alert {
					picture, err := r.groups[0].api.Picture(r.ctx, asked.ID, 0)
					r.check(err)
					return picture.Alert
				}
				r.at(22*second, func() {
					asked = r.ask(0, api.SnapshotRequest{Turbines: []int{1, 2, 3}, Sensors: "meter", At: api.Time(run.origin + 13*second), BeforeSeconds: new(0.0), AfterSeconds: new(8.0)})
				})
				r.at(29*second, func() { saved = look() })
				r.perform()
				time.Sleep(20 * time.Second)
				if now := look(); saved.State != "complete" || now.Revision != saved.Revision {
					r.Errorf("it was %s in revision %d, and is %s in revision %d", saved.State, saved.Revision, now.State, now.Revision)
				}
			})
		})
	}
}

// An edge that is cut off can't ask whether others have made the polls that it misses.
func TestWhatAnEdgeMissesWhileItIsCutOffIsNoGap(t *testing.T) {
	for _, kind := range []troubleKind{slowAnswers, hangs, unreachable} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				run, finish := newRun(t, &script{seed: firstOfTurbines + 1, hq: 1, farms: 1, edges: 3, turbines: 3})
				defer finish()
				r := &readRun{run: run, controllers: controllers{origin: run.origin, open: sample.Spans{{From: 14 * second, To: 24 * second}}}, end: 36 * second}
				r.controllers.troubles = []trouble{{kind, "f1-edge-1", sample.Span{From: 19 * second, To: 21500 * milli}}}
				r.add(fault{kind: isolate, at: 15 * second, length: 17 * second, farm: 1, machine: 1})
				run.protocols = r.protocols
				r.build()
				r.commission()
				r.perform()
				r.checkAll()
			})
		})
	}
}
