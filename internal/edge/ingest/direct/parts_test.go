package direct

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// losesOne is a farm that never gets the entry of some time.
type losesOne struct {
	field.Sink
	at sample.Time
}

func (l *losesOne) Add(ctx context.Context, gateway string, e log.Entry, kept func()) error {
	if e.Span.To == l.at {
		l.at = 0
		return nil
	}
	return l.Sink.Add(ctx, gateway, e, kept)
}

// A standby lets go of all that it has of a span which the writer calls kept.
func TestASpanIsKeptOnlyWithAllItsParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, messages := newBusyFarm(t, "load,,2,10,no,i=1{n}"), make(chan Message)
		owner, _ := f.newReaders("a", nil)
		owner.Protocols[catalog.OPCUA] = func(_ context.Context, _ *Device, line Line) error {
			for m := range messages {
				line.Deliver(m)
			}
			return context.Canceled
		}
		began := sample.Now()
		span := sample.Span{From: began + 10*step, To: began + 11*step}
		owner.Inputs.Sink = &losesOne{owner.Inputs.Sink, span.To - step/2}
		f.run(owner)
		defer close(messages)
		deliver := func(m Message, sensor int32, at sample.Time) Status {
			m.Pace, m.Readings = 2*step, []Reading{{Sensor: sensor, Time: at}}
			messages <- m
			time.Sleep(time.Duration(step))
			return owner.Statuses()[ID{Turbine: 1, Protocol: catalog.OPCUA}]
		}
		time.Sleep(time.Duration(span.From - began))
		deliver(Message{Span: sample.Span{From: span.From - step, To: span.From}}, 0, span.From)
		if s := deliver(Message{Span: span, IsPart: true}, 0, span.To-step/2); s.Read.Covers(span) || s.Through > span.From {
			t.Errorf("after a part it has %+v", s)
		}
		if s := deliver(Message{Span: span}, 1, span.To); !s.Read.Covers(span) || s.Kept.Covers(span) {
			t.Errorf("while that part waits for its disks, it has %+v", s)
		}
		time.Sleep(20 * time.Second)
		if s := owner.Statuses()[ID{Turbine: 1, Protocol: catalog.OPCUA}]; !s.Kept.Covers(span) {
			t.Errorf("in the end it has %+v", s)
		}
	})
}
