package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// throughAPI reports whether an edge does the fault to itself when asked.
func throughAPI(t story.FaultType) bool {
	return t == story.StallRule || t == story.StallChannels || t == story.SlowDisk
}

// targets returns the nodes that a fault strikes. For a machine that goes by its job, it returns all that could have it.
func targets(l *launch.Layout, f story.Fault) []*launch.Node {
	role := launch.Edge
	switch {
	case f.Farm == 0:
		role = launch.HQ
	case slices.Contains([]story.FaultType{story.LinkDown, story.OneLinkDown, story.LinkOneWay, story.LinkFade, story.LinkLoss}, f.Type):
		role = launch.Satellite
	}
	nodes := l.Find(role, f.Farm)
	if f.Machine > 0 {
		return nodes[f.Machine-1 : f.Machine]
	}
	if f.Machines != nil {
		return slices.DeleteFunc(slices.Clone(nodes), func(n *launch.Node) bool { return !slices.Contains(f.Machines, n.Number) })
	}
	return nodes
}

// scheduled returns the record of a fault that strikes some nodes on time.
func scheduled(rec *record.Run, f story.Fault, nodes []*launch.Node) record.Fault {
	out := record.Fault{Fault: f, From: rec.Time(f.At)}
	if f.For > 0 {
		out.To = rec.Time(f.At + f.For)
	}
	for _, n := range nodes {
		out.Nodes = append(out.Nodes, n.Name)
		if n.Host != "" {
			out.Hosts = append(out.Hosts, n.Host)
		}
	}
	return out
}

// strike injects a fault at its time, and ends it after its length.
func (r *Run) strike(ctx context.Context, f story.Fault) error {
	if err := sleepUntil(ctx, r.Record.Time(f.At)); err != nil {
		return err
	}
	nodes := targets(r.Layout, f)
	if f.Machine < 0 {
		nodes = []*launch.Node{r.withJob(ctx, f, nodes)}
	}
	entry := scheduled(r.Record, f, nodes)
	entry.Outside = r.cluster == nil && !throughAPI(f.Type)
	if !entry.Outside {
		var err error
		if entry.Rations, err = r.rations(f, nodes); err != nil {
			return err
		}
		entry.From, entry.To = time.Now(), time.Time{}
	}
	var at int
	r.note(func(rec *record.Run) { at, rec.Faults = len(rec.Faults), append(rec.Faults, entry) })
	r.say("Fault: %s on %v, for %v.", f.Type, entry.Nodes, time.Duration(f.For))
	if entry.Outside {
		return nil
	}

	begin, end := r.actions(ctx, f, entry.Rations)
	if err := onEach(nodes, begin); err != nil || f.For == 0 {
		return err
	}
	if err := sleepUntil(ctx, entry.From.Add(time.Duration(f.For))); err != nil {
		return err
	}
	err := onEach(nodes, end)
	r.note(func(rec *record.Run) { rec.Faults[at].To = time.Now() })
	return err
}

func onEach(nodes []*launch.Node, do func(name string) error) error {
	var all errgroup.Group
	for _, n := range nodes {
		all.Go(func() error {
			if err := do(n.Name); err != nil {
				return fmt.Errorf("fault on %s: %w", n.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// actions returns what begins a fault on one node, and what ends it.
func (r *Run) actions(ctx context.Context, f story.Fault, rations map[string]float64) (begin, end func(name string) error) {
	c := r.cluster
	if f.Unsynced {
		return c.CutPower, c.Restart
	}
	switch f.Type {
	case story.Kill, story.Blackout:
		return c.Kill, c.Restart
	case story.Wipe:
		return c.Wipe, c.Restart
	case story.Pause:
		return c.Pause, c.Resume
	case story.CutOff:
		return c.CutOff, c.Reconnect
	case story.Starve, story.Crawl, story.Overload:
		return func(name string) error { return c.Ration(name, rations[name]) }, c.EndRation
	case story.StallRule, story.StallChannels, story.SlowDisk:
		return func(name string) error { return r.askFor(ctx, f, name) }, func(string) error { return nil }
	}
	struck := targets(r.Layout, f)[0]
	control, normal := struck.Control(), linkOf(r.Record, r.Layout, f.Farm, struck.Number)
	faulty := normal
	faulty.CutUp, faulty.CutDown = f.Type == story.LinkDown, f.Type == story.LinkDown || f.Type == story.LinkOneWay
	switch f.Type {
	case story.OneLinkDown:
		faulty.CutUp, faulty.CutDown = true, true
	case story.LinkFade:
		faulty.Bits = f.Value * 1e6
	case story.LinkLoss:
		faulty.Loss = f.Value / 100
	}
	return func(string) error { return control.Set(ctx, faulty) }, func(string) error { return control.Set(ctx, normal) }
}

// askFor injects a fault through an edge's API. The edge ends it by itself.
func (r *Run) askFor(ctx context.Context, f story.Fault, name string) error {
	fault := api.Fault{Seconds: f.For.Seconds(), Component: f.Component, DelaySeconds: f.Value, Type: map[story.FaultType]string{
		story.StallRule: api.FaultStallRule, story.StallChannels: api.FaultStallChannels, story.SlowDisk: api.FaultSlowDisk,
	}[f.Type]}
	r.note(func(rec *record.Run) {
		if i := slices.IndexFunc(rec.Rules, func(rule record.Rule) bool { return rule.Name == f.Rule }); i >= 0 {
			fault.Rule = rec.Rules[i].ID
		}
	})
	edge, err := r.Layout.API(r.Layout.Node(name))
	if err != nil {
		return err
	}
	defer edge.Close()
	// On a busy machine, the edge may still be starting after the fault before.
	for giveUp := time.Now().Add(time.Minute); ; {
		err := edge.Inject(ctx, fault)
		if err == nil || time.Now().After(giveUp) || sleepUntil(ctx, time.Now().Add(250*time.Millisecond)) != nil {
			return err
		}
	}
}
