package ingesttest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Log is what all edges of farm 1 hold together: their entries, and the ledger's clocks.
type Log struct {
	t       testing.TB
	catalog atomic.Pointer[catalog.Catalog]
	// Formers, if set, has the earlier catalogues that batch gateways are served by.
	Formers atomic.Pointer[[]catalog.Former]
	// Record, if set, is that of all credentials. With no name, each has its own.
	Record atomic.Pointer[field.Gateway]
	// Discard, set before use, keeps no entries. It is for benchmarks.
	Discard bool
	// Slow, set before use, is how far the edges' clocks are behind the farm's.
	Slow sample.Time
	// LedgerAt is the latest time that the ledger has had.
	LedgerAt atomic.Int64
	// HQAhead is how far headquarters' clock is.
	HQAhead sample.Time
	// NoQuorum makes SetClock fail, and NoDisk makes Add fail.
	NoQuorum, NoDisk atomic.Bool
	// Away, if set, hides the entries that pass it, as if their edges were away.
	Away atomic.Pointer[func(*log.Entry) bool]
	// NoNotes drops the notes that are made, as when their edge restarts before it has a quorum.
	NoNotes atomic.Bool
	// Rejoins counts the times that the farm has dropped an edge, and taken it back.
	Rejoins atomic.Int64

	mu      sync.Mutex
	number  uint64
	entries map[int][]log.Entry // By turbine, as they came.
	clocks  map[int][]records.Clock
	births  state.Births
	notes   state.Notes
	edges   []*field.Inputs
	holding bool
	held    []func() // Acknowledgements.
}

// NewLog returns an empty log.
func NewLog(t testing.TB, cat *catalog.Catalog) *Log {
	l := &Log{t: t, entries: map[int][]log.Entry{}, clocks: map[int][]records.Clock{}}
	l.SetCatalog(cat)
	return l
}

// SetCatalog changes the catalogue.
func (l *Log) SetCatalog(cat *catalog.Catalog) { l.catalog.Store(cat) }

// Catalog implements field.Sink.
func (l *Log) Catalog() *catalog.Catalog { return l.catalog.Load() }

// Former implements ingest.Sink.
func (l *Log) Former() []catalog.Former {
	if list := l.Formers.Load(); list != nil {
		return *list
	}
	return nil
}

// Healthy implements field.Sink.
func (l *Log) Healthy() bool { return !l.NoQuorum.Load() }

// Standing implements field.Sink.
func (l *Log) Standing() sample.Time { return sample.Time(l.Rejoins.Load()) }

// Behind implements field.Sink.
func (l *Log) Behind() sample.Time { return max(0, l.Slow) }

// LedgerTime implements field.Sink.
func (l *Log) LedgerTime() sample.Time { return sample.Time(l.LedgerAt.Load()) }

// HQTime implements field.Sink.
func (l *Log) HQTime(context.Context) sample.Time { return sample.Now() + l.HQAhead }

// Ahead implements field.Sink.
func (l *Log) Ahead() sample.Time { return max(0, -l.Slow) }

// Declared implements field.Sink.
func (l *Log) Declared(device uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.births.Of(device)
}

// Noted implements ingest.Notes.
func (l *Log) Noted(key uint64) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.notes[key].Value
}

// Note implements ingest.Notes.
func (l *Log) Note(n state.Note) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.NoNotes.Load() {
		l.notes = l.notes.With(&n, 0)
	}
}

// Declare keeps a birth's digest, as release 0.4.0 did.
func (l *Log) Declare(device, digest uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.births = l.births.With(state.Birth{Device: device, Digest: digest})
}

