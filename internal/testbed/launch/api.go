package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// patience bounds each step of starting. It allows for a busy machine with two cores.
const patience = 3 * time.Minute

// Profile returns how the first admin reaches some nodes of one group.
func (l *Layout) Profile(nodes ...*Node) client.Profile {
	p := client.Profile{TokenFile: l.TokenFile(), CAFile: l.AuthorityFile()}
	for _, n := range nodes {
		p.Addresses = append(p.Addresses, n.URL())
	}
	return p
}

// API returns a client of some nodes of one group, signed in as the first admin.
func (l *Layout) API(nodes ...*Node) (*client.API, error) {
	options, err := l.Profile(nodes...).Options()
	if err != nil {
		return nil, err
	}
	return client.NewAPI(options)
}

func (l *Layout) token() (string, error) {
	text, err := os.ReadFile(l.TokenFile())
	return strings.TrimSpace(string(text)), err
}

// await calls ready until it gives no error. If patience runs out, it returns the last one.
func await(ctx context.Context, what string, ready func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := ready(limited)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-limited.Done():
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return fmt.Errorf("waited %v for %s: %w", patience, what, err)
		}
	}
}

// LoadCatalog waits for headquarters, and gives it the fleet's catalogue unless it has one.
func (l *Layout) LoadCatalog(ctx context.Context) error {
	cat, err := l.catalog()
	if err != nil {
		return err
	}
	hq, err := l.API(l.Find(HQ, 0)...)
	if err != nil {
		return err
	}
	defer hq.Close()
	return await(ctx, "headquarters to take the catalogue", func(ctx context.Context) error {
		if err := hq.WaitReady(ctx); err != nil {
			return err
		}
		have, err := hq.Catalog(ctx)
		if err != nil || have == nil || len(have.Farms) == 0 {
			_, err = hq.SetCatalog(ctx, cat)
		}
		return err
	})
}

// AwaitConfig returns once every edge is ready, and has the catalogue and the rules that
// headquarters has now.
func (l *Layout) AwaitConfig(ctx context.Context) error {
	var version int
	for _, n := range append(l.Find(HQ, 0), l.Find(Edge, 0)...) {
		machine, err := l.API(n)
		if err != nil {
			return err
		}
		err = await(ctx, n.Name+" to be ready", func(ctx context.Context) error {
			if err := machine.WaitReady(ctx); err != nil {
				return err
			}
			node, err := machine.Node(ctx)
			if err == nil && node.Config < version {
				return fmt.Errorf("it has configuration %d of %d", node.Config, version)
			}
			version = max(version, node.Config)
			return err
		})
		machine.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// AwaitData returns once the edges have acknowledged the past data of all this host's generators.
func (c *Cluster) AwaitData(ctx context.Context) error {
	for _, n := range c.nodes {
		if n.Role != Generator {
			continue
		}
		err := await(ctx, "the data of "+n.Name, func(context.Context) error {
			log, err := c.GeneratorLog(n)
			if err != nil {
				return err
			}
			for _, r := range log {
				if r.Type == sim.Ready {
					return nil
				}
			}
			return fmt.Errorf("it has not caught up: see %s", c.Path(n, LogFile))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// GeneratorLog returns what a generator has logged so far.
func (l *Layout) GeneratorLog(n *Node) ([]sim.Record, error) {
	return readLines[sim.Record](l.Path(n, OutputFile))
}

// readLines reads a file of JSON lines that may be growing, or not there yet.
func readLines[T any](path string) ([]T, error) {
	file, err := os.Open(path)
	if os.IsNotExist(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var lines []T
	for decoder := json.NewDecoder(file); ; {
		var line T
		switch err := decoder.Decode(&line); {
		case err == nil:
			lines = append(lines, line)
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return lines, nil
		default:
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
}
