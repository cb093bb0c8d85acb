package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/controller"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

type simFlags struct {
	data, only, script, start, recording, wiring string
	sensors, listen                              string
	edges, influx, mqtt                          []string
	seed                                         uint64
	farm, turbines                               int
	allFast, stdin, twin                         bool
	history, length                              time.Duration
}

func init() {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "sim --data DIR --edges HOST:PORT,...",
		Short: "Send simulated turbines to a farm",
		Long:  "Send simulated turbines to a farm, and print a log as JSON lines. docs/sim.md describes scripts and the log.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.data, "data", "", "folder with gateway credentials")
	flags.StringSliceVar(&f.edges, "edges", nil, "ingest addresses of the farm's edge machines")
	flags.StringVar(&f.wiring, "wiring", "", "three gateways a turbine: split, on the batch protocol, or site, on three protocols; or none: opcua or modbus")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:4840", "the `address` at which edges read the turbines, for --wiring opcua or modbus")
	flags.StringVar(&f.sensors, "sensors", "", "other sensors than the reference turbine's: dense, with 20 at 1 kHz, or few")
	flags.StringSliceVar(&f.influx, "influx", nil, "the edges' line protocol addresses, for --wiring site")
	flags.StringSliceVar(&f.mqtt, "mqtt", nil, "the edges' MQTT addresses, for --wiring site")
	flags.BoolVar(&f.twin, "twin", false, "each field gateway sends everything to two edges, for --wiring site")
	flags.Uint64Var(&f.seed, "seed", 1, "picks the signals, and which turbines are fast and slow")
	flags.IntVar(&f.farm, "farm", 1, "the farm's number")
	flags.IntVar(&f.turbines, "turbines", 90, "how many turbines the farm has")
	flags.StringVar(&f.only, "only", "", "send only these turbines, such as 1-45,50")
	flags.BoolVar(&f.allFast, "all-100hz", false, "every sensor reports at 100 Hz")
	flags.StringVar(&f.script, "script", "", "file of anomalies and source faults, as JSON lines")
	flags.BoolVar(&f.stdin, "stdin", false, "take more script lines from standard input while running")
	flags.DurationVar(&f.history, "history", 0, "start this far in the past, such as 45s")
	flags.StringVar(&f.start, "start", "", "start at this time, such as 2027-01-05T12:00:00Z")
	flags.DurationVar(&f.length, "for", 0, "stop after this long")
	flags.StringVar(&f.recording, "recording", "", "play this wide CSV file as the one turbine that --only names")
	cmd.MarkFlagsMutuallyExclusive("history", "start")
	cmd.MarkFlagsMutuallyExclusive("recording", "script")
	cmd.MarkFlagsMutuallyExclusive("recording", "stdin")
	cmd.MarkFlagsMutuallyExclusive("recording", "wiring")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	cobra.CheckErr(cmd.MarkFlagRequired("edges"))
	cmd.AddCommand(simServe())
	root.AddCommand(cmd)
}

func (f *simFlags) run(cmd *cobra.Command) error {
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	if f.length > 0 {
		defer time.AfterFunc(f.length, func() { cancel(nil) }).Stop()
	}
	config, err := client.GatewayTLS(f.data)
	if err != nil {
		return err
	}
	out := json.NewEncoder(cmd.OutOrStdout())
	options := sim.Options{
		Farm: f.farm, Influx: f.influx, MQTT: f.mqtt, Twin: f.twin, Start: sample.At(time.Now().Add(-f.history)),
		Publish: client.PublishOptions{Edges: f.edges, TLS: config, Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))},
		Record: func(r sim.Record) {
			if err := out.Encode(r); err != nil {
				cancel(err)
			}
		},
	}
	if f.start != "" {
		start, err := time.Parse(time.RFC3339, f.start)
		if err != nil {
			return fmt.Errorf("--start needs a time such as 2027-01-05T12:00:00Z, not %q", f.start)
		}
		options.Start = sample.At(start)
	}
	if options.Turbines, err = sim.ParseTurbines(f.only, f.turbines); err != nil {
		return err
	}
	if f.recording != "" {
		return f.play(ctx, options, out)
	}
	if options.Model, err = f.model(options.Start); err != nil {
		return err
	}
	if wiring := options.Model.Wiring(); wiring.IsRead() {
		if err := (controller.Controller{Wiring: wiring, Folder: f.data}).Serve(ctx, f.listen, options.Model, f.farm); err != nil {
			return err
		}
	}
	gateways, err := sim.NewGateways(options)
	if err != nil {
		return err
	}
	if f.stdin {
		go func() {
			// The log reports an event that is refused.
			err := sim.ReadScript(cmd.InOrStdin(), func(e sim.Event) error { _, _ = gateways.Add(e); return nil })
			if err != nil {
				cancel(err)
			}
		}()
	}
	// Nearly all of the heap is two minutes of batches, which have no pointers to trace.
	debug.SetGCPercent(25)
	if err := gateways.Run(ctx); err != nil {
		return err
	}
	if cause := context.Cause(ctx); cmd.Context().Err() == nil && !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

func (f *simFlags) play(ctx context.Context, options sim.Options, out *json.Encoder) error {
	if len(options.Turbines) != 1 {
		return errors.New("--recording needs one turbine, such as --only 17")
	}
	file, err := os.Open(f.recording)
	if err != nil {
		return err
	}
	defer file.Close()
	options.Publish.Turbine = options.Turbines[0]
	p, err := client.Publish(ctx, options.Publish)
	if err != nil {
		return err
	}
	played, err := sim.Play(ctx, p, file, options.Start)
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	if err := errors.Join(err, p.Close(ctx)); err != nil {
		return fmt.Errorf("%s: %w", f.recording, err)
	}
	return out.Encode(played)
}

func (f *simFlags) model(start sample.Time) (*sim.Model, error) {
	if f.farm < 1 || f.turbines < 1 {
		return nil, errors.New("--farm and --turbines count from 1")
	}
	shape := sim.Shape{
		Seed: f.seed, Turbines: slices.Repeat([]int{f.turbines}, f.farm), AllFast: f.allFast, Sensors: sim.Sensors(f.sensors), Wiring: sim.Wiring(f.wiring),
	}
	if err := errors.Join(shape.Wiring.Check(), shape.Sensors.Check()); err != nil {
		return nil, err
	}
	model, err := sim.New(f.seed, shape.Catalog())
	if err != nil {
		return nil, err
	}
	model.Wire(shape.Wiring, start)
	if f.script == "" {
		return model, nil
	}
	file, err := os.Open(f.script)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return model, sim.ReadScript(file, func(e sim.Event) error {
		if e.Farm > 0 && e.Farm != f.farm {
			return nil // One script serves the whole fleet.
		}
		return model.Add(e)
	})
}
