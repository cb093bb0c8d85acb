package ingest

import (
	"context"
	"errors"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Source is one gateway's part of one turbine.
type Source struct {
	Turbine    int
	Components []string // Nil for all.
}

// ErrNotReady says that an edge can't take samples now.
var ErrNotReady = errors.New("this edge machine is not ready for data")

// Sink is the farm, as one edge machine's batch gateways see it.
type Sink interface {
	Notes
	// Catalog is nil until headquarters has sent one.
	Catalog() *catalog.Catalog
	// Former lists the earlier catalogues whose times are still judged, oldest first. It needs a catalogue.
	Former() []catalog.Former
	// Healthy is false while this machine is out of touch with most of its farm.
	// A gateway should then prefer another, and stay only if there is none.
	Healthy() bool
	// CanKeep is false while some of a turbine's kinds lack a second disk, or have one that has stalled.
	CanKeep(turbine int, kinds sample.Kinds) bool
	// Reached returns the end of the batches that the farm has of a group, or zero.
	Reached(ctx context.Context, g sample.Group) sample.Time
	// Lacking returns the spans that a gateway may still have, and of which every copy of a group's batches may be gone.
	Lacking(ctx context.Context, g sample.Group) sample.Spans
	// MayBeParted reports whether so many edges are away that they could acknowledge samples by themselves.
	MayBeParted() bool
	// Epoch changes whenever edges come or go.
	Epoch() uint64
	// Add takes an entry, with its data, and never waits. It calls kept once two disks have it, unless
	// ctx ends first. kept must be quick. Entries with the same gateway are placed together.
	Add(ctx context.Context, gateway string, e log.Entry, kept func()) error
}
