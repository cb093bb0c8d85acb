package controller

import (
	"context"
	"encoding/binary"
	"io"
	"log"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// device has a unit for each turbine, and each sensor's latest sample as a float32 in two input registers.
type device struct {
	model   *sim.Model
	farm    int
	sensors []catalog.Sensor // In the order of their registers.
}

func sensorsOf(cat *catalog.Catalog) (sensors []catalog.Sensor) {
	for _, kind := range cat.Kinds {
		for index := range kind.Count {
			sensors = append(sensors, catalog.Sensor{Kind: kind.ID, Index: index})
		}
	}
	return sensors
}

func declareRegisters(cat *catalog.Catalog) {
	for i, s := range sensorsOf(cat) {
		kind := &cat.Kinds[s.Kind]
		kind.Coding = &catalog.Coding{Type: "float32", Scale: 1}
		kind.Registers = append(kind.Registers[:s.Index], catalog.Register{Table: catalog.Input, Address: 2 * i})
	}
}

func startDevice(ctx context.Context, host string, d *device) error {
	server, err := modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + host, Timeout: time.Minute, MaxClients: 4 * mostUnits, Logger: log.New(io.Discard, "", 0)}, d)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = server.Stop() })
	return server.Start()
}

func (d *device) HandleInputRegisters(request *modbus.InputRegistersRequest) (words []uint16, _ error) {
	turbine, now := d.model.Turbine(d.farm, int(request.UnitId)), sample.Now()
	first, end := int(request.Addr), int(request.Addr)+int(request.Quantity)
	if turbine == nil {
		return nil, modbus.ErrGWPathUnavailable
	} else if first%2+end%2 != 0 || end/2 > len(d.sensors) {
		return nil, modbus.ErrIllegalDataAddress
	}
	var row []byte
	for i, s := range d.sensors[first/2 : end/2] {
		if i == 0 || s.Index == 0 {
			row = turbine.AppendValues(row[:0], s.Kind, turbine.SampleAt(s.Kind, now+1)-turbine.Step(s.Kind), 1)
		}
		bits := binary.LittleEndian.Uint32(row[4*s.Index:])
		words = append(words, uint16(bits>>16), uint16(bits))
	}
	return words, nil
}

func (*device) HandleHoldingRegisters(*modbus.HoldingRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*device) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*device) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}
