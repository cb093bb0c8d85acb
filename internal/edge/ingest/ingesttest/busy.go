package ingesttest

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Busy stands for a farm's processors, which virtual time lacks. They work off entries in order, at a fixed pace.
type Busy struct {
	Gate *ingest.Gate
	// RoundTrip is how long the farm's slowest edge takes to say that it has worked off what it was sent, in nanoseconds.
	RoundTrip atomic.Int64

	perEntry, perByte time.Duration

	mu    sync.Mutex
	until time.Time
	tally Tally
}

// Tally is what some processors have been given.
type Tally struct {
	Entries, Paced int
	Through        sample.Time // The latest end of their periodic samples.
	// Work is the time that those take. Queued is the most that was waiting at once, and LiveWait the most in front of a live entry.
	Work, Queued, LiveWait time.Duration
}

// NewBusy returns processors with a gate, which runs until the test ends.
func NewBusy(t testing.TB, perEntry, perByte time.Duration) *Busy {
	b := &Busy{perEntry: perEntry, perByte: perByte}
	b.Gate = ingest.NewGate(2, func(ctx context.Context) {
		b.mu.Lock()
		until := b.until
		b.mu.Unlock()
		chans.Sleep(ctx, max(time.Until(until), time.Duration(b.RoundTrip.Load())))
	})
	go b.Gate.Run(t.Context())
	return b
}

// Tally returns the counts since the last call.
func (b *Busy) Tally() (tally Tally) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tally, b.tally = b.tally, Tally{}
	return tally
}

func (b *Busy) add(e *log.Entry, kept func()) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	wait, work := max(0, time.Until(b.until)), b.perEntry+b.perByte*time.Duration(len(e.Data))
	b.until = time.Now().Add(wait + work)
	b.tally.Entries++
	if e.Flags == 0 {
		b.tally.Through = max(b.tally.Through, e.Span.To)
	}
	if e.Paced {
		b.tally.Paced++
	}
	b.tally.Work += work
	b.tally.Queued = max(b.tally.Queued, wait+work)
	if e.Span.To > sample.Now()-sample.Second {
		b.tally.LiveWait = max(b.tally.LiveWait, wait)
	}
	time.AfterFunc(wait+work, kept)
	return nil
}

type busyEdge struct {
	ingest.Sink
	*Busy
}

func (b busyEdge) Add(_ context.Context, _ string, e log.Entry, kept func()) error {
	return b.add(&e, kept)
}

// Reached has a gateway go by its own last acknowledgement.
func (b busyEdge) Reached(ctx context.Context, g sample.Group) sample.Time {
	return max(b.Sink.Reached(ctx, g), sample.Now())
}

// Behind returns a sink whose entries go to the processors, and no further.
func (b *Busy) Behind(sink ingest.Sink) ingest.Sink { return busyEdge{sink, b} }

type busyField struct {
	field.Sink
	busy *Busy
}

func (b busyField) Add(_ context.Context, _ string, e log.Entry, kept func()) error {
	return b.busy.add(&e, kept)
}

// Serving does the same for a field protocol's server, and gives that the gate.
func (b *Busy) Serving(serve FieldServer) FieldServer {
	return func(ctx context.Context, l net.Listener, config *tls.Config, in *field.Inputs) {
		in.Sink, in.Gate = busyField{in.Sink, b}, b.Gate
		serve(ctx, l, config, in)
	}
}
