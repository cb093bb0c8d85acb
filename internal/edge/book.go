package edge

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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
	if err := b.ledger.Commit(ctx, records.Marshal(entry{Command: state.Command{Now: sample.Now()}, Page: p})); err != nil {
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
func (e *Edge) explainUnknown(piece *records.Piece) {
	e.replica.mu.RLock()
	defer e.replica.mu.RUnlock()
	e.replica.Book.Explain(piece)
}
