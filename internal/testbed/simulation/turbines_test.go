package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	library "github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/modbus"
	"github.com/windsnap/windsnap/internal/sample"
)

// A controller's sensors, by their registers and their places in a device.
const meterSensor, doorSensor, fanSensor = 0, 1, 2

// spareName is a fourth sensor's, which only imports bring. It is always 0.
const spareName = "spare"

const scanEvery = 100 * milli

type troubleKind string

const (
	unreachable troubleKind = "out of reach"
	slowAnswers troubleKind = "slow answers"
	refusesDoor troubleKind = "the door and the fan are refused"
	oddDoor     troubleKind = "a request for the door or the fan ends its connection"
	hangs       troubleKind = "no answers until its end"
)

// trouble befalls the connections of one edge to every turbine or, with no edge, those of all.
type trouble struct {
	kind troubleKind
	edge string
	span sample.Span
}

// controllers are the turbines that a farm's edges read themselves. Their times count from the origin.
type controllers struct {
	origin   sample.Time
	open     sample.Spans // When their doors are.
	troubles []trouble
}

// value gives a meter that counts the scans, the door, and a fan that is on for 0.3 s in every 7.
func (c *controllers) value(sensor int, t sample.Time) float64 {
	t -= t % scanEvery
	switch {
	case sensor == meterSensor:
		return float64(t / scanEvery % 30_000)
	case sensor == doorSensor && c.open.Meets(sample.Span{From: t - c.origin, To: t - c.origin + 1}), sensor == fanSensor && t%(7*second) < 3*scanEvery:
		return 1
	}
	return 0
}

// fieldbus is one process's way to the controllers.
type fieldbus struct {
	*controllers
	modbus.Client
	ctx     context.Context
	edge    string
	process *process
}

func (c *controllers) protocols(edge string, p *process) map[string]direct.Protocol {
	return map[string]direct.Protocol{
		catalog.OPCUA: func(ctx context.Context, d *direct.Device, line direct.Line) error {
			return (&fieldbus{controllers: c, ctx: ctx, edge: edge, process: p}).publish(d, line)
		},
		catalog.Modbus: func(ctx context.Context, d *direct.Device, line direct.Line) error {
			w := &fieldbus{controllers: c, ctx: ctx, edge: edge, process: p}
			return modbus.PollOver(ctx, func() (modbus.Client, error) { return w, w.await() }, d.Sensors, line)
		},
	}
}

func (w *fieldbus) has(kind troubleKind) bool {
	return slices.ContainsFunc(w.troubles, func(t trouble) bool {
		return t.kind == kind && (t.edge == "" || t.edge == w.edge) && t.span.Has(sample.Now()-w.origin)
	})
}

// await returns when an answer can cross.
func (w *fieldbus) await() error {
	if w.has(slowAnswers) {
		chans.Sleep(w.ctx, 400*time.Millisecond)
	}
	for ; w.ctx.Err() == nil; chans.Sleep(w.ctx, 10*time.Millisecond) {
		w.process.mu.Lock()
		isPaused, isStopped := w.process.paused, w.process.stopped
		w.process.mu.Unlock()
		if isPaused || w.has(hangs) {
			continue
		} else if isStopped || w.has(unreachable) {
			break
		}
		return nil
	}
	return errors.New("no route to the turbine")
}

func (*fieldbus) Close() error { return nil }

func (w *fieldbus) ReadRegisters(first, count uint16, _ library.RegType) (words []uint16, _ error) {
	time.Sleep(2 * time.Millisecond)
	for i := range count {
		words = append(words, uint16(w.value(int(first+i), sample.Now())))
	}
	if err := w.await(); err != nil {
		return nil, err
	} else if w.has(refusesDoor) && first+count > doorSensor {
		return nil, library.ErrServerDeviceFailure
	} else if w.has(oddDoor) && first+count > doorSensor {
		return nil, library.ErrProtocolError
	}
	return words, nil
}

// publish is a subscription whose queues never overflow.
func (w *fieldbus) publish(d *direct.Device, line direct.Line) error {
	sensorAt := func(place int) int { return slices.Index(append(controllerSensors, spareName), d.Sensors[place].Name) }
	sent, last := sample.Now(), [...]float64{-1, -1, -1, -1}
	for chans.Sleep(w.ctx, time.Duration(scanEvery)) {
		if err := w.await(); err != nil {
			return err
		}
		m := direct.Message{Span: sample.Span{From: sent, To: sample.Now()}, Pace: 2 * scanEvery, Confirms: true}
		m.Unread = direct.SetOf(len(d.Sensors), func(place int) bool {
			return sensorAt(place) >= doorSensor && last[sensorAt(place)] < 0 && w.has(refusesDoor)
		})
		for t := sent - sent%scanEvery + scanEvery; t <= m.Span.To; t += scanEvery {
			for place := range d.Sensors {
				sensor := sensorAt(place)
				r := direct.Reading{Sensor: int32(place), Time: t, Value: w.value(sensor, t), Initial: last[sensor] < 0}
				for r.Initial && r.Time > w.origin-minute && w.value(sensor, r.Time-scanEvery) == r.Value {
					r.Time -= scanEvery
				}
				if r.Value != last[sensor] && !m.Unread.Has(place) {
					m.Readings, last[sensor] = append(m.Readings, r), r.Value
				}
			}
		}
		sent = m.Span.To
		line.Deliver(m)
	}
	return w.ctx.Err()
}
