package ingest_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Field gateways send half a second at a time, and wait for its answer. Two of them have ten times the samples.
func TestFastTurbinesCatchUpWithTheRest(t *testing.T) {
	const outage, message, answer, perByte = sample.Minute, sample.Second / 2, 30 * time.Millisecond, 50 * time.Nanosecond
	synctest.Test(t, func(t *testing.T) {
		processor := make(chan struct{}, 1)
		work := func(d time.Duration) {
			processor <- struct{}{}
			time.Sleep(d)
			<-processor
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		gate := ingest.NewGate(2, func(ctx context.Context) {
			work(0)
			chans.Sleep(ctx, 50*time.Millisecond)
		})
		go gate.Run(ctx)
		var all sync.WaitGroup
		var load float64
		back := time.Now()
		for turbine := range 30 {
			data := make([]byte, 18_000)
			if turbine < 2 {
				data = make([]byte, 180_000)
			}
			load += (perByte * time.Duration(len(data))).Seconds() / message.Seconds()
			all.Go(func() {
				place := gate.NewPlace()
				for from := sample.At(back) - outage; from < sample.Now()-2*sample.Second && place.Enter(ctx) == nil; from += message {
					work(perByte * time.Duration(len(data)))
					place.Leave(log.Entry{Turbine: turbine, Span: sample.Span{From: from, To: from + message}, Data: data})
					time.Sleep(answer)
				}
			})
		}
		all.Wait()
		took, least := time.Since(back).Seconds(), outage.Seconds()*load/(1-load)
		if t.Logf("it took %.1f s, where the processor needs %.1f", took, least); took > 1.75*least {
			t.Errorf("it took %.1f s, where the processor needs %.1f", took, least)
		}
	})
}

// The processors are idle, but some edge takes 100 ms to say so. One gateway has ten times the samples.
func TestABacklogWaitsForNoOtherEdgeWhileThereIsRoom(t *testing.T) {
	const outage, message, answer = sample.Minute, sample.Second / 2, 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		gate := ingest.NewGate(2, func(ctx context.Context) { chans.Sleep(ctx, 100*time.Millisecond) })
		go gate.Run(t.Context())
		var all sync.WaitGroup
		back := time.Now()
		for turbine, size := range []int{400_000, 40_000, 40_000, 40_000, 40_000, 40_000, 40_000, 40_000, 40_000} {
			all.Go(func() {
				place, data := gate.NewPlace(), make([]byte, size)
				for from := sample.At(back) - outage; from < sample.Now()-2*sample.Second && place.Enter(t.Context()) == nil; from += message {
					place.Leave(log.Entry{Turbine: turbine, Span: sample.Span{From: from, To: from + message}, Data: data})
					time.Sleep(answer)
				}
			})
		}
		all.Wait()
		took, least := time.Since(back), time.Duration(outage/message)*answer
		if t.Logf("it took %v, where the answers need %v", took, least); took > least*3/2 {
			t.Errorf("it took %v, where the answers need %v", took, least)
		}
	})
}

func TestAConnectionThatHangsInItsTurnStopsNoOtherBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := ingest.NewGate(2, func(context.Context) {})
		go gate.Run(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 2 {
			place := gate.NewPlace()
			place.Expect(1 << 20)
			must(t, place.Enter(ctx))
		}
	})
}
