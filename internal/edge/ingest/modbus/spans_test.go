package modbus

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/sample"
)

// fickle takes every connection, and answers only within a span. Before that it says nothing, and afterwards it hangs up.
type fickle struct {
	Client
	answers sample.Span
}

func (fickle) Close() error { return nil }

func (d fickle) ReadRegisters(_, count uint16, _ modbus.RegType) ([]uint16, error) {
	time.Sleep(time.Millisecond)
	switch now := sample.Now(); {
	case now > d.answers.To:
		return nil, io.EOF
	case now < d.answers.From:
		time.Sleep(answerPatience)
		return nil, modbus.ErrRequestTimedOut
	}
	return make([]uint16, count), nil
}

// vouchedFor has the time for which messages say that the door was read.
type vouchedFor struct {
	direct.Line
	door int // Its place.
	span sample.Span
}

func (l *vouchedFor) Deliver(m direct.Message) {
	if m.Lacks == "" && !m.Unread.Has(l.door) {
		l.span = l.span.Hull(m.Span)
	}
}

func TestNoMessageVouchesForATimeInWhichTheDeviceGaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := fickle{answers: sample.Span{From: sample.Now() + 2*sample.Second, To: sample.Now() + 10*sample.Second}}
		line := new(vouchedFor)
		ended := directtest.Connect(t, func(ctx context.Context, device *direct.Device, own direct.Line) error {
			line.Line, line.door = own, slices.IndexFunc(device.Sensors, func(s direct.Sensor) bool { return s.OnChange })
			return PollOver(ctx, func() (Client, error) { return d, nil }, device.Sensors, line)
		}, directtest.Device(header+"door,,10,yes,,holding 0,int16\ntemp,,10,,,holding 200,int16", "modbus://plc", ""))
		time.Sleep(time.Minute)
		ended.Look(func(g *directtest.Got) {
			if got := line.span; g.Err == nil || got.Len() < 6*sample.Second || got.From < d.answers.From || got.To > d.answers.To+shortestPace*2 {
				t.Errorf("it answers in %v, which messages give as %v (%v)", d.answers, got, g.Err)
			}
		})
	})
}
