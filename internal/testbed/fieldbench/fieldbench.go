// Package fieldbench measures what the field protocols cost real edges. It starts a
// farm with the gearbox rule, sends it simulated turbines' signals from this process, and
// reads the edges' CPU time. A run fails if an edge refuses any sample.
package fieldbench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Options describe a run.
type Options struct {
	Format          string // A key of Formats, or one of Direct.
	Seed            uint64
	Edges, Turbines int
	Batch           time.Duration // The span of each message.
	WarmUp, Length  time.Duration
}

// Figures are what a run measured after its warm-up.
type Figures struct {
	Format        string  `json:"format"`
	Seed          uint64  `json:"seed"`
	SamplesPerS   float64 `json:"samples_per_s"`
	SamplesPerCPU float64 `json:"edge_samples_per_cpu_s"`
	PeakRSS       uint64  `json:"edge_peak_rss_mb"`
	// Lag is the longest time from the end of a message's span to its acknowledgement.
	Lag float64 `json:"gateway_lag_max_s"`
}

// Run plays the options on a cluster in an empty folder, whose nodes are the program.
func Run(ctx context.Context, o Options, dir, program string) (*Figures, error) {
	format, ok := Formats[o.Format]
	if !ok && !slices.Contains(Direct, o.Format) {
		return nil, fmt.Errorf("there is no format called %q", o.Format)
	}
	if o.Batch < 10*time.Millisecond || o.Length < 2*time.Second {
		return nil, errors.New("a message must span 10 ms or more, and a run last 2 s or more")
	}
	fleet := launch.Default()
	fleet.Seed, fleet.Edges, fleet.Turbines, fleet.Link.Off = o.Seed, o.Edges, o.Turbines, true
	model, err := sim.New(o.Seed, fleet.Catalog())
	if err != nil {
		return nil, err
	}
	layout, err := launch.Prepare(dir, fleet)
	if err != nil {
		return nil, err
	}
	defer layout.Release()
	if !ok {
		return runDirect(ctx, o, model, layout, program)
	}
	addrs, err := openPorts(layout, format.mqtt)
	if err != nil {
		return nil, err
	}
	creds, err := trust.Load(layout.Path(layout.Find(launch.Generator, 1)[0], "data"))
	if err != nil {
		return nil, err
	}
	cluster, err := launch.Start(ctx, layout, program, "")
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	if err := setUp(cluster.Context(), layout); err != nil {
		return nil, err
	}

	began := sample.Now() + sample.Time(o.WarmUp)
	log := &ackLog{measured: sample.Span{From: began, To: began + sample.Time(o.Length)}}
	gateways, ctx := errgroup.WithContext(cluster.Context())
	for id := 1; id <= o.Turbines; id++ {
		g := &gateway{Turbine: model.Turbine(1, id), catalog: model.Catalog(), format: format}
		gateways.Go(func() error { return g.run(ctx, addrs[id%len(addrs)], creds.ClientConfig(), sample.Time(o.Batch), log) })
	}
	if err := gateways.Wait(); err != nil {
		return nil, err
	}
	return log.figures(o, layout)
}

// openPorts gives each edge a port for one protocol, and returns their addresses.
func openPorts(layout *launch.Layout, mqtt bool) (addrs []string, err error) {
	for _, n := range layout.Find(launch.Edge, 1) {
		addr, err := layout.TakePort()
		if err != nil {
			return nil, err
		}
		var set settings.Edge
		path := layout.Path(n, "settings.toml")
		if err := settings.Read(path, &set); err != nil {
			return nil, err
		}
		if addrs = append(addrs, addr); mqtt {
			set.MQTT = addr
		} else {
			set.Influx = addr
		}
		if err := settings.Save(path, set); err != nil {
			return nil, err
		}
	}
	return addrs, nil
}

func setUp(ctx context.Context, layout *launch.Layout) error {
	if err := layout.LoadCatalog(ctx); err != nil {
		return err
	}
	hq, err := layout.API(layout.Find(launch.HQ, 0)...)
	if err != nil {
		return err
	}
	defer hq.Close()
	if _, err := hq.AddRule(ctx, api.RuleRequest{Name: "hot gearbox", Text: story.GearboxRule, Confirm: true}); err != nil {
		return err
	}
	if err := layout.AwaitConfig(ctx); err != nil {
		return err
	}
	chans.Sleep(ctx, time.Second) // Until each edge has placed the work.
	return ctx.Err()
}

// ackLog has every acknowledgement of the measured time.
type ackLog struct {
	measured sample.Span

	mu   sync.Mutex
	acks []ack
}

type ack struct {
	at, lag sample.Time
	samples int
}

func (l *ackLog) add(a ack) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acks = append(l.acks, a)
}

// figures counts what was acknowledged between the first and the last reading of the edges.
func (l *ackLog) figures(o Options, layout *launch.Layout) (*Figures, error) {
	readings, err := layout.Readings()
	if err != nil {
		return nil, err
	}
	f := &Figures{Format: o.Format, Seed: o.Seed}
	var cores float64
	var read sample.Span
	for _, n := range layout.Find(launch.Edge, 1) {
		var own []launch.Reading
		for _, r := range readings {
			if r.Node == n.Name && l.measured.Has(sample.At(r.At)) {
				own = append(own, r)
			}
		}
		if len(own) < 2 {
			return nil, fmt.Errorf("%s was not read twice: make the run longer", n.Name)
		}
		first, last := own[0], own[len(own)-1]
		read = sample.Span{From: sample.At(first.At), To: sample.At(last.At)}
		cores, f.PeakRSS = cores+(last.CPU-first.CPU)/read.Len().Seconds(), max(f.PeakRSS, last.PeakRSS>>20)
	}
	for _, a := range l.acks {
		if read.Has(a.at) {
			f.SamplesPerS, f.Lag = f.SamplesPerS+float64(a.samples)/read.Len().Seconds(), max(f.Lag, a.lag.Seconds())
		}
	}
	if cores > 0 {
		f.SamplesPerCPU = f.SamplesPerS / cores
	}
	return f, nil
}
