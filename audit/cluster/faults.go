package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// mends has the console's verb that ends each fault.
var mends = map[string]string{
	record.Kill: "restart", record.Wipe: "restart", record.Pause: "resume", record.CutOff: "reconnect", record.LinkDown: "link-up",
}

// Suffer waits for a fault's From, applies it, and mends it at its To. It returns the fault
// with the times at which those really happened.
func (c *Cluster) Suffer(ctx context.Context, f record.Fault) (record.Fault, error) {
	if err := record.SleepUntil(ctx, f.From); err != nil {
		return f, err
	}
	f.From = record.Now()
	var err error
	switch f.Type {
	case record.Starve:
		err = c.starve(ctx, f)
	case record.SlowDisk:
		err = c.inject(ctx, f, api.Fault{Type: api.FaultSlowDisk, DelaySeconds: 0.2})
	case record.NoMarkers:
		err = c.inject(ctx, f, api.Fault{Type: api.FaultSuppressMarkers, Turbine: f.Turbine, Component: f.Component})
		return f, err // The edges end it, no sooner than planned.
	default:
		err = c.interrupt(ctx, f)
	}
	if f.To != 0 {
		f.To = record.Now()
	}
	return f, err
}

func (c *Cluster) interrupt(ctx context.Context, f record.Fault) error {
	subjects := f.Machines
	if f.Type == record.LinkDown {
		subjects = []string{"1"}
	}
	verb := f.Type
	if f.Power {
		verb = "power-off"
	}
	err := c.Do(verb, subjects...)
	if err != nil || f.To == 0 {
		return err
	}
	if err := record.SleepUntil(ctx, f.To); err != nil {
		return err
	}
	return c.Do(mends[f.Type], subjects...)
}

// starve lets the machines run for 300 ms of each second.
func (c *Cluster) starve(ctx context.Context, f record.Fault) error {
	for record.Now() < f.To && ctx.Err() == nil {
		frozen := c.Do("pause", f.Machines...)
		time.Sleep(700 * time.Millisecond)
		if err := errors.Join(frozen, c.Do("resume", f.Machines...)); err != nil {
			return err
		}
		time.Sleep(300 * time.Millisecond)
	}
	return ctx.Err()
}

// inject gives the edges a fault that they take through their API.
func (c *Cluster) inject(ctx context.Context, f record.Fault, fault api.Fault) error {
	fault.Seconds = (f.To - f.From).Seconds()
	for _, edge := range c.Edges {
		if !slices.Contains(f.Machines, edge.Name) {
			continue
		}
		if err := edge.API.Inject(ctx, fault); err != nil {
			return fmt.Errorf("give %s the fault %s: %w", edge.Name, f.Type, err)
		}
	}
	return record.SleepUntil(ctx, f.To)
}
