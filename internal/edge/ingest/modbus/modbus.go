// Package modbus polls a turbine by Modbus TCP. It only ever reads.
//
// Every edge polls a sensor once in each of the same slots of time, and dates a periodic sample by its slot. So two edges' polls count once.
package modbus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	answerPatience = 3 * time.Second
	// Polls are delivered every shortestPace at most, and something is every longestPace at least.
	shortestPace, longestPace = 50 * sample.Millisecond, 200 * sample.Millisecond
	// longestIdle is how long a connection is left unused. Many devices hang up after a minute.
	longestIdle = 10 * sample.Second
)

var (
	// A device that gives one of these will give it again.
	lasting = []error{modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue}
	passing = []error{modbus.ErrServerDeviceBusy, modbus.ErrServerDeviceFailure, modbus.ErrAcknowledge, errLate}
	errLate = errors.New("the answer came too late to be dated")
)

// client is all that is used of the library's, so nothing here can write to a turbine.
type client interface {
	ReadCoils(address, count uint16) ([]bool, error)
	ReadDiscreteInputs(address, count uint16) ([]bool, error)
	ReadRegisters(address, count uint16, table modbus.RegType) ([]uint16, error)
}

// Poll is a direct.Protocol.
func Poll(ctx context.Context, d *direct.Device, line direct.Line) error {
	c, err := modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + d.Address.Host, Timeout: answerPatience, Logger: log.New(io.Discard, "", 0)})
	if err != nil {
		return err
	}
	if err := errors.Join(c.SetUnitId(d.Address.Unit), c.Open()); err != nil {
		return err
	}
	defer c.Close()
	return poll(ctx, c, d.Sensors, line)
}

// poller is one connection.
type poller struct {
	client  client
	sensors []direct.Sensor
	blocks  []*block
	last    []direct.Reading // Of each sensor that reports on change.
	asked   sample.Time      // When the last request was sent.
	message direct.Message
	isNews  bool // Some block's refusal has changed.
}

func poll(ctx context.Context, c client, sensors []direct.Sensor, line direct.Line) error {
	p := &poller{client: c, sensors: sensors, blocks: blocksOf(sensors), last: make([]direct.Reading, len(sensors))}
	p.message.Span.From = sample.Now()
	for {
		began := sample.Now()
		if err := p.pollDue(ctx); errors.Is(err, io.EOF) {
			return errors.New("the device hung up: it may allow fewer connections than two")
		} else if err != nil {
			return err
		}
		if p.isNews {
			line.Warn(p.warnings())
		}
		now := sample.Now()
		next := now + longestPace
		for _, b := range p.blocks {
			next = min(next, b.slot+b.interval)
		}
		if now-p.message.Span.From >= shortestPace || now < p.message.Span.From {
			end := min(now, next-1) // A slot that has begun may yet be missed, and another edge must then make up for it.
			p.message.Span.To, p.message.Pace, p.message.Confirms = end, min(longestPace+now-began, records.OnTime), true
			line.Deliver(p.message)
			p.message = direct.Message{Span: sample.Span{From: end}, Readings: line.Room()}
		}
		if !chans.Sleep(ctx, time.Duration(next-sample.Now())) || ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// pollDue reads each block that has a new slot.
func (p *poller) pollDue(ctx context.Context) error {
	for i := 0; i < len(p.blocks) && ctx.Err() == nil; i++ {
		b, now := p.blocks[i], sample.Now()
		slot := now - now%b.interval
		if slot == b.slot {
			continue
		}
		if b.slot != 0 && slot != b.slot+b.interval {
			p.miss(b)
			p.message.Lacks = direct.PollMissed
		}
		b.slot = slot
		err := p.pollOne(b, now)
		switch {
		case err == nil:
		case slices.Contains(passing, err):
			p.miss(b)
			p.message.Lacks = direct.PollMissed
		case !slices.Contains(lasting, err):
			return err
		case len(b.sensors) > 1:
			p.miss(b)
			p.blocks, i = slices.Replace(p.blocks, i, i+1, p.halves(b)...), i-1
		default:
			p.miss(b)
		}
		p.isNews, b.refusal = p.isNews || !errors.Is(err, b.refusal), err
	}
	if sample.Now()-p.asked < longestIdle {
		return nil
	}
	if _, err := p.read(p.blocks[0]); !slices.Contains(lasting, err) && !slices.Contains(passing, err) {
		return err
	}
	return nil
}

// halves splits a block that was refused, so that a wrong register costs only its own sensor.
func (p *poller) halves(b *block) (blocks []*block) {
	for at, i := range b.sensors {
		if single := blockOf(p.sensors, i); at == 0 || at == len(b.sensors)/2 || !blocks[len(blocks)-1].join(single) {
			blocks = append(blocks, single)
		}
	}
	return blocks
}

func (p *poller) pollOne(b *block, now sample.Time) error {
	words, err := p.read(b)
	if err != nil {
		return err
	}
	dated := now - (now-b.slot)%sample.Second // A slow sensor's first poll is far into its slot.
	if sample.Now()-dated > records.OnTime {
		return errLate
	}
	for _, i := range b.sensors {
		s, r := &p.sensors[i], direct.Reading{Time: dated, Sensor: int32(i)}
		r.Value, r.Quality = valueOf(s, words[s.Register.Address-b.first.Address:])
		if s.OnChange {
			if b.polled != 0 && math.Float64bits(r.Value) == math.Float64bits(p.last[i].Value) {
				continue
			}
			r.Time, p.last[i] = now-now%sample.Millisecond, r
		}
		p.message.Readings = append(p.message.Readings, r)
	}
	b.polled = now
	return nil
}

// miss notes that a block's report-on-change values are unknown since it was last read.
func (p *poller) miss(b *block) {
	for _, i := range b.sensors {
		if p.sensors[i].OnChange && b.polled != 0 {
			p.message.Readings = append(p.message.Readings, direct.Reading{Time: b.polled, Sensor: int32(i), Lost: true})
		}
	}
	b.polled = 0
}

// read gives a word for each register or bit.
func (p *poller) read(b *block) ([]uint16, error) {
	p.asked = sample.Now()
	address, count, readBits := uint16(b.first.Address), uint16(b.length), p.client.ReadCoils
	switch b.first.Table {
	case catalog.Holding:
		return p.client.ReadRegisters(address, count, modbus.HOLDING_REGISTER)
	case catalog.Input:
		return p.client.ReadRegisters(address, count, modbus.INPUT_REGISTER)
	case catalog.Discrete:
		readBits = p.client.ReadDiscreteInputs
	}
	bits, err := readBits(address, count)
	words := make([]uint16, len(bits))
	for i, isSet := range bits {
		if isSet {
			words[i] = 1
		}
	}
	return words, err
}

func (p *poller) warnings() []string {
	var refused []string
	for _, b := range p.blocks {
		if b.refusal != nil {
			refused = append(refused, fmt.Sprintf("%s (%s: %v)", p.sensors[b.sensors[0]].Name, b.first, b.refusal))
		}
	}
	if p.isNews = false; refused == nil {
		return nil
	}
	return []string{"The device does not give " + catalog.SomeOf(refused) + "."}
}
