package fieldbench

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/controller"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Direct lists the protocols by which the edges read the turbines themselves. They stand in place of a format.
var Direct = []string{string(sim.OPCUA), string(sim.Modbus)}

// runDirect has no acknowledgements to count. It counts what the turbines make, and fails unless the farm has that.
func runDirect(ctx context.Context, o Options, model *sim.Model, layout *launch.Layout, program string) (*Figures, error) {
	cluster, err := launch.Start(ctx, layout, program, "")
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	ctx, cancel := context.WithCancel(cluster.Context())
	defer cancel()
	host, err := layout.TakePort()
	if err != nil {
		return nil, err
	}
	turbines := controller.Controller{Wiring: sim.Wiring(o.Format), Folder: layout.Path(layout.Find(launch.Generator, 1)[0], "data")}
	if err := turbines.Declare(model.Catalog(), model.Catalog().Farm(1).Turbines, host); err != nil {
		return nil, err
	}
	if err := turbines.Serve(ctx, host, model, 1); err != nil {
		return nil, err
	}
	hq, err := layout.API(layout.Find(launch.HQ, 0)...)
	if err != nil {
		return nil, err
	}
	defer hq.Close()
	if err := hq.WaitReady(ctx); err != nil {
		return nil, err
	}
	if _, err := hq.SetCatalog(ctx, model.Catalog()); err != nil {
		return nil, err
	}
	if err := setUp(ctx, layout); err != nil {
		return nil, err
	}

	began := sample.Now() + sample.Time(o.WarmUp)
	log := &ackLog{measured: sample.Span{From: began, To: began + sample.Time(o.Length)}}
	for end := began + sim.BatchEvery; end <= log.measured.To; end += sim.BatchEvery {
		log.add(ack{at: end, samples: samplesIn(model, o.Turbines, sample.Span{From: end - sim.BatchEvery, To: end})})
	}
	if !chans.Sleep(ctx, time.Duration(log.measured.To-sample.Now())) {
		return nil, context.Cause(ctx)
	}
	figures, err := log.figures(o, layout)
	if err != nil {
		return nil, err
	}
	if figures.Lag, err = longestDelay(ctx, hq, o.Turbines); err != nil {
		return nil, err
	}
	return figures, checkWhole(ctx, hq, log.measured)
}

func samplesIn(model *sim.Model, turbines int, span sample.Span) (count int) {
	for id := 1; id <= turbines; id++ {
		count += model.Turbine(1, id).SamplesIn(span)
	}
	return count
}

// longestDelay goes by the last samples of up to ten turbines.
func longestDelay(ctx context.Context, hq *client.API, turbines int) (seconds float64, _ error) {
	for id := 1; id <= turbines; id += (turbines + 9) / 10 {
		got, err := hq.Reception(ctx, 1, strconv.Itoa(id))
		if err != nil {
			return 0, err
		}
		for _, s := range got.Sensors {
			if s.Delay == nil {
				return 0, fmt.Errorf("the farm does not hear %s of turbine %d", s.Name, id)
			}
			seconds = max(seconds, *s.Delay)
		}
	}
	return seconds, nil
}

// checkWhole saves every turbine's power through a span. That comes in the same messages as all its other sensors.
func checkWhole(ctx context.Context, hq *client.API, span sample.Span) error {
	order, err := hq.TakeSnapshot(ctx, api.SnapshotRequest{Sensors: "power", At: api.Time(span.To), BeforeSeconds: new(span.Len().Seconds()), AfterSeconds: new(0.0)})
	var picture api.Picture
	for tries := 0; err == nil && tries < 60 && chans.Sleep(ctx, 500*time.Millisecond); tries++ {
		if picture, err = hq.Picture(ctx, order.Alert.ID, 0); picture.Alert.State == api.Complete {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("the farm lacks samples of the measured time, such as %+v", picture.Missing[:min(1, len(picture.Missing))])
}
