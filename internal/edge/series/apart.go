package series

import (
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Two gateways may send sensors of one kind, each by its own clock. So no sensor speaks for another that never comes with it.

// apart is the sensors that a watch follows of a kind that no rule reads, besides the first.
type apart struct {
	watches []dating.Watch
	// accompanied has those that have come with an earlier sensor, which speaks for them.
	accompanied []bool
	sections    int // How many it has read whole for that.
}

// addApart takes a section that the watch of its kind's first sensor has had.
func (w *Watch) addApart(shape Shape, section []byte, e *log.Entry, now sample.Time) {
	a, in := &w.apart[shape.Kind], openBody(log.SectionBody(section))
	for in.next() && !in.HasTime() {
	}
	first := in.Sensor
	a.noteCompany(shape, section, first)
	if first != 0 && in.HasTime() && (dating.OnTime(e.Arrived-e.Span.To, 0) || w.sensors[shape.Kind].DatedThrough() != 0) {
		a.follow(shape, first)
	}
	if len(a.watches) == 0 {
		return
	}
	_, last := a.watches[len(a.watches)-1].Sensor.Split()
	cells, _ := appendCells(nil, section, last+1, "")
	for i := 0; i < len(a.watches); i++ {
		_, sensor := a.watches[i].Sensor.Split()
		var own []cell
		for _, c := range cells {
			if int(c.sensor) == sensor {
				c.sensor = 0
				own = append(own, c)
			}
		}
		w.addCells(a.watches[i:i+1], own, e, now)
		if hole, _ := a.watches[i].Doubt(); len(own) > 0 && int(first) < sensor && hole.Empty() {
			a.accompanied[sensor], a.watches = true, slices.Delete(a.watches, i, i+1)
			i--
		}
	}
}

// noteCompany reads a kind's first few sections whole. Otherwise a message that begins in the middle of a moment
// would start a watch with no past, and put a right clock in doubt if it came late.
func (a *apart) noteCompany(shape Shape, section []byte, first uint16) {
	const enough = 16
	if missing := shape.Sensors - len(a.accompanied); missing > 0 {
		a.accompanied = append(a.accompanied, make([]bool, missing)...)
	}
	if a.sections >= enough {
		return
	}
	a.sections++
	for in := openBody(log.SectionBody(section)); in.next(); {
		if in.HasTime() && in.Sensor > first && int(in.Sensor) < shape.Sensors {
			a.accompanied[in.Sensor] = true
		}
	}
}

func (a *apart) follow(shape Shape, sensor uint16) {
	if int(sensor) >= shape.Sensors || a.accompanied[sensor] {
		return
	}
	id := records.SensorOf(shape.Kind, sensor)
	if i, found := slices.BinarySearchFunc(a.watches, id, func(w dating.Watch, id records.SensorID) int { return int(w.Sensor) - int(id) }); !found {
		a.watches = slices.Insert(a.watches, i, dating.Watch{Sensor: id, Period: shape.Period})
	}
}

// Laggards names, for each periodic kind of which a backlog is in doubt, the sensor of it that was heard longest ago.
type Laggards string

func laggardsOf(sources []*dating.Watch) Laggards {
	slices.SortStableFunc(sources, func(a, b *dating.Watch) int { return int(a.Heard()/sample.Second - b.Heard()/sample.Second) })
	var list []byte
	named := map[sample.KindID]bool{}
	for _, source := range sources {
		if kind, _ := source.Sensor.Split(); !named[kind] {
			list, named[kind] = binary.LittleEndian.AppendUint32(list, uint32(source.Sensor)), true
		}
	}
	return Laggards(list)
}

// Of returns a kind's.
func (list Laggards) Of(kind sample.KindID) (sensor int, found bool) {
	for rest := []byte(list); len(rest) >= 4; rest = rest[4:] {
		if of, sensor := records.SensorID(binary.LittleEndian.Uint32(rest)).Split(); of == kind {
			return sensor, true
		}
	}
	return 0, false
}
