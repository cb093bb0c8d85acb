package controller

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/edge/ingest/modbus"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/peers"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestAnEdgeReadsTheModelsValues(t *testing.T) {
	client := &opcua.Client{Folder: t.TempDir()}
	for name, protocol := range map[sim.Wiring]direct.Protocol{sim.OPCUA: client.Subscribe, sim.Modbus: modbus.Poll} {
		t.Run(string(name), func(t *testing.T) {
			shape := sim.Shape{Seed: 1, Turbines: []int{2}}
			model := must.Get(sim.New(1, shape.Catalog()))
			c, host := Controller{name, t.TempDir()}, peers.FreeHost(t)
			must.Do(c.Declare(model.Catalog(), model.Catalog().Farm(1).Turbines, host))
			must.Do(c.Serve(t.Context(), host, model, 1))
			must.Do(model.Catalog().Validate())
			device, turbine := direct.Devices(&route.Table{Farm: 1, Catalog: model.Catalog()})[1], model.Turbine(1, 2)
			line := directtest.Connect(t, protocol, device)
			line.Await("every sensor", func(g *directtest.Got) bool { return len(g.Readings) == 1000 && g.Warnings == "" })
			line.Look(func(g *directtest.Got) {
				for _, s := range device.Sensors {
					r, isSent := g.Readings[s.Name][0], false
					around := sample.Span{From: r.Time - 1, To: r.Time + 100}
					if name == sim.Modbus {
						around = sample.Span{From: r.Time - s.Period - 1, To: r.Time + records.OnTime}
					}
					for at := turbine.SampleAt(s.Kind, around.From); at <= around.To && !isSent; at += turbine.Step(s.Kind) {
						isSent = math.Float32bits(float32(r.Value)) == binary.LittleEndian.Uint32(turbine.AppendValues(nil, s.Kind, at, 1)[4*s.Index:])
					}
					if !isSent {
						t.Fatalf("%s never had %+v", s.Name, r)
					}
				}
			})
		})
	}
}