// Add implements field.Sink and ingest.Sink.
func (l *Log) Add(_ context.Context, _ string, e log.Entry, kept func()) error {
	if l.NoDisk.Load() {
		return errors.New("there is no second disk")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.Discard {
		l.number++
		e.ID = log.ID{Taker: 1 + e.ID.Taker, Number: l.number}
		l.entries[e.Turbine] = append(l.entries[e.Turbine], e)
	}
	l.held = append(l.held, kept)
	l.acknowledge()
	return nil
}

// HoldAcks stops or resumes acknowledgements, as a slow disk would.
func (l *Log) HoldAcks(hold bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holding = hold
	l.acknowledge()
}

func (l *Log) acknowledge() {
	if l.holding {
		return
	}
	for _, kept := range l.held {
		kept()
	}
	l.held = nil
}

// Gather implements field.Sink. As an edge's log does, it also gives the changes from before the span.
func (l *Log) Gather(ctx context.Context, q log.Query) []log.Entry {
	entries, _ := l.GatherWhole(ctx, q)
	return entries
}

// GatherWhole implements field.Sink. Both results go by one look at Away, which a test may change meanwhile.
func (l *Log) GatherWhole(_ context.Context, q log.Query) ([]log.Entry, bool) {
	away := l.Away.Load()
	return slices.DeleteFunc(l.Entries(q.Turbine), func(e log.Entry) bool {
		mayHold := e.Flags&log.Changes != 0 && e.Span.To <= q.Span.From
		hasCome := q.Arrived && q.Span.Has(e.Arrived)
		return !e.Kinds.Meets(q.Kinds) || e.Span.Clip(q.Span).Empty() && !mayHold && !hasCome || away != nil && (*away)(&e)
	}), away == nil
}

// Local implements field.Sink.
func (l *Log) Local(q log.Query) []log.Entry { return l.Gather(l.t.Context(), q) }

// Epoch implements field.Sink.
func (l *Log) Epoch() uint64 { return uint64(l.Rejoins.Load()) }

// TellParked implements field.Sink. It tells every edge.
func (l *Log) TellParked(node uint64, since sample.Time) {
	l.mu.Lock()
	edges := l.edges
	l.mu.Unlock()
	for _, in := range edges {
		in.Parked(node, since)
	}
}

// Lane implements field.Sink. Each component is a lane.
func (l *Log) Lane(_ int, kind sample.KindID) sample.Kinds {
	kinds := l.Catalog().Kinds
	var lane []sample.KindID
	for i := range kinds {
		if kinds[i].Component == kinds[kind].Component {
			lane = append(lane, kinds[i].ID)
		}
	}
	return sample.KindsOf(lane...)
}

// Clocks implements field.Sink.
func (l *Log) Clocks(turbine int) []records.Clock {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clocks[turbine]
}

// SetClock implements field.Sink.
func (l *Log) SetClock(_ context.Context, clock records.Clock) error {
	if l.NoQuorum.Load() {
		return ingest.ErrNotReady
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clocks[clock.Turbine] = records.AddClock(l.clocks[clock.Turbine], clock)
	return nil
}

// Entries returns a turbine's entries as they came, repeats included.
func (l *Log) Entries(turbine int) []log.Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries[turbine])
}

// Read returns what the farm would serve of a group in a span.
func (l *Log) Read(turbine int, kind sample.KindID, span sample.Span) series.Stretch {
	return series.Read(l.Entries(turbine), l.shape(turbine, kind), span, false)
}

func (l *Log) shape(turbine int, kind sample.KindID) series.Shape {
	cat := l.Catalog()
	hz := cat.Hz(cat.Farm(1).Turbine(turbine), kind)
	return series.Shape{Kind: kind, Sensors: cat.Kinds[kind].Count, OnChange: cat.Kinds[kind].OnChange, Period: sample.Time(float64(sample.Second) / hz)}
}

// Points returns one sensor's samples in rising time, as far as the entries' spans go.
func (l *Log) Points(turbine int, kind sample.KindID, sensor int) []sample.Point {
	var spans sample.Spans
	for _, e := range l.Entries(turbine) {
		spans = spans.Add(sample.Span{From: e.Span.From, To: e.Span.To + sample.Minute})
	}
	var points []sample.Point
	for _, span := range spans {
		span.To += sample.Millisecond - sample.Minute // Samples with one time are moved a little apart.
		for r := range sample.Runs(l.Read(turbine, kind, span).Runs) {
			points = r.AppendPoints(points, sensor)
		}
	}
	return points
}

// Await returns Points once there are at least n. It fails the test after 30 s.
func (l *Log) Await(turbine int, kind sample.KindID, sensor, n int) []sample.Point {
	l.t.Helper()
	deadline := time.Now().Add(30 * time.Second)
	for {
		points := l.Points(turbine, kind, sensor)
		if len(points) >= n {
			return points
		}
		if time.Now().After(deadline) {
			l.t.Fatalf("kind %d has %+v, not %d samples", kind, points, n)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// AddNotice logs one as a source stage would.
func (l *Log) AddNotice(turbine int, kind sample.KindID, notice series.Reading) {
	e := log.Entry{
		Turbine: turbine, Form: log.Field, Flags: log.Changes, Arrived: sample.Now(), Span: sample.Span{From: notice.Time - 1, To: notice.Time},
		Kinds: sample.KindsOf(kind), Data: log.AppendSection(nil, kind, series.AppendReadings(nil, []series.Reading{notice})),
	}
	if err := l.Add(l.t.Context(), "", e, func() {}); err != nil {
		l.t.Fatal(err)
	}
}
