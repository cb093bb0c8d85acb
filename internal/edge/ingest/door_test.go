package ingest_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func backlog() log.Entry {
	return log.Entry{Span: sample.Span{From: sample.Now() - sample.Hour, To: sample.Now() - sample.Minute}, Data: make([]byte, 128<<10)}
}

// Ten gateways write once a second, each time on a new connection. The way to some other edge takes 1.2 s.
func TestASlowPathKeepsNoLiveGatewayOutOfAnIdleEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, delay := lateGate(t)
		delay.Store(int64(1200 * time.Millisecond))
		for i := range 300 {
			began := time.Now()
			if must(t, gate.Admit(t.Context(), nil)); i > 2 && time.Since(began) > 0 { // The first wait for the backlog from before.
				t.Fatalf("connection %d waited for %v", i, time.Since(began))
			}
			gate.NewPlace().Leave(log.Entry{Span: sample.Span{From: sample.Now() - sample.Second, To: sample.Now()}, Data: make([]byte, 200)})
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// lateGate returns one whose farm has just been too slow to work off a backlog. That takes as long as its result says.
func lateGate(t *testing.T) (*ingest.Gate, *atomic.Int64) {
	delay := new(atomic.Int64)
	delay.Store(int64(3 * time.Second))
	gate := ingest.NewGate(2, func(ctx context.Context) { chans.Sleep(ctx, time.Duration(delay.Load())) })
	go gate.Run(t.Context())
	place := gate.NewPlace()
	place.Expect(1 << 20)
	must(t, place.Enter(t.Context()))
	place.Leave(backlog())
	time.Sleep(3 * time.Second)
	return gate, delay
}

func TestAnEdgeThatOwesAnswersTakesOnOneConnectionEachTimeThatItHasWorkedOffTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, delay := lateGate(t)
		var admitted atomic.Int32
		var all sync.WaitGroup
		for i := range 30 {
			all.Go(func() {
				if gate.Admit(t.Context(), func() bool { return i%3 != 0 }) == nil {
					admitted.Add(1)
					gate.NewPlace().Leave(backlog())
				}
			})
			synctest.Wait()
		}
		time.Sleep(10 * time.Second)
		if got := admitted.Load(); got != 3 {
			t.Errorf("it took on %d connections while the farm worked off its queues three times", got)
		}
		delay.Store(0)
		all.Wait()
		if got := admitted.Load(); got != 10 || !gate.TryAdmit() {
			t.Errorf("it took on %d connections, of 10 whose gateways stayed, and is open: %t", got, gate.TryAdmit())
		}
	})
}

func TestAnEdgeThatOwedAnswersLongAgoKeepsNobodyWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, delay := lateGate(t)
		delay.Store(0)
		began := time.Now()
		if must(t, gate.Admit(t.Context(), nil)); time.Since(began) > 0 || !gate.TryAdmit() {
			t.Errorf("the connection waited for %v", time.Since(began))
		}
	})
}

func TestLiveGatewaysFollowOneAnotherIntoAnEdgeThatOwesAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, delay := lateGate(t)
		began := time.Now()
		var all sync.WaitGroup
		for range 30 {
			all.Go(func() {
				must(t, gate.Admit(t.Context(), nil))
				gate.NewPlace().Leave(log.Entry{Span: sample.Span{From: sample.Now() - sample.Second, To: sample.Now()}})
			})
		}
		gate.NewPlace().Leave(backlog())
		all.Wait()
		if took := time.Since(began); took > time.Duration(delay.Load()) {
			t.Errorf("the last came in after %v", took)
		}
	})
}
