// Package model is what the HTTP API asks of a machine: the Backend that headquarters and an edge
// each supply, and the values that pass through it. It serves nothing itself.
package model

import (
	"context"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/access"
)

// Errors that a Backend wraps to choose the answer's status. The caller sees the
// whole text, so it should be in plain words. Any other error is logged, and
// answered as "try again".
var (
	ErrNotFound = errors.New("not found")
	ErrConflict = errors.New("changed meanwhile")
	ErrRefused  = errors.New("refused")
	// ErrTooManyUnsaved refuses a snapshot by hand beyond records.MostUnsavedByHand.
	ErrTooManyUnsaved = errors.New("too many snapshots by hand are not yet saved")
	// ErrDeleted is an ErrNotFound whose text says what is left.
	ErrDeleted = fmt.Errorf("%w: retention has deleted it", ErrNotFound)
	// ErrAtHQ says that a farm no longer holds a snapshot's samples.
	ErrAtHQ = errors.New("headquarters has this snapshot, and the farm no longer holds its samples")
)

// Backend is what headquarters and a farm's edges both serve. Its methods are
// called concurrently. What they return is never changed, by either side, and a
// method that writes returns once this machine's reads show the write.
type Backend interface {
	// Ready says in plain words why the machine can't do its work, or returns nil.
	Ready() error
	// Config is in force here. It is nil until a farm has heard from headquarters.
	// It is called for every request.
	Config() *records.Config
	// RuleOf returns the version of a rule that raised an alert, with the catalogue of its plan, or nils.
	// A snapshot by hand has an empty rule. It is called for every alert that is shown.
	RuleOf(a *records.Alert) (*records.Rule, *catalog.Catalog)
	// Catalog returns a version of the catalogue, or ErrNotFound.
	Catalog(version int) (*catalog.Catalog, error)
	// Fleet returns the latest health and rule coverage.
	Fleet(ctx context.Context) (Fleet, error)
	// Reception returns what a farm that this machine knows has lately had from a turbine's gateways.
	Reception(ctx context.Context, farm, turbine int) (*records.Reception, error)
	// Rehearse tries a rule on the past of such a farm.
	Rehearse(ctx context.Context, farm int, ask *records.Rehearsal) (*records.Rehearsed, error)
	// Probe returns the current value at each step of a rule on one turbine.
	Probe(ctx context.Context, farm, rule, turbine int) ([]records.Probe, error)
	// ReadTrends is store.Store.Read, for such a farm.
	ReadTrends(ctx context.Context, q store.Query, visit func(*trend.Row) error) error

	// Alert returns one alert, or ErrNotFound.
	Alert(ctx context.Context, id records.AlertID) (Alert, error)
	// Alerts returns what Query.Select would, given every alert.
	Alerts(ctx context.Context, q Query) ([]Alert, error)
	// Feed returns the feed to which the node publishes every change of an alert.
	Feed() *Feed
	// Survey checks what this node has now of a scope, as assemble.Assemble does. The
	// scope may be a assemble.Union. A farm may fail with ErrAtHQ.
	Survey(ctx context.Context, scope *assemble.Scope) (*assemble.Picture, error)
	// Act acknowledges or clears alerts of one farm, which exist.
	Act(ctx context.Context, farm int, actions []records.Action) error
	// TakeSnapshot stores a request for a snapshot by hand, unless one with its id is stored.
	TakeSnapshot(ctx context.Context, asked records.Alert) error
	// Shelves returns the shelves. It may include expired ones.
	Shelves() []records.Shelf
	// Shelve adds a shelf, or replaces the one with its ID.
	Shelve(ctx context.Context, shelf records.Shelf) error

	// Retire removes a machine from this machine's own group for good. It refuses if the rest
	// could not go on and, without loseData, if the machine may have the only copy of something.
	Retire(ctx context.Context, name string, loseData bool) error

	Records
}

// Records is a small ordered store that all machines of the group share. This
// package keeps sessions and the audit log in it, and bounds both at a farm.
type Records interface {
	// Write applies all the records or none. An empty value deletes its key.
	Write(ctx context.Context, records ...Record) error
	// Scan returns up to limit records with from <= key < to, by rising key.
	Scan(from, to string, limit int) ([]Record, error)
}

// Record is one entry of Records.
type Record struct {
	Key   string
	Value []byte
	// New, in a write, makes all of that do nothing if the key is there already. That is no error.
	New bool `cbor:",omitempty"`
}

// Headquarters is what only headquarters serves. Its Backend implements this too.
type Headquarters interface {
	// Current says why this machine may lack changes that others have, or returns nil.
	// It is called for every request, and may wait out an election.
	Current(ctx context.Context) error
	// Edit makes e.Apply(Config()) the configuration, and adds e.Rules to the
	// history. It fails with ErrConflict unless e.Base is the current version.
	Edit(ctx context.Context, e Edit) error
	// MayReplace refuses as Retire does, if the name is a machine's of a farm or, with zero, of headquarters. It is called within
	// the edit that revokes the machine's certificate, with the register as it is before that.
	MayReplace(ctx context.Context, farm int, name string, register *access.State, loseData bool) error
	// LastRuleID is the highest id that any rule has had, or may have had before a restore.
	LastRuleID() int
	// HealthOf returns a farm's as Fleet would, without the work for its rules.
	HealthOf(farm int) records.Health
	// RuleHistory returns the changes of one rule, or with zero of all, oldest first.
	RuleHistory(ctx context.Context, id int) ([]RuleChange, error)
	// Picture returns a saved revision of an alert's record, or ErrNotFound. Zero
	// asks for the latest, or for the live view while there is none.
	Picture(ctx context.Context, id records.AlertID, revision int) (*assemble.Picture, error)
	// Revisions lists the saved revisions of an alert's record, oldest first.
	Revisions(ctx context.Context, id records.AlertID) ([]assemble.Revision, error)
	// Review replaces each alert's review with what change makes of it, unless that fails.
	// If someone else changes one meanwhile, change is called for it again.
	Review(ctx context.Context, ids []records.AlertID, change func(Review) (Review, error)) error
	// ImportTrends stores values, and counts those that it has left out since they were measured.
	ImportTrends(ctx context.Context, farm int, values []trend.Value) (measured int, err error)
	Policy() Policy
	// SetPolicy fails with ErrConflict unless p.Version is one more than the current one. It takes the next version of the configuration too.
	SetPolicy(ctx context.Context, p Policy) error
	// TestWebhook sends a test message, and returns why it was not accepted.
	TestWebhook(ctx context.Context, w Webhook) error

	CaseKeeper
}

// Gauges is implemented by a Backend that can tell what sensors read now.
type Gauges interface {
	// Readings returns recent values of some kinds across the fleet. It waits only a
	// moment, and leaves out the farms that have not answered by then.
	Readings(ctx context.Context, kinds []sample.KindID) map[assemble.Place][]float64
}

// Timekeeper is implemented by the Backend of an edge.
type Timekeeper interface {
	// Clocks returns the offsets that the farm's ledger has for a turbine.
	Clocks(turbine int) []records.Clock
	SetClock(ctx context.Context, clock records.Clock) error
}

// Injector is implemented by the Backend of an edge. It is used only where the
// settings allow faults.
type Injector interface {
	// Inject starts a fault, whose fields have been checked, and returns at once.
	Inject(ctx context.Context, fault api.Fault) error
}

// What a backend is asked for, and answers with.
type (
	Alert    = listing.Alert
	Query    = listing.Query
	Position = listing.Position
	Review   = listing.Review
)
