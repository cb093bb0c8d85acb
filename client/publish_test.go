package client

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	bearingTemp, oilTemp sample.KindID = 0, 1
	tenth                              = 100 * time.Millisecond
)

// probe is a gateway that sends one sensor, whose values count up from 0.
type probe struct {
	*testing.T
	*Publisher
	site *ingesttest.Site
	oil  SensorSet
	sent int
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func withProbe(t *testing.T, options PublishOptions, story func(*probe)) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.Reference(1, 3)
		cat.Kinds[2].OnChange = true
		p := &probe{T: t, site: ingesttest.NewFarm(t, cat).Serve(3)}
		options.Edges, options.Turbine, options.Log = p.site.Addrs, 1, slog.New(slog.DiscardHandler)
		options.Dial = p.site.Dial
		var err error
		p.Publisher, err = Publish(t.Context(), options)
		must(t, err)
		defer func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_ = p.Close(ctx)
		}()
		p.oil, err = p.Sensors("Gear_Oil_Temp")
		must(t, err)
		story(p)
	})
}

func (p *probe) send(d time.Duration) {
	for range d / tenth {
		time.Sleep(tenth)
		now := p.clock.read()
		must(p.T, errors.Join(p.Add(p.oil, now, float64(p.sent)), p.Flush(now)))
		p.sent++
	}
}

// expectAll checks that the farm has every sample from a number on.
func (p *probe) expectAll(from int) {
	p.Helper()
	time.Sleep(tenth / 2)
	points := p.site.Points(1, oilTemp, 0)
	if len(points) != p.sent-from {
		p.Fatalf("the farm has %d samples, want %d", len(points), p.sent-from)
	}
	for i, point := range points {
		if point.Seq != uint64(from+i) || point.Value != float64(from+i) {
			p.Fatalf("sample %d is %+v", from+i, point)
		}
	}
}

func (p *probe) declaredDrop() bool {
	return slices.ContainsFunc(p.site.Entries(1), func(b log.Entry) bool { return b.Before == records.SourceDropped })
}

func TestPublisherLeavesAFailedEdgeWithinASecond(t *testing.T) {
	for name, fail := range map[string]func(*ingesttest.Site, string){
		"killed":    func(s *ingesttest.Site, edge string) { s.Hosts[edge].Close() },
		"paused":    func(s *ingesttest.Site, edge string) { s.Hosts[edge].Pause(true) },
		"unhealthy": func(s *ingesttest.Site, edge string) { s.Edges[edge].Unhealthy.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			withProbe(t, PublishOptions{}, func(p *probe) {
				p.send(time.Second)
				first := p.Status().Edge
				fail(p.site, first)
				p.send(time.Second)
				p.expectAll(0)
				if now := p.Status().Edge; now == first || now == "" {
					p.Errorf("it is on %q, after %s failed", now, first)
				}
			})
		})
	}
}

// The freeze comes before, during and after a search for a healthy edge.
func TestPublisherLeavesAFrozenEdgeAsSoonWhenNoneIsHealthy(t *testing.T) {
	for unhealthyFor := tenth; unhealthyFor <= 18*tenth; unhealthyFor += tenth {
		withProbe(t, PublishOptions{}, func(p *probe) {
			p.send(time.Second)
			first := p.Status().Edge
			for _, edge := range p.site.Edges {
				edge.Unhealthy.Store(true)
			}
			p.send(unhealthyFor)
			p.site.Hosts[first].Pause(true)
			p.send(time.Second)
			if now := p.Status().Edge; now == first || now == "" {
				p.Fatalf("it is on %q, a second after %s froze with no healthy edge for %v", now, first, unhealthyFor)
			}
			p.expectAll(0)
		})
	}
}

func TestPublisherStaysWhenEveryEdgeIsUnhealthy(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		p.site.HoldAcks(true)
		for _, edge := range p.site.Edges {
			edge.Unhealthy.Store(true)
		}
		p.send(20 * time.Second)
		p.expectAll(0)
		if p.site.Opens() != 1 {
			p.Errorf("it opened %d sessions", p.site.Opens())
		}
	})
}

// An edge that is alone acknowledges nothing. A gateway that had to start again would never get as far as its live samples.
func TestPublisherIsHeardHoweverMuchIsUnacknowledged(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		p.site.HoldAcks(true)
		for _, edge := range p.site.Edges {
			edge.Unhealthy.Store(true)
		}
		megabyte := make([]float32, 250_000)
		for range 70 {
			start := time.Now()
			time.Sleep(time.Second)
			must(p.T, errors.Join(p.AddTable(p.oil, start.Add(time.Millisecond), time.Microsecond, megabyte), p.Flush(time.Now())))
		}
		time.Sleep(tenth)
		if heard := len(p.site.Entries(1)); heard != 70 || p.site.Opens() != 1 {
			p.Fatalf("the edge has had %d batches of 70, in %d sessions", heard, p.site.Opens())
		}
		p.site.HoldAcks(false)
		time.Sleep(2 * time.Second)
		if s := p.Status(); s.Acknowledged != s.Flushed || len(p.site.Entries(1)) != 140 {
			p.Errorf("it has not sent all again: %+v", s)
		}
	})
}

