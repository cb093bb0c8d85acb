package simulation

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	library "github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/modbus"
	"github.com/windsnap/windsnap/internal/sample"
)

// In these stories an edge is cut off from the others, and goes on reading the turbines. It owns one, and stands by for another.

const byOPCUA, byModbus, partedAt = firstOfTurbines, firstOfTurbines + 1, 15 * second

// playParted takes a function that adds the faults, and one that checks what has come of them.
func playParted(t *testing.T, name any, seed uint64, prepare, check func(*readRun)) {
	t.Run(fmt.Sprint(name), func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			run, finish := newRun(t, &script{seed: seed, hq: 1, farms: 1, edges: 3, turbines: 3})
			defer finish()
			r := &readRun{run: run, controllers: controllers{origin: run.origin}, end: 36 * second}
			run.protocols = r.protocols
			prepare(r)
			r.build()
			r.commission()
			r.perform()
			check(r)
		})
	})
}

// altered is a way to a controller that changes what an edge is told.
type altered struct {
	*fieldbus
	alter func(edge string, words []uint16)
}

func (w altered) ReadRegisters(first, count uint16, table library.RegType) ([]uint16, error) {
	words, err := w.fieldbus.ReadRegisters(first, count, table)
	if err == nil && int(count) == len(controllerSensors) {
		w.alter(w.edge, words)
	}
	return words, err
}

func (r *readRun) alterAnswers(alter func(edge string, words []uint16)) {
	r.run.protocols = func(edge string, p *process) map[string]direct.Protocol {
		return map[string]direct.Protocol{catalog.Modbus: func(ctx context.Context, d *direct.Device, line direct.Line) error {
			w := altered{&fieldbus{controllers: &r.controllers, ctx: ctx, edge: edge, process: p}, alter}
			return modbus.PollOver(ctx, func() (modbus.Client, error) { return w, w.await() }, d.Sensors, line)
		}}
	}
}

func (r *readRun) askFor(sensor string, span sample.Span) api.Alert {
	return r.ask(0, api.SnapshotRequest{Turbines: []int{1, 2, 3}, Sensors: sensor, At: api.Time(r.run.origin + span.From), BeforeSeconds: new(0.0), AfterSeconds: new(span.Len().Seconds())})
}

// Until the farm has dropped it, it polls in the same view as the others. The meter has moved between any two polls.
func TestTheFirstPollsOfAnEdgeThatWasCutOffReplaceNoSavedOnes(t *testing.T) {
	for machine := 1; machine <= 2; machine++ {
		var saved api.Alert
		look := func(r *readRun) api.Alert {
			picture, err := r.groups[0].api.Picture(r.ctx, saved.ID, 0)
			r.check(err)
			return picture.Alert
		}
		playParted(t, machine, byModbus, func(r *readRun) {
			r.alterAnswers(func(edge string, words []uint16) { words[meterSensor] += uint16(edge[len(edge)-1]) })
			r.add(fault{kind: isolate, at: partedAt, length: 15 * second, farm: 1, machine: machine})
			r.at(22*second, func() { saved = r.askFor("meter", sample.Span{From: 13 * second, To: 21 * second}) })
			r.at(29*second, func() { saved = look(r) })
		}, func(r *readRun) {
			time.Sleep(20 * time.Second)
			if now := look(r); saved.State != "complete" || now.Revision != saved.Revision {
				r.Errorf("it was %s in revision %d, and is %s in revision %d", saved.State, saved.Revision, now.State, now.Revision)
			}
		})
	}
}

// missesPolls has the first edge cut off, and in trouble for 2.5 s from 19 s on.
func (r *readRun) missesPolls(how troubleKind) {
	r.controllers.troubles = []trouble{{how, "f1-edge-1", sample.Span{From: 19 * second, To: 21500 * milli}}}
	r.add(fault{kind: isolate, at: partedAt, length: 17 * second, farm: 1, machine: 1})
}

