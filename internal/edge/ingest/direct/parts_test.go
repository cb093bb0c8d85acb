package direct

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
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

// The server has been out of reach, and the first part of its backlog has yet to be gathered.
func TestABacklogIsHeldBackFromItsFirstNotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &connection{ctx: t.Context(), log: slog.New(slog.DiscardHandler), connected: sample.Now(), awaited: sample.Now(), pace: step}
		isHeld := func() bool { return line.left(sample.Now()).Has(sample.Now()) }
		if line.Receiving(); isHeld() {
			t.Error("a message that is on time is held back")
		}
		line.Interrupted(NotConnected)
		time.Sleep(10 * time.Second)
		if line.Receiving(); !isHeld() {
			t.Error("it is not held back")
		}
		if line.Interrupted(NotConnected); isHeld() {
			t.Error("it is held back while it is out of reach")
		}
	})
}

// The server empties the queue of a periodic sensor first. The door's has its closing.
func TestAPartOfABacklogShowsNothingOfAnotherSensor(t *testing.T) {
	for _, isCutShort := range []bool{false, true} {
		for _, isTakeover := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) { playBacklogInParts(t, isCutShort, isTakeover) })
		}
	}
}

func playBacklogInParts(t *testing.T, isCutShort, isTakeover bool) {
	const load, door = 0, 1
	f, began := newBusyFarm(t, "load,,1,10,no,i=1{n}"), sample.Now()
	lost, back := began+10*sample.Second, began+30*sample.Second
	owner, _ := f.newReaders("a", nil)
	loads := func(span sample.Span) (m Message) {
		for at := span.From + step; at <= span.To; at += step {
			m.Readings = append(m.Readings, Reading{Sensor: load, Time: at})
		}
		m.Span, m.Pace = span, 2*step
		return m
	}
	serve := func(ctx context.Context, line Line, from, until sample.Time, first ...Reading) {
		for at := from; at < until && chans.Sleep(ctx, time.Duration(at+step-sample.Now())); at += step {
			m := loads(sample.Span{From: at, To: at + step})
			m.Readings, m.Confirms, first = append(m.Readings, first...), true, nil
			line.Deliver(m)
		}
	}
	owner.Protocols[catalog.OPCUA] = func(ctx context.Context, _ *Device, line Line) error {
		if now := sample.Now(); now > back {
			serve(ctx, line, now-now%step, sample.Forever, Reading{Sensor: door, Time: now, Value: 1, Initial: true})
			return ctx.Err()
		}
		serve(ctx, line, began+2*step, lost, Reading{Sensor: door, Time: began, Value: 1, Initial: true})
		for sample.Now() < back {
			if time.Sleep(time.Duration(step)); !isTakeover {
				line.Receiving()
			}
		}
		part := loads(sample.Span{From: lost, To: back})
		part.IsPart = true
		line.Deliver(part)
		if time.Sleep(time.Duration(5 * step)); isCutShort {
			return ServerRestarted
		}
		closes := Reading{Sensor: door, Time: lost + 2*sample.Second}
		line.Deliver(Message{Span: part.Span, Pace: 2 * step, Confirms: true, Readings: []Reading{closes}})
		serve(ctx, line, back, sample.Forever)
		return ctx.Err()
	}
	f.run(owner)
	time.Sleep(time.Duration(back + 4*step - began))
	during := f.Value(door, lost+10*sample.Second)
	time.Sleep(15 * time.Second)
	if after, want := f.Value(door, lost+10*sample.Second), map[bool]string{false: "0", true: "?"}[isCutShort]; during != "?" || after != want {
		t.Errorf("cut short: %v, a takeover: %v. The door is %s during the backlog, and then %s", isCutShort, isTakeover, during, after)
	}
	if got := f.Value(door, sample.Now()-sample.Second); len(got) != 1 || got == "?" {
		t.Errorf("in the end it is %s", got)
	}
}