func TestPublisherMovesSlowlyWhenNothingIsAcknowledged(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		p.send(time.Second)
		p.site.HoldAcks(true)
		p.send(2500 * time.Millisecond)
		early := p.site.Opens()
		p.send(30 * time.Second)
		if early != 1 || p.site.Opens() != 4 {
			p.Errorf("%d sessions after 2.5 s and %d after 32.5 s, want 1 and 4", early, p.site.Opens())
		}
		p.site.HoldAcks(false)
		p.send(time.Minute + time.Second)
		p.expectAll(0)
		if s := p.Status(); s.Edge != p.link.order[0] || s.Flushed.Sub(s.Acknowledged) > 3*tenth {
			p.Errorf("it has not come home and caught up: %+v", s)
		}
	})
}

func TestPublisherResendsTwoMinutesToAFarmThatLostThem(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		p.send(3 * time.Minute)
		p.site.LoseDisks()
		p.site.Hosts[p.Status().Edge].Close()
		p.send(time.Second)
		p.expectAll(599)
		if p.declaredDrop() {
			p.Error("it says that it dropped data, but all was acknowledged")
		}
	})
}

func TestPublisherRefillsWhatTheFarmLostAroundASilence(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		start := sample.Now()
		p.send(10 * time.Second)
		time.Sleep(5 * time.Second)
		must(p.T, p.Resume(p.clock.read()))
		p.send(10 * time.Second)
		p.site.Lose(sample.Span{From: start + 2*sample.Second, To: start + 20*sample.Second})
		p.send(time.Second)
		p.expectAll(0)

		var unsent sample.Spans
		for _, e := range p.site.Entries(1) {
			if e.Flags&log.Unsent != 0 {
				unsent = unsent.Add(e.Span)
			} else if e.Arrived-e.Span.From > 2*sample.Second {
				p.Errorf("%v would count as late", e.Span)
			}
		}
		if want := (sample.Spans{{From: start + 10*sample.Second, To: start + 15*sample.Second}}); !slices.Equal(unsent, want) {
			p.Errorf("it vouched for %v, want %v", unsent, want)
		}
	})
}

func TestPublisherSendsWhatLiesBeforeTheFarmsPosition(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		// Before it rebooted, the gateway's clock was fast.
		options := p.link.PublishOptions
		options.Clock = func() time.Time { return time.Now().Add(1900 * time.Millisecond) }
		earlier, err := Publish(p.Context(), options)
		must(p.T, err)
		must(p.T, errors.Join(earlier.Flush(options.Clock()), earlier.Close(p.Context())))

		p.site.Hosts[p.Status().Edge].Close() // So that it asks for the position.
		p.send(3 * time.Second)
		p.expectAll(0)
	})
}

func TestPublisherDropsOnlyPastItsBudgetAndSaysSo(t *testing.T) {
	for budget, drops := range map[int]bool{0: false, 1: true} {
		withProbe(t, PublishOptions{BufferBytes: budget}, func(p *probe) {
			pause := func(paused bool) {
				for _, host := range p.site.Hosts {
					host.Pause(paused)
				}
			}
			pause(true)
			p.send(3 * time.Minute)
			p.site.LoseDisks()
			p.site.Hosts[p.link.order[0]].Close()
			pause(false)
			p.send(5 * time.Second)
			if p.declaredDrop() != drops || (p.Status().DroppedBatches > 0) != drops {
				p.Errorf("with a budget of %d: declared %v, %+v", budget, p.declaredDrop(), p.Status())
			}
			if !drops {
				p.expectAll(0)
			}
		})
	}
}

func TestPublisherKeepsFarmTimeRisingUnderADriftingClock(t *testing.T) {
	var start time.Time
	fast := func() time.Time {
		if start.IsZero() {
			start = time.Now()
		}
		return time.Now().Add(time.Since(start) / 100)
	}
	withProbe(t, PublishOptions{Clock: fast}, func(p *probe) {
		p.send(150 * time.Second)
		if offset := p.Status().Offset; offset != 0 {
			p.Errorf("a clock 1.5 s fast has an offset of %v", offset)
		}
		p.send(100 * time.Second)
		p.expectAll(0)
		if ahead := time.Until(p.Status().Flushed); ahead < 0 || ahead > time.Second {
			p.Errorf("farm time is %v ahead", ahead)
		}
	})
}

