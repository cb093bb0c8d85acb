package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/web/access"
)

// stopWithin is how long a node gets to stop cleanly.
const stopWithin = 5 * time.Second

// Cluster runs the nodes of a layout that are on one host. It is safe for concurrent use.
type Cluster struct {
	*Layout
	program  string
	nodes    []*Node     // On this host.
	lifeline [2]*os.File // The nodes' end, and ours.
	relays   *switchboard

	ctx        context.Context
	fail       context.CancelCauseFunc
	monitoring sync.WaitGroup

	mu    sync.Mutex
	lives map[string][]*process // By node, oldest first.
}

// Start starts a host's headquarters machines, links and edges, from the windsnap program
// at that path. The host is empty for a cluster on loopback. The cluster takes over the
// layout's ports, and runs until Stop.
func Start(ctx context.Context, l *Layout, program, host string) (*Cluster, error) {
	c := &Cluster{Layout: l, program: program, lives: map[string][]*process{}, relays: newSwitchboard()}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.nodes = slices.DeleteFunc(slices.Clone(l.Nodes), func(n *Node) bool { return n.Host != host })
	if err := c.start(host); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(host string) (err error) {
	switch {
	case len(c.nodes) == 0 && host == "":
		return errors.New("this fleet is spread over hosts: write it with --prepare, and start each part with --host")
	case len(c.nodes) == 0:
		return fmt.Errorf("no node is placed on the host %q: %s has each node's host", host, layoutFile)
	}
	if err := c.ports.reclaim(c.Blocks); err != nil {
		return err
	}
	if c.lifeline[0], c.lifeline[1], err = os.Pipe(); err != nil {
		return err
	}
	for _, n := range c.nodes {
		for _, port := range append([]Port{n.Peer, n.Ingest, n.Influx, n.MQTT}, n.ToHQ...) {
			if c.Fleet.Relays && port != (Port{}) {
				if err := c.relays.add(n.Name, port); err != nil {
					return err
				}
			}
		}
	}
	if err := c.monitor(host); err != nil {
		return err
	}
	return c.startAll(HQ, Satellite, Edge)
}

// StartGenerators starts this host's generators.
func (c *Cluster) StartGenerators() error { return c.startAll(Generator) }

func (c *Cluster) startAll(roles ...Role) error {
	for _, n := range c.nodes {
		if slices.Contains(roles, n.Role) {
			if err := c.Restart(n.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// Context ends with the one given to Start, or when a node stops by itself. Its cause says why.
func (c *Cluster) Context() context.Context { return c.ctx }

// Stop ends every node, generators first, and returns once all have gone.
func (c *Cluster) Stop() {
	c.fail(errors.New("the cluster has stopped"))
	c.monitoring.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, generators := range []bool{true, false} {
		ctx, cancel := context.WithTimeout(context.Background(), stopWithin)
		var ending sync.WaitGroup
		for _, n := range c.nodes {
			if p := c.alive(n.Name); p != nil && (n.Role == Generator) == generators {
				ending.Go(func() { p.end(ctx) })
			}
		}
		ending.Wait()
		cancel()
	}
	c.relays.close()
	c.lifeline[0].Close()
	c.lifeline[1].Close()
	c.Release()
}

// alive returns a node's running process, or nil. The caller holds mu.
func (c *Cluster) alive(name string) *process {
	if lives := c.lives[name]; len(lives) > 0 && lives[len(lives)-1].running() {
		return lives[len(lives)-1]
	}
	return nil
}

// with calls do with a node of this host and its process, which is nil if it is not running.
func (c *Cluster) with(name string, do func(*Node, *process) error) error {
	n := c.Node(name)
	if !slices.Contains(c.nodes, n) {
		return fmt.Errorf("there is no node called %q on this machine", name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return do(n, c.alive(name))
}

func (c *Cluster) withRunning(name string, do func(*process) error) error {
	return c.with(name, func(_ *Node, p *process) error {
		if p == nil {
			return fmt.Errorf("%s is not running", name)
		}
		return do(p)
	})
}

// Kill ends a node at once, as a crash does.
func (c *Cluster) Kill(name string) error {
	var doomed *process
	err := c.withRunning(name, func(p *process) error {
		doomed = p
		return nil
	})
	if err == nil {
		doomed.kill() // Without the lock, so that a blackout takes every edge at once.
	}
	return err
}

// Restart starts a node on its disk. If it is running, it is killed first.
func (c *Cluster) Restart(name string) error {
	return c.with(name, func(n *Node, p *process) error {
		if err := context.Cause(c.ctx); err != nil {
			return err
		}
		if p != nil {
			p.kill()
		}
		p, err := c.spawn(n)
		if err == nil {
			c.lives[name] = append(c.lives[name], p)
			c.relays.follow(name, p.cmd.Process.Pid)
		}
		return err
	})
}

// Pause freezes a node. Its connections stay open.
func (c *Cluster) Pause(name string) error {
	return c.withRunning(name, func(p *process) error { return freeze(p.cmd.Process, true) })
}

// pauseAndWait returns once the node has stopped. Only then does the system hang up on it if its launcher dies.
func (c *Cluster) pauseAndWait(name string) error {
	return c.withRunning(name, func(p *process) error {
		if err := freeze(p.cmd.Process, true); err != nil {
			return err
		}
		return awaitFrozen(p.cmd.Process.Pid)
	})
}

// Resume wakes a frozen node.
func (c *Cluster) Resume(name string) error {
	return c.withRunning(name, func(p *process) error { return freeze(p.cmd.Process, false) })
}

// Wipe kills a node, and deletes all of its data but its credentials.
func (c *Cluster) Wipe(name string) error {
	return c.with(name, func(n *Node, p *process) error {
		if n.Role != Edge && n.Role != HQ {
			return fmt.Errorf("%s stores nothing", name)
		}
		if p != nil {
			p.kill()
		}
		data := c.Path(n, dataDir)
		credentials, err1 := trust.Load(data)
		token, err2 := c.token()
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(data), credentials.Save(data), access.WriteSetup(data, token))
	})
}

// CutOff stops all traffic between a node and the others, until Reconnect. Its API stays in reach.
func (c *Cluster) CutOff(name string) error { return c.setCut(name, true) }

// Reconnect ends CutOff.
func (c *Cluster) Reconnect(name string) error { return c.setCut(name, false) }

func (c *Cluster) setCut(name string, cut bool) error {
	if !c.Fleet.Relays {
		return errors.New("cutting a node off needs relays = true in the fleet file")
	}
	return c.with(name, func(*Node, *process) error { return c.relays.setCut(name, cut) })
}

// Inject adds an event to the script of the running generators of its farm.
func (c *Cluster) Inject(e sim.Event) error {
	sent := false
	for _, n := range c.Find(Generator, e.Farm) {
		if first, last := c.turbines(n); e.Turbine == 0 || first <= e.Turbine && e.Turbine <= last {
			if err := c.withRunning(n.Name, func(p *process) error { return json.NewEncoder(p.stdin).Encode(e) }); err != nil {
				return err
			}
			sent = true
		}
	}
	if !sent {
		return fmt.Errorf("no generator runs turbine %d of farm %d", e.Turbine, e.Farm)
	}
	return nil
}
