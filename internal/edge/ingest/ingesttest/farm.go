// Package ingesttest is a farm in memory, for testing gateways and ingest servers without the engine.
package ingesttest

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Farm is a Log that also takes the batch protocol.
type Farm struct {
	*Log
	// These are under the log's lock.
	opens int
	lost  sample.Spans
	epoch uint64
}

// NewFarm returns an empty farm.
func NewFarm(t testing.TB, cat *catalog.Catalog) *Farm { return &Farm{Log: NewLog(t, cat)} }

// LoseDisks forgets all entries.
func (f *Farm) LoseDisks() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.entries)
}

// Lose forgets the batches that end in a span, as when the two edges that held them die.
func (f *Farm) Lose(span sample.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for turbine, entries := range f.entries {
		f.entries[turbine] = slices.DeleteFunc(entries, func(e log.Entry) bool { return span.Has(e.Span.To) })
	}
	f.lost = f.lost.Add(span)
	f.epoch++
}

// Opens counts the times that a gateway has asked for its position.
func (f *Farm) Opens() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.opens
}

// Edge is one machine's ingest.Sink.
type Edge struct {
	*Farm
	Unhealthy atomic.Bool
}

// Healthy implements ingest.Sink.
func (e *Edge) Healthy() bool { return !e.Unhealthy.Load() }

// CanKeep implements ingest.Sink. An edge that is unhealthy is taken to be alone.
func (e *Edge) CanKeep(int, sample.Kinds) bool { return e.Healthy() }

// Lacking implements ingest.Sink.
func (e *Edge) Lacking(context.Context, sample.Group) sample.Spans {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.lost
}

// MayBeParted implements ingest.Sink.
func (e *Edge) MayBeParted() bool { return false }

// Epoch implements ingest.Sink.
func (e *Edge) Epoch() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.epoch
}

// Reached implements ingest.Sink.
func (e *Edge) Reached(_ context.Context, g sample.Group) (through sample.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.opens++
	for _, entry := range e.entries[g.Turbine] {
		if entry.Kinds.Has(g.Kind) {
			through = max(through, entry.Span.To)
		}
	}
	return through
}
