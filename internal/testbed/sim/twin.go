package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
)

// rota hands a field gateway's connections their edges in turn, and never the same to both.
type rota struct {
	edges []string

	mu    sync.Mutex
	turns []int // By connection.
}

func (r *rota) edge(connection int) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.edges[r.turns[connection]]
}

func (r *rota) moveOn(connection int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := (r.turns[connection] + 1) % len(r.edges)
	if len(r.turns) == 2 && next == r.turns[1-connection] {
		next = (next + 1) % len(r.edges)
	}
	r.turns[connection] = next
}

// openField starts a field gateway's one connection, or its two.
func openField(ctx context.Context, g *gateway, edges []string, connect connector) outlet {
	first := g.firstChoice(edges)
	if !g.all.Twin {
		return startField(ctx, g, &rota{edges: edges, turns: []int{first}}, 0, connect)
	}
	both := &rota{edges: edges, turns: []int{first, (first + len(edges)/2) % len(edges)}}
	return twinOutlet{startField(ctx, g, both, 0, connect), startField(ctx, g, both, 1, connect)}
}

// twinOutlet sends everything to two edges. Neither connection waits for the other, and what either edge has taken is taken.
type twinOutlet [2]*fieldOutlet

func (o twinOutlet) send(span sample.Span) error {
	return errors.Join(o[0].send(span), o[1].send(span))
}

func (o twinOutlet) status() status {
	ahead, other := o[0].status(), o[1].status()
	if other.acknowledged.After(ahead.acknowledged) {
		ahead, other = other, ahead
	}
	if other.delivered.After(ahead.delivered) {
		ahead.delivered = other.delivered
	}
	return ahead
}

func (o twinOutlet) close(ctx context.Context) {
	o[0].close(ctx)
	o[1].close(ctx)
}

// name is a twin's client id or bucket, by which the farm tells its two streams apart. Other gateways give none.
func (o *fieldOutlet) name() string {
	if g := o.gateway; g.all.Twin {
		return fmt.Sprintf("sim-%d-%d-%d", g.ID, g.number, o.number)
	}
	return ""
}
