package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

// clockedFarm is three edges whose clocks a test sets. Its source's values count up from 0, and its clock is right.
type clockedFarm struct {
	*testing.T
	ahead atomic.Int64
	// isAlone leaves only the first edge running, out of touch with its farm. holdsAcks has all acknowledge nothing.
	isAlone, holdsAcks atomic.Bool

	mu      sync.Mutex
	offsets map[int]sample.Time // Of the last copy of each value that was acknowledged.
}

func (f *clockedFarm) now() sample.Time { return sample.Now() + sample.Time(f.ahead.Load()) }

func (f *clockedFarm) dial(_ context.Context, addr string) (net.Conn, error) {
	if f.isAlone.Load() && addr != "a" {
		return nil, errors.New("it is down")
	}
	near, far := net.Pipe()
	go f.serve(far, addr)
	return near, nil
}

func (f *clockedFarm) serve(conn net.Conn, addr string) {
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	defer conn.Close()
	var acked atomic.Int64
	out := make(chan []byte, 10_000)
	status := func(ping sample.Time) {
		out <- batchproto.Status{Acked: int(acked.Load()), Clock: f.now(), Ping: ping, Healthy: !f.isAlone.Load()}.Append(nil)
	}
	go func() {
		for beat := time.Tick(2 * tenth); ctx.Err() == nil; {
			select {
			case message := <-out:
				_, _ = conn.Write(message) // The reader sees the end.
			case <-beat:
				status(0)
			}
		}
	}()
	var through sample.Time
	for in, holds := (&batchproto.Reader{From: conn}), false; ; {
		typ, body, err := in.Next()
		if err != nil || f.isAlone.Load() && addr != "a" {
			return
		}
		switch typ {
		case batchproto.TypeHello:
			out <- batchproto.AppendJSON(nil, batchproto.TypeWelcome, batchproto.Welcome{Clock: f.now(), Healthy: !f.isAlone.Load(), Kinds: catalog.Reference(1, 1).Kinds})
		case batchproto.TypeOpen:
			out <- batchproto.AppendTimes(nil, batchproto.TypePosition, sample.Forever)
		case batchproto.TypePing:
			var ping sample.Time
			must(f.T, batchproto.ParseTimes(body, &ping))
			status(ping)
		case batchproto.TypeBatch:
			b, err := batchproto.ParseBatch(body)
			if must(f.T, err); b.Span.To > f.now()+batchproto.MaxAhead {
				out <- batchproto.AppendJSON(nil, batchproto.TypeError, batchproto.Errorf(batchproto.CodeFuture, "it is ahead"))
				chans.Sleep(ctx, time.Millisecond)
				return
			}
			if b.Span.Empty() || through != 0 && b.Span.From != through {
				f.Errorf("a batch of %v follows one up to %v", b.Span, through)
			}
			isHeld := f.holdsAcks.Load() || f.isAlone.Load()
			if through = b.Span.To; holds && !isHeld {
				return // It has lost those.
			} else if holds = isHeld; !holds {
				f.take(b)
				acked.Add(1)
			}
		}
	}
}

func (f *clockedFarm) take(b batchproto.Batch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for r := range sample.Runs(b.Runs) {
		for _, p := range r.AppendPoints(nil, 0) {
			if f.offsets[int(p.Value)] = p.Offset; !b.Span.Has(p.Time) {
				f.Errorf("a batch of %v has %+v", b.Span, p)
			}
		}
	}
}

// playClocks wants every sample, and no offset in those from some time on.
func playClocks(t *testing.T, ahead time.Duration, story func(f *clockedFarm, p *probe) (rightFrom int)) {
	synctest.Test(t, func(t *testing.T) {
		f := &clockedFarm{T: t, offsets: map[int]sample.Time{}}
		f.ahead.Store(int64(ahead))
		p := &probe{T: t}
		var err error
		p.Publisher, err = Publish(t.Context(), PublishOptions{Edges: []string{"a", "b", "c"}, Dial: f.dial, Turbine: 1, Log: slog.New(slog.DiscardHandler)})
		must(t, err)
		p.oil, err = p.Sensors("gearbox oil temp")
		must(t, err)
		p.send(10 * time.Second)
		rightFrom := story(f, p)
		p.send(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := p.Close(ctx); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		f.mu.Lock()
		defer f.mu.Unlock()
		for i := range p.sent {
			if offset, has := f.offsets[i]; !has || i >= rightFrom && offset != 0 {
				t.Fatalf("of sample %d of %d, the farm has %t, with an offset of %v s", i, p.sent, has, offset.Seconds())
			}
		}
	})
}

func TestASourceGoesOnWhenTheEdgesClocksArePutRight(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, 20 * time.Second, -2 * time.Minute} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			playClocks(t, ahead, func(f *clockedFarm, p *probe) int {
				f.ahead.Store(0)
				return p.sent + 5
			})
		})
	}
}

func TestWhatIsUnacknowledgedIsDatedAgainWhenFarmTimeGoesBack(t *testing.T) {
	playClocks(t, 0, func(f *clockedFarm, p *probe) int {
		f.holdsAcks.Store(true)
		p.send(2 * time.Second)
		f.ahead.Store(int64(time.Hour))
		if p.send(10 * time.Second); p.Status().Offset != time.Hour {
			t.Errorf("it has not followed the farm: %+v", p.Status())
		}
		f.ahead.Store(0)
		f.holdsAcks.Store(false)
		return 0
	})
}

func TestAnEdgeThatIsAloneMisleadsNobodyWithItsClock(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		playClocks(t, 0, func(f *clockedFarm, p *probe) int {
			f.isAlone.Store(true)
			f.ahead.Store(int64(ahead))
			if p.send(20 * time.Second); p.Status().Offset != 0 {
				t.Errorf("it has followed that edge: %+v", p.Status())
			}
			f.ahead.Store(0)
			f.isAlone.Store(false)
			return 0
		})
	}
}

func TestARightClockDoesNotFollowEdgesThatAreSetBackWrongly(t *testing.T) {
	for _, behind := range []time.Duration{time.Hour, 20 * time.Second} {
		playClocks(t, 0, func(f *clockedFarm, p *probe) int {
			f.holdsAcks.Store(true)
			p.send(5 * time.Second)
			f.ahead.Store(-int64(behind))
			f.holdsAcks.Store(false)
			p.send(15 * time.Second)
			f.ahead.Store(0)
			return 0
		})
	}
}

// So it is after a blackout, if the source has lost its time and one edge has started before the others.
func TestASourceThatStartsBesideALoneEdgeGoesByItsClock(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := &clockedFarm{T: t}
			f.isAlone.Store(true)
			clock := func() time.Time { return time.Now().Add(wrong) }
			p, err := Publish(t.Context(), PublishOptions{Edges: []string{"a", "b", "c"}, Dial: f.dial, Turbine: 1, Clock: clock, Log: slog.New(slog.DiscardHandler)})
			must(t, err)
			must(t, p.Flush(clock()))
			if offset := p.Status().Offset; offset != -wrong {
				t.Errorf("with a clock that is %v ahead, the offset is %v", wrong, offset)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_ = p.Close(ctx) // That edge acknowledges nothing.
			time.Sleep(time.Second)
		})
	}
}
