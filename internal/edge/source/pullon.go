package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/sample"
)

// withWhatFollows returns the span of a pull that its channel has brought, and as much more as could be taken without waiting.
func (s *Stages) withWhatFollows(ctx context.Context, c *channel, request pullRequest) sample.Span {
	if request.Through <= request.Span.To || request.OnlyBatched && !c.isBatched() {
		return request.Span
	}
	longer := request
	c.lock()
	longer.Span.To = min(request.Through, c.frontier(sample.Now()))
	c.unlock()
	if longer.Span.To <= request.Span.To || c.readPart(longer.Span) != longer.Span || c.awaitsDates(longer.Span) {
		return request.Span
	}
	if same, moved := s.awaited(ctx, longer); same != c || moved != nil {
		return request.Span
	}
	return longer.Span
}