func TestPublisherSendsSinglesTablesLossAndQuality(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		all, err1 := p.Sensors("gearbox bearing temp")
		third, err2 := p.Sensors("Gear_Bear_Temp_3")
		at := func(ms int) time.Time { return time.Now().Add(time.Duration(ms-1000) * time.Millisecond) }
		must(p.T, errors.Join(err1, err2,
			p.AddTable(all, at(0), time.Millisecond, []float32{0, 0, 1, 0, 0, 0, 0, 0, 2, 0, 0, 0}),
			p.Add(third, at(5), 0.1),
			p.AddWithQuality(third, at(12), BadSample, math.Inf(1))))
		p.Lose(third, 10)
		must(p.T, errors.Join(p.AddTable(all, at(20), time.Second, []float32{0, 0, 5, 0, 0, 0}), p.Add(third, at(200), 6), p.Flush(at(100))))
		if err := p.Add(p.oil, at(50), 1); !errors.Is(err, ErrLateSample) {
			p.Errorf("a sample from before the flush: %v", err)
		}
		if err := p.Add(third, at(9000), 1); !errors.Is(err, ErrFutureSample) {
			p.Errorf("a sample from the future: %v", err)
		}
		must(p.T, errors.Join(p.Add(third, at(300), 7), p.Close(p.Context())))

		type got struct {
			seq     uint64
			value   float64
			quality sample.Quality
		}
		var points []got
		for _, point := range p.site.Points(1, bearingTemp, 2) {
			points = append(points, got{point.Seq, point.Value, point.Quality})
		}
		want := []got{{0, 1, 0}, {1, 2, 0}, {2, 0.1, 0}, {3, math.Inf(1), sample.Bad}, {14, 5, 0}, {15, 6, 0}, {17, 7, 0}}
		if !slices.Equal(points, want) {
			p.Errorf("got %v, want %v", points, want)
		}
	})
}

func TestPublisherRestatesReportOnChangeSensors(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		pressure, err := p.Sensors("gearbox oil pressure")
		at := time.Now()
		must(p.T, errors.Join(err, p.Add(pressure, at, 3)))
		p.send(3500 * time.Millisecond)
		points := p.site.Points(1, 2, 0)
		for i, point := range points {
			if point.Seq != 0 || point.Value != 3 || point.Time-point.Offset != sample.At(at) || (point.Quality == sample.Restated) != (i > 0) {
				p.Errorf("row %d is %+v", i, point)
			}
		}
		if len(points) != 4 {
			p.Errorf("%d rows in 3.5 s", len(points))
		}
	})
}

func TestPublisherSplitsAFlushThatIsOverTheLimit(t *testing.T) {
	withProbe(t, PublishOptions{}, func(p *probe) {
		values := make([]float32, 1_100_000)
		for p.sent = 0; p.sent < len(values); p.sent++ {
			values[p.sent] = float32(p.sent)
		}
		must(p.T, errors.Join(p.AddTable(p.oil, time.Now().Add(-2*time.Second), time.Microsecond, values), p.Close(p.Context())))
		p.expectAll(0)
	})
}

func TestPublishSaysWhyItIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := ingesttest.NewFarm(t, catalog.Reference(1, 3)).Serve(2)
		_, err := Publish(t.Context(), PublishOptions{Edges: site.Addrs, Dial: site.Dial, Turbine: 4})
		if err == nil || !strings.Contains(err.Error(), "no turbine 4") {
			t.Errorf("got %v", err)
		}
	})
}

func TestTurbinesSpreadOverTheEdges(t *testing.T) {
	var edges []string
	for _, c := range "abcdefghij" {
		edges = append(edges, net.JoinHostPort(string(c), "7001"))
	}
	firsts, seconds := map[string]int{}, map[string]bool{}
	for turbine := 1; turbine <= 90; turbine++ {
		order := spread(edges, "", turbine)
		if firsts[order[0]]++; order[0] == edges[0] {
			seconds[order[1]] = true
		}
	}
	if len(firsts) != 10 || firsts[edges[3]] != 9 || len(seconds) < 4 {
		t.Errorf("first choices %v; one edge's turbines fall back on %v", firsts, seconds)
	}
}

func TestOneEdgesWrongClockMisleadsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := ingesttest.NewFarm(t, catalog.Reference(1, 3)).Serve(2)
		edges := append([]string{"a-wrong-one"}, site.Addrs...) // Turbine 3's first choice.
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != edges[0] {
				return site.Dial(ctx, addr)
			}
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				_, _, _ = (&batchproto.Reader{From: far}).Next()
				_, _ = far.Write(batchproto.AppendJSON(nil, batchproto.TypeWelcome, batchproto.Welcome{Clock: sample.Now() - sample.Hour, Healthy: true}))
			}()
			return near, nil
		}
		fast := func() time.Time { return time.Now().Add(time.Minute) }
		p, err := Publish(t.Context(), PublishOptions{Edges: edges, Dial: dial, Turbine: 3, Clock: fast, Log: slog.New(slog.DiscardHandler)})
		must(t, err)
		must(t, errors.Join(p.Flush(fast()), p.Close(t.Context())))
		if offset := p.Status().Offset; offset != -time.Minute {
			t.Errorf("the offset is %v", offset)
		}
	})
}
