package edge

import (
	"context"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// sink is the edge as an ingest.Sink.
type sink struct{ *Edge }

func (s sink) Catalog() *catalog.Catalog {
	if routing := s.node.Routing(); routing != nil {
		return routing.Catalog
	}
	return nil
}

func (s sink) Healthy() bool {
	routing := s.node.Routing()
	return routing != nil && routing.Member.Role != state.Down && s.inTouch.Load()
}

// Home is where the turbine's tasks run.
func (s sink) Home(turbine int) (name, addr string) {
	name = s.name
	if routing := s.node.Routing(); routing != nil {
		name = routing.Owner(0, turbine)
	}
	if name != s.name {
		addr = s.addresses()[name]
	}
	return name, addr
}

func (s sink) Noted() map[int]sample.Span { return s.node.Noted() }

func (s sink) Expect(source ingest.Source, flushed sample.Time) { s.node.Expect(source, flushed) }

func (s sink) Open(ctx context.Context, source ingest.Source, acked func(int)) (ingest.Session, ingest.Position, error) {
	return s.intake.count(s.node.Open(ctx, source, acked))
}