// diesAlone has it die at 19 s. The farm finds what it has vouched for only when it is back.
func (r *readRun) diesAlone() {
	r.add(fault{kind: isolate, at: partedAt, length: 5 * second, farm: 1, machine: 1})
	r.add(fault{kind: kill, at: 19 * second, length: 13 * second, farm: 1, machine: 1})
}

func TestWhatOnlyAnEdgeThatIsCutOffMissesIsNoGap(t *testing.T) {
	play := func(name any, seed uint64, fail func(*readRun)) {
		playParted(t, name, seed, func(r *readRun) {
			r.open = sample.Spans{{From: 14 * second, To: 35 * second}}
			fail(r)
		}, (*readRun).checkAll)
	}
	play(slowAnswers, byModbus, func(r *readRun) { r.missesPolls(slowAnswers) })
	play(unreachable, byModbus, func(r *readRun) { r.missesPolls(unreachable) })
	play(kill, byOPCUA, (*readRun).diesAlone)
}

// It restarts before it can take back its marks.
func TestWhatACutOffEdgeMissedBeforeItsRestartIsNoGap(t *testing.T) {
	for _, how := range []troubleKind{hangs, unreachable} {
		playParted(t, how, byModbus, func(r *readRun) {
			r.missesPolls(how)
			r.add(fault{kind: kill, at: 26 * second, length: 7 * second, farm: 1, machine: 1})
		}, (*readRun).checkAll)
	}
}

func TestAPulseThatOnlyAnEdgeThatIsCutOffSawDoesNotHoldThroughWhatItMisses(t *testing.T) {
	playLonePulse(t, hangs, func(r *readRun) { r.missesPolls(hangs) })
}

func TestAPulseThatOnlyACutOffEdgeSawDoesNotOutlastIt(t *testing.T) {
	playLonePulse(t, kill, (*readRun).diesAlone)
	playLonePulse(t, "the door opens before it is back", func(r *readRun) {
		r.open = sample.Spans{{From: 25 * second, To: 26 * second}}
		r.diesAlone()
	})
}

// playLonePulse has only the first edge see the door open, just before it fails.
func playLonePulse(t *testing.T, name any, fail func(*readRun)) {
	playParted(t, name, byModbus, func(r *readRun) {
		r.alterAnswers(func(edge string, words []uint16) {
			if now := r.now(); edge == "f1-edge-1" && now > 18700*milli && now < 19100*milli {
				words[doorSensor] = 1
			}
		})
		fail(r)
	}, func(r *readRun) {
		time.Sleep(20 * time.Second)
		asked := r.askFor("door", sample.Span{From: 18 * second, To: 30 * second})
		time.Sleep(20 * time.Second)
		download, err := r.groups[0].api.Download(r.ctx, client.SampleRequest{Alert: asked.ID})
		r.check(err)
		defer download.Close()
		picture, err := r.groups[0].api.Picture(r.ctx, asked.ID, 0)
		r.check(err)
		later, pulses, isOpen := r.run.origin+20500*milli, 0, map[api.Stream]bool{}
		r.check(download.Each(func(s *api.Sample) error {
			if sample.Time(s.Time) <= later {
				isOpen[s.Stream], pulses = s.Value == 1, pulses+int(s.Value)
			} else if t := sample.Time(s.Time); s.Value == 1 && r.value(doorSensor, t)+r.value(doorSensor, t-scanEvery) == 0 {
				r.Errorf("%v is open at %.3f s", s.Stream, (sample.Time(s.Time) - r.run.origin).Seconds())
			}
			return nil
		}))
		for _, m := range picture.Missing {
			isOpen[m.Stream] = isOpen[m.Stream] && !spanOf(m.Span).Has(later)
		}
		for stream, is := range isOpen {
			if is {
				r.Errorf("%v is still open over a second after the pulse", stream)
			}
		}
		if pulses == 0 {
			r.Errorf("the record has no pulse")
		}
	})
}
