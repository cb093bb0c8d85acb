// Package ingest turns what gateways send into checked batches, one file a
// protocol, and hands them to a Sink. An acknowledgement means the same on every
// protocol: two machines of the farm hold the samples.
package ingest

import (
	"context"
	"errors"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Batch is everything that one source has for a span of farm time.
type Batch struct {
	// Span holds every sample in Runs, and the source will send no other in it. A
	// batch with no runs is a progress heartbeat. Span.From is the last batch's
	// Span.To, unless Before is set. The span may be empty, to carry only a Note.
	Span sample.Span
	// Before says why the source has nothing just before Span: it has only now
	// started (report.SourceSilent), or it ran out of room (report.SourceDropped).
	// With report.CopiesLost it doesn't know, and the farm takes nothing as its word.
	Before records.Reason
	// Runs is encoded runs, checked against the catalogue, with each sensor's times
	// rising. It is not used after Append returns.
	Runs []byte
	// Note is kept with the same care as samples, and returned by Open until the
	// source's progress passes NoteUntil. It lets a protocol without sequence numbers
	// carry its state over to another machine.
	Note      []byte
	NoteUntil sample.Time
	// Spread gives the note to the holders of every component, and not only of the first.
	Spread bool
}

// Position is how far a source had come.
type Position struct {
	// Through is the end of what the farm holds, or zero. It may not all have been
	// acknowledged, so a source resumes from its last acknowledgement if that is earlier.
	Through sample.Time
	// Kept is like Through, but leaves out the components that have lost their holders.
	// A source that can't resend what was acknowledged resumes from here.
	Kept  sample.Time
	Notes [][]byte // Oldest first.
	// Unsure is zero if Notes are the latest. Otherwise later ones may have been lost with
	// their holders, and with them samples up to this time.
	Unsure sample.Time
	// Spare, if Unsure is set, is the notes of another edge that got the source's last batch with its note.
	Spare [][]byte
	// Writer is higher than that of any earlier session, as far as the holders and the clock can tell.
	Writer uint64
}

// Source is one gateway's part of one turbine. Two sources never share a component.
type Source struct {
	Turbine    int
	Components []string // Nil for all.
	// Noted says that its batches have notes, which Open must then look for on every edge.
	Noted bool
	// Recall, if set, asks for some kinds of a span again. The answer starts with the source's first
	// batch that ends after the span's start, and may end anywhere. With no such batch, its span is
	// empty. Calls must not overlap. It may wait until ctx ends.
	Recall func(ctx context.Context, span sample.Span, kinds []sample.KindID) (Batch, error)
}

// Errors from a Sink.
var (
	ErrNotReady = errors.New("this edge machine is not ready for data")
	ErrReplaced = errors.New("another connection now sends this turbine's data")
)

// Sink is the farm, as one edge machine's gateways see it.
type Sink interface {
	// Catalog is nil until headquarters has sent one.
	Catalog() *catalog.Catalog
	// Healthy is false while this machine is out of touch with most of its farm.
	// A gateway should then prefer another, and stay only if there is none.
	Healthy() bool
	// Home names the machine on which a turbine's samples are numbered, for
	// protocols that don't number them, and gives its address on the farm's network
	// unless it is this one.
	Home(turbine int) (name, addr string)
	// Noted gives, for each turbine whose notes this machine holds, the span from the
	// source's progress to their last NoteUntil.
	Noted() map[int]sample.Span
	// Expect says how far a source's batches go. However slowly they get through, it is not
	// taken for silent until they have all come, nor for replaying after that.
	Expect(source Source, flushed sample.Time)
	// Open starts a session, and ends any other of the same source. Each time more
	// of the session's batches are safe, acked is called with how many are, in all.
	// It must not block or call the Sink.
	Open(ctx context.Context, source Source, acked func(batches int)) (Session, Position, error)
}

// Session takes one source's batches in order. Repeating a span is harmless.
type Session interface {
	// Append never waits for another machine. After an error, Open again.
	Append(b *Batch) error
	// Err is the error that Append would return now.
	Err() error
	// Confirm returns ErrReplaced if any edge in reach knows of a later session, and
	// ErrNotReady if there are too few to ask.
	Confirm(ctx context.Context) error
	// WasAway reports whether this edge has been cut off or paused since Open, or since Confirm
	// last succeeded. Holders that were away too may then acknowledge a session that has been replaced.
	WasAway() bool
	// WholeSince returns since when all of the farm's edges have been live, or sample.Forever if one is not.
	WholeSince() sample.Time
	Close()
}
