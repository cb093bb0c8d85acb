package ingesttest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

var errNoQuorum = errors.New("the ledger has no quorum")

// Ledger is a field.Ledger in memory.
type Ledger struct {
	NoQuorum atomic.Bool
	Stores   atomic.Int64

	mu   sync.Mutex
	book field.Book
}

// Page implements field.Ledger.
func (l *Ledger) Page(_ context.Context, turbine int) (field.Page, error) {
	if l.NoQuorum.Load() {
		return field.Page{}, errNoQuorum
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.book[turbine], nil
}

// Store implements field.Ledger.
func (l *Ledger) Store(_ context.Context, p *field.Page) error {
	if l.NoQuorum.Load() {
		return errNoQuorum
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Stores.Add(1)
	if l.book.Apply(p, sample.Now()); !l.book.Holds(p) {
		return field.ErrSuperseded
	}
	return nil
}
