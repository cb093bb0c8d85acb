package ingesttest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const service = "ingest/1"

// Site is a Farm whose edges serve the batch protocol on a network in memory.
type Site struct {
	*Farm
	Addrs    []string
	Edges    map[string]*Edge
	Hosts    map[string]*memnet.Host
	Counters ingest.Counters
	gateway  *memnet.Host
}

func anyone(trust.Identity) bool { return true }

// Serve starts edges named edge-1 and up, as farm 1, until the test ends.
func (f *Farm) Serve(edges int) *Site {
	world := memnet.New(1)
	s := &Site{Farm: f, Edges: map[string]*Edge{}, Hosts: map[string]*memnet.Host{}}
	s.gateway = world.Host("gateway", trust.Identity{Role: trust.Gateway, Farm: 1, Name: "gateway"})
	var servers sync.WaitGroup
	for i := range edges {
		name := fmt.Sprint("edge-", i+1)
		edge, host := &Edge{Farm: f}, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name})
		s.Addrs, s.Edges[name], s.Hosts[name] = append(s.Addrs, name), edge, host
		ctx, l := f.t.Context(), host.Listen(service, anyone)
		servers.Go(func() {
			ingest.Serve(ctx, l, edge, ingest.Options{Farm: 1, Counters: &s.Counters, Log: slog.New(slog.DiscardHandler)})
		})
	}
	f.t.Cleanup(func() {
		servers.Wait()
		s.gateway.Close()
		for _, host := range s.Hosts {
			host.Close()
		}
	})
	return s
}

// Dial connects a gateway of farm 1 to an edge.
func (s *Site) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return s.gateway.Dial(ctx, addr, service, anyone)
}
