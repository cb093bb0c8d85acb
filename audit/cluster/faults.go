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
	case record.Crawl:
		err = c.crawl(ctx, f)
	case record.NewSettings:
		err = c.changeSettings(ctx)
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

func (c *Cluster) crawl(ctx context.Context, f record.Fault) error {
	for _, name := range f.Machines {
		if err := c.Do("crawl", fmt.Sprint(name, " ", f.Cores)); err != nil {
			return err
		}
	}
	if err := record.SleepUntil(ctx, f.To); err != nil {
		return err
	}
	return c.Do("end-crawl", f.Machines...)
}

func (c *Cluster) changeSettings(ctx context.Context) error {
	hq, err := c.Client(c.HQ...)
	if err != nil {
		return err
	}
	return Persist(ctx, func() error {
		_, err := hq.SetFarmSettings(ctx, 1, api.SettingsRequest{Text: new("outbox_mb = 13000\n")})
		return err
	})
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

// Persist repeats a step until it works, for up to a minute.
func Persist(ctx context.Context, step func() error) error {
	deadline := record.Now() + 60*record.Second
	err := step()
	for err != nil && record.Now() < deadline && record.Sleep(ctx, 2*record.Tick) {
		err = step()
	}
	return err
}
