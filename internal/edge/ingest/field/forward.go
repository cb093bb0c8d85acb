package field

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	service     = "field/1"
	headerSize  = 12
	readingSize = 22
	maxFrame    = headerSize + readingSize*MaxReadings
	// writeWithin covers a change of home, and is under the 10 s after which clients give up.
	writeWithin = 8 * time.Second
	retryEvery  = 100 * time.Millisecond
	maxIdle     = 16
)

var le = binary.LittleEndian

type reply struct {
	Verdicts []byte      `cbor:",omitempty"`
	Error    string      `cbor:",omitempty"`
	Forgot   sample.Time `cbor:",omitempty"`
}

// write takes a message to its turbine's home, wherever that is now. Trying again is
// harmless, since the sequencer drops resends.
func (in *Inputs) write(ctx context.Context, m *message) (verdicts []verdict, err error) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	for {
		switch name, addr := in.Sink.Home(m.turbine); name {
		case "":
			err = ingest.ErrNotReady
		case in.Name:
			verdicts, err = in.writeHere(ctx, m)
		default:
			verdicts, err = in.forward(ctx, name, addr, m)
		}
		if err == nil {
			return verdicts, nil
		}
		if !chans.Sleep(ctx, retryEvery) {
			return nil, err
		}
	}
}

func (in *Inputs) forward(ctx context.Context, name, addr string, m *message) ([]verdict, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A home that is paused or cut off never answers, but the farm soon names another.
	turbine := m.turbine // The message may be reused while this still runs.
	defer time.AfterFunc(retryEvery, func() {
		defer cancel()
		for now, _ := in.Sink.Home(turbine); now == name && chans.Sleep(ctx, retryEvery); {
			now, _ = in.Sink.Home(turbine)
		}
	}).Stop()
	conn, err := in.connTo(ctx, addr)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	var answer reply
	var data []byte
	m.encoded = mtls.BuildFrame(m.encoded[:0], m.encode)
	if _, err = conn.Write(m.encoded); err == nil {
		if data, err = mtls.ReadFrame(conn, nil, maxFrame); err == nil {
			err = records.Unmarshal(data, &answer)
		}
	}
	in.release(addr, conn, stop() && err == nil)
	if err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	m.forgot = answer.Forgot
	return answer.Verdicts, err
}

func (in *Inputs) connTo(ctx context.Context, addr string) (net.Conn, error) {
	in.mu.Lock()
	if idle := in.idle[addr]; len(idle) > 0 {
		defer in.mu.Unlock()
		in.idle[addr] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	in.mu.Unlock()
	return in.Net.Dial(ctx, addr, service)
}

// release keeps a connection that works. One that doesn't takes the idle ones with it.
func (in *Inputs) release(addr string, conn net.Conn, works bool) {
	closing := []net.Conn{conn}
	in.mu.Lock()
	if !works {
		closing = append(closing, in.idle[addr]...)
		delete(in.idle, addr)
	} else if len(in.idle[addr]) < maxIdle && in.ctx.Err() == nil {
		in.idle[addr], closing = append(in.idle[addr], conn), nil
	}
	in.mu.Unlock()
	for _, c := range closing {
		c.Close()
	}
}

func (in *Inputs) serveForwarded(conn net.Conn) {
	var data []byte
	var m message
	for {
		var err error
		if data, err = mtls.ReadFrame(conn, data, maxFrame); err != nil || len(data) < headerSize {
			return
		}
		var answer reply
		m.decode(data)
		if answer.Verdicts, err = in.writeHere(in.ctx, &m); err != nil {
			answer.Error = err.Error()
		}
		if answer.Forgot = m.forgot; mtls.WriteFrame(conn, records.Marshal(answer)) != nil {
			return
		}
	}
}

func (m *message) encode(out []byte) []byte {
	out = le.AppendUint64(le.AppendUint32(out, uint32(m.turbine)), uint64(m.arrived))
	for _, r := range m.readings {
		out = le.AppendUint64(le.AppendUint64(out, uint64(r.Time)), math.Float64bits(r.Value))
		out = append(le.AppendUint16(le.AppendUint16(out, uint16(r.Kind)), r.Sensor), byte(r.Quality), byte(r.Mode))
	}
	return out
}

func (m *message) decode(data []byte) {
	n := (len(data) - headerSize) / readingSize
	m.turbine, m.arrived, m.readings = int(le.Uint32(data)), sample.Time(le.Uint64(data[4:])), slices.Grow(m.readings[:0], n)[:n]
	for i := range m.readings {
		b := data[headerSize+i*readingSize:]
		m.readings[i] = Reading{
			Time: sample.Time(le.Uint64(b)), Value: math.Float64frombits(le.Uint64(b[8:])),
			Kind: sample.KindID(le.Uint16(b[16:])), Sensor: le.Uint16(b[18:]), Quality: sample.Quality(b[20]), Mode: Mode(b[21]),
		}
	}
}
