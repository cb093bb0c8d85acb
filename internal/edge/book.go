package edge

import (
	"context"

	"github.com/windsnap/windsnap/internal/farm"
	"github.com/windsnap/windsnap/internal/ingest/field"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

// book is the edge as a field.Ledger.
type book struct{ *Edge }

func (b book) Page(ctx context.Context, turbine int) (field.Page, error) {
	err := b.ledger.Barrier(ctx)
	b.replica.mu.RLock()
	defer b.replica.mu.RUnlock()
	return b.replica.Book[turbine], err
}

func (b book) Store(ctx context.Context, p *field.Page) error {
	if err := b.ledger.Commit(ctx, report.Marshal(entry{Command: farm.Command{Now: sample.Now()}, Page: p})); err != nil {
		return err
	}
	b.replica.mu.RLock()
	defer b.replica.mu.RUnlock()
	if !b.replica.Book.Holds(p) {
		return field.ErrSuperseded
	}
	return nil
}

// explainUnknown adds to a piece when its sensors had no value because the farm had lost it.
func (e *Edge) explainUnknown(piece *report.Piece) {
	e.replica.mu.RLock()
	defer e.replica.mu.RUnlock()
	e.replica.Book.Explain(piece)
}
