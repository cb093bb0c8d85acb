package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const Epoch = 1_799_000_000 * sample.Second

// Schema is a lane's sensors, shared by all turbines of a model.
type Schema struct {
	Protocol sim.Protocol
	Sensors  []catalog.Sensor
	First    []int // By kind.
	names    []string
	byName   map[string]uint16
	next     []uint16
}

// Lane is one gateway of the site wiring.
type Lane struct {
	*Schema
	T    *sim.Turbine
	Head string
}

// Site returns the three gateways of each of 90 turbines.
func Site() (*catalog.Catalog, []*Lane) {
	cat := sim.Site.Declare(sim.Fleet(7, 1, 90, false))
	m := must.Get(sim.New(7, cat))
	m.Wire(sim.Site, Epoch-sample.Minute)
	var schemas [3]Schema
	for _, k := range cat.Kinds {
		s := &schemas[sim.Site.Gateway(k.Component)]
		if s.byName == nil {
			s.byName, s.First, s.Protocol = map[string]uint16{}, make([]int, len(cat.Kinds)), sim.Site.Protocol(k.Component)
		}
		s.First[k.ID] = len(s.Sensors)
		for i := range k.Count {
			name := strings.ReplaceAll(k.SensorName(i), " ", "_") + "="
			s.byName[name] = uint16(len(s.Sensors))
			s.Sensors, s.names, s.next = append(s.Sensors, catalog.Sensor{Kind: k.ID, Index: i}), append(s.names, name), append(s.next, 0)
		}
	}
	var lanes []*Lane
	for id := 1; id <= 90; id++ {
		for i := range schemas {
			lanes = append(lanes, &Lane{&schemas[i], m.Turbine(1, id), fmt.Sprintf("scada,turbine=%d ", id)})
		}
	}
	return cat, lanes
}

func (l *Lane) Span(n int) sample.Span {
	from := Epoch + l.T.Phase + sample.Time(n)*sim.BatchEvery
	return sample.Span{From: from, To: from + sim.BatchEvery}
}

func (l *Lane) Points(n int) [][]sample.Point {
	out := make([][]sample.Point, len(l.Sensors))
	for i, id := range l.Sensors {
		s := l.T.Sensor(id.Kind, id.Index)
		for p := range s.Points(l.Span(n)) {
			out[i] = append(out[i], p)
		}
	}
	return out
}

// Message is the nth message, byte for byte as testbed/sim's line.go and sparkplug.go write it. With n < 0 it is a birth.
func (l *Lane) Message(n int) (body []byte, samples int) {
	if l.Protocol == Table {
		for _, kind := range l.T.Kinds() {
			body = l.T.AppendRuns(body, kind, l.Span(n))
		}
		return body, 0
	}
	num := func(dst []byte, f protowire.Number, v uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(dst, f, protowire.VarintType), v)
	}
	var packer column.Packer
	for i, points := range l.Points(n) {
		samples += len(points)
		if l.Protocol == sim.Batch {
			at := len(body)
			body = packer.Append(body, l.Sensors[i].Kind, [][]sample.Point{points})
			le.PutUint16(body[at+2:], uint16(l.Sensors[i].Index))
			continue
		}
		for _, p := range points {
			if l.Protocol == sim.Line {
				body = sim.AppendDecimal(append(append(body, l.Head...), l.names[i]...), p.Value)
				body = append(strconv.AppendInt(append(body, ' '), int64(p.Time), 10), '\n')
				continue
			}
			m := num(num(nil, 2, uint64(i)), 3, uint64(p.Time/sample.Millisecond))
			m = protowire.AppendFixed32(protowire.AppendTag(m, 12, protowire.Fixed32Type), math.Float32bits(float32(p.Value)))
			if n < 0 {
				m = protowire.AppendString(protowire.AppendTag(num(m, 4, 9), 1, protowire.BytesType), strings.TrimSuffix(l.names[i], "="))
			}
			body = protowire.AppendBytes(protowire.AppendTag(body, 2, protowire.BytesType), m)
		}
	}
	if l.Protocol == sim.Sparkplug {
		body = num(num(body, 1, uint64(l.Span(n).To/sample.Millisecond)), 3, uint64(n+1)%256)
	}
	return body, samples
}

// Table is one gateway a turbine, whose sensors share their times.
const Table sim.Protocol = "table"

func Tables(allFast bool) (*catalog.Catalog, []*Lane) {
	cat := sim.Fleet(7, 1, 90, allFast)
	m, s := must.Get(sim.New(7, cat)), &Schema{Protocol: Table}
	for _, k := range cat.Kinds {
		s.First = append(s.First, len(s.Sensors))
		for i := range k.Count {
			s.Sensors = append(s.Sensors, catalog.Sensor{Kind: k.ID, Index: i})
		}
	}
	var lanes []*Lane
	for id := 1; id <= 90; id++ {
		lanes = append(lanes, &Lane{Schema: s, T: m.Turbine(1, id)})
	}
	return cat, lanes
}
