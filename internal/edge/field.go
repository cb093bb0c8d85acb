package edge

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/influx"
	"github.com/windsnap/windsnap/internal/edge/ingest/mqtt"
)

// startField starts the readers of turbines, and the servers for line protocol and MQTT that the settings name.
func (e *Edge) startField(ctx context.Context) error {
	set := e.opts.Settings
	gateways := &gateways{farm: set.Farm, config: e.configInForce}
	inputs := field.New(field.Options{
		Farm: set.Farm, Sink: sink{e}, Token: gateways.ofToken, Gateway: gateways.record, Credentials: e.opts.Creds, Counters: &e.counters, Log: e.opts.Log, Gate: e.gate,
		Outdated:  e.hasMissedAnImport,
		Stalls:    &e.stalls,
		SlowSince: e.slowSince,
		Dropped:   func() catalog.Dropped { return e.table.Load().Dropped },
		Former:    sink{e}.Former,
	})
	e.inputs, e.readers.Inputs = inputs, inputs
	e.parked.Store(inputs)
	e.work.Go(func() { e.runNotes(ctx) })
	e.work.Go(func() { e.readers.Run(ctx) })
	for _, server := range []struct {
		setting, addr string
		listen        func(network, addr string) (net.Listener, error)
		serve         func(context.Context, net.Listener, *tls.Config, *field.Inputs)
	}{{"influx", set.Influx, net.Listen, influx.Serve}, {"mqtt", set.MQTT, mqtt.Listen, mqtt.Serve}} {
		if server.addr == "" || e.opts.Creds == nil { // Without those, the caller serves Inputs on its own network.
			continue
		}
		l, err := server.listen("tcp", server.addr)
		if err != nil {
			return fmt.Errorf("%s: %w", server.setting, err)
		}
		e.work.Go(func() { server.serve(ctx, l, field.TLS(e.opts.Creds), inputs) })
	}
	return nil
}

// Inputs returns what a field protocol's server writes to.
func (e *Edge) Inputs() *field.Inputs { return e.inputs }
