package scenario

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// withJob returns the machine that now has the job which a fault names, or the first if none is known to.
func (r *Run) withJob(ctx context.Context, f story.Fault, machines []*launch.Node) *launch.Node {
	r.note(func(rec *record.Run) { machines = survivors(rec, machines) })
	if f.Machine == story.InUse {
		return r.inUse(machines)
	}
	name, err := r.leaderName(ctx, machines)
	if err != nil {
		r.say("Striking %s, since the ledger's leader is not known: %v.", machines[0].Name, err)
		return machines[0]
	}
	if f.Machine == story.Plain {
		plain := slices.DeleteFunc(slices.Clone(machines), func(n *launch.Node) bool { return n.Name == name })
		return plain[int(f.At/sample.Millisecond)%len(plain)]
	}
	return r.Layout.Node(name) // The leader also holds the link.
}

func diesForGood(f record.Fault) bool { return f.Type == story.Kill && f.For == 0 }

// survivors returns those of some machines that have not died for good.
func survivors(rec *record.Run, machines []*launch.Node) []*launch.Node {
	return slices.DeleteFunc(slices.Clone(machines), func(n *launch.Node) bool {
		return slices.ContainsFunc(rec.Faults, func(f record.Fault) bool { return diesForGood(f) && slices.Contains(f.Nodes, n.Name) })
	})
}

func (r *Run) leaderName(ctx context.Context, edges []*launch.Node) (string, error) {
	farm, err := r.Layout.API(edges...)
	if err != nil {
		return "", err
	}
	defer farm.Close()
	fleet, err := farm.Fleet(ctx)
	for _, f := range fleet.Farms {
		for _, edge := range f.Edges {
			if edge.Leader {
				return edge.Name, nil
			}
		}
	}
	return "", cmp.Or(err, errors.New("the farm names none"))
}

// inUse returns the headquarters machine that has had most from farm 1 in the last few seconds.
func (r *Run) inUse(machines []*launch.Node) *launch.Node {
	since := time.Now().Add(-3 * time.Second)
	first, last := map[string]int64{}, map[string]int64{}
	r.note(func(rec *record.Run) {
		for _, h := range rec.Health {
			if h.At.Before(since) {
				first[h.Node] = h.Received[1]
			}
			last[h.Node] = h.Received[1]
		}
	})
	return slices.MaxFunc(machines, func(a, b *launch.Node) int {
		return cmp.Compare(last[a.Name]-first[a.Name], last[b.Name]-first[b.Name])
	})
}
