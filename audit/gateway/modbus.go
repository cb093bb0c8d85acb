package gateway

import (
	"context"
	"io"
	"log"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// device is a Modbus device with one sensor, as a float64 in its first holding registers.
type device struct {
	script *story.Device
	start  record.Time

	mu      sync.Mutex
	answers []record.Answer
}

// Answer answers the edges' polls until ctx ends, and returns its answers.
func Answer(ctx context.Context, farm Farm, script *story.Device, start record.Time) (*record.Device, error) {
	d := &device{script: script, start: start}
	server, err := modbus.NewServer(&modbus.ServerConfiguration{
		URL:     strings.Replace(farm.Controllers[script.Number], "modbus:", "tcp:", 1),
		Timeout: time.Minute, MaxClients: 100, Logger: log.New(io.Discard, "", 0),
	}, d)
	if err != nil {
		return nil, err
	}
	if err := server.Start(); err != nil {
		return nil, err
	}
	<-ctx.Done()
	err = server.Stop()
	d.mu.Lock()
	defer d.mu.Unlock()
	return &record.Device{Turbine: script.Number, Answers: slices.Clone(d.answers)}, err
}

func (d *device) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	if request.IsWrite || request.Addr != 0 || request.Quantity != 4 {
		return nil, modbus.ErrIllegalDataAddress
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	now := record.Now()
	// The fraction counts the answers, so that a sample shows which one it came from.
	value := float64(d.script.Value(int((now-d.start)/record.Tick))) + float64(len(d.answers))/1e6
	d.answers = append(d.answers, record.Answer{At: now, Connection: request.ClientAddr, Value: value})
	bits := math.Float64bits(value)
	return []uint16{uint16(bits >> 48), uint16(bits >> 32), uint16(bits >> 16), uint16(bits)}, nil
}

func (*device) HandleInputRegisters(*modbus.InputRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*device) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*device) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}
