package ingest_test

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

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const (
	gateways = 30
	tenth    = 100 * time.Millisecond
	// Each gateway's batch has so many rows of 16 sensors: about 10 kB.
	batchRows = 150
)

// loaded is one edge whose gateways use the Go client, and take some share of its processors.
type loaded struct {
	*ingesttest.Busy
	farm       *ingesttest.Farm
	publishers []*client.Publisher
	cutOff     atomic.Int32 // The turbines up to this one are.
}

func underLoad(t *testing.T, percent int, play func(t *testing.T, l *loaded)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		l := &loaded{
			Busy: ingesttest.NewBusy(t, tenth*time.Duration(percent)/100/gateways, 0), farm: ingesttest.NewFarm(t, catalog.Reference(1, gateways)),
		}
		world, anyone := memnet.New(1), func(trust.Identity) bool { return true }
		edge := world.Host("edge", trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge"})
		host := world.Host("gateway", trust.Identity{Role: trust.Gateway, Farm: 1, Name: "gateway"})
		quiet, listener := slog.New(slog.DiscardHandler), edge.Listen("ingest", anyone)
		work.Go(func() {
			options := ingest.Options{Farm: 1, Counters: new(ingest.Counters), Log: quiet, Gate: l.Gate}
			ingest.Serve(ctx, listener, l.Behind(&ingesttest.Edge{Farm: l.farm}), options)
		})
		for turbine := 1; turbine <= gateways; turbine++ {
			dial := func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := host.Dial(ctx, addr, "ingest", anyone)
				return cuttable{conn, func() bool { return turbine <= int(l.cutOff.Load()) }}, err
			}
			p, err := client.Publish(ctx, client.PublishOptions{Edges: []string{"edge"}, Turbine: turbine, Dial: dial, Log: quiet})
			if err != nil {
				t.Fatal(err)
			}
			l.publishers = append(l.publishers, p)
			work.Go(func() { keepSending(ctx, t, p) })
		}
		play(t, l)
	})
}

type cuttable struct {
	net.Conn
	isCut func() bool
}

func (c cuttable) Write(p []byte) (int, error) {
	if c.isCut() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func keepSending(ctx context.Context, t *testing.T, p *client.Publisher) {
	defer p.Close(ctx)
	sensors, err := p.Sensors("gearbox vibration")
	values := make([]float32, batchRows*sensors.Count)
	for err == nil && chans.Sleep(ctx, tenth) {
		now, step := time.Now(), tenth/batchRows
		err = errors.Join(p.AddTable(sensors, now.Add(step-tenth), step, values), p.Flush(now))
	}
	if err != nil {
		t.Error(err)
	}
}

// lag returns how far the slowest of some gateways is behind.
func lag(publishers []*client.Publisher) (most time.Duration) {
	for _, p := range publishers {
		most = max(most, time.Since(p.Status().Acknowledged))
	}
	return most
}

func TestBacklogsGetTheSpareCapacityAndNoMore(t *testing.T) {
	const cut, outage = 20, 10 * time.Second
	for _, percent := range []int{50, 70, 90} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			underLoad(t, percent, func(t *testing.T, l *loaded) {
				time.Sleep(time.Second)
				l.cutOff.Store(cut)
				time.Sleep(outage)
				l.cutOff.Store(0)
				back, bystanders := time.Now(), time.Duration(0)
				least := (outage + time.Second) * cut / gateways * time.Duration(percent) / time.Duration(100-percent)
				for ; lag(l.publishers) > time.Second && time.Since(back) < 2*least; time.Sleep(tenth) {
					bystanders = max(bystanders, lag(l.publishers[cut:]))
				}
				took, tally := time.Since(back), l.Tally()
				t.Logf("caught up in %v, where the spare capacity needs %v; %+v; the others were %v behind", took, least, tally, bystanders)
				if took > least*11/10+2*time.Second {
					t.Errorf("it took %v to catch up, where the spare capacity needs %v", took, least)
				}
				if tally.LiveWait > 5*tenth || bystanders > time.Second {
					t.Errorf("a live batch waited %v, and a live gateway fell %v behind", tally.LiveWait, bystanders)
				}
				if moves := l.farm.Opens() - gateways - cut; moves > 0 {
					t.Errorf("gateways gave up %d times", moves)
				}
			})
		})
	}
}

// The fastest turbines are the last to catch up, and then have the gate to themselves.
func TestAFewBacklogsShareAWholeHelping(t *testing.T) {
	underLoad(t, 20, func(t *testing.T, l *loaded) {
		const cut, outage, limit = 2, 10 * time.Second, 5 * time.Second
		l.RoundTrip.Store(int64(3 * tenth / 2))
		time.Sleep(time.Second)
		l.cutOff.Store(cut)
		time.Sleep(outage)
		l.cutOff.Store(0)
		back := time.Now()
		for lag(l.publishers) > time.Second && time.Since(back) < time.Minute {
			time.Sleep(tenth)
		}
		took, tally := time.Since(back), l.Tally()
		if t.Logf("caught up in %v; %+v", took, tally); took > limit || tally.LiveWait > tenth {
			t.Errorf("it took %v to catch up, and a live batch waited %v", took, tally.LiveWait)
		}
	})
}

func TestBeyondItsCapacityAnEdgeWorksOnAtThatAndSaysSo(t *testing.T) {
	const length = 10 * time.Second
	for _, percent := range []int{120, 300} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			underLoad(t, percent, func(t *testing.T, l *loaded) {
				time.Sleep(2 * length) // It takes live batches until their answers are 2 s late, and then works those off.
				l.Tally()
				for range 3 {
					time.Sleep(length)
					tally := l.Tally()
					if t.Logf("%+v", tally); tally.Work < length*9/10 || tally.Queued > time.Second {
						t.Errorf("in %v it was given %v of work, and up to %v waited", length, tally.Work, tally.Queued)
					}
				}
				if moves := l.farm.Opens() - gateways; moves > 0 {
					t.Errorf("gateways gave up %d times", moves)
				}
				behind := l.Gate.Behind()
				for i := range l.publishers {
					if lag := lag(l.publishers[i : i+1]); lag > 4*time.Second && behind[i+1].From == 0 {
						t.Errorf("turbine %d is %v behind, and the edge does not say so", i+1, lag)
					}
				}
			})
		})
	}
}

// The gateways make more than the least room in each round trip.
func TestAFarmThatIsSlowToAnswerStillCatchesUp(t *testing.T) {
	underLoad(t, 40, func(t *testing.T, l *loaded) {
		l.RoundTrip.Store(int64(3 * tenth / 2))
		time.Sleep(time.Second)
		l.cutOff.Store(gateways)
		time.Sleep(5 * time.Second)
		l.cutOff.Store(0)
		time.Sleep(15 * time.Second)
		behind, tally := lag(l.publishers), l.Tally()
		if t.Logf("%+v", tally); behind > time.Second || tally.LiveWait > 5*tenth {
			t.Errorf("a gateway is %v behind, and a live batch waited %v", behind, tally.LiveWait)
		}
	})
}
