// Package ingesttest is a farm in memory, for testing gateways and ingest servers
// without the engine. It holds them to the contract of ingest.Sink.
package ingesttest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
)

// Farm is what all of its edges hold together.
type Farm struct {
	t       testing.TB
	catalog atomic.Pointer[catalog.Catalog]
	home    atomic.Pointer[string]
	// Discard, set before use, keeps no batches. It is for benchmarks.
	Discard bool
	// Behind makes Position.Through zero, as when one component has lost its holders.
	Behind atomic.Bool
	// Away makes every session's edge one that has been cut off, and has too few others to ask.
	Away atomic.Bool
	// EdgeDown says that some other edge is out of the farm.
	EdgeDown atomic.Bool

	mu       sync.Mutex
	batches  map[int][]ingest.Batch // By turbine, as they came.
	sessions map[string]*session
	holding  bool
	opens    int
	unsure   sample.Time
}

// NewFarm returns an empty farm.
func NewFarm(t testing.TB, cat *catalog.Catalog) *Farm {
	f := &Farm{t: t, batches: map[int][]ingest.Batch{}, sessions: map[string]*session{}}
	f.SetCatalog(cat)
	f.SetHome("edge-1")
	return f
}

// SetCatalog changes the catalogue.
func (f *Farm) SetCatalog(cat *catalog.Catalog) { f.catalog.Store(cat) }

// SetHome names every turbine's home, whose address is its name.
func (f *Farm) SetHome(name string) { f.home.Store(&name) }

// HoldAcks stops or resumes acknowledgements.
func (f *Farm) HoldAcks(hold bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.holding = hold
	for _, s := range f.sessions {
		s.acknowledge()
	}
}

// Blackout forgets all data and ends every session.
func (f *Farm) Blackout() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.batches)
	clear(f.sessions)
}

// Lose ends every session, and forgets the batches that end after a time.
// The next session is told that the notes may not be the latest.
func (f *Farm) Lose(after sample.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for turbine, batches := range f.batches {
		if i := slices.IndexFunc(batches, func(b ingest.Batch) bool { return b.Span.To > after }); i >= 0 {
			f.batches[turbine] = batches[:i]
		}
	}
	clear(f.sessions)
	f.unsure = sample.Now()
}

// Opens counts the sessions so far.
func (f *Farm) Opens() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.opens
}

// Batches returns a turbine's batches as they came, repeats included.
func (f *Farm) Batches(turbine int) []ingest.Batch {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.batches[turbine])
}

// Points returns one sensor's samples in rising time. Of a repeated span, the first
// batch counts, as it does on a real farm.
func (f *Farm) Points(turbine int, kind sample.KindID, sensor int) []sample.Point {
	var points []sample.Point
	var have sample.Spans
	for _, b := range f.Batches(turbine) {
		for r := range sample.Runs(b.Runs) {
			if r.Kind == kind {
				for _, fresh := range have.Holes(b.Span) {
					part := r.Clip(fresh)
					points = part.AppendPoints(points, sensor)
				}
			}
		}
		have = have.Add(b.Span)
	}
	slices.SortFunc(points, func(a, b sample.Point) int { return cmp.Compare(a.Time, b.Time) })
	return points
}

// Await returns Points once there are at least n. It fails the test after 30 s.
func (f *Farm) Await(turbine int, kind sample.KindID, sensor, n int) []sample.Point {
	f.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if points := f.Points(turbine, kind, sensor); len(points) >= n {
			return points
		} else if time.Now().After(deadline) {
			f.t.Fatalf("kind %d has %+v, not %d samples", kind, points, n)
		}
	}
}

// Edge is one machine's ingest.Sink.
type Edge struct {
	*Farm
	Unhealthy atomic.Bool
}

// Catalog implements ingest.Sink.
func (e *Edge) Catalog() *catalog.Catalog { return e.catalog.Load() }

// Healthy implements ingest.Sink.
func (e *Edge) Healthy() bool { return !e.Unhealthy.Load() }

// Home implements ingest.Sink.
func (e *Edge) Home(int) (name, addr string) {
	name = *e.home.Load()
	return name, name
}

