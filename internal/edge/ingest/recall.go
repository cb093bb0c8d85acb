package ingest

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

// recall is the connection's Source.Recall. With one answer under way at most, live batches
// never wait long behind old ones.
func (g *gateway) recall(ctx context.Context, span sample.Span, kinds []sample.KindID) (Batch, error) {
	select {
	case <-ctx.Done(): // A connection that has ended is never free to write again.
		return Batch{}, ctx.Err()
	case g.writing <- struct{}{}:
	}
	err := g.send(batchproto.Recall{Span: span, Kinds: kinds}.Append(nil))
	if <-g.writing; err != nil {
		return Batch{}, err
	}
	select {
	case <-ctx.Done():
		return Batch{}, ctx.Err()
	case b := <-g.recalled:
		return b, nil
	}
}

// takeRecalled passes on the answer to a recall. A batch that breaks a rule counts as none,
// since to refuse it would interrupt the live ones each time that it was asked for.
func (g *gateway) takeRecalled(body []byte) error {
	if err := g.Credentials.Revoked(g.peer); err != nil {
		return batchproto.Errorf(batchproto.CodeForbidden, "%v", err)
	}
	var answer Batch
	if len(body) > 0 {
		alone := checker{kinds: make([]progress, len(g.checker.kinds))}
		for kind, p := range g.checker.kinds {
			alone.kinds[kind].each = make([]sample.Time, len(p.each))
		}
		if b, err := batchproto.ParseBatch(slices.Clone(body)); err != nil {
			g.Counters.Add("batch", batchproto.CodeMalformed, 1)
		} else if _, refusal := alone.check(&b, sample.Now()); refusal != nil {
			g.Counters.Add("batch", refusal.Code, 1)
		} else {
			answer = Batch{Span: b.Span, Before: b.Before, Runs: b.Runs}
		}
	}
	select {
	case g.recalled <- answer:
		return nil
	default:
		return malformed("a recalled batch was not asked for")
	}
}
