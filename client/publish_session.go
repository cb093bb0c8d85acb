package client

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// sendAtOnce is how much of a resend goes into one write.
const sendAtOnce = 128 << 10

// edgeSession sends batches over one connection.
type edgeSession struct {
	link *edgeLink
	*edgeConn

	position chan sample.Time
	recall   chan batchproto.Recall
	ping     chan struct{}
	readings chan clockReading

	heard, acked atomic.Int64 // Counts of messages and of batches.
	unhealthy    atomic.Bool

	mu      sync.Mutex
	unacked []sample.Time // The end of each batch that was sent and is not acknowledged.
	era     int           // Of the queue, when it began to send.
}

// run returns why the session ended, and the edge to move to if it has found one.
func (s *edgeSession) run(ctx context.Context) (*edgeConn, error) {
	s.position, s.ping, s.readings = make(chan sample.Time, 1), make(chan struct{}, 1), make(chan clockReading, 1)
	s.recall = make(chan batchproto.Recall, 1)
	s.unhealthy.Store(!s.welcome.Healthy)
	ctx, cancel := context.WithCancel(ctx)
	failed := make(chan error, 2)
	var halves sync.WaitGroup
	defer func() {
		cancel()
		s.raw.Close()
		halves.Wait()
	}()
	halves.Go(func() { failed <- s.read() })
	halves.Go(func() { failed <- s.write(ctx) })
	return s.watch(ctx, failed)
}

func offer[T any](c chan T, v T) {
	select {
	case c <- v:
	default:
	}
}

func (s *edgeSession) askTime() { offer(s.ping, struct{}{}) }

func (s *edgeSession) keepTime(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-s.readings:
			s.link.setClock(ctx, r)
		}
	}
}

func (s *edgeSession) write(ctx context.Context) error {
	if err := s.send(batchproto.AppendTimes(nil, batchproto.TypeOpen)); err != nil {
		return err
	}
	var sent sample.Time
	select {
	case <-ctx.Done():
		return ctx.Err()
	case through := <-s.position:
		s.mu.Lock()
		sent, s.era = s.link.queue.resume(through)
		s.mu.Unlock()
	}
	var out []byte
	for started := false; ; {
		for out = out[:0]; len(out) < sendAtOnce; {
			b, ok := s.link.queue.after(sent)
			if !ok {
				break
			}
			if started && b.Span.From > sent && b.Before == "" {
				return errors.New("the resend fell behind the two minutes that are kept")
			}
			if started && b.Span.From == sent && b.Before == records.SourceDropped {
				b.Before = "" // What was dropped had already left on this connection.
			}
			out, sent, started = s.understood(b).Append(out), b.Span.To, true
			s.mu.Lock()
			s.unacked = append(s.unacked, sent)
			s.mu.Unlock()
		}
		if !s.link.queue.isIn(s.era) {
			return errors.New("the farm's time has been set back")
		}
		if len(out) == 0 {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-s.link.queue.pushed:
				continue
			case recall := <-s.recall:
				if b, ok := s.link.queue.recall(recall); ok {
					out = s.understood(b).AppendAs(out, batchproto.TypeRecalled)
				} else {
					out = batchproto.AppendTimes(out, batchproto.TypeRecalled)
				}
			case <-s.ping:
				out = batchproto.AppendTimes(out, batchproto.TypePing, s.link.clock.uptime())
			}
		}
		if err := s.send(out); err != nil {
			return err
		}
	}
}

// understood leaves out of a batch what the edge would refuse.
func (s *edgeSession) understood(b batchproto.Batch) batchproto.Batch {
	if !s.welcome.Timings {
		b.Timing = ""
	}
	return b
}

func (s *edgeSession) read() error {
	var lastPing sample.Time
	for {
		typ, body, err := s.reader.Next()
		if err != nil {
			return err
		}
		s.heard.Add(1)
		switch typ {
		case batchproto.TypeStatus:
			var status batchproto.Status
			if status, err = batchproto.ParseStatus(body); err != nil {
				return err
			}
			if status.Ping != lastPing {
				lastPing = status.Ping
				now := s.link.clock.uptime()
				roundTrip := now - status.Ping - status.Held
				if r := (clockReading{ahead: status.Clock + roundTrip/2 - now, roundTrip: roundTrip}); r.usable() {
					offer(s.readings, r)
				}
			} else if !s.link.isExpected(status.Clock - s.link.clock.uptime()) {
				s.askTime()
			}
			s.unhealthy.Store(!status.Healthy)
			s.acknowledge(status.Acked)
		case batchproto.TypePosition:
			var through sample.Time
			err = batchproto.ParseTimes(body, &through)
			offer(s.position, through)
		case batchproto.TypeRecall:
			var recall batchproto.Recall
			if recall, err = batchproto.ParseRecall(body); err == nil {
				offer(s.recall, recall)
			}
		case batchproto.TypeWelcome:
			var welcome batchproto.Welcome
			if err = json.Unmarshal(body, &welcome); err == nil {
				s.link.learn(&welcome)
			}
		case batchproto.TypeError:
			err = s.refused(parseRefusal(body))
		}
		if err != nil {
			return err
		}
	}
}

func (s *edgeSession) acknowledge(batches int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := batches - int(s.acked.Load()); n > 0 && n <= len(s.unacked) {
		s.link.queue.acknowledge(s.era, s.unacked[n-1])
		s.unacked = s.unacked[n:]
		s.acked.Store(int64(batches))
	}
}

// refused returns the refusal if it ends the session.
func (s *edgeSession) refused(refusal *batchproto.Error) error {
	if refusal.Code != batchproto.CodeNotReady {
		s.link.Log.Warn("an edge machine refused data", "edge", s.addr, "error", refusal)
	}
	switch refusal.Code {
	case batchproto.CodeUnknownSensor:
		return nil
	case batchproto.CodeMalformed:
		// No edge would take it, so it must not hold up the batches behind it.
		s.mu.Lock()
		defer s.mu.Unlock()
		if i := refusal.Batch - 1 - int(s.acked.Load()); i >= 0 && i < len(s.unacked) {
			s.link.queue.discard(s.era, s.unacked[i])
		}
	}
	return refusal
}