// Expect implements ingest.Sink. This farm takes no source for silent.
func (e *Edge) Expect(ingest.Source, sample.Time) {}

// Noted implements ingest.Sink.
func (e *Edge) Noted() map[int]sample.Span {
	e.mu.Lock()
	defer e.mu.Unlock()
	out := map[int]sample.Span{}
	for turbine, batches := range e.batches {
		for _, b := range batches {
			out[turbine] = sample.Span{From: max(out[turbine].From, b.Span.To), To: max(out[turbine].To, b.NoteUntil)}
		}
	}
	return out
}

// Open implements ingest.Sink.
func (e *Edge) Open(_ context.Context, source ingest.Source, acked func(int)) (ingest.Session, ingest.Position, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := &session{farm: e.Farm, key: fmt.Sprint(source.Turbine, source.Components), turbine: source.Turbine, acked: acked}
	e.sessions[s.key] = s
	e.opens++
	position := ingest.Position{Unsure: e.unsure, Writer: uint64(e.opens)}
	e.unsure = 0
	for _, b := range e.batches[source.Turbine] {
		position.Through = max(position.Through, b.Span.To)
	}
	for _, b := range e.batches[source.Turbine] {
		if b.Note != nil && b.NoteUntil >= position.Through {
			position.Notes = append(position.Notes, b.Note)
		}
	}
	if position.Kept = position.Through; e.Behind.Load() {
		position.Through = 0
	}
	return s, position, nil
}

type session struct {
	farm     *Farm
	key      string
	turbine  int
	acked    func(int)
	appended int
	through  sample.Time
}

func (s *session) Append(b *ingest.Batch) error {
	f := s.farm
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sessions[s.key] != s {
		return ingest.ErrReplaced
	}
	if !f.Discard {
		s.check(b)
		kept := *b
		kept.Runs, kept.Note = bytes.Clone(b.Runs), bytes.Clone(b.Note)
		f.batches[s.turbine] = append(f.batches[s.turbine], kept)
	}
	s.appended++
	s.acknowledge()
	return nil
}

func (s *session) Err() error {
	s.farm.mu.Lock()
	defer s.farm.mu.Unlock()
	if s.farm.sessions[s.key] != s {
		return ingest.ErrReplaced
	}
	return nil
}

func (s *session) Confirm(context.Context) error {
	if s.WasAway() {
		return ingest.ErrNotReady
	}
	return s.Err()
}

func (s *session) WasAway() bool { return s.farm.Away.Load() }

func (s *session) WholeSince() sample.Time {
	if s.farm.EdgeDown.Load() {
		return sample.Forever
	}
	return 0
}

func (s *session) check(b *ingest.Batch) {
	t := s.farm.t
	if s.through != 0 && (b.Span.From < s.through || b.Span.From > s.through && b.Before == "") || b.Span.To < b.Span.From {
		t.Errorf("a batch for %v follows one that ended at %d", b.Span, s.through)
	}
	s.through = b.Span.To
	latest := map[[2]int]sample.Time{}
	kinds := s.farm.catalog.Load().Kinds
	for r := range sample.Runs(b.Runs) {
		if int(r.Kind) >= len(kinds) || r.First+r.Sensors > kinds[r.Kind].Count {
			t.Errorf("there is no sensor %d of kind %d", r.First+r.Sensors-1, r.Kind)
		}
		for row := range r.Count {
			for sensor := r.First; sensor < r.First+r.Sensors; sensor += max(1, r.Sensors-1) {
				key := [2]int{int(r.Kind), sensor}
				if !b.Span.Has(r.Time(row)) || r.Time(row) <= latest[key] {
					t.Errorf("kind %d has a sample at %d, after %d, in %v", r.Kind, r.Time(row), latest[key], b.Span)
				}
				latest[key] = r.Time(row)
			}
		}
	}
}

func (s *session) acknowledge() {
	if !s.farm.holding {
		s.acked(s.appended)
	}
}

func (s *session) Close() {
	s.farm.mu.Lock()
	defer s.farm.mu.Unlock()
	if s.farm.sessions[s.key] == s {
		delete(s.farm.sessions, s.key)
	}
}
